#pragma once

#include <CLI/App.hpp>

namespace neurocut {

void AddUpCommand(CLI::App& app);

}  // namespace neurocut
