#pragma once

#include <CLI/App.hpp>

namespace neurocut::tools {

void AddStatusCommand(CLI::App& app);

}  // namespace neurocut::tools
