#pragma once

#include <cstdint>
#include <map>
#include <vector>

#include "runtime/environment.h"

namespace neurocut::training {

// Finds the peers that this server cannot exchange messages with, although the coordinator can,
// and carries the coordinator's probes to the peers that only this server may reach.
class PeerChecker {
 public:
  explicit PeerChecker(runtime::Environment& environment) : environment_(environment) {}

  // Probes `peers`, and returns those that have left an earlier probe unanswered for too long.
  std::vector<NodeId> CheckPeers(const std::vector<NodeId>& peers);
  // `message` is a Probe with a route. Answers it if this server is the target, else forwards it.
  void HandleIndirectProbe(NodeId sender, const wire::Envelope& message);
  // `message` is a ProbeReply. One with a route is forwarded to its origin.
  void HandleReply(NodeId peer, const wire::Envelope& message);

 private:
  runtime::Environment& environment_;
  std::map<NodeId, TimePoint> first_probe_times_;  // Of the peers that have not answered.
  TimePoint last_check_time_ = kDistantPast;
};

}  // namespace neurocut::training
