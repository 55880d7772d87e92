#pragma once

#include <CLI/App.hpp>

namespace neurocut::tools {

void AddNodeCommand(CLI::App& app);
void AddBareMajorityFlag(CLI::App& command, bool& accept_bare_majority);

}  // namespace neurocut::tools
