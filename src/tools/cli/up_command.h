#pragma once

#include <CLI/App.hpp>

namespace neurocut::tools {

void AddUpCommand(CLI::App& app);

}  // namespace neurocut::tools
