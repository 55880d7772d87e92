#pragma once

#include <CLI/App.hpp>

namespace neurocut::tools {

void AddDownCommand(CLI::App& app);

}  // namespace neurocut::tools
