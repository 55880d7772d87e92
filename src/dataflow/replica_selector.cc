#include "dataflow/replica_selector.h"

#include <algorithm>
#include "base/knob_trace.h"

namespace neurocut::dataflow {
namespace {

// The estimate of an unused node halves in this time, so that it is measured again. Each
// such measurement may hit a stall, and a noisy host stays noisy for tens of seconds.
constexpr Duration kEstimateHalfLife = 10s;
// About one request's service time. A scorer with this mean queue delay is over half busy, and its
// slowest replies wait for several milliseconds (journal/score-factors.md).
constexpr Duration kBusyQueueDelay = 500us;
constexpr int kSmoothingDivisor = 8;

Duration DecayEstimate(Duration estimate, Duration age) {
  return std::chrono::round<Duration>(estimate /
                                      (1 + ToSeconds(age) / ToSeconds(kEstimateHalfLife)));
}

}  // namespace

Duration ReplicaSelector::NodeState::DecayMean(Duration mean, TimePoint now) const {
  return DecayEstimate(mean, now - request_time);
}

Duration ReplicaSelector::EstimateLatency(NodeId node, TimePoint now) const {
  if (const std::optional<Duration> lag = lags_.GetLag(node); lag && Knob("lag", 0) >= 0) {
    return lags_.GetBaseLatency() + DecayEstimate(*lag, std::chrono::round<Duration>((now - lags_.GetSampleTime(node)) * Knob("decay", 1)));
  }
  return nodes_[node].DecayMean(nodes_[node].mean_latency, now);
}

bool ReplicaSelector::IsLate(NodeId node, Duration max_wait) const {
  return late_servers_.Contains(node) || detector_.GetWaitDuration(node) > max_wait ||
         detector_.GetTime() < nodes_[node].refusal_time + detector_.tuning().pause_timeout;
}

bool ReplicaSelector::IsInView(NodeId node) const {
  return detector_.topology().GetRole(node) != runtime::Role::kServer || view_.Contains(node);
}

std::optional<NodeId> ReplicaSelector::ChooseNode(const Route& route,
                                                  const runtime::ServerSet& excluded,
                                                  Duration max_wait) const {
  const TimePoint now = detector_.GetTime();
  std::optional<NodeId> best_node;
  std::pair<bool, double> best_cost;  // Whether the node is late, and its expected latency.
  size_t candidate_count = 0;
  const auto is_busy = [&](NodeId node) {
    return nodes_[node].DecayMean(nodes_[node].mean_queue_delay, now) > kBusyQueueDelay;
  };
  size_t failed_count = 0;
  size_t extra_count = route.spare_count ? Knob("spares", route.spare_count) : 0;
  for (const NodeId node : std::span(route.nodes).first(route.preferred_count)) {
    const bool has_failed = !IsInView(node) || detector_.IsUnresponsive(node);
    failed_count += has_failed ? 1 : 0;
    extra_count += has_failed || is_busy(node) ? 1 : 0;
  }
  if (!may_use_spare_nodes_) extra_count = failed_count;
  const size_t preferred_count = std::min(route.preferred_count + extra_count, route.linked_count);
  const size_t active_count = std::min(route.active_count + extra_count, route.linked_count);
  for (size_t rank = 0; rank < route.nodes.size(); ++rank) {
    if (candidate_count != 0 && (candidate_count == active_count || rank == preferred_count)) break;
    const NodeId node = route.nodes[rank];
    if (excluded.Contains(node) || !IsInView(node)) continue;
    // Scores go first on a server, so a standing queue of them would starve a spare node's
    // training.
    if (candidate_count != 0 && rank >= route.preferred_count + failed_count && is_busy(node))
      continue;
    const NodeState& state = nodes_[node];
    const Duration wait = detector_.GetWaitDuration(node);
    const bool is_late = IsLate(node, max_wait);
    const std::pair cost(is_late, ToSeconds(std::max(EstimateLatency(node, now), wait) + 1us) *
                                      (1 + state.outstanding_count));
    if (!is_late) ++candidate_count;
    if (best_node && cost >= best_cost) continue;
    best_node = node;
    best_cost = cost;
  }
  return best_node;
}

void ReplicaSelector::RecordRequest(NodeId node) {
  NodeState& state = nodes_[node];
  ++state.outstanding_count;
  const TimePoint now = detector_.GetTime();
  state.mean_latency = state.DecayMean(state.mean_latency, now);
  state.mean_queue_delay = state.DecayMean(state.mean_queue_delay, now);
  state.request_time = now;
}

void ReplicaSelector::RecordReply(NodeId node, Duration latency) {
  NodeState& state = nodes_[node];
  NEUROCUT_CHECK(state.outstanding_count-- != 0);
  if (state.mean_latency == Duration()) state.mean_latency = latency;
  // The bound keeps one long pause from excluding a node for minutes.
  state.mean_latency +=
      (std::min(latency, 4 * state.mean_latency) - state.mean_latency) / kSmoothingDivisor;
}

void ReplicaSelector::RecordQueueDelay(NodeId node, Duration delay) {
  Duration& mean = nodes_[node].mean_queue_delay;
  // With the bound, the queue behind one stall is no standing queue.
  mean += (std::min(delay, 4 * kBusyQueueDelay) - mean) / kSmoothingDivisor;
}

void ReplicaSelector::RecordRefusal(NodeId node) {
  NodeState& state = nodes_[node];
  NEUROCUT_CHECK(state.outstanding_count-- != 0);
  state.refusal_time = detector_.GetTime();
}

void ReplicaSelector::RecordAbandonment(NodeId node, Duration duration) {
  RecordReply(node, std::max(duration, nodes_[node].mean_latency));
}

}  // namespace neurocut::dataflow
