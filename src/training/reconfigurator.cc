#include "training/reconfigurator.h"

#include <algorithm>

#include "runtime/identifiers.h"

namespace neurocut::training {

using runtime::NodeState;

namespace {

// Each change crosses every link and moves some, so a large cluster collects its new servers.
constexpr Duration kActivationDelayPerServer = 30ms;

}  // namespace

Reconfigurator::Reconfigurator(runtime::Environment& environment, const ReplicaTracker& replicas,
                               const replication::ReportTable& reports, Duration repair_delay)
    : environment_(environment),
      topology_(environment.topology()),
      replicas_(replicas),
      reports_(reports),
      repair_delay_(repair_delay) {
  // Waiting in every epoch would prevent all repairs while the epochs are short.
  const TimePoint now = environment.GetTime();
  runtime::ServerSet recently_silent;
  for (const NodeId server : topology_.servers()) {
    if (!reports.IsReporting(server) ||
        now < reports.GetGapEndTime(server) + environment.tuning().replica_wait_timeout) {
      recently_silent.Insert(server);
    }
  }
  if (!DescribeWidespreadSilence(topology_, recently_silent).empty()) {
    last_widespread_silence_time_ = now;
  }
}

ServerHealth Reconfigurator::AssessServers() const {
  ServerHealth health;
  for (const NodeId server : topology_.servers()) {
    if (replicas_.IsInSync(server)) health.in_sync.Insert(server);
    if (inventory_.HasStalledDisk(server)) health.stalled_disks.Insert(server);
    if (reports_.IsReporting(server)) continue;
    health.silent.Insert(server);
    Duration silence = reports_.GetSilenceDuration(server);
    // A joining server may not have existed for long, or may still fetch its files.
    if (topology_.GetState(server) == NodeState::kJoining) {
      const auto found = progress_.find(server);
      const TimePoint now = environment_.GetTime();
      const TimePoint start_time = found == progress_.end() ? now : found->second.start_time;
      silence = std::min(silence, now - std::max(start_time, reports_.GetFetchTime(server)));
      silence -= environment_.tuning().stability_window;  // For the start of its process.
    }
    if (repair_delay_ != Duration() && silence >= repair_delay_) health.lost.Insert(server);
  }
  return health;
}

StatusOr<wire::Configuration> Reconfigurator::PlanRequestedChange(
    const wire::ConfigurationChange& change) const {
  runtime::ServerSet healthy = AssessServers().in_sync;
  for (const NodeId gateway : topology_.gateways) {
    if (reports_.IsReporting(gateway) &&
        !reports_.FindUnreachablePartition(gateway, replicas_.view())) {
      healthy.Insert(gateway);
    }
  }
  return PlanChange(change, topology_, healthy, environment_.GetClusterVersion());
}

std::string Reconfigurator::DescribeJoin(NodeId node) const {
  if (!reports_.IsReporting(node)) {
    return reports_.GetFetchTime(node) >
                   environment_.GetTime() - environment_.tuning().stability_window
               ? "it fetches the files of its partition"
               : "it has not started";
  }
  if (!topology_.IsServer(node) || replicas_.IsInSync(node)) return {};
  const wire::ServerStatus* status = replicas_.FindStatus(node);
  return status != nullptr && status->has_state() ? "it catches up" : "it copies its partition";
}

std::string_view Reconfigurator::DescribeMissingSnapshotCopies(const wire::StateId& state) const {
  if (runtime::IsInitialState(state)) return {};
  std::vector<std::vector<NodeId>> holders = std::move(inventory_.ListHolders({state}).front());
  for (PartitionId partition; partition.value() < holders.size(); partition = partition.GetNext()) {
    std::vector<NodeId>& servers = holders[partition.value()];
    if (servers.empty()) {
      return "is on no running server; start one that has it, or run `neurocut snapshot delete`";
    }
    if (!inventory_.SpansRequiredDomains(servers)) return "needs more copies";
    // If every writer has ended before its scrub, no copy can become scrubbed.
    std::erase_if(servers, [&](NodeId server) {
      return !inventory_.HoldsScrubbedCopy(server, partition, state);
    });
    if (!inventory_.SpansRequiredDomains(servers) &&
        std::ranges::any_of(servers,
                            [this](NodeId server) { return topology_.IsOutgoing(server); })) {
      return "needs more scrubbed copies";
    }
  }
  return {};
}

// The inventory does not count the copies of outgoing servers, so the planners replace them.
std::string Reconfigurator::DescribeMissingCopies(const wire::AdminState& state,
                                                  const wire::Record& head) const {
  if (!inventory_.ListUnderReplicated(head.checkpoint().state()).empty()) {
    return "the newest checkpoint needs more copies";
  }
  // A fallback that has already lost a partition has nothing left to lose.
  if (const wire::StateId& fallback = head.previous_checkpoint().state();
      !inventory_.FindUnavailable(fallback) && !inventory_.ListUnderReplicated(fallback).empty()) {
    return "the fallback checkpoint needs more copies";
  }
  for (const wire::Snapshot& snapshot : state.snapshots()) {
    const std::string_view defect = DescribeMissingSnapshotCopies(snapshot.record().state());
    if (!defect.empty()) return fmt::format("snapshot {} {}", snapshot.record().version(), defect);
  }
  return {};
}

bool Reconfigurator::HoldsNeededCopy(NodeId node, const wire::AdminState& state,
                                     const wire::Record& head) const {
  if (!topology_.IsServer(node)) return false;
  const auto is_needed = [&](const wire::StateId& id) { return inventory_.IsCopyNeeded(node, id); };
  const wire::StateId& fallback = head.previous_checkpoint().state();
  return is_needed(head.checkpoint().state()) ||
         (!inventory_.FindUnavailable(fallback) && is_needed(fallback)) ||
         std::ranges::any_of(state.snapshots(), [&](const wire::Snapshot& snapshot) {
           return is_needed(snapshot.record().state());
         });
}

std::string Reconfigurator::DescribeDrain(NodeId node, const Progress& progress,
                                          const ServerHealth& health,
                                          const std::string& missing_copies) const {
  if (!topology_.IsServer(node)) {
    return reports_.IsReporting(node) ? "it closes its client connections" : "";
  }
  // Other servers may have failed since the drain was accepted.
  const PartitionId partition = topology_.GetPartition(node);
  const std::vector<NodeId> in_sync = health.in_sync.ListGroupMembers(topology_, partition);
  std::vector<NodeId> remaining = in_sync;
  std::erase_if(remaining, [this](NodeId peer) { return !topology_.IsActive(peer); });
  if (std::ssize(remaining) <
      std::clamp<int64_t>(std::ssize(in_sync), 1, GetMinReplicaCount(topology_, partition))) {
    return fmt::format("too few active servers of partition {} hold the newest version",
                       partition.value());
  }
  for (const NodeId gateway : topology_.gateways) {
    if (health.in_sync.Contains(node) && reports_.IsReporting(gateway) &&
        reports_.links().AreConnected(gateway, node) &&
        reports_.links().CountConnected(gateway, remaining) == 0) {
      return fmt::format("{} has no link to an active server of partition {}",
                         topology_.GetName(gateway), partition.value());
    }
  }
  if (!missing_copies.empty()) return missing_copies;
  // Only this process can find that it has computed gradients from corrupt memory.
  if (const wire::ServerStatus* status = replicas_.FindStatus(node);
      status != nullptr && (status->scrub().unverified_steps_id() != 0 ||
                            (status->has_state() && status->scrub().scrubbed_state_version() <
                                                        progress.start_state_version))) {
    return "it scrubs the memory that it has trained with";
  }
  return {};
}

void Reconfigurator::UpdateProgress(const wire::AdminState& state, const wire::Record& head,
                                    const ServerHealth& health) {
  const TimePoint now = environment_.GetTime();
  std::erase_if(progress_, [this](const auto& entry) {
    return topology_.GetMember(entry.first).change_number != entry.second.change_number;
  });
  std::optional<std::string> missing_copies;
  for (const NodeId node : topology_.ListNodes()) {
    if (topology_.IsActive(node)) continue;
    Progress& progress =
        progress_
            .try_emplace(node, topology_.GetMember(node).change_number, now,
                         runtime::IsInitialState(head.state()) ? 0 : head.state().version())
            .first->second;
    const bool is_outgoing = topology_.IsOutgoing(node);
    if (is_outgoing && !missing_copies) missing_copies = DescribeMissingCopies(state, head);
    progress.awaited =
        is_outgoing ? DescribeDrain(node, progress, health, *missing_copies) : DescribeJoin(node);
    if (is_outgoing && progress.awaited.empty() && HoldsNeededCopy(node, state, head)) {
      progress.awaited = "the other copies of one of its checkpoints are on stalled disks";
    }
    if (!progress.awaited.empty()) {
      progress.ready_time.reset();
      continue;
    }
    // Meanwhile routers open their links to a new server, and end their requests to an old one.
    if (!progress.ready_time) progress.ready_time = now;
    if (now < *progress.ready_time + environment_.tuning().GetReplyTimeout()) {
      progress.awaited = "routers update their links";
    }
  }
  DelayEarlyActivations();
}

void Reconfigurator::DelayEarlyActivations() {
  std::vector<Progress*> ready_servers;
  size_t joining_count = 0;
  for (auto& [node, progress] : progress_) {
    // One that has not started may be waiting for the others, as the launcher's do.
    if (!topology_.IsServer(node) || topology_.GetState(node) != NodeState::kJoining ||
        !reports_.IsReporting(node)) {
      continue;
    }
    ++joining_count;
    if (progress.awaited.empty()) ready_servers.push_back(&progress);
  }
  const TimePoint min_ready_time =
      environment_.GetTime() - topology_.server_count() * kActivationDelayPerServer;
  const auto is_overdue = [&](const Progress* progress) {
    return progress->ready_time <= min_ready_time;
  };
  if (2 * ready_servers.size() >= joining_count || std::ranges::any_of(ready_servers, is_overdue)) {
    return;
  }
  for (Progress* progress : ready_servers) progress->awaited = "other new servers load";
}

std::vector<ServerMove> Reconfigurator::PlanRepairs(const ServerHealth& health) {
  const TimePoint now = environment_.GetTime();
  const std::string silence = DescribeWidespreadSilence(topology_, health.silent);
  if (!silence.empty()) last_widespread_silence_time_ = now;
  repair_detail_.clear();
  std::vector<NodeId> lost_servers = health.lost.ListServers();
  std::erase_if(lost_servers, [this](NodeId server) { return !topology_.IsActive(server); });
  if (lost_servers.empty()) return {};
  const std::string prefix = "lost " + runtime::DescribeNodes(topology_, lost_servers);
  // The servers of a zone do not return at the same instant.
  if (now < last_widespread_silence_time_ + environment_.tuning().replica_wait_timeout) {
    repair_detail_ = prefix + (silence.empty() ? "" : "; no repair while " + silence);
    return {};
  }
  std::vector<ServerMove> moves = PlanMoves(topology_, health);
  repair_detail_ =
      prefix + (moves.empty() && progress_.empty() ? "; no other group can spare a further server"
                                                   : "; a repair is in progress");
  return moves;
}

std::optional<wire::Configuration> Reconfigurator::PlanAutomaticChange(const ServerHealth& health) {
  const std::vector<ServerMove> moves = PlanRepairs(health);
  if (progress_.empty() && moves.empty()) return std::nullopt;
  ConfigurationBuilder builder(topology_);
  for (const auto& [node, progress] : progress_) {
    const NodeState state = topology_.GetState(node);
    const bool is_cancelled_move =
        state == NodeState::kMoving && std::ranges::count(moves, node, &ServerMove::server) == 0;
    if (is_cancelled_move || (state == NodeState::kJoining && progress.awaited.empty())) {
      builder.SetState(node, NodeState::kActive);
    } else if (state == NodeState::kLeaving && progress.awaited.empty()) {
      builder.SetState(node, NodeState::kRemoved);
    }
  }
  for (const auto& [server, partition] : moves) {
    ConfigurationBuilder moved = builder;
    runtime::Member member = topology_.GetMember(server);
    member.partition = partition;
    moved.SetState(server, NodeState::kRemoved);
    moved.AddNode(topology_.GetName(server), std::move(member));
    if (const Status status = moved.CheckLimits(environment_.GetClusterVersion()); !status.ok()) {
      repair_detail_ = GetMessage(status);
    } else if (topology_.IsActive(server)) {
      builder.SetState(server, NodeState::kMoving);
    } else if (progress_.at(server).awaited.empty()) {
      builder = std::move(moved);
    }
  }
  if (!builder.has_changes()) return std::nullopt;
  return runtime::ListChanges(builder.BuildTopology());
}

bool Reconfigurator::DecideAutomaticChange(const wire::AdminState& state,
                                           const wire::Record& head) {
  // The controllers have lost that commit. The nodes have acted on it, so it stands.
  if (state.configuration().number() < topology_.configuration_number) {
    automatic_ = runtime::ListChanges(topology_);
    return true;
  }
  const TimePoint now = environment_.GetTime();
  // Each change moves duties, so those of nodes that are ready at about the same time share one.
  if (automatic_ && automatic_->number() <= topology_.configuration_number) {
    automatic_.reset();
    next_check_time_ = now + environment_.tuning().ping_timeout;
  }
  if (!automatic_ && now < next_check_time_) return false;
  next_check_time_ = now + environment_.tuning().GetStatusInterval(topology_);
  const ServerHealth health = AssessServers();
  UpdateProgress(state, head, health);
  automatic_ = PlanAutomaticChange(health);
  return automatic_.has_value();
}

void Reconfigurator::FillDesiredState(NodeId server, wire::DesiredState& desired_state) const {
  const auto found = progress_.find(server);
  if (found == progress_.end() || !topology_.IsOutgoing(server)) return;
  desired_state.mutable_scrub()->set_awaited_scrub_version(found->second.start_state_version);
}

void Reconfigurator::FillReport(wire::ClusterReport& report) const {
  report.set_repair_detail(repair_detail_);
  for (wire::NodeReport& entry : *report.mutable_nodes()) {
    const NodeId node(entry.node());
    if (topology_.IsActive(node)) continue;
    const auto found = progress_.find(node);
    const bool is_known = found != progress_.end() &&
                          found->second.change_number == topology_.GetMember(node).change_number;
    entry.set_awaited_change(is_known ? found->second.awaited : "the coordinator checks it");
  }
}

}  // namespace neurocut::training
