#pragma once

#include <CLI/App.hpp>

namespace neurocut {

void AddDownCommand(CLI::App& app);

}  // namespace neurocut
