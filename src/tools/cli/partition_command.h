#pragma once

#include <CLI/App.hpp>

namespace neurocut::tools {

void AddPartitionCommand(CLI::App& app);

}  // namespace neurocut::tools
