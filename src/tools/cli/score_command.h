#pragma once

#include <CLI/App.hpp>

namespace neurocut::tools {

void AddScoreCommand(CLI::App& app);

}  // namespace neurocut::tools
