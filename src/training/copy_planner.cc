#include "training/copy_planner.h"

#include <algorithm>
#include <ranges>

namespace neurocut::training {
namespace {

// The states of the snapshots, and then the fallback. In place of a fallback that has the state of
// the newest checkpoint, which CheckpointPlanner maintains, the list ends with an initial state.
std::vector<wire::StateId> ListRetainedStates(const wire::AdminState& state,
                                              const wire::Record& head) {
  std::vector<wire::StateId> states;
  for (const wire::Snapshot& snapshot : state.snapshots()) {
    states.push_back(snapshot.record().state());
  }
  const wire::StateId& fallback = head.previous_checkpoint().state();
  states.push_back(fallback == head.checkpoint().state() ? wire::StateId() : fallback);
  return states;
}

wire::CheckpointLocation MakeLocation(PartitionId partition, const wire::StateId& state,
                                      const std::vector<NodeId>& sources) {
  wire::CheckpointLocation location;
  location.set_partition(partition.value());
  *location.mutable_state() = state;
  for (const NodeId source : sources) location.add_sources(source.value());
  return location;
}

}  // namespace

void CopyPlanner::CheckNextState(const wire::AdminState& state, const wire::Record& head) {
  const std::vector<wire::StateId> states = ListRetainedStates(state, head);
  const wire::StateId& next = states[check_count_++ % states.size()];
  for (CopiesByServer* copies_by_server : {&missing_copies_, &surplus_copies_, &scrubbed_copies_}) {
    for (auto& copies : std::views::values(*copies_by_server)) {
      std::erase_if(copies, [&](const wire::CheckpointLocation& copy) {
        return copy.state() == next || std::ranges::count(states, copy.state()) == 0;
      });
    }
  }
  if (runtime::IsInitialState(next)) return;
  const bool is_snapshot = std::ranges::find(states, next) != states.end() - 1;
  const auto holders = reports_.ListCheckpointReplicas(next);
  for (PartitionId partition; partition.value() < holders.size(); partition = partition.GetNext()) {
    PlanCopies(partition, next, holders[partition.value()], is_snapshot,
               /*is_newest=*/next == head.checkpoint().state());
    if (is_snapshot) PlanUnscrubbedCopies(partition, next, holders[partition.value()]);
  }
}

void CopyPlanner::PlanCopies(PartitionId partition, const wire::StateId& state,
                             const std::vector<NodeId>& holders, bool is_snapshot, bool is_newest) {
  // A slow disk may be a source, but a removal waits for copies on other disks.
  std::vector<NodeId> counted_holders = holders;
  std::erase_if(counted_holders, [this](NodeId holder) {
    return topology_.IsOutgoing(holder) || inventory_.HasStalledDisk(holder);
  });
  // The fallback is soon replaced, so it gets only the copies that a complete checkpoint needs.
  if (!is_snapshot && inventory_.SpansRequiredDomains(counted_holders)) return;
  const std::vector<NodeId> servers = checkpoints_.ListCheckpointReplicas(partition);
  // A copy stays in its group when other members come to write the checkpoints.
  std::vector<NodeId> regular_holders;
  std::vector<NodeId> stand_ins;
  for (const NodeId holder : counted_holders) {
    const bool is_regular =
        topology_.GetPartition(holder) == partition || std::ranges::count(servers, holder) != 0;
    (is_regular ? regular_holders : stand_ins).push_back(holder);
  }
  if (regular_holders.size() >= servers.size() &&
      inventory_.SpansRequiredDomains(regular_holders)) {
    // The writer would otherwise have to replace a remote copy that missed its last file.
    if (is_newest && !HaveWritersFile(partition, state, regular_holders)) return;
    for (const NodeId server : stand_ins) {
      surplus_copies_[server].push_back(MakeLocation(partition, state, regular_holders));
    }
    return;
  }
  for (const NodeId server : servers) {
    if (inventory_.HoldsCheckpoint(server, partition, state)) continue;
    const std::vector<NodeId> sources = ChooseSources(server, partition, state, holders);
    if (!sources.empty()) {
      missing_copies_[server].push_back(MakeLocation(partition, state, sources));
    }
  }
}

bool CopyPlanner::HaveWritersFile(PartitionId partition, const wire::StateId& state,
                                  const std::vector<NodeId>& holders) const {
  const auto get_stream_id = [&](NodeId holder) {
    const wire::HeldCheckpoint* copy = inventory_.FindCopy(holder, partition, state);
    return copy == nullptr ? 0 : copy->stream_id();
  };
  return std::ranges::all_of(holders, [&](NodeId holder) {
    return std::ranges::any_of(holders, [&](NodeId writer) {
      return topology_.GetPartition(writer) == partition &&
             get_stream_id(writer) == get_stream_id(holder);
    });
  });
}

std::vector<NodeId> CopyPlanner::ChooseSources(NodeId server, PartitionId partition,
                                               const wire::StateId& state,
                                               const std::vector<NodeId>& holders) const {
  std::vector<NodeId> sources = reports_.links().SelectConnected(server, holders);
  const auto is_unscrubbed = [&](NodeId source) {
    return !inventory_.HoldsScrubbedCopy(source, partition, state);
  };
  if (!std::ranges::all_of(sources, is_unscrubbed)) std::erase_if(sources, is_unscrubbed);
  return sources;
}

void CopyPlanner::PlanUnscrubbedCopies(PartitionId partition, const wire::StateId& state,
                                       const std::vector<NodeId>& holders) {
  for (const NodeId holder : holders) {
    const wire::HeldCheckpoint* copy = inventory_.FindCopy(holder, partition, state);
    if (copy == nullptr || !copy->is_unscrubbed()) continue;
    bool needs_replacement = replicas_.view().Contains(holder) &&
                             !replicas_.FindStatus(holder)->storage().has_disk_error();
    for (const NodeId other : holders) {
      const wire::HeldCheckpoint* other_copy = inventory_.FindCopy(other, partition, state);
      if (other_copy == nullptr || other_copy->stream_id() != copy->stream_id()) continue;
      if (!other_copy->is_unscrubbed()) {
        scrubbed_copies_[holder].push_back(MakeLocation(partition, state, {other}));
      }
      const bool is_writer_running =
          topology_.GetPartition(other) == partition &&
          std::ranges::count(replicas_.FindStatus(other)->storage().own_checkpoint_versions(),
                             state.version()) != 0;
      needs_replacement &= other_copy->is_unscrubbed() && !is_writer_running;
    }
    const std::vector<NodeId> sources = ChooseSources(holder, partition, state, holders);
    if (needs_replacement && !sources.empty() &&
        inventory_.HoldsScrubbedCopy(sources.front(), partition, state)) {
      missing_copies_[holder].push_back(MakeLocation(partition, state, sources));
    }
  }
}

void CopyPlanner::FillDesiredState(NodeId server, wire::DesiredState& desired_state) const {
  const auto find_copy = [this](NodeId holder, const wire::CheckpointLocation& copy) {
    return inventory_.FindCopy(holder, PartitionId(copy.partition()), copy.state());
  };
  const auto is_scrubbed = [](const wire::HeldCheckpoint* held) {
    return held != nullptr && !held->is_unscrubbed();
  };
  if (const auto found = missing_copies_.find(server); found != missing_copies_.end()) {
    const auto copy = std::ranges::find_if(found->second, [&](const auto& missing) {
      const wire::HeldCheckpoint* held = find_copy(server, missing);
      return held == nullptr ||
             (held->is_unscrubbed() && is_scrubbed(find_copy(NodeId(missing.sources(0)), missing)));
    });
    if (copy != found->second.end())
      *desired_state.mutable_storage()->mutable_missing_snapshot() = *copy;
  }
  if (const auto found = scrubbed_copies_.find(server); found != scrubbed_copies_.end()) {
    for (const wire::CheckpointLocation& copy : found->second) {
      const wire::HeldCheckpoint* held = find_copy(NodeId(copy.sources(0)), copy);
      if (is_scrubbed(held))
        desired_state.mutable_scrub()->add_scrubbed_stream_ids(held->stream_id());
    }
  }
  const auto found = surplus_copies_.find(server);
  if (found == surplus_copies_.end()) return;
  for (const wire::CheckpointLocation& copy : found->second) {
    const auto remains = [&](uint32_t source) {
      return find_copy(NodeId(source), copy) != nullptr &&
             reports_.links().AreConnected(server, NodeId(source));
    };
    // A server that has just returned becomes a remote replica again once its links work.
    if (std::ranges::all_of(copy.sources(), remains) &&
        std::ranges::count(checkpoints_.ListCheckpointReplicas(PartitionId(copy.partition())),
                           server) == 0) {
      *desired_state.mutable_storage()->add_surplus_snapshots() = copy;
    }
  }
}

std::string CopyPlanner::DescribeMissingCopy(NodeId server, const wire::Record& snapshot,
                                             std::span<const NodeId> holders) const {
  if (runtime::IsInitialState(snapshot.state())) return {};
  if (holders.empty()) {
    return fmt::format("no running server has snapshot {}", snapshot.version());
  }
  const uint32_t writer_count = std::min(CheckpointPlanner::kWriterCount,
                                         topology_.GetReplicaCount(topology_.GetPartition(server)));
  const bool lacks_own_copy = holders.size() < writer_count && checkpoints_.IsWriter(server) &&
                              !topology_.IsOutgoing(server) &&
                              std::ranges::count(holders, server) == 0;
  if (lacks_own_copy || !inventory_.SpansRequiredDomains(holders)) {
    return fmt::format("snapshot {} lacks a copy", snapshot.version());
  }
  if (!AwaitsScrubbedCopy(server, snapshot.state(), holders)) return {};
  return fmt::format("its copy of snapshot {} is unscrubbed", snapshot.version());
}

// The first writers of a snapshot are exempt, or a large cluster would lag for much of each hour.
bool CopyPlanner::AwaitsScrubbedCopy(NodeId server, const wire::StateId& state,
                                     std::span<const NodeId> holders) const {
  const PartitionId partition = topology_.GetPartition(server);
  const wire::HeldCheckpoint* copy = inventory_.FindCopy(server, partition, state);
  if (copy == nullptr || !copy->is_unscrubbed() ||
      replicas_.GetFirstReportVersion(server) < Version(state.version())) {
    return false;
  }
  std::vector<NodeId> scrubbed_holders;
  std::ranges::copy_if(holders, std::back_inserter(scrubbed_holders), [&](NodeId holder) {
    return inventory_.HoldsScrubbedCopy(holder, partition, state);
  });
  return !scrubbed_holders.empty() && !inventory_.SpansRequiredDomains(scrubbed_holders);
}

void CopyPlanner::MarkLaggingServers(const wire::AdminState& state, const wire::Record& head,
                                     wire::ClusterReport& report) const {
  const auto holders = inventory_.ListHolders(ListRetainedStates(state, head));
  for (wire::NodeReport& node : *report.mutable_nodes()) {
    const NodeId server(node.node());
    if (node.health() != wire::NodeReport::HEALTHY ||
        topology_.GetRole(server) != runtime::Role::kServer) {
      continue;
    }
    const uint32_t partition = topology_.GetPartition(server).value();
    std::string reason;
    for (int index = 0; index < state.snapshots_size() && reason.empty(); ++index) {
      reason =
          DescribeMissingCopy(server, state.snapshots(index).record(), holders[index][partition]);
    }
    // A fallback without any copy has nothing left to lose, and a later checkpoint replaces it.
    if (const std::vector<NodeId>& fallback_holders = holders.back()[partition];
        reason.empty() && !fallback_holders.empty() &&
        !inventory_.SpansRequiredDomains(fallback_holders)) {
      reason = "the fallback checkpoint lacks a copy";
    }
    if (reason.empty()) continue;
    node.set_health(wire::NodeReport::LAGGING);
    node.set_lag_reason(std::move(reason));
  }
}

}  // namespace neurocut::training
