#pragma once

#include <CLI/App.hpp>

namespace neurocut::tools {

void AddCalibrateCommand(CLI::App& app);

}  // namespace neurocut::tools
