#pragma once

#include <CLI/App.hpp>

namespace neurocut::tools {

void AddDraftCommand(CLI::App& app);

}  // namespace neurocut::tools
