// The segments of the step that has not committed yet. A gateway has written each to a majority,
// but those disks may have been replaced since. So the coordinator's heartbeat lists them, every
// controller fetches those that it lacks, and its own heartbeat confirms the list.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "replication/log_replica.h"
#include "replication/peer_tracker.h"

namespace neurocut::replication {

std::vector<runtime::SegmentKey> ListOpenSegments(const wire::Heartbeat& heartbeat);

uint64_t HashSegments(std::span<const runtime::SegmentKey> keys);
// The value of Heartbeat.stored_segments_hash. It is 0 unless `log` has all of `keys` on its disk.
uint64_t HashSegmentsIfStored(const LogReplica& log, std::span<const runtime::SegmentKey> keys);

// Whether the latest heartbeats of a majority of controllers confirm `keys`.
bool HasMajorityStored(const runtime::Topology& topology, const PeerTracker& peers,
                       std::span<const runtime::SegmentKey> keys);

}  // namespace neurocut::replication
