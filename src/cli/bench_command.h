#pragma once

#include <CLI/App.hpp>

namespace neurocut {

void AddBenchCommand(CLI::App& app);

}  // namespace neurocut
