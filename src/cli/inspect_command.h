#pragma once

#include <CLI/App.hpp>

namespace neurocut {

void AddInspectCommand(CLI::App& app);

}  // namespace neurocut
