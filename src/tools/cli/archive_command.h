#pragma once

#include <CLI/App.hpp>

namespace neurocut::tools {

void AddArchiveCommand(CLI::App& app);

}  // namespace neurocut::tools
