#pragma once

#include <CLI/App.hpp>

namespace neurocut::tools {

void AddExportCommand(CLI::App& app);

}  // namespace neurocut::tools
