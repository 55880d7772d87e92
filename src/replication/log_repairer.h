#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <set>

#include "replication/log_replica.h"
#include "replication/peer_tracker.h"

namespace neurocut::replication {

// Fills the holes in this controller's log from its peers, and serves their requests. One mechanism
// covers lost messages, damaged blocks, old disks and empty disks.
class LogRepairer {
 public:
  // The arguments must outlive this object.
  LogRepairer(runtime::Environment& environment, LogReplica& log, const PeerTracker& peers)
      : environment_(environment), log_(log), peers_(peers) {}

  void HandleRequest(NodeId peer, const wire::LogRequest& request);
  void HandleReply(wire::LogReply reply);
  TimePoint Advance(std::span<const runtime::SegmentKey> open_segments);

 private:
  // A peer repeats its request while a large reply is read or sent.
  bool IsSendingReply(NodeId peer);
  // Adds the segments of `keys` to `message`.
  void SendReply(NodeId peer, const std::vector<runtime::SegmentKey>& keys, wire::Envelope message);

  runtime::Environment& environment_;
  LogReplica& log_;
  const PeerTracker& peers_;
  std::set<NodeId> snapshot_receivers_;  // Of the snapshots that are being serialized.
  std::set<NodeId> segment_receivers_;   // Of the segments that are being read.
  std::map<NodeId, std::weak_ptr<const wire::Envelope>> last_replies_;
  uint32_t source_index_ = 0;
  bool was_incomplete_ = false;
  bool is_source_useful_ = true;
  TimePoint next_check_time_ = kDistantPast;
};

}  // namespace neurocut::replication
