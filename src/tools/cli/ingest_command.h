#pragma once

#include <CLI/App.hpp>

namespace neurocut::tools {

void AddIngestCommand(CLI::App& app);

}  // namespace neurocut::tools
