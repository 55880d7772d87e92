#include "training/failure_classifier.h"

#include <algorithm>

namespace neurocut::training {
namespace {

// After this many stalls in a row, the timeouts are at their longest.
constexpr uint32_t kMinStallCount = 6;
// Of the stalls without a failed server, or of the failures of one whole group.
constexpr uint32_t kMinRepetitionCount = 3;
// The first failure in a control interval may still be an effect of the last attempt.
constexpr uint32_t kMaxControlStartCount = 2;
// No batch starts in a control interval, and one long stall must not prolong it without bound.
constexpr Duration kMaxControlDuration = 1min;
// The result of a control interval expires after this long without a stall.
constexpr Duration kControlResultLifetime = 1min;

}  // namespace

void FailureClassifier::ObserveStatus(NodeId server, const wire::Timestamp& timestamp) {
  wire::Timestamp& last_timestamp = status_timestamps_.try_emplace(server, timestamp).first->second;
  if (last_timestamp.incarnation() != timestamp.incarnation() && attempt_view_.Contains(server)) {
    restarted_servers_.Insert(server);
    // The new process may have stalled an attempt before its first report.
    if (stalls_) stalls_->unattributed_count = 0;
  }
  last_timestamp = timestamp;
  if (!stalls_) return;
  const auto found = stalls_->failure_timestamps.find(server);
  // An earlier report may have been sent before the failure.
  stalls_->has_other_cause |= found != stalls_->failure_timestamps.end() &&
                              found->second.incarnation() == timestamp.incarnation() &&
                              Duration(timestamp.time_ns() - found->second.time_ns()) >
                                  environment_.tuning().GetStatusTimeout(environment_.topology());
}

void FailureClassifier::AdvanceControlInterval(const runtime::ServerSet& view) {
  ControlInterval& control = *control_;
  std::erase_if(control.incarnations, [&](const auto& entry) {
    const auto& [server, incarnation] = entry;
    return !view.Contains(server) || status_timestamps_[server].incarnation() != incarnation;
  });
  const TimePoint now = environment_.GetTime();
  if (!control.incarnations.empty()) {
    if (now >= control.end_time) control.result = ControlResult::kGroupSurvived;
  } else if (++control.start_count > kMaxControlStartCount) {
    control.result = ControlResult::kGroupFailed;
  } else {
    control.end_time = now + control.duration;
    for (const NodeId member : view.ListGroupMembers(environment_.topology(), control.partition)) {
      control.incarnations[member] = status_timestamps_[member].incarnation();
    }
  }
}

bool FailureClassifier::DecideBatchStart(const runtime::ServerSet& view) {
  if (control_ && control_->result == ControlResult::kPending) {
    AdvanceControlInterval(view);
    if (control_->result == ControlResult::kPending) return false;
    if (control_->result == ControlResult::kGroupFailed) control_.reset();
  }
  const TimePoint now = environment_.GetTime();
  if (!resumption_time_) resumption_time_ = now;
  if (now - *resumption_time_ > kControlResultLifetime) control_.reset();
  return true;
}

FailureClassifier::Diagnosis FailureClassifier::CountStall(const AttemptFailure& failure,
                                                           const runtime::ServerSet& view) {
  const runtime::Topology& topology = environment_.topology();
  const TimePoint now = environment_.GetTime();
  if (!stalls_) stalls_ = Stalls{.start_time = now};
  Stalls& stalls = *stalls_;
  ++stalls.count;
  stalls.has_other_cause |= std::exchange(has_requested_exit_, false);
  stalls.attempt_duration_sum += now - attempt_start_time_;
  resumption_time_.reset();
  uint32_t repetition_count = 0;
  std::optional<PartitionId> failing_partition;
  const auto is_silent = [this](NodeId server) {
    return environment_.IsUnresponsive(server) || environment_.IsUnreachable(server);
  };
  // A server that restarts quickly answers every ping, so `failure` does not name it.
  runtime::ServerSet failed_servers = restarted_servers_;
  for (const NodeId server : failure.failed_servers) failed_servers.Insert(server);
  if (failed_servers.ListServers().empty() && std::ranges::none_of(view.ListServers(), is_silent)) {
    repetition_count = ++stalls.unattributed_count;
  }
  std::map<PartitionId, NodeId> last_failed_members;
  for (const NodeId server : failed_servers.ListServers()) {
    stalls.failed_servers.Insert(server);
    last_failed_members[topology.GetPartition(server)] = server;
  }
  const auto has_failed = [&](NodeId server) { return stalls.failed_servers.Contains(server); };
  for (const auto& [partition, last_member] : last_failed_members) {
    const std::vector<NodeId> members = view.ListGroupMembers(topology, partition);
    if (!std::ranges::all_of(members, has_failed)) continue;
    for (const NodeId member : members) stalls.failed_servers.Erase(member);
    if (!restarted_servers_.Contains(last_member)) {
      stalls.failure_timestamps[last_member] = status_timestamps_[last_member];
    }
    if (const uint32_t count = ++stalls.group_failure_counts[partition]; count > repetition_count) {
      repetition_count = count;
      failing_partition = partition;
    }
  }
  if (repetition_count < kMinRepetitionCount || stalls.count < kMinStallCount ||
      now - stalls.start_time < environment_.tuning().stability_window) {
    return {.are_servers_faulty = true};
  }
  if (!failing_partition) return {.are_servers_faulty = true, .are_batches_faulty = true};
  if (stalls.has_other_cause) {
    control_.reset();
  } else if (control_) {
    return {.are_servers_faulty = true,
            .are_batches_faulty = control_->result == ControlResult::kGroupSurvived};
  } else {
    control_ = ControlInterval{*failing_partition,
                               std::max(std::min(stalls.attempt_duration_sum, kMaxControlDuration),
                                        environment_.tuning().stability_window)};
  }
  stalls_.reset();  // Other batches will be first in the queue.
  return {.are_servers_faulty = true, .defers_batches = true};
}

FailureClassifier::Diagnosis FailureClassifier::ClassifyFailure(const AttemptFailure& failure,
                                                                const runtime::ServerSet& view) {
  if (failure.cause == AttemptFailure::Cause::kStall) return CountStall(failure, view);
  if (failure.cause == AttemptFailure::Cause::kBrokenLink) ObserveNetworkFault();
  if (failure.cause != AttemptFailure::Cause::kComputation) return {.are_servers_faulty = true};
  if (failure.failed_servers.empty()) return {.are_batches_faulty = true};
  const runtime::Topology& topology = environment_.topology();
  const NodeId server = failure.failed_servers.front();
  const bool is_server_faulty =
      !std::exchange(has_seen_error_, true) &&
      view.ListGroupMembers(topology, topology.GetPartition(server)).size() > 1;
  return {.are_servers_faulty = is_server_faulty, .are_batches_faulty = !is_server_faulty};
}

}  // namespace neurocut::training
