#include "training/partial_replay.h"

#include <algorithm>

namespace neurocut::training {
namespace {

// Whether only steps lead from `state` to that of `head`, and the log keeps their batches.
bool IsReplayable(const replication::LogReplica& log, const wire::StateId& state,
                  const wire::Record& head) {
  if (runtime::IsInitialState(state) || state.version() < head.previous_checkpoint().version()) {
    return false;
  }
  const wire::Record* previous = log.FindRecord(Version(state.version()));
  if (previous == nullptr || previous->state() != state) return false;
  for (uint64_t version = state.version() + 1; version <= head.state().version(); ++version) {
    const wire::Record* record = log.FindCoveringRecord(Version(version));
    if (record == nullptr || (record->segments().empty() && record->state() != previous->state())) {
      return false;
    }
    previous = record;
    version = record->version();
  }
  return true;
}

// The `members` with the newest state, among those that have reported the lack of a newer one.
// Returns none if another member has reported the newer one.
std::vector<NodeId> ListSurvivors(const ReplicaTracker& replicas, std::vector<NodeId> members) {
  std::erase_if(members, [&](NodeId member) { return !replicas.IsResponsive(member); });
  const auto get_state = [&](NodeId member) { return replicas.FindStatus(member)->state(); };
  if (std::ranges::count(members, replicas.state(), get_state) != 0) return {};
  std::erase_if(members, [&](NodeId member) {
    const wire::ServerStatus& status = *replicas.FindStatus(member);
    return !status.has_state() || status.sync().missing_state() != replicas.state() ||
           status.state().version() >= replicas.state().version();
  });
  if (members.empty()) return {};
  const NodeId newest =
      std::ranges::max(members, {}, [&](NodeId member) { return get_state(member).version(); });
  std::erase_if(members, [&](NodeId member) { return get_state(member) != get_state(newest); });
  return members;
}

}  // namespace

std::optional<PartialReplay> PlanPartialReplay(const runtime::Topology& topology,
                                               const replication::LogReplica& log,
                                               const ReplicaTracker& replicas,
                                               const wire::Record& head) {
  PartialReplay replay;
  std::vector<std::vector<NodeId>> groups;
  for (PartitionId partition; partition.value() < topology.partition_count;
       partition = partition.GetNext()) {
    std::vector<NodeId> members = replicas.view().ListGroupMembers(topology, partition);
    std::erase_if(members, [&](NodeId member) {
      return replicas.IsLagging(member) || !replicas.IsResponsive(member);
    });
    Version version(head.state().version());
    if (members.empty()) {
      members = ListSurvivors(replicas, topology.ListGroupMembers(partition));
      if (members.empty()) return std::nullopt;
      const wire::StateId& state = replicas.FindStatus(members.front())->state();
      if (!IsReplayable(log, state, head)) return std::nullopt;
      version = Version(state.version());
    }
    replay.held_versions.push_back(version);
    groups.push_back(std::move(members));
  }
  const Version oldest_version = std::ranges::min(replay.held_versions);
  NEUROCUT_CHECK(oldest_version < Version(head.state().version()));
  for (std::vector<NodeId>& members : groups) {
    std::erase_if(members, [&](NodeId member) {
      const wire::ServerStatus& status = *replicas.FindStatus(member);
      return !status.has_state() || Version(status.sync().oldest_version()) > oldest_version;
    });
    if (members.empty()) return std::nullopt;
    for (const NodeId member : members) replay.view.Insert(member);
  }
  replay.position = *log.FindRecord(oldest_version);
  return replay;
}

}  // namespace neurocut::training
