#pragma once

#include <CLI/App.hpp>

namespace neurocut {

void AddCalibrateCommand(CLI::App& app);

}  // namespace neurocut
