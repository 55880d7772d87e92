#include "replication/open_segments.h"

#include <algorithm>

#include "base/random.h"

namespace neurocut::replication {

uint64_t HashSegments(std::span<const runtime::SegmentKey> keys) {
  uint64_t hash = 0;
  for (const auto& [writer, number] : keys) hash = MixBits(MixBits(hash + writer) + number) | 1;
  return hash;
}

std::vector<runtime::SegmentKey> ListOpenSegments(const wire::Heartbeat& heartbeat) {
  std::vector<runtime::SegmentKey> keys(heartbeat.open_segments_size());
  std::ranges::transform(heartbeat.open_segments(), keys.begin(),
                         runtime::GetSegmentKey<wire::SegmentId>);
  return keys;
}

uint64_t HashSegmentsIfStored(const LogReplica& log, std::span<const runtime::SegmentKey> keys) {
  const auto is_stored = [&](runtime::SegmentKey key) { return log.IsSegmentDurable(key); };
  return std::ranges::all_of(keys, is_stored) ? HashSegments(keys) : 0;
}

bool HasMajorityStored(const runtime::Topology& topology, const PeerTracker& peers,
                       std::span<const runtime::SegmentKey> keys) {
  const uint64_t hash = HashSegments(keys);
  return std::ranges::count_if(topology.ListControllers(), [&](NodeId controller) {
           return peers.GetHeartbeat(controller).stored_segments_hash() == hash;
         }) >= topology.majority();
}

}  // namespace neurocut::replication
