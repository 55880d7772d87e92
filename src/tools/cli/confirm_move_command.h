#pragma once

#include <CLI/App.hpp>

namespace neurocut::tools {

void AddConfirmMoveCommand(CLI::App& app);

}  // namespace neurocut::tools
