#pragma once

#include <CLI/App.hpp>

namespace neurocut {

void AddPartitionCommand(CLI::App& app);

}  // namespace neurocut
