#pragma once

#include <CLI/App.hpp>

namespace neurocut::tools {

// Adds `training`, `snapshot` and `rollback`.
void AddAdminCommands(CLI::App& app);

}  // namespace neurocut::tools
