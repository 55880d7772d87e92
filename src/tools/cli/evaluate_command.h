#pragma once

#include <CLI/App.hpp>

namespace neurocut::tools {

void AddEvaluateCommand(CLI::App& app);

}  // namespace neurocut::tools
