#pragma once

#include <CLI/App.hpp>

namespace neurocut {

void AddTrainCommand(CLI::App& app);

}  // namespace neurocut
