#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <vector>

#include "base/ids.h"
#include "runtime/scoring_tuning.h"

namespace neurocut::scoring {

// Decides whether a gateway forwards its requests, and to which peers (journal/wakeup-delays.md).
// They are the fastest peers: at most half of all gateways, and none that is much slower than their
// median.
class ForwardingTargets {
 public:
  // `tuning` must outlive this object.
  explicit ForwardingTargets(const runtime::ScoringTuning& tuning) : tuning_(tuning) {}

  bool is_forwarding() const { return !targets_.empty(); }

  // `duration` is absent or 0 if `peer` accepts no requests. Update must follow.
  void ObservePeer(NodeId peer, std::optional<Duration> duration);
  void Update(std::optional<Duration> own_duration, bool has_one_core, uint32_t gateway_count);
  // Requires is_forwarding(). Returns one peer, or two that both get the requests.
  std::vector<NodeId> TakeNextPeers();
  const std::vector<NodeId>& targets() const { return targets_; }
  Duration GetDuration(NodeId peer) const { return pass_durations_.at(peer); }

 private:
  // `latency_share` is a share of the latency target.
  bool HasPassesWithin(NodeId peer, double latency_share) const;

  const runtime::ScoringTuning& tuning_;
  std::map<NodeId, Duration> pass_durations_;  // Of the peers that accept requests.
  std::vector<NodeId> targets_;                // By ascending pass duration.
  size_t next_index_ = 0;
};

}  // namespace neurocut::scoring
