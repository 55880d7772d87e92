#pragma once

#include <CLI/App.hpp>

namespace neurocut::tools {

void AddInspectCommand(CLI::App& app);

}  // namespace neurocut::tools
