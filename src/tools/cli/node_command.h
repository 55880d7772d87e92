#pragma once

#include <CLI/App.hpp>
#include <string>

namespace neurocut::tools {

void AddNodeCommand(CLI::App& app);
void AddBareMajorityFlag(CLI::App& command, bool& accept_bare_majority);
void AddLostCommitsOption(CLI::App& command, std::string& cluster_id);

}  // namespace neurocut::tools
