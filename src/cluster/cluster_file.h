// The TOML form of a ClusterConfig. Every function validates the configuration.
#pragma once

#include <filesystem>
#include <string>
#include <string_view>

#include "base/status.h"
#include "cluster/cluster_config.h"

namespace neurocut::cluster {

inline constexpr std::string_view kClusterFileName = "cluster.toml";

// Fails with kInvalidArgument, naming the key, and with kUnimplemented for another format version.
StatusOr<ClusterConfig> ParseClusterFile(std::string_view text);
StatusOr<std::string> FormatClusterFile(const ClusterConfig& config);

StatusOr<ClusterConfig> ReadClusterFile(const std::filesystem::path& path);
// Atomic and durable.
// Whether the valid cluster file at `path` has a format that lists the replaced certificates.
StatusOr<bool> CountsReplacements(const std::filesystem::path& path);
// Fails with the upgrade step if it has not.
Status CheckCountsReplacements(const std::filesystem::path& path);

Status WriteClusterFile(const std::filesystem::path& path, const ClusterConfig& config);

}  // namespace neurocut::cluster
