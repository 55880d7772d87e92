// How many replicas of a group must prepare a step before it commits (journal/commit-quorum.md).
#pragma once

#include <cstddef>
#include <span>

#include "runtime/server_set.h"
#include "runtime/tuning.h"
#include "training/step.h"

namespace neurocut::training {

// etcd decides and the log recomputes, so no majority is needed. The second replica compares the
// values that the owner has overwritten, and spares the failure of one domain a replay.
inline constexpr size_t kCommitQuorumSize = 2;

// Whether the `prepared_servers` among one group's `members` are kCommitQuorumSize servers in as
// many failure domains, or as many as `members` has. They must also include half of its `scorers`,
// because every score needs the new version from the commit on.
bool HasCommitQuorum(const runtime::Topology& topology, std::span<const NodeId> members,
                     const runtime::ServerSet& prepared_servers, const runtime::ServerSet& scorers);

// Whether `batches` have rows to compute in only one batch, which exceeds a pass. Such a step has
// no quorum: it needs the memory of every replica, and takes too long to catch up with.
bool IsSingleLargeBatch(std::span<const LoggedBatch> batches, const runtime::Tuning& tuning);

}  // namespace neurocut::training
