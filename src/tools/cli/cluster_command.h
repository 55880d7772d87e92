#pragma once

#include <CLI/App.hpp>

namespace neurocut::tools {

// `cluster resize`, `add`, `drain`, `restore` and `remove`.
void AddClusterCommand(CLI::App& app);

}  // namespace neurocut::tools
