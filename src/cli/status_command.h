#pragma once

#include <CLI/App.hpp>

namespace neurocut {

void AddStatusCommand(CLI::App& app);

}  // namespace neurocut
