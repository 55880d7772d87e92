// The files of a data directory that keep replaced nodes out (docs/disk-formats.md). All calls
// block.
#pragma once

#include <filesystem>

#include "base/status.h"
#include "cluster/cluster_config.h"
#include "transport/replacements.h"

namespace neurocut::roles {

// Returns the higher of each node's counts in `config` and in the data directory. A damaged file
// counts as absent, because every peer repeats what it held. An unreadable one gives an error.
StatusOr<transport::ReplacementCounts> LoadReplacementCounts(
    const std::filesystem::path& data_directory, const cluster::ClusterConfig& config);

// Atomic and durable. Like WriteRevocationList, it needs no disk space if nothing has changed.
Status StoreReplacementCounts(const std::filesystem::path& data_directory,
                              const transport::ReplacementCounts& counts);

std::filesystem::path GetRevocationListPath(const std::filesystem::path& data_directory);

// Lists the certificates of all replaced nodes of `config`, for a controller's etcd member.
Status WriteRevocationList(const std::filesystem::path& data_directory,
                           const cluster::ClusterConfig& config);

}  // namespace neurocut::roles
