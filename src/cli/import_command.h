#pragma once

#include <CLI/App.hpp>

namespace neurocut {

void AddImportCommand(CLI::App& app);

}  // namespace neurocut
