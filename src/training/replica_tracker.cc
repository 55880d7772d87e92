#include "training/replica_tracker.h"

#include <algorithm>

namespace neurocut::training {
namespace {

runtime::ServerSet MergeServers(runtime::ServerSet servers, const runtime::ServerSet& others) {
  for (const NodeId server : others.ListServers()) servers.Insert(server);
  return servers;
}

}  // namespace

bool ReplicaTracker::HasFaultyMemory(const wire::ServerStatus& status) {
  return status.report().corruption_count() > 1;
}

ReplicaTracker::ReplicaTracker(dataflow::FailureDetector& environment,
                               const replication::ConnectivityMonitor& connectivity)
    : environment_(environment),
      connectivity_(connectivity),
      member_counts_(environment.topology().partition_count),
      uncovered_partition_count_(environment.topology().partition_count) {}

std::vector<PartitionId> ReplicaTracker::ListUncoveredPartitions() const {
  std::vector<PartitionId> partitions;
  for (uint32_t index = 0; index < member_counts_.size(); ++index) {
    if (member_counts_[index] == 0) partitions.emplace_back(index);
  }
  return partitions;
}

bool ReplicaTracker::IsViewAboutToBeReplaced() const {
  if (!connectivity_.is_resignation_pending()) return false;
  for (uint32_t index = 0; index < member_counts_.size(); ++index) {
    const size_t group_size = environment_.topology().ListGroupMembers(PartitionId(index)).size();
    if (member_counts_[index] <= group_size / 2) return true;
  }
  return false;
}

const wire::ServerStatus* ReplicaTracker::FindStatus(NodeId server) const {
  const Server& entry = servers_[server];
  const Duration age = environment_.GetTime() - entry.status_time;
  return age < environment_.tuning().GetStatusTimeout(environment_.topology()) ? &entry.status
                                                                               : nullptr;
}

bool ReplicaTracker::AreAllReporting() const {
  for (const NodeId server : environment_.topology().servers()) {
    if (FindStatus(server) == nullptr) return false;
  }
  return true;
}

bool ReplicaTracker::IsInSync(NodeId server) const {
  const wire::ServerStatus* status = FindStatus(server);
  return view_.Contains(server) && status != nullptr && status->has_state() &&
         Version(status->state().version()) >=
             std::min(servers_[server].first_report_version, Version(state_.version()));
}

std::vector<NodeId> ReplicaTracker::ListSources(NodeId server) const {
  const runtime::Topology& topology = environment_.topology();
  std::vector<NodeId> view_members;
  std::vector<NodeId> other_members;
  for (const NodeId member : topology.ListGroupMembers(topology.GetPartition(server))) {
    if (member == server || !links().AreConnected(server, member)) continue;
    const wire::ServerStatus* status = FindStatus(member);
    if (view_.Contains(member)) {
      view_members.push_back(member);
    } else if (status != nullptr && status->has_state() && status->state() == state_) {
      other_members.push_back(member);
    }
  }
  const bool needs_other_members = !other_members.empty() && !HasCurrentPeer(server);
  return view_members.empty() || needs_other_members ? other_members : view_members;
}

void ReplicaTracker::DropRemovedServers() {
  joiners_ = {};
  returned_servers_ = {};
  std::vector<NodeId> servers = view_.ListServers();
  std::erase_if(servers,
                [this](NodeId server) { return environment_.topology().IsMember(server); });
  Exclude(servers, "it has left the cluster");
}

void ReplicaTracker::HandleStatus(NodeId server, wire::ServerStatus status) {
  Server& entry = servers_[server];
  if (status.timestamp().incarnation() != entry.status.timestamp().incarnation()) {
    entry.first_report_version = Version(state_.version());
  } else if (status.timestamp().time_ns() < entry.status.timestamp().time_ns()) {
    return;
  }
  if (status.timestamp().incarnation() == entry.status.timestamp().incarnation() &&
      IsSilent(server)) {
    entry.pause_end_time = environment_.GetTime();
  }
  entry.status = std::move(status);
  entry.status_time = environment_.GetTime();
  if (entry.status.has_state()) ConfirmVersion(server, Version(entry.status.state().version()));
  // A report of an older missing state may have been sent before the server joined.
  if (view_.Contains(server) && entry.status.sync().has_missing_state() &&
      Version(entry.status.sync().missing_state().version()) >= entry.join_version &&
      entry.status.sync().missing_state().version() <= state_.version()) {
    const wire::SyncStatus& sync = entry.status.sync();
    if ((sync.is_following() || sync.is_lagging()) && HasCurrentPeer(server)) {
      return StartLag(server);
    }
    Exclude({server}, "it does not hold the committed state");
  }
}

void ReplicaTracker::HandlePrepared(const wire::Prepared& report) {
  if (report.attempt() != preparing_attempt_ && report.attempt() != finished_attempt_) return;
  for (const wire::Prepared::Entry& entry : report.entries()) {
    if (!environment_.topology().IsServer(NodeId(entry.server()))) continue;
    wire::AttemptId& prepared_attempt = servers_[NodeId(entry.server())].prepared_attempt;
    if (report.attempt() > prepared_attempt) prepared_attempt = report.attempt();
    ConfirmVersion(NodeId(entry.server()), Version(state_.version()));
  }
}

void ReplicaTracker::StartLag(NodeId server) {
  std::optional<Lag>& lag = servers_[server].lag;
  if (!lag) lag = {Version(state_.version()), environment_.GetTime()};
}

void ReplicaTracker::ConfirmVersion(NodeId server, Version version) {
  std::optional<Lag>& lag = servers_[server].lag;
  if (!lag || version < lag->version) return;
  if (lag_samples_.size() < environment_.topology().server_count()) {
    lag_samples_.emplace_back(server, environment_.GetTime() - lag->start_time);
  }
  lag.reset();
  if (version < Version(state_.version())) StartLag(server);
}

bool ReplicaTracker::HasCurrentPeer(NodeId server) const {
  const runtime::Topology& topology = environment_.topology();
  return std::ranges::any_of(
      topology.ListGroupMembers(topology.GetPartition(server)),
      [&](NodeId peer) { return peer != server && view_.Contains(peer) && !IsLagging(peer); });
}

bool ReplicaTracker::HasFault(NodeId server) const {
  return HasFaultyMemory(servers_[server].status) || lossy_servers_.Contains(server);
}

bool ReplicaTracker::IsNeededByGateway(NodeId server) const {
  const runtime::Topology& topology = environment_.topology();
  std::vector<NodeId> peers = topology.ListGroupMembers(topology.GetPartition(server));
  std::erase_if(peers, [this](NodeId peer) { return HasFault(peer) || !IsConnected(peer); });
  if (peers.empty()) return false;
  for (const NodeId gateway : topology.gateways) {
    if (connectivity_.reports().IsReporting(gateway) && links().AreConnected(gateway, server) &&
        links().CountConnected(gateway, peers) == 0) {
      return true;
    }
  }
  return false;
}

runtime::ServerSet ReplicaTracker::ListSoleServers() const {
  const runtime::Topology& topology = environment_.topology();
  runtime::ServerSet servers;
  for (const NodeId gateway : topology.gateways) {
    // A gateway watches every group, so it reports its broken links itself.
    if (!connectivity_.reports().IsReporting(gateway)) continue;
    for (const NodeId peer : links().GetUnreachableNodes(gateway).ListServers()) {
      if (!topology.IsServer(peer) || !view_.Contains(peer)) continue;
      const std::vector<NodeId> members = links().SelectConnected(
          gateway, view_.ListGroupMembers(topology, topology.GetPartition(peer)));
      if (members.size() == 1) servers.Insert(members.front());
    }
  }
  return servers;
}

bool ReplicaTracker::IsFaulty(NodeId server) const {
  return HasFault(server) && !IsNeededByGateway(server);
}

bool ReplicaTracker::IsConnected(NodeId server) const {
  return FindStatus(server) != nullptr && !connectivity_.disconnected_servers().Contains(server);
}

bool ReplicaTracker::HoldsState(NodeId server) const {
  const wire::ServerStatus& status = servers_[server].status;
  return status.has_state() && status.state() == state_;
}

void ReplicaTracker::Reset(const wire::StateId& state, const runtime::ServerSet& view) {
  state_ = state;
  admits_servers_ = true;
  view_ = {};
  joiners_ = {};
  returned_servers_ = {};
  std::ranges::fill(member_counts_, 0);
  uncovered_partition_count_ = member_counts_.size();
  StartAdmissionDelays();
  preparing_attempt_ = finished_attempt_ = {};
  for (Server& server : servers_) {
    server.exclusion_time = kDistantPast;
    server.lag.reset();
  }
  for (const NodeId server : view.ListServers()) {
    if (environment_.topology().IsServer(server) && environment_.topology().IsMember(server)) {
      Insert(server);
    }
  }
}

void ReplicaTracker::Insert(NodeId server) {
  view_.Insert(server);
  servers_[server].join_version = Version(state_.version());
  if (member_counts_[environment_.topology().GetPartition(server).value()]++ == 0) {
    --uncovered_partition_count_;
  }
}

void ReplicaTracker::Exclude(const std::vector<NodeId>& servers, std::string_view reason) {
  const TimePoint now = environment_.GetTime();
  std::vector<NodeId> excluded;
  for (const NodeId server : servers) {
    if (!view_.Contains(server) && !joiners_.Contains(server)) continue;
    if (view_.Contains(server) &&
        --member_counts_[environment_.topology().GetPartition(server).value()] == 0) {
      ++uncovered_partition_count_;
    }
    view_.Erase(server);
    joiners_.Erase(server);
    returned_servers_.Erase(server);
    Server& entry = servers_[server];
    // A server that fails again soon after its return waits twice as long as the last time.
    const bool is_flapping =
        now < entry.exclusion_time + entry.admission_delay + environment_.tuning().stability_window;
    entry.admission_delay =
        is_flapping ? std::min(2 * entry.admission_delay, environment_.tuning().stability_window)
                    : environment_.tuning().GetMinReadmissionDelay();
    entry.exclusion_time = now;
    entry.is_excluded_since_commit = true;
    entry.lag.reset();
    // Only a later report can show that it is back.
    entry.status.mutable_sync()->set_is_following(false);
    if (entry.status.state() == state_) entry.status.clear_state();
    excluded.push_back(server);
  }
  if (excluded.empty()) return;
  ++view_change_count_;
  environment_.Log(runtime::Severity::kWarning,
                   fmt::format("removed {} from the view: {}",
                               runtime::DescribeNodes(environment_.topology(), excluded), reason));
}

bool ReplicaTracker::IsSilent(NodeId server) const {
  const runtime::Tuning& tuning = environment_.tuning();
  return environment_.GetTime() - servers_[server].status_time >
         tuning.GetStatusInterval(environment_.topology()) + tuning.link_timeout;
}

bool ReplicaTracker::IsPauseAwaited(NodeId server) const {
  const runtime::Topology& topology = environment_.topology();
  const PartitionId partition = topology.GetPartition(server);
  const runtime::Tuning& tuning = environment_.tuning();
  const Server& entry = servers_[server];
  const TimePoint now = environment_.GetTime();
  if (!view_.Contains(server) || member_counts_[partition.value()] != 1) return false;
  // Its peers' reports of silent links outlast the pause.
  if (now < entry.pause_end_time + tuning.link_timeout) return true;
  return !returned_servers_.ListGroupMembers(topology, partition).empty() && IsSilent(server) &&
         now - entry.status_time < tuning.replica_wait_timeout;
}

void ReplicaTracker::ExcludeUnreachableServers() {
  std::vector<NodeId> servers = view_.ListServers();
  std::erase_if(servers, [this](NodeId server) {
    return connectivity_.reports().IsReporting(server) || IsPauseAwaited(server);
  });
  Exclude(servers, "it has stopped reporting");
  servers = view_.ListServers();
  const TimePoint min_lag_start_time =
      environment_.GetTime() - environment_.tuning().GetStatusTimeout(environment_.topology());
  std::erase_if(servers, [&](NodeId server) {
    const std::optional<Lag>& lag = servers_[server].lag;
    return !lag || lag->start_time > min_lag_start_time;
  });
  Exclude(servers, "it has stopped catching up");
  servers = connectivity_.disconnected_servers().ListServers();
  std::erase_if(servers, [this](NodeId server) { return IsPauseAwaited(server); });
  Exclude(servers, "it has a broken link to the coordinator or to another server");
  lossy_servers_ = connectivity_.reports().GetLossyServers();
  ExcludeFaultyServers();
}

void ReplicaTracker::ExcludeFaultyServers() {
  const runtime::Topology& topology = environment_.topology();
  // A lossy server's reports of stalls may have removed the rest of its group.
  const auto is_replacement = [this](NodeId peer) {
    return !IsFaulty(peer) && !IsLagging(peer) &&
           (IsInSync(peer) || (IsConnected(peer) && HoldsState(peer)));
  };
  for (const NodeId server : view_.ListServers()) {
    if (IsFaulty(server) &&
        std::ranges::any_of(topology.ListGroupMembers(topology.GetPartition(server)),
                            is_replacement)) {
      Exclude({server}, lossy_servers_.Contains(server) ? "the network keeps losing its messages"
                                                        : "it has had repeated memory errors");
    }
  }
}

bool ReplicaTracker::IsAdmissible(NodeId server) const {
  if (!admits_servers_ || view_.Contains(server) || !IsResponsive(server)) return false;
  const Server& entry = servers_[server];
  return (!entry.is_excluded_since_commit && IsDueToReturn(server)) ||
         returned_servers_.Contains(server) ||
         member_counts_[environment_.topology().GetPartition(server).value()] == 0;
}

bool ReplicaTracker::IsDueToReturn(NodeId server) const {
  const Server& entry = servers_[server];
  return !IsFaulty(server) &&
         environment_.GetTime() >= entry.exclusion_time + entry.admission_delay;
}

void ReplicaTracker::StartAdmissionDelays() {
  for (Server& server : servers_) {
    if (std::exchange(server.is_excluded_since_commit, false)) {
      server.exclusion_time = environment_.GetTime();
    }
  }
}

void ReplicaTracker::AdmitServers() {
  joiners_ = {};
  returned_servers_ = {};
  std::vector<NodeId> admitted;
  for (const bool is_faulty : {false, true}) {
    for (const NodeId server : environment_.topology().servers()) {
      if (!IsAdmissible(server) || !HoldsState(server) || IsFaulty(server) != is_faulty) continue;
      Insert(server);
      admitted.push_back(server);
    }
  }
  if (admitted.empty()) return;
  ++view_change_count_;
  environment_.Log(runtime::Severity::kInfo,
                   fmt::format("added {} to the view",
                               runtime::DescribeNodes(environment_.topology(), admitted)));
  ExcludeFaultyServers();
}

void ReplicaTracker::ChooseReturnedServers() {
  const runtime::Topology& topology = environment_.topology();
  // Their links to a paused member are silent, which makes them count as disconnected.
  std::vector<NodeId> kept_servers = returned_servers_.ListServers();
  std::erase_if(kept_servers, [&](NodeId server) {
    return FindStatus(server) == nullptr || !HoldsState(server) ||
           std::ranges::none_of(view_.ListGroupMembers(topology, topology.GetPartition(server)),
                                [this](NodeId member) { return IsPauseAwaited(member); });
  });
  returned_servers_ = {};
  for (const NodeId server : kept_servers) returned_servers_.Insert(server);
  for (const NodeId server : environment_.topology().servers()) {
    if (!view_.Contains(server) && IsConnected(server) && HoldsState(server) &&
        IsDueToReturn(server)) {
      returned_servers_.Insert(server);
    }
  }
}

runtime::ServerSet ReplicaTracker::GetScoringView() const {
  return MergeServers(view_, returned_servers_);
}

void ReplicaTracker::ChooseJoiners() {
  for (const NodeId server : environment_.topology().servers()) {
    // A returned server holds the base. Without it, the result may have a single replica.
    if (IsAdmissible(server) &&
        (servers_[server].status.sync().is_following() || returned_servers_.Contains(server))) {
      joiners_.Insert(server);
    }
  }
}

runtime::ServerSet ReplicaTracker::GetNextView() const { return MergeServers(view_, joiners_); }

void ReplicaTracker::FinishAttempt(const wire::StateId& result) {
  state_ = result;
  returned_servers_ = {};
  const std::vector<NodeId> joiners = std::exchange(joiners_, {}).ListServers();
  for (const NodeId server : joiners) Insert(server);
  finished_attempt_ = preparing_attempt_;
  for (const NodeId server : view_.ListServers()) {
    if (servers_[server].prepared_attempt != finished_attempt_) StartLag(server);
  }
  if (joiners.empty()) return;
  ++view_change_count_;
  environment_.Log(runtime::Severity::kInfo,
                   fmt::format("added {} to the view",
                               runtime::DescribeNodes(environment_.topology(), joiners)));
}

void ReplicaTracker::CheckInvariants() const {
  const runtime::Topology& topology = environment_.topology();
  std::vector<uint32_t> member_counts(topology.partition_count);
  for (const NodeId server : view_.ListServers()) {
    NEUROCUT_CHECK(topology.IsServer(server));
    NEUROCUT_CHECK(!joiners_.Contains(server) && !returned_servers_.Contains(server));
    NEUROCUT_CHECK(servers_[server].join_version <= Version(state_.version()));
    ++member_counts[topology.GetPartition(server).value()];
  }
  for (const NodeId server : environment_.topology().servers()) {
    NEUROCUT_CHECK(!IsLagging(server) || view_.Contains(server));
  }
  NEUROCUT_CHECK(member_counts == member_counts_);
  NEUROCUT_CHECK(std::ranges::count(member_counts, 0U) == uncovered_partition_count_);
}

}  // namespace neurocut::training
