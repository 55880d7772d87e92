#pragma once

#include <CLI/App.hpp>
#include <cstdint>
#include <string>

namespace neurocut::tools {

void AddNodeCommand(CLI::App& app);
void AddBareMajorityOption(CLI::App& command, std::string& accepted_outage_id);
void AddOmittedBatchesOption(CLI::App& command, uint64_t& accepted_omission_version);
void AddLostFallbackOption(CLI::App& command, uint64_t& lost_fallback_version);
void AddLostCommitsOptions(CLI::App& command, std::string& accepted_cluster_id,
                           std::string& kept_cluster_id);

}  // namespace neurocut::tools
