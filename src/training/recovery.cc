#include "training/recovery.h"

#include <absl/strings/escaping.h>
#include <absl/strings/str_join.h>

#include <algorithm>
#include <ranges>
#include <utility>

#include "runtime/record_parameters.h"
#include "state/stall_timeout.h"
#include "training/admin_state.h"
#include "training/checkpoint_inventory.h"
#include "training/partial_replay.h"

namespace neurocut::training {
namespace {

// For one state. A partial replay fails if another server does, or a survivor's report was stale.
constexpr int kMaxPartialReplayCount = 3;

std::string DescribeBatch(const wire::Batch& batch) {
  return fmt::format("{} of producer \"{}\"",
                     batch.has_last_sequence() ? fmt::format("sequences {} to {}", batch.sequence(),
                                                             batch.last_sequence())
                                               : fmt::format("sequence {}", batch.sequence()),
                     absl::Utf8SafeCHexEscape(batch.producer_id()));
}

}  // namespace

void Recovery::UpdateUnverifiedSteps() {
  if (!is_active()) {
    for (const auto& [server, id] : std::exchange(replayed_steps_ids_, {})) {
      verified_steps_ids_[server] = id;
      if (unverified_steps_ids_.at(server) == id) unverified_steps_ids_.erase(server);
    }
  }
  const runtime::Topology& topology = environment_.topology();
  for (const NodeId server : topology.servers()) {
    const wire::ServerStatus* status = replicas_.FindStatus(server);
    const uint64_t id = status == nullptr ? 0 : status->scrub().unverified_steps_id();
    if (id == 0 || id == verified_steps_ids_[server]) continue;
    if (std::exchange(unverified_steps_ids_[server], id) == id) continue;
    environment_.Log(runtime::Severity::kWarning,
                     fmt::format("{} has trained with corrupt memory, so the log must be replayed",
                                 topology.GetName(server)));
  }
}

bool Recovery::NeedsFallback(const wire::Record& head) const {
  return has_unverified_steps() &&
         (lost_fallback_version_ == Version() ||
          lost_fallback_version_ != Version(head.previous_checkpoint().version()));
}

bool Recovery::Supervise(const wire::Record& head) {
  UpdateUnverifiedSteps();
  needs_local_resume_ = false;
  if (NeedsUnverifiedRecord(head)) return false;
  if (std::exchange(has_partial_replay_diverged_, false)) {
    // The corrupt process may have ended, so only the record of this suspicion outlasts a restore.
    InheritUnverifiedSteps();
    ReturnToHead(head);
    return true;
  }
  const std::vector<PartitionId> uncovered = replicas_.ListUncoveredPartitions();
  if (uncovered.empty()) {
    detail_.clear();
    const bool was_blocked = is_blocked();
    omission_error_ = is_active() && HasReplayedLog(head) ? DescribeUnacceptedOmissions() : "";
    if (is_blocked() && !was_blocked)
      environment_.Log(runtime::Severity::kWarning, omission_error_);
    if (!is_active() && !unverified_steps_ids_.empty()) return StartRestore(head);
    if (is_restoring_) FinishRestoreIfReady(head);
    return false;
  }
  covered_time_.reset();
  if (!held_versions_.empty()) {
    // A stale report may have caused the failure, and a restore would undo the replayed steps.
    const runtime::Tuning& tuning = environment_.tuning();
    fresh_report_time_ = environment_.GetTime() +
                         tuning.GetStatusInterval(environment_.topology()) + tuning.link_timeout;
    ReturnToHead(head);
    return true;
  }
  if (StartPartialReplay(head)) return true;
  if (is_restoring_) {
    wire::Checkpoint checkpoint;
    checkpoint.set_version(position_->version());
    *checkpoint.mutable_state() = position_->state();
    UpdateWorkingDiskTimes();
    // The progress is the part of the restore that precedes the stall.
    const Duration stall_timeout = state::GetStallTimeout(
        environment_.tuning(), (environment_.GetTime() - restore_start_time_) / 2,
        stalled_restore_count_);
    detail_.clear();
    if (IsAvailable(checkpoint, uncovered, stall_timeout)) return false;
  } else if (!is_rolling_back_ &&
             (!IsStateLost(uncovered) || environment_.GetTime() < fresh_report_time_)) {
    return false;
  }
  const bool was_restoring = is_restoring_;
  if (is_rolling_back_) {
    CancelRollback(head);
  } else if (!StartRestore(head)) {
    // After a memory error, the servers' files may have wrong gradients too.
    if (!unverified_steps_ids_.empty()) return false;
    needs_local_resume_ = !is_active();
    // The disks have hung since before the restore, which has thus left these groups intact.
    if (!is_restoring_ || !HoldHeadState(uncovered, head) ||
        environment_.GetTime() < restore_start_time_ + environment_.tuning().storage.disk_timeout) {
      return false;
    }
    ReturnToHead(head);
  }
  if (was_restoring) ++stalled_restore_count_;
  return true;
}

// A silent server may still hold the state, but waiting for it costs more than this replay.
bool Recovery::StartPartialReplay(const wire::Record& head) {
  if (std::exchange(partial_replay_state_, head.state()) != head.state()) partial_replay_count_ = 0;
  if (is_active() || !unverified_steps_ids_.empty() ||
      partial_replay_count_ == kMaxPartialReplayCount) {
    return false;
  }
  std::optional<PartialReplay> replay =
      PlanPartialReplay(environment_.topology(), log_, replicas_, head);
  if (!replay) return false;
  ++partial_replay_count_;
  environment_.Log(runtime::Severity::kWarning,
                   fmt::format("recovering version {} from version {} in the servers' memory",
                               head.version(), replay->position.version()));
  diverged_version_.reset();
  ResetPosition(std::move(replay->position), replay->view);
  held_versions_ = std::move(replay->held_versions);
  // A server that holds position() may be behind the rest of its group.
  replicas_.set_admits_servers(false);
  return true;
}

bool Recovery::MaySupplyState(NodeId server) const {
  const replication::ReportTable& reports = connectivity_.reports();
  const wire::ServerStatus* status = replicas_.FindStatus(server);
  if (status == nullptr) {
    // It may be only paused, and still hold the state. Waiting is cheaper than a recovery.
    return reports.GetSilenceDuration(server) <
           environment_.tuning().GetStatusTimeout(environment_.topology()) +
               environment_.tuning().replica_wait_timeout;
  }
  if ((status->sync().has_missing_state() && status->sync().missing_state() == replicas_.state()) ||
      IsAheadOfReplay(server)) {
    return false;
  }
  if (!reports.IsReportingSteadily(server)) return true;
  // A server that gets no desired state never reports a missing state.
  return (status->state() == replicas_.state() ||
          reports.links().AreConnected(environment_.self(), server)) &&
         !std::ranges::all_of(
             ListConnectedMembers(environment_.topology().GetPartition(server), {&server, 1}),
             [this](NodeId member) { return IsAheadOfReplay(member); });
}

bool Recovery::IsAheadOfReplay(NodeId server) const {
  const wire::ServerStatus* status = replicas_.FindStatus(server);
  return is_active() && status != nullptr && status->has_state() &&
         status->state() != replicas_.state() &&
         status->state().version() >= replicas_.state().version();
}

std::vector<NodeId> Recovery::ListConnectedMembers(PartitionId partition,
                                                   std::span<const NodeId> sources) const {
  std::vector<NodeId> members = environment_.topology().ListGroupMembers(partition);
  std::erase_if(members, [&](NodeId member) {
    return !connectivity_.reports().IsReporting(member) ||
           connectivity_.disconnected_servers().Contains(member) ||
           connectivity_.reports().links().CountConnected(member, sources) == 0;
  });
  return members;
}

bool Recovery::IsStateLost(const std::vector<PartitionId>& partitions) {
  const runtime::Topology& topology = environment_.topology();
  bool is_lost = false;
  for (const PartitionId partition : partitions) {
    const std::vector<NodeId>& members = topology.ListGroupMembers(partition);
    detail_ = fmt::format("no server of partition {} ({}) holds version {}", partition.value(),
                          runtime::DescribeNodes(topology, members), replicas_.state().version());
    if (std::ranges::all_of(
            members, [this](NodeId member) { return replicas_.FindStatus(member) == nullptr; })) {
      return false;
    }
    is_lost |=
        std::ranges::none_of(members, [this](NodeId member) { return MaySupplyState(member); });
  }
  return is_lost;
}

bool Recovery::HoldHeadState(const std::vector<PartitionId>& partitions,
                             const wire::Record& head) const {
  return std::ranges::all_of(partitions, [&](PartitionId partition) {
    return std::ranges::any_of(
        environment_.topology().ListGroupMembers(partition), [&](NodeId server) {
          const wire::ServerStatus* status = replicas_.FindStatus(server);
          return status != nullptr && status->has_state() && status->state() == head.state();
        });
  });
}

void Recovery::UpdateWorkingDiskTimes() {
  for (const NodeId server : environment_.topology().servers()) {
    const wire::ServerStatus* status = replicas_.FindStatus(server);
    if (status != nullptr && !status->failures().is_disk_stalled()) {
      working_disk_times_[server] = environment_.GetTime();
    }
  }
}

bool Recovery::IsAvailable(const wire::Checkpoint& checkpoint,
                           const std::vector<PartitionId>& partitions,
                           Duration max_stall_duration) {
  if (runtime::IsInitialState(checkpoint.state())) return true;
  const runtime::Topology& topology = environment_.topology();
  auto replicas = connectivity_.reports().ListCheckpointReplicas(checkpoint.state());
  const auto holders =
      CheckpointInventory(topology, replicas_).ListHolders({checkpoint.state()}).front();
  for (const PartitionId partition : partitions) {
    std::vector<NodeId>& sources = replicas[partition.value()];
    std::vector<NodeId> stalled_holders;
    for (const NodeId holder : holders[partition.value()]) {
      if (!replicas_.FindStatus(holder)->failures().is_disk_stalled()) continue;
      const bool is_slow =
          working_disk_times_[holder] > environment_.GetTime() - max_stall_duration;
      (is_slow ? sources : stalled_holders).push_back(holder);
    }
    if (!ListConnectedMembers(partition, sources).empty()) continue;
    detail_ = stalled_holders.empty()
                  ? fmt::format("no running server has a checkpoint of partition {} at version {}",
                                partition.value(), checkpoint.version())
                  : fmt::format(
                        "the checkpoint of partition {} at version {} is on the stalled "
                        "disk of {}",
                        partition.value(), checkpoint.version(),
                        runtime::DescribeNodes(topology, stalled_holders));
    return false;
  }
  return true;
}

bool Recovery::StartRestore(const wire::Record& head) {
  std::vector<PartitionId> partitions(environment_.topology().partition_count);
  for (uint32_t index = 0; index < partitions.size(); ++index)
    partitions[index] = PartitionId(index);
  const wire::Checkpoint& fallback = head.previous_checkpoint();
  std::vector checkpoints = {head.checkpoint(), fallback};
  // Only the fallback is known to precede the steps that corrupt memory has affected.
  if (has_unverified_steps()) std::ranges::reverse(checkpoints);
  const bool needs_fallback = NeedsFallback(head);
  if (needs_fallback) checkpoints.pop_back();
  UpdateWorkingDiskTimes();
  // Slow disks stall in turn, so those of all partitions may never work at the same time.
  for (const bool accepts_slow_disks : {false, true}) {
    if (accepts_slow_disks && is_restoring_) break;
    const Duration max_stall_duration =
        accepts_slow_disks ? environment_.tuning().storage.disk_timeout : Duration();
    for (const wire::Checkpoint& checkpoint : checkpoints) {
      if (log_.FindCoveringRecord(Version(checkpoint.version())) == nullptr) {
        detail_ = fmt::format("the log lacks the record of version {}", checkpoint.version());
      } else if (IsAvailable(checkpoint, partitions, max_stall_duration)) {
        StartRestoreFrom(checkpoint, head);
        return true;
      }
    }
  }
  if (!needs_fallback) return false;
  detail_ = fmt::format(
      "a memory error requires a replay from the fallback, but {}; start a server that has it, or, "
      "to keep possibly wrong gradients, restart the controllers with --accept-lost-fallback {}",
      detail_, fallback.version());
  if (std::exchange(logged_fallback_error_, detail_) != detail_) {
    environment_.Log(runtime::Severity::kWarning, detail_);
  }
  return false;
}

void Recovery::StartRestoreFrom(const wire::Checkpoint& checkpoint, const wire::Record& head) {
  environment_.Log(runtime::Severity::kWarning,
                   fmt::format("recovering version {} from the checkpoint at version {}",
                               head.version(), checkpoint.version()));
  if (checkpoint.state() != checkpoint_.state() || diverged_version_ <= checkpoint.version()) {
    diverged_version_.reset();
  }
  checkpoint_ = checkpoint;
  replayed_steps_ids_ = unverified_steps_ids_;
  wire::Record position = *log_.FindCoveringRecord(Version(checkpoint.version()));
  position.set_version(checkpoint.version());
  *position.mutable_state() = checkpoint.state();
  ResetPosition(std::move(position), {});
}

void Recovery::ResetPosition(wire::Record position, const runtime::ServerSet& view) {
  position_ = std::move(position);
  held_versions_.clear();
  has_partial_replay_diverged_ = false;
  next_step_.reset();
  replayed_digests_.clear();
  rejected_batches_.clear();
  omission_error_.clear();
  detail_.clear();
  replicas_.Reset(position_->state(), view);
  is_restoring_ = !replicas_.is_every_partition_covered();
  restore_start_time_ = environment_.GetTime();
}

void Recovery::StartRollback(const wire::Record& snapshot, const runtime::ServerSet& servers) {
  NEUROCUT_CHECK(!is_active() && snapshot.state() != replicas_.state());
  diverged_version_.reset();
  is_rolling_back_ = true;
  ResetPosition(snapshot, servers);
}

void Recovery::CancelRollback(const wire::Record& head) {
  if (std::exchange(is_rolling_back_, false)) ReturnToHead(head);
}

void Recovery::ReturnToHead(const wire::Record& head) {
  position_.reset();
  held_versions_.clear();
  is_restoring_ = false;
  covered_time_.reset();
  replicas_.Reset(head.state(), {});
  replicas_.AdmitServers();
}

void Recovery::FinishRestoreIfReady(const wire::Record& head) {
  const TimePoint now = environment_.GetTime();
  if (!covered_time_) covered_time_ = now;
  // Replay is faster with every replica, so it waits for the last servers to load.
  if (now - *covered_time_ < environment_.tuning().replica_wait_timeout) {
    for (const NodeId server : environment_.topology().servers()) {
      const wire::ServerStatus* status = replicas_.FindStatus(server);
      if (!replicas_.view().Contains(server) && status != nullptr &&
          !ReplicaTracker::HasFaultyMemory(*status) &&
          !connectivity_.disconnected_servers().Contains(server)) {
        return;
      }
    }
  }
  is_restoring_ = false;
  stalled_restore_count_ = 0;
  covered_time_.reset();
  if (position_->state() == head.state()) position_.reset();
}

void Recovery::FillDesiredState(NodeId server, wire::DesiredState& desired_state) const {
  if (const auto found = verified_steps_ids_.find(server); found != verified_steps_ids_.end()) {
    desired_state.mutable_scrub()->set_verified_steps_id(found->second);
  }
  if (needs_local_resume_ && !desired_state.sync().is_in_view() &&
      desired_state.sync().sources().empty()) {
    desired_state.mutable_sync()->add_checkpoint_replicas(server.value());
  }
  if (!is_restoring_) return;
  desired_state.mutable_sync()->set_is_restoring(true);
  if (desired_state.sync().is_in_view()) return;
  const replication::ReportTable& reports = connectivity_.reports();
  const PartitionId partition = environment_.topology().GetPartition(server);
  for (const NodeId checkpoint_replica : reports.links().SelectConnected(
           server, reports.ListCheckpointReplicas(position_->state())[partition.value()])) {
    desired_state.mutable_sync()->add_checkpoint_replicas(checkpoint_replica.value());
  }
}

std::optional<Recovery::ReplayStep> Recovery::FindStepAfter(Version version) const {
  const wire::Record* record = nullptr;
  do {
    record = log_.FindCoveringRecord(version.GetNext());
    if (record == nullptr) return std::nullopt;
    version = Version(record->version());
  } while (record->segments().empty());
  ReplayStep step{*record};
  for (const wire::SegmentReference& reference : record->segments()) {
    const runtime::SegmentKey key = runtime::GetSegmentKey(reference);
    const wire::Segment* segment = log_.FindSegmentHeader(key);
    if (segment == nullptr) return std::nullopt;
    for (const uint32_t position :
         runtime::ListAppliedPositions(reference, segment->batches_size())) {
      const wire::Batch& header = segment->batches(position);
      step.batches.push_back(
          {header, key, position, version,
           estimator_.EstimateSize(header.row_count(), header.row_byte_count())});
    }
  }
  return step;
}

Recovery::ReplayStep* Recovery::GetNextStep() {
  if (is_blocked() || has_partial_replay_diverged_) return nullptr;
  if (!next_step_) next_step_ = FindStepAfter(Version(position_->version()));
  if (!next_step_) {
    detail_ = "the log is incomplete after version " + std::to_string(position_->version());
    return nullptr;
  }
  // The position is the attempt's base, but the arithmetic and the rates may have changed since.
  position_->set_arithmetic_version(next_step_->record.arithmetic_version());
  if (next_step_->record.has_rates()) *position_->mutable_rates() = next_step_->record.rates();
  if (diverged_version_ && next_step_->record.version() >= *diverged_version_ &&
      !std::exchange(next_step_->is_diverged, true)) {
    // The new id keeps the step's result apart from the committed state.
    next_step_->record.mutable_state()->mutable_attempt()->set_number(
        environment_.DrawRandomBits() | runtime::kDivergedStateBit);
  }
  return &*next_step_;
}

StatusOr<bool> Recovery::AcceptStep(const model::ModelSettings& settings,
                                    const AttemptResult& result) {
  wire::Record& record = next_step_->record;
  wire::Record replayed;
  RETURN_IF_ERROR(FillRecord(settings, *position_, next_step_->batches, result, replayed));
  if (next_step_->is_diverged) {
    record.set_digest(replayed.digest());
    runtime::SetGlobalParameters(record, runtime::GetGlobalParameters(replayed));
  }
  if (replayed.digest() == record.digest()) return true;
  has_partial_replay_diverged_ = !held_versions_.empty();
  if (has_partial_replay_diverged_) {
    environment_.Log(runtime::Severity::kWarning,
                     fmt::format("a partial replay of version {} gave digest {:016x}, but {:016x} "
                                 "was committed, so the log must be replayed",
                                 record.version(), replayed.digest(), record.digest()));
    return false;
  }
  environment_.Log(
      runtime::Severity::kWarning,
      fmt::format("replaying version {} gave digest {:016x}, but {:016x} was committed; "
                  "recomputing the later versions from their batches",
                  record.version(), replayed.digest(), record.digest()));
  diverged_version_ = record.version();
  return false;
}

std::vector<const LoggedBatch*> Recovery::ListOmittedBatches() const {
  const replication::AppliedBatchTable& table = log_.applied_batch_table();
  std::vector<const LoggedBatch*> batches;
  for (const LoggedBatch& batch : rejected_batches_) {
    // An earlier correction may have listed it, and a later step may then have applied it again.
    const auto applied = table.FindAppliedContent(batch.header);
    if (applied ? Version(applied->version) == batch.last_version : table.IsApplied(batch.header)) {
      batches.push_back(&batch);
    }
  }
  return batches;
}

std::string Recovery::DescribeUnacceptedOmissions() const {
  constexpr size_t kMaxListedBatchCount = 8;
  const std::vector<const LoggedBatch*> batches = ListOmittedBatches();
  if (batches.empty() || batches.back()->last_version <= accepted_omission_version_) return {};
  std::vector<std::string> names;
  for (const LoggedBatch* batch : batches | std::views::take(kMaxListedBatchCount)) {
    names.push_back(DescribeBatch(batch->header));
  }
  if (batches.size() > names.size()) names.emplace_back("and others");
  return fmt::format(
      "a memory error let {} acknowledged batch(es) pass with a row that exceeds the bounds of the "
      "arithmetic under the correct parameters ({}); to continue without them, restart the "
      "controllers with --accept-omitted-batches {}",
      batches.size(), absl::StrJoin(names, "; "), batches.back()->last_version.value());
}

bool Recovery::NeedsCorrection(const wire::Record& head) const {
  return HasReplayedLog(head) && DescribeUnacceptedOmissions().empty();
}

bool Recovery::HasReplayedLog(const wire::Record& head) const {
  for (uint64_t version = position_->version() + 1; version <= head.version(); ++version) {
    const wire::Record* record = log_.FindCoveringRecord(Version(version));
    if (record == nullptr || !record->segments().empty()) return false;
    version = record->version();
  }
  return true;
}

void Recovery::FillCorrection(const wire::AdminState& admin_state, wire::Record& record) const {
  record.set_digest(position_->digest());
  runtime::SetGlobalParameters(record, runtime::GetGlobalParameters(*position_));
  *record.mutable_checkpoint() = checkpoint_;
  std::vector<uint64_t> wrong_versions;
  for (const wire::Snapshot& snapshot : admin_state.snapshots()) {
    const uint64_t version = snapshot.record().state().version();
    const auto later_step = replayed_digests_.upper_bound(version);
    if (later_step == replayed_digests_.begin()
            ? HasWrongGradients(snapshot.record(), record)
            : std::prev(later_step)->second != snapshot.record().digest()) {
      wrong_versions.push_back(version);
    }
  }
  record.mutable_wrong_snapshot_versions()->Assign(wrong_versions.begin(), wrong_versions.end());
  for (const LoggedBatch* batch : ListOmittedBatches()) {
    wire::Batch& omitted = *record.add_omitted_batches();
    omitted.set_producer_id(batch->header.producer_id());
    omitted.set_sequence(batch->header.sequence());
    if (batch->header.has_last_sequence()) omitted.set_last_sequence(batch->header.last_sequence());
    record.set_applied_rows(record.applied_rows() - batch->header.row_count());
  }
}

void Recovery::FinishCorrection(const wire::Record& head) {
  for (const wire::Batch& batch : head.omitted_batches()) {
    environment_.Log(runtime::Severity::kWarning, "omitted " + DescribeBatch(batch));
  }
  position_.reset();
  is_rolling_back_ = false;
  environment_.Log(runtime::Severity::kWarning,
                   fmt::format("committed the {} model as version {}",
                               diverged_version_ ? "recomputed" : "restored", head.version()));
}

void Recovery::FinishStep(const wire::Record& head) {
  position_ = next_step_->record;
  replayed_digests_[position_->version()] = position_->digest();
  for (LoggedBatch& batch : next_step_->batches) {
    if (!batch.rejection.empty()) rejected_batches_.push_back(std::move(batch));
  }
  next_step_.reset();
  if (position_->state() != head.state()) return;
  position_.reset();
  held_versions_.clear();
  replicas_.set_admits_servers(true);
  environment_.Log(runtime::Severity::kInfo, fmt::format("recovered version {}", head.version()));
}

}  // namespace neurocut::training
