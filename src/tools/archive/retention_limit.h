// How much trimmed log the controllers keep for an archive (docs/audit.md). All calls block.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "tools/archive/log_copier.h"
#include "tools/client/blocking_client.h"

namespace neurocut::tools {

inline constexpr uint64_t kDefaultRetentionMegabytes = 1000;

// Commits `megabytes` as the cluster's limit.
Status SetRetentionLimit(const std::vector<Endpoint>& endpoints, uint64_t megabytes);

// The committed limit, or else the highest that the controllers have stored, as after an upgrade.
StatusOr<uint64_t> FetchRetentionLimit(const std::vector<Endpoint>& endpoints,
                                       std::span<const uint32_t> controller_indices,
                                       const LogCopier::LogReader& read_log);

// Commits a limit of at least `megabytes`, but never a lower one than the cluster has, and returns
// it. Without `megabytes`, only a limit of 0 changes, to the default. `controller_indices` are
// asked for their limits if the admin state has none, as after an upgrade, or cannot be read.
StatusOr<uint64_t> RaiseRetentionLimit(const std::vector<Endpoint>& endpoints,
                                       std::optional<uint64_t> megabytes,
                                       std::span<const uint32_t> controller_indices,
                                       const LogCopier::LogReader& read_log);

}  // namespace neurocut::tools
