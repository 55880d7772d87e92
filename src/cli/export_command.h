#pragma once

#include <CLI/App.hpp>

namespace neurocut {

void AddExportCommand(CLI::App& app);

}  // namespace neurocut
