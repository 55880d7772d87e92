#pragma once

#include <cstdint>
#include <map>
#include <vector>

#include "runtime/environment.h"

namespace neurocut {

// Finds the peers that this server cannot exchange messages with, although the coordinator can.
class PeerChecker {
 public:
  explicit PeerChecker(Environment& environment) : environment_(environment) {}

  // Probes `peers`, and returns those that have left an earlier probe unanswered for too long.
  std::vector<NodeId> CheckPeers(const std::vector<NodeId>& peers);
  void HandleReply(NodeId peer) { first_probe_times_.erase(peer); }

 private:
  Environment& environment_;
  std::map<NodeId, TimePoint> first_probe_times_;  // Of the peers that have not answered.
  TimePoint last_check_time_ = kDistantPast;
};

}  // namespace neurocut
