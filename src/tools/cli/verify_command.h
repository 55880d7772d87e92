#pragma once

#include <CLI/App.hpp>

namespace neurocut::tools {

void AddVerifyCommand(CLI::App& app);

}  // namespace neurocut::tools
