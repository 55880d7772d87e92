#include "training/failure_classifier.h"

#include <algorithm>
#include <set>

namespace neurocut::training {
namespace {

// After this many stalls in a row, the timeouts are at their longest.
constexpr uint32_t kMinStallCount = 6;
// Of the stalls without a suspect, or of the failures of one whole group.
constexpr uint32_t kMinRepetitionCount = 3;

}  // namespace

bool FailureClassifier::CountStall(const AttemptFailure& failure, const runtime::ServerSet& view) {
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
  std::set<PartitionId> partitions;
  for (const NodeId server : failure.suspects) {
    stalls.failed_servers.Insert(server);
    partitions.insert(topology.GetPartition(server));
  }
  const auto has_failed = [&](NodeId server) { return stalls.failed_servers.Contains(server); };
  for (const PartitionId partition : partitions) {
    const std::vector<NodeId> members = view.ListGroupMembers(topology, partition);
    if (!std::ranges::all_of(members, has_failed)) continue;
    for (const NodeId member : members) stalls.failed_servers.Erase(member);
    repetition_count = std::max(repetition_count, ++stalls.group_failure_counts[partition]);
  }
  return repetition_count >= kMinRepetitionCount && stalls.count >= kMinStallCount &&
         now - stalls.start_time >= environment_.tuning().stability_window;
}

FailureClassifier::Diagnosis FailureClassifier::ClassifyFailure(const AttemptFailure& failure,
                                                                const runtime::ServerSet& view) {
  if (failure.cause == AttemptFailure::Cause::kStall) {
    return {.are_suspects_faulty = true, .are_batches_faulty = CountStall(failure, view)};
  }
  // A network that breaks links also explains the stalls so far, and no batch can cause that.
  if (failure.cause == AttemptFailure::Cause::kBrokenLink) stalls_.reset();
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
