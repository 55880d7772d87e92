#pragma once

#include <CLI/App.hpp>

namespace neurocut {

void AddScoreCommand(CLI::App& app);

}  // namespace neurocut
