#include "training/failure_classifier.h"

#include <algorithm>

namespace neurocut::training {
namespace {

// After this many stalls in a row, the timeouts are at their longest.
constexpr uint32_t kMinStallCount = 6;
// Of the stalls without a suspect, or of the failures of one whole group.
constexpr uint32_t kMinRepetitionCount = 3;

}  // namespace

void FailureClassifier::ObserveStatus(NodeId server, const wire::Timestamp& timestamp) {
  status_timestamps_[server] = timestamp;
  if (!stalls_) return;
  const auto found = stalls_->failure_timestamps.find(server);
  // An earlier report may have been sent before the failure.
  stalls_->has_resumed_server |=
      found != stalls_->failure_timestamps.end() &&
      found->second.incarnation() == timestamp.incarnation() &&
      Duration(timestamp.time_ns() - found->second.time_ns()) >
          environment_.tuning().GetStatusTimeout(environment_.topology());
}

FailureClassifier::Diagnosis FailureClassifier::CountStall(const AttemptFailure& failure,
                                                           const runtime::ServerSet& view) {
  const runtime::Topology& topology = environment_.topology();
  const TimePoint now = environment_.GetTime();
  if (!stalls_) stalls_ = Stalls{.start_time = now};
  Stalls& stalls = *stalls_;
  ++stalls.count;
  uint32_t repetition_count = 0;
  const auto is_silent = [this](NodeId server) {
    return environment_.IsSuspect(server) || environment_.IsUnreachable(server);
  };
  if (failure.suspects.empty() && std::ranges::none_of(view.ListServers(), is_silent)) {
    repetition_count = ++stalls.unattributed_count;
  }
  std::map<PartitionId, NodeId> suspects;
  for (const NodeId server : failure.suspects) {
    stalls.failed_servers.Insert(server);
    suspects[topology.GetPartition(server)] = server;
  }
  const auto has_failed = [&](NodeId server) { return stalls.failed_servers.Contains(server); };
  for (const auto& [partition, suspect] : suspects) {
    const std::vector<NodeId> members = view.ListGroupMembers(topology, partition);
    if (!std::ranges::all_of(members, has_failed)) continue;
    for (const NodeId member : members) stalls.failed_servers.Erase(member);
    stalls.failure_timestamps[suspect] = status_timestamps_[suspect];
    repetition_count = std::max(repetition_count, ++stalls.group_failure_counts[partition]);
  }
  if (repetition_count < kMinRepetitionCount || stalls.count < kMinStallCount ||
      now - stalls.start_time < environment_.tuning().stability_window) {
    return {.are_suspects_faulty = true};
  }
  if (failure.suspects.empty() || !stalls.has_resumed_server) {
    return {.are_suspects_faulty = true, .are_batches_faulty = true};
  }
  stalls_.reset();
  return {.are_suspects_faulty = true, .defers_batches = true};
}

FailureClassifier::Diagnosis FailureClassifier::ClassifyFailure(const AttemptFailure& failure,
                                                                const runtime::ServerSet& view) {
  if (failure.cause == AttemptFailure::Cause::kStall) return CountStall(failure, view);
  if (failure.cause == AttemptFailure::Cause::kBrokenLink) ObserveNetworkFault();
  if (failure.cause != AttemptFailure::Cause::kComputation) return {.are_suspects_faulty = true};
  if (failure.suspects.empty()) return {.are_batches_faulty = true};
  const runtime::Topology& topology = environment_.topology();
  const NodeId server = failure.suspects.front();
  const bool is_server_faulty =
      !std::exchange(has_seen_error_, true) &&
      view.ListGroupMembers(topology, topology.GetPartition(server)).size() > 1;
  return {.are_suspects_faulty = is_server_faulty, .are_batches_faulty = !is_server_faulty};
}

}  // namespace neurocut::training
