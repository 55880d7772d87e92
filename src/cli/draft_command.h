#pragma once

#include <CLI/App.hpp>

namespace neurocut {

void AddDraftCommand(CLI::App& app);

}  // namespace neurocut
