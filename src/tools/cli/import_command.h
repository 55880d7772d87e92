#pragma once

#include <CLI/App.hpp>

namespace neurocut::tools {

void AddImportCommand(CLI::App& app);

}  // namespace neurocut::tools
