#pragma once

#include <CLI/App.hpp>

namespace neurocut::tools {

void AddBenchCommand(CLI::App& app);

}  // namespace neurocut::tools
