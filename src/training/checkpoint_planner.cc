#include "training/checkpoint_planner.h"

#include <algorithm>
#include <ranges>
#include <set>

#include "runtime/cluster_version.h"
#include "runtime/idle_records.h"

namespace neurocut::training {
namespace {

// For this many checkpoint intervals, a server that is out of contact delays the next fallback.
constexpr int kAbsenceIntervalCount = 10;
// Pacing delays a checkpoint by at most three periods; see journal/checkpoint-pacing.md.
constexpr int kPacingPeriodsPerInterval = 5;
constexpr Duration kMaxPacingPeriod = 2s;

bool HaveDifferentFiles(const wire::ServerStatus* writer, const wire::ServerStatus& remote_replica,
                        PartitionId partition, const wire::StateId& state) {
  if (writer == nullptr) return false;
  std::set<uint64_t> stream_ids;
  for (const wire::ServerStatus* status : {writer, &remote_replica}) {
    for (const wire::HeldCheckpoint& copy : status->storage().checkpoints()) {
      if (PartitionId(copy.partition()) == partition && copy.state() == state) {
        stream_ids.insert(copy.stream_id());
      }
    }
  }
  return stream_ids.size() > 1;
}

}  // namespace

CheckpointPlanner::CheckpointPlanner(runtime::Environment& environment,
                                     const ReplicaTracker& replicas, Duration interval)
    : environment_(environment),
      replicas_(replicas),
      interval_(interval),
      writers_(environment.topology().partition_count),
      target_time_(environment.GetTime()) {
  for (uint32_t index = 0; index < environment.topology().partition_count; ++index) {
    remote_replica_search_starts_.push_back(
        environment.topology().GetServer(PartitionId(index), 0));
  }
}

Duration CheckpointPlanner::GetAbsenceTimeout() const {
  return std::max(kAbsenceIntervalCount * interval_, environment_.tuning().stability_window);
}

void CheckpointPlanner::ResumeAbsences(const replication::LogReplica& log,
                                       const replication::ReportTable& reports) {
  const TimePoint now = environment_.GetTime();
  const auto set_contact_times = [&](const std::vector<NodeId>& servers, Duration view_age) {
    for (const NodeId server : servers) {
      if (!environment_.topology().IsServer(server) || contact_times_[server]) continue;
      contact_times_[server] = std::max(now - view_age, reports.GetLastReportTime(server));
    }
  };
  const wire::Record& head = *log.head();
  for (const NodeId server : environment_.topology().servers()) {
    // A server of a lost history may have reported a version that is yet to be committed.
    cleared_versions_[server] = std::min(reports.GetClearedVersion(server), head.state().version());
  }
  const wire::Record* later_record = nullptr;
  Duration age{};  // A lower bound, since elapsed_ms omits the time between epochs.
  for (const wire::Record* record = &head; record != nullptr && age <= GetAbsenceTimeout();) {
    // A view lasts until the next record.
    if (later_record == nullptr || record->view() != later_record->view()) {
      set_contact_times(runtime::ServerSet(record->view()).ListServers(), age);
    }
    const uint64_t first_version = runtime::GetFirstCoveredVersion(*record);
    if (first_version <= head.previous_checkpoint().version()) return;
    age = (head.elapsed_ms() - record->elapsed_ms()) * 1ms;
    later_record = record;
    record = log.FindRecord(Version(first_version - 1));
  }
  // Any server may be in the views of the records that are older or missing.
  set_contact_times(environment_.topology().servers(), age);
}

void CheckpointPlanner::ObserveView(const runtime::ServerSet& view) {
  for (const NodeId server : view.ListServers()) contact_times_[server] = environment_.GetTime();
}

bool CheckpointPlanner::HasWorkingDisk(NodeId server, bool accepts_stalled_disk) const {
  const wire::ServerStatus* status = replicas_.FindStatus(server);
  // The disk of an outgoing server is about to be lost.
  return status != nullptr && !environment_.topology().IsOutgoing(server) &&
         !status->storage().has_disk_error() &&
         (accepts_stalled_disk || !inventory_.HasStalledDisk(server));
}

std::vector<NodeId> CheckpointPlanner::ChooseWriters(PartitionId partition) const {
  const std::vector<NodeId> members =
      replicas_.view().ListGroupMembers(environment_.topology(), partition);
  std::vector<NodeId> writers;
  std::set<uint32_t> domains;
  uint32_t working_count = 0;
  for (const NodeId member : members | std::views::reverse) {
    // A server with a disk error always writes, since only that can show that the disk works again.
    if (HasWorkingDisk(member)) {
      const bool adds_domain =
          domains.size() < inventory_.required_domain_count() &&
          domains.insert(environment_.topology().failure_domains[member.value()]).second;
      if (++working_count > kWriterCount && !adds_domain) continue;
    }
    writers.push_back(member);
  }
  std::ranges::sort(writers);
  return writers;
}

void CheckpointPlanner::UpdateWriters() {
  for (uint32_t index = 0; index < writers_.size(); ++index) {
    writers_[index] = ChooseWriters(PartitionId(index));
  }
}

bool CheckpointPlanner::IsMissingOnHealthyServer(const wire::StateId& state,
                                                 bool counts_busy_writers) const {
  if (runtime::IsInitialState(state)) return false;
  for (PartitionId partition; partition.value() < environment_.topology().partition_count;
       partition = partition.GetNext()) {
    for (const NodeId writer : writers_[partition.value()]) {
      if (HasWorkingDisk(writer) && !inventory_.HoldsCheckpoint(writer, partition, state) &&
          (counts_busy_writers ||
           !replicas_.FindStatus(writer)->storage().is_writing_checkpoint())) {
        return true;
      }
    }
  }
  return false;
}

bool CheckpointPlanner::IsHeldInEveryGroup(const wire::Checkpoint& checkpoint,
                                           bool requires_scrub) const {
  if (runtime::IsInitialState(checkpoint.state())) return true;
  const runtime::Topology& topology = environment_.topology();
  const uint64_t version = checkpoint.state().version();
  const uint64_t min_version = requires_scrub ? version : 0;
  std::vector<std::vector<NodeId>> holders;  // By partition. Needed only after a disk error.
  const auto get_holders = [&](PartitionId partition) -> const std::vector<NodeId>& {
    if (holders.empty()) holders = std::move(inventory_.ListHolders({checkpoint.state()}).front());
    return holders[partition.value()];
  };
  for (PartitionId partition; partition.value() < topology.partition_count;
       partition = partition.GetNext()) {
    const auto is_checkpoint_replica = [&](NodeId server) {
      const wire::ServerStatus* status = replicas_.FindStatus(server);
      if (status == nullptr || status->scrub().scrubbed_checkpoint_version() < min_version ||
          std::ranges::count(status->storage().own_checkpoint_versions(), version) == 0) {
        return false;
      }
      return inventory_.HoldsCheckpoint(server, partition, checkpoint.state()) ||
             (std::ranges::count(status->storage().sent_checkpoint_versions(), version) != 0 &&
              !get_holders(partition).empty());
    };
    if (std::ranges::none_of(topology.ListGroupMembers(partition), is_checkpoint_replica))
      return false;
  }
  return true;
}

bool CheckpointPlanner::PrecedesUnverifiedSteps(const wire::StateId& state) const {
  for (const NodeId server : environment_.topology().servers()) {
    const wire::ServerStatus* status = replicas_.FindStatus(server);
    if (status != nullptr && status->scrub().unverified_steps_id() != 0) return false;
    if (cleared_versions_[server] >= state.version()) continue;
    const std::optional<TimePoint>& contact_time = contact_times_[server];
    if (!replicas_.view().Contains(server) &&
        (!contact_time || environment_.GetTime() - *contact_time > GetAbsenceTimeout())) {
      continue;
    }
    if (status == nullptr || status->scrub().scrubbed_state_version() < state.version()) {
      return false;
    }
  }
  return true;
}

bool CheckpointPlanner::AwaitScrub(const wire::StateId& state, const wire::Record& head) {
  if (state.version() <= head.previous_checkpoint().version()) return true;
  if (head.has_unverified_steps()) return false;  // The server that reported them may be gone.
  // A later coordinator may have verified a server's steps, and committed a correction.
  for (const NodeId server : environment_.topology().servers()) {
    const wire::ServerStatus* status = replicas_.FindStatus(server);
    if (status != nullptr && status->seen_record().version() > head.version()) return false;
  }
  if (PrecedesUnverifiedSteps(state)) return true;
  awaited_scrub_version_ = std::max(awaited_scrub_version_, state.version());
  return false;
}

void CheckpointPlanner::AwaitFallbackScrub(const wire::Record& head) {
  if (head.fallback_candidate().version() <= awaited_candidate_version_) return;
  awaited_candidate_version_ = head.fallback_candidate().version();
  // Only a scan that starts after the candidate was written counts, so its own state is too early.
  awaited_scrub_version_ = std::max(awaited_scrub_version_, head.state().version());
}

bool CheckpointPlanner::IsScrubbed(const wire::Checkpoint& checkpoint) const {
  return IsHeldInEveryGroup(checkpoint, /*requires_scrub=*/true) &&
         PrecedesUnverifiedSteps(checkpoint.state());
}

// A stalled disk may be only slow, so it is waited for if its group has no working one.
bool CheckpointPlanner::IsBeingWritten(const std::vector<PartitionId>& partitions) const {
  return std::ranges::any_of(partitions, [this](PartitionId partition) {
    const std::vector<NodeId>& members = environment_.topology().ListGroupMembers(partition);
    const bool has_working_disk =
        std::ranges::any_of(members, [this](NodeId server) { return HasWorkingDisk(server); });
    return std::ranges::any_of(members, [&](NodeId server) {
      const wire::ServerStatus* status = replicas_.FindStatus(server);
      return status != nullptr && status->storage().is_writing_checkpoint() &&
             !(inventory_.HasStalledDisk(server) && has_working_disk);
    });
  });
}

bool CheckpointPlanner::RunsInRequiredDomains() const {
  std::vector<NodeId> servers;
  for (const NodeId server : environment_.topology().servers()) {
    if (replicas_.FindStatus(server) != nullptr) servers.push_back(server);
  }
  return inventory_.SpansRequiredDomains(servers);
}

void CheckpointPlanner::Advance(const wire::Record& head) {
  const TimePoint now = environment_.GetTime();
  for (const NodeId server : environment_.topology().servers()) {
    const bool is_in_view = replicas_.view().Contains(server);
    const wire::ServerStatus* status = replicas_.FindStatus(server);
    if (status != nullptr && status->scrub().unverified_steps_id() == 0) {
      uint64_t& cleared_version = cleared_versions_[server];
      cleared_version = std::max(cleared_version, status->scrub().scrubbed_state_version());
    }
    std::optional<uint64_t>& incarnation = incarnations_[server];
    if (status != nullptr && (is_in_view || !incarnation)) {
      incarnation = status->timestamp().incarnation();
    }
    // A later process has nothing to check, and a restart loop must not prolong the wait.
    if (contact_times_[server] && status != nullptr &&
        status->timestamp().incarnation() == incarnation &&
        replicas_.links().AreConnected(environment_.self(), server)) {
      contact_times_[server] = now;
    }
  }
  // Servers take this long to hear of a target and to report that they are writing it.
  const bool has_settled =
      now - target_time_ > environment_.tuning().GetStatusTimeout(environment_.topology());
  if (!target_) {
    // A new coordinator cannot know how old the last checkpoint is.
    if (has_settled || now - target_time_ >= interval_) StartCheckpoint(head, /*is_paced=*/true);
    return;
  }
  const std::vector<PartitionId> under_replicated =
      inventory_.ListUnderReplicated(target_->state());
  if (is_target_committed_) {
    // A copy that was lost with a disk is replaced at once, by a checkpoint of the present state.
    if (Version(target_->version()) < requested_version_ ||
        (has_settled && !under_replicated.empty())) {
      StartCheckpoint(head, /*is_paced=*/false);
    } else if (now - target_time_ >= interval_ ||
               (has_settled &&
                IsMissingOnHealthyServer(target_->state(), /*counts_busy_writers=*/false))) {
      StartCheckpoint(head, /*is_paced=*/true);
    }
    return;
  }
  if (!under_replicated.empty()) {
    is_target_complete_ = false;
    if (!has_settled || IsBeingWritten(under_replicated) || !RunsInRequiredDomains()) return;
    // A remote replica may be cut off from its writer, although both reach the coordinator.
    for (const PartitionId partition : under_replicated) ReplaceRemoteReplicas(partition);
    return StartCheckpoint(head, /*is_paced=*/false);
  }
  if (!sufficient_time_) sufficient_time_ = now;
  // A checkpoint with enough copies waits briefly for the remaining ones.
  is_target_complete_ = now - *sufficient_time_ > environment_.tuning().GetPropagationTimeout() ||
                        !IsMissingOnHealthyServer(target_->state(), /*counts_busy_writers=*/true);
}

void CheckpointPlanner::StartCheckpoint(const wire::Record& head, bool is_paced) {
  if (target_ && target_->state() != head.state()) {
    previous_target_version_ = target_->state().version();
  }
  target_.emplace();
  target_->set_version(head.version());
  *target_->mutable_state() = head.state();
  target_time_ = environment_.GetTime();
  sufficient_time_.reset();
  is_target_paced_ = is_paced;
  is_target_complete_ = false;
  is_target_committed_ = false;
}

void CheckpointPlanner::FillRecord(wire::Record& record) {
  if (!fallback_candidate_) fallback_candidate_ = record.fallback_candidate();
  wire::Checkpoint& candidate = *fallback_candidate_;
  if (is_target_complete_ && !std::exchange(is_target_committed_, true)) {
    if (candidate.version() <= record.previous_checkpoint().version() ||
        !IsHeldInEveryGroup(candidate, /*requires_scrub=*/false) ||
        IsScrubbed(record.checkpoint())) {
      candidate = record.checkpoint();
    }
    if (IsScrubbed(candidate)) {
      *record.mutable_previous_checkpoint() = candidate;
    }
    *record.mutable_checkpoint() = *target_;
    committing_version_ = target_->state().version();
  }
  record.clear_fallback_candidate();
  if (candidate.version() > record.previous_checkpoint().version()) {
    *record.mutable_fallback_candidate() = candidate;
  }
}

void CheckpointPlanner::FillRetention(const wire::Record& head,
                                      wire::DesiredState& desired_state) const {
  desired_state.mutable_retention()->set_oldest_needed_version(
      head.previous_checkpoint().state().version());
  desired_state.mutable_retention()->set_fallback_candidate_version(
      (fallback_candidate_ ? *fallback_candidate_ : head.fallback_candidate()).state().version());
  desired_state.mutable_retention()->set_newest_complete_version(
      head.checkpoint().state().version());
  desired_state.mutable_retention()->set_abandoned_before_version(previous_target_version_);
  desired_state.mutable_retention()->set_committing_version(committing_version_);
}

void CheckpointPlanner::Reset() {
  fallback_candidate_.emplace();
  previous_target_version_ = 0;
  target_.reset();
  is_target_committed_ = true;
}

bool CheckpointPlanner::IsWriter(NodeId server) const {
  const runtime::Topology& topology = environment_.topology();
  return topology.GetReplicaCount(topology.GetPartition(server)) <= kWriterCount ||
         std::ranges::binary_search(writers_[topology.GetPartition(server).value()], server);
}

std::vector<NodeId> CheckpointPlanner::ListCheckpointReplicas(PartitionId partition) const {
  const std::vector<NodeId>& writers = writers_[partition.value()];
  std::vector<NodeId> servers = ChooseRemoteReplicas(writers);
  servers.insert(servers.end(), writers.begin(), writers.end());
  std::erase_if(servers, [this](NodeId server) { return !HasWorkingDisk(server); });
  return servers;
}

bool CheckpointPlanner::IsTargetFileReplicated(NodeId writer) const {
  const PartitionId partition = environment_.topology().GetPartition(writer);
  std::vector<NodeId> holders =
      inventory_.ListHolders({target_->state()}).front()[partition.value()];
  std::erase_if(holders, [&](NodeId holder) {
    return HaveDifferentFiles(replicas_.FindStatus(writer), *replicas_.FindStatus(holder),
                              partition, target_->state());
  });
  return inventory_.SpansRequiredDomains(holders);
}

void CheckpointPlanner::FillDesiredState(NodeId server, bool is_recovering,
                                         wire::DesiredState& desired_state) const {
  desired_state.mutable_scrub()->set_awaited_scrub_version(
      std::max(awaited_scrub_version_, desired_state.scrub().awaited_scrub_version()));
  if (!IsWriter(server)) return;
  const bool has_target = target_ && !is_recovering;
  if (has_target) *desired_state.mutable_storage()->mutable_checkpoint_target() = target_->state();
  const runtime::Topology& topology = environment_.topology();
  const PartitionId partition = topology.GetPartition(server);
  const std::vector<NodeId>& members = writers_[partition.value()];
  if (has_target && is_target_paced_) {
    wire::StoragePlan& plan = *desired_state.mutable_storage();
    plan.set_pacing_period_ms(std::min(interval_ / kPacingPeriodsPerInterval, kMaxPacingPeriod) /
                              1ms);
    plan.set_writer_index((std::ranges::lower_bound(members, server) - members.begin()) %
                          kWriterCount);
  }
  desired_state.mutable_storage()->set_may_omit_slow_disks(std::ranges::any_of(
      members, [&](NodeId member) { return member != server && HasWorkingDisk(member); }));
  if (members.empty() || ChooseSender(members) != server) return;
  for (const NodeId remote_replica : ChooseRemoteReplicas(members)) {
    const bool has_copy =
        has_target && inventory_.HoldsCheckpoint(remote_replica, partition, target_->state());
    // A member of the group loads or rewrites its file when it returns to the view.
    if (has_copy && topology.GetPartition(remote_replica) == partition) continue;
    // Neither a scrub nor a load of the writer's file shows that another stream was intact.
    const bool has_other_file =
        has_copy &&
        HaveDifferentFiles(replicas_.FindStatus(server), *replicas_.FindStatus(remote_replica),
                           partition, target_->state());
    // A substitute got the writer's file while this replica was down.
    if (has_other_file && IsTargetFileReplicated(server)) continue;
    desired_state.mutable_storage()->add_remote_checkpoint_replicas(remote_replica.value());
    if (!replicas_.links().AreConnected(server, remote_replica)) {
      desired_state.mutable_storage()->set_checkpoint_relay(
          FindRelay(server, remote_replica)->value());
    }
    if (has_target && (!has_copy || has_other_file)) {
      desired_state.mutable_storage()->set_remote_replica_lacks_checkpoint(true);
    }
  }
}

// A stream advances at the pace of its slowest disk, which includes the sender's own.
NodeId CheckpointPlanner::ChooseSender(const std::vector<NodeId>& members) const {
  return std::ranges::min(members, {}, [this](NodeId member) {
    return std::pair(inventory_.HasStalledDisk(member), member);
  });
}

std::vector<NodeId> CheckpointPlanner::ChooseRemoteReplicas(
    const std::vector<NodeId>& members) const {
  if (members.empty()) return {};
  const runtime::Topology& topology = environment_.topology();
  std::set<uint32_t> domains;
  bool accepts_stalled_disk = false;
  const auto adds_domain = [&](NodeId checkpoint_replica) {
    return HasWorkingDisk(checkpoint_replica, accepts_stalled_disk) &&
           domains.insert(topology.failure_domains[checkpoint_replica.value()]).second;
  };
  std::ranges::for_each(members, adds_domain);
  const NodeId sender = ChooseSender(members);
  const NodeId search_start = remote_replica_search_starts_[topology.GetPartition(sender).value()];
  const std::vector<NodeId>& servers = topology.servers();
  const size_t start_index = std::ranges::lower_bound(servers, search_start) - servers.begin();
  std::vector<NodeId> remote_replicas;
  for (uint32_t offset = 1;
       offset <= 3 * topology.server_count() && domains.size() < inventory_.required_domain_count();
       ++offset) {
    const NodeId remote_replica = servers[(start_index + offset) % servers.size()];
    // The second round accepts a stalled disk, and the third a relay.
    accepts_stalled_disk = offset > topology.server_count();
    const bool is_reachable = offset > 2 * topology.server_count()
                                  ? FindRelay(sender, remote_replica).has_value()
                                  : replicas_.links().AreConnected(sender, remote_replica);
    if (std::ranges::count(members, remote_replica) == 0 && is_reachable &&
        adds_domain(remote_replica)) {
      remote_replicas.push_back(remote_replica);
    }
  }
  return remote_replicas;
}

std::optional<NodeId> CheckpointPlanner::FindRelay(NodeId sender, NodeId remote_replica) const {
  if (environment_.GetClusterVersion() < runtime::kClusterVersion5) return std::nullopt;
  std::optional<NodeId> relay;
  for (const NodeId controller : environment_.topology().ListControllers()) {
    if (relay.value_or(environment_.self()) == environment_.self() &&
        replicas_.links().AreConnected(sender, controller) &&
        replicas_.links().AreConnected(remote_replica, controller)) {
      relay = controller;
    }
  }
  return relay;
}

void CheckpointPlanner::ReplaceRemoteReplicas(PartitionId partition) {
  const std::vector<NodeId> remote_replicas = ChooseRemoteReplicas(writers_[partition.value()]);
  if (!remote_replicas.empty())
    remote_replica_search_starts_[partition.value()] = remote_replicas.front();
}

}  // namespace neurocut::training
