#include "scoring/forwarding_targets.h"

#include <algorithm>

#include "base/status.h"
#include "base/knob_trace.h"

namespace neurocut::scoring {

void ForwardingTargets::ObservePeer(NodeId peer, std::optional<Duration> duration) {
  if (duration > 0ns) {
    pass_durations_[peer] = *duration;
  } else {
    pass_durations_.erase(peer);
  }
}

bool ForwardingTargets::HasPassesWithin(NodeId peer, double latency_share) const {
  return pass_durations_.at(peer) < latency_share * tuning_.score_latency_target;
}

void ForwardingTargets::Update(std::optional<Duration> own_duration, bool has_one_core,
                               uint32_t gateway_count) {
  targets_.clear();
  if (own_duration < Knob("fwd_min", 15) * 1ms) return;
  const double factor = Knob("fwd_factor", 1.3);
  for (const auto& [peer, duration] : pass_durations_) {
    if (duration * factor < own_duration) targets_.push_back(peer);
  }
  std::ranges::sort(targets_, {}, [this](NodeId peer) { return pass_durations_.at(peer); });
  const size_t half_count = gateway_count * Knob("fwd_share", 0.5);
  if (targets_.size() >= half_count) {
    targets_.resize(half_count);
  } else {
    // If most gateways are slow, fewer peers suffice while they have CPU time to spare. A gateway
    // with one core has even less.
    std::erase_if(targets_, [&](NodeId peer) {
      return !has_one_core && !HasPassesWithin(peer, Knob("fast_share", 0.3));
    });
    if (targets_.size() < std::max<size_t>(2, half_count / 4)) targets_.clear();
  }
  if (targets_.empty()) return;
  const auto max_duration = pass_durations_.at(targets_[targets_.size() / 2]) * Knob("target_spread", 1.3);
  std::erase_if(targets_, [&](NodeId peer) { return pass_durations_.at(peer) > max_duration; });
}

std::vector<NodeId> ForwardingTargets::TakeNextPeers() {
  NEUROCUT_CHECK(is_forwarding());
  std::vector<NodeId> peers = {targets_[next_index_++ % targets_.size()]};
  const NodeId second_peer = targets_[next_index_ % targets_.size()];
  if (second_peer != peers.front() &&
      HasPassesWithin(second_peer, Knob("dup", 0.2))) {
    peers.push_back(second_peer);
  }
  return peers;
}

}  // namespace neurocut::scoring
