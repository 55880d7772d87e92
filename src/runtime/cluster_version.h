// The cluster version selects the messages, stored formats and arithmetic that nodes may use. It is
// committed in each record. A release supports a range of versions, so that nodes can be upgraded
// in turn. docs/upgrades.md has the rules for changing a format.
#pragma once

#include <cstdint>

#include "base/status.h"
#include "runtime/environment.h"

namespace neurocut::runtime {

// Earlier releases need a stop of the whole cluster. Their records have no version.
inline constexpr uint32_t kFirstClusterVersion = 4;
// docs/upgrades.md lists what it changes.
inline constexpr uint32_t kClusterVersion5 = 5;

uint32_t GetClusterVersion(const wire::Record& record);

// Fails with kFailedPrecondition unless `range` includes `cluster_version`. The error says what an
// operator should do with `node_name`.
Status CheckClusterVersion(VersionRange range, uint32_t cluster_version,
                           std::string_view node_name);

// The highest version that the running process of every member supports. Fails with
// kInvalidArgument and the names if it is unknown for one, or if they differ.
StatusOr<uint32_t> FindCommonClusterVersion(const Environment& environment);

}  // namespace neurocut::runtime
