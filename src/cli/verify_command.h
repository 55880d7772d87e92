#pragma once

#include <CLI/App.hpp>

namespace neurocut {

void AddVerifyCommand(CLI::App& app);

}  // namespace neurocut
