#pragma once

#include <CLI/App.hpp>

namespace neurocut::tools {

void AddTrainCommand(CLI::App& app);

}  // namespace neurocut::tools
