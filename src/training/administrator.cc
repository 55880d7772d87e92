#include "training/administrator.h"

#include <algorithm>

#include "model/unicode.h"
#include "runtime/added_fields.h"
#include "runtime/cluster_version.h"
#include "runtime/guards.h"
#include "runtime/record_parameters.h"
#include "runtime/training_rates.h"
#include "training/admin_state.h"
#include "training/rollback_pins.h"

namespace neurocut::training {
namespace {

using Request = wire::AdminRequest;

constexpr size_t kMaxDescriptionBytes = 256;  // Retained actions must fit the consensus register.

}  // namespace

wire::Record MakeSnapshotRecord(const wire::Record& record) {
  wire::Record snapshot;
  snapshot.set_version(record.version());
  *snapshot.mutable_state() = record.state();
  snapshot.set_digest(record.digest());
  runtime::SetGlobalParameters(snapshot, runtime::GetGlobalParameters(record));
  snapshot.set_applied_rows(record.applied_rows());
  runtime::CopyGuardState(record, snapshot);
  return snapshot;
}

Administrator::Administrator(Parts parts, SnapshotOptions options, Duration repair_delay)
    : parts_(parts),
      snapshot_interval_(options.interval),
      start_time_(parts.environment.GetTime()),
      requests_(parts.environment),
      snapshots_(parts.environment, parts.replicas, parts.reports, options.budget_bytes),
      copies_(parts.environment, parts.replicas, parts.reports, parts.checkpoints),
      reconfigurator_(parts.environment, parts.replicas, parts.reports, repair_delay),
      has_inherited_rollback_(parts.log.head() != nullptr &&
                              parts.log.head()->rollback_expiry_elapsed_ms() != 0) {}

const RollbackDriver* Administrator::FindReadyRollback() const {
  return rollback_ && rollback_->is_ready() ? &*rollback_ : nullptr;
}

bool Administrator::LoadState(const wire::Record& head) {
  const replication::AppliedBatchTable& table = parts_.log.applied_batch_table();
  if (!state_ && table.version() == Version(head.version())) {
    state_ = table.admin_state();
    UpdatePauses();
    UpdateRunLimits(head);
  }
  return state_.has_value();
}

void Administrator::UpdatePauses() {
  BatchQueue::Pauses pauses{
      .producer_ids = {state_->paused_producer_ids().begin(), state_->paused_producer_ids().end()}};
  if (rollback_ || has_inherited_rollback_) {
    pauses.reason_for_all = "training is paused while a rollback is prepared";
  }
  if (state_->has_final_pause()) {
    pauses.reason_for_all =
        "training is paused, because a new cluster continues from this one's final export";
  } else if (state_->is_paused()) {
    pauses.reason_for_all = "training is paused until an admin runs `neurocut training resume`";
  }
  parts_.batches.set_pauses(std::move(pauses));
}

void Administrator::UpdateRunLimits(const wire::Record& head) {
  parts_.batches.UpdateLabelRuns(LabelRunAdmission(parts_.settings, head));
}

bool Administrator::HaveServersReported() const {
  const runtime::Environment& environment = parts_.environment;
  return environment.GetTime() >
         start_time_ + environment.tuning().GetStatusTimeout(environment.topology());
}

void Administrator::Supervise(const wire::Record& head) {
  requests_.ExpireRequests();
  if (!LoadState(head)) return;
  if (HaveServersReported()) copies_.CheckNextState(*state_, head);
  if (!rollback_) return;
  AdminQueue::Entry* entry = requests_.FindEntry(rollback_->request());
  if (entry != nullptr && !requests_.IsAbandoned(*entry) &&
      rollback_->Supervise(requests_.IsAwaited(*entry))) {
    entry->pending_reason = rollback_->pending_reason();
    return;
  }
  // If the request remains, it starts again.
  parts_.environment.Log(runtime::Severity::kWarning, "abandoned a rollback");
  parts_.recovery.CancelRollback(head);
  EndRollback();
}

void Administrator::EndRollback() {
  rollback_.reset();
  has_inherited_rollback_ = false;
  if (state_) UpdatePauses();
}

bool Administrator::MayHoldSnapshot(NodeId server) const {
  const wire::ServerStatus* status = parts_.replicas.FindStatus(server);
  return !state_ || status == nullptr || !status->has_state() ||
         std::ranges::any_of(state_->snapshots(), [&](const wire::Snapshot& snapshot) {
           return snapshot.record().state() == status->state();
         });
}

void Administrator::FillDesiredState(NodeId server, wire::DesiredState& desired_state) const {
  desired_state.set_keeps_rollback(has_inherited_rollback_);
  // A server that has restored the snapshot would copy the newest state back.
  if (has_inherited_rollback_ && !desired_state.sync().is_in_view() && MayHoldSnapshot(server) &&
      parts_.replicas.is_every_partition_covered() && !parts_.recovery.is_active()) {
    desired_state.mutable_sync()->clear_sources();
  }
  if (!state_) return desired_state.mutable_retention()->clear_newest_complete_version();
  for (const wire::Snapshot& snapshot : state_->snapshots()) {
    const wire::StateId& state = snapshot.record().state();
    desired_state.mutable_retention()->add_snapshot_versions(state.version());
    if (state.version() > std::max(desired_state.retention().oldest_needed_version(),
                                   state_->last_rollback_version()) &&
        parts_.checkpoints.IsWriter(server)) {
      *desired_state.mutable_storage()->add_recent_snapshots() = state;
    }
  }
  desired_state.mutable_sync()->set_last_rollback_version(state_->last_rollback_version());
  copies_.FillDesiredState(server, desired_state);
  reconfigurator_.FillDesiredState(server, desired_state);
  if (rollback_) rollback_->FillDesiredState(server, desired_state);
}

void Administrator::FillReport(const wire::Record* head, wire::ClusterReport& report) const {
  const wire::AdminState& state = state_ ? *state_ : parts_.log.applied_batch_table().admin_state();
  report.set_is_training_paused(state.is_paused() || state.has_final_pause());
  report.set_paused_producer_count(state.paused_producer_ids_size());
  report.set_snapshot_count(state.snapshots_size());
  if (!state.actions().empty()) report.set_last_admin_version(state.actions().rbegin()->version());
  reconfigurator_.FillReport(report);
  // An operator who waits for every server to be healthy may then replace the next disk.
  if (state_) return copies_.MarkLaggingServers(state, *head, report);
  for (wire::NodeReport& node : *report.mutable_nodes()) {
    if (node.health() == wire::NodeReport::HEALTHY &&
        parts_.environment.topology().GetRole(NodeId(node.node())) == runtime::Role::kServer) {
      node.set_lag_reason("the coordinator does not know the snapshots yet");
      node.set_health(wire::NodeReport::LAGGING);
    }
  }
}

// A rollback or a correction moves the checkpoint back to an older state.
const wire::Record* Administrator::FindCheckpointRecord(const wire::Record& head) const {
  const wire::Record* record = parts_.log.FindCoveringRecord(Version(head.checkpoint().version()));
  if (record == nullptr || record->state() != head.checkpoint().state() ||
      (!state_->snapshots().empty() &&
       state_->snapshots().rbegin()->record().state().version() > record->state().version())) {
    return nullptr;
  }
  // The snapshot stands for every version that has its state.
  for (const wire::Record* next = record; next != nullptr && next->state() == record->state();
       next = parts_.log.FindCoveringRecord(Version(record->version() + 1))) {
    record = next;
  }
  return record;
}

bool Administrator::IsAutomaticSnapshotDue(const wire::Record& head) const {
  const wire::StateId& checkpoint = head.checkpoint().state();
  return snapshot_interval_ != Duration() &&
         (head.elapsed_ms() - state_->automatic_snapshot_elapsed_ms()) * 1ms >=
             snapshot_interval_ &&
         !runtime::IsInitialState(checkpoint) &&
         (state_->snapshots().empty() ||
          state_->snapshots().rbegin()->record().state() != checkpoint) &&
         FindCheckpointRecord(head) != nullptr;
}

StatusOr<wire::Record> Administrator::FindRollbackSnapshot(uint64_t version) const {
  const StatusOr<int> index = FindSnapshot(*state_, version);
  if (index.ok()) return state_->snapshots(*index).record();
  const Version initial_version = parts_.settings.initial_version;
  if (Version(version) == initial_version)
    return MakeFirstRecord(parts_.settings, /*partition_digest_sum=*/0);
  return MakeError(StatusCode::kNotFound, "{}, and the cluster's first version is {}",
                   GetMessage(index.status()), initial_version.value());
}

bool Administrator::AwaitSnapshotScrub(const wire::Record& head) {
  return state_->snapshots().empty() ||
         parts_.checkpoints.AwaitScrub(state_->snapshots().rbegin()->record().state(), head);
}

StatusOr<wire::Record> Administrator::CheckRollback(const Request& request,
                                                    const wire::Record& head) const {
  RETURN_IF_ERROR(CheckFinalPause(request, *state_));
  ASSIGN_OR_RETURN(wire::Record snapshot, FindRollbackSnapshot(request.version()));
  if (HasWrongGradients(snapshot, head)) {
    return MakeError(StatusCode::kDataLoss,
                     "snapshot {} includes a step that was computed from corrupt memory; choose "
                     "another",
                     snapshot.version());
  }
  const std::optional<PartitionId> partition = inventory_.FindUnavailable(snapshot.state());
  // A server that is down may return with a copy.
  if (snapshot.state() == head.state() || !partition || !parts_.replicas.AreAllReporting()) {
    return snapshot;
  }
  return MakeError(StatusCode::kDataLoss,
                   "no server has an intact copy of partition {} of snapshot {}; choose another",
                   partition->value(), snapshot.version());
}

const wire::AdminAction* Administrator::FindCommittedAction(const std::string& request_id) const {
  const wire::AdminAction* action = FindAction(*state_, request_id);
  if (action != nullptr) return action;
  return replication::FindExpiredAction(parts_.log.applied_batch_table().expired_admin_actions(),
                                        request_id);
}

bool Administrator::IsPendingRollback(const Request& request) const {
  return request.kind() == Request::ROLLBACK &&
         FindCommittedAction(request.request_id()) == nullptr;
}

bool Administrator::HasPendingRollback() {
  return rollback_ || has_inherited_rollback_ ||
         std::ranges::any_of(requests_.entries(), [this](const auto& entry) {
           return IsPendingRollback(entry.request);
         });
}

std::optional<Request> Administrator::ChooseRequest(
    const wire::Record& head, absl::FunctionRef<wire::AttemptId()> allocate_attempt_id) {
  LoadState(head);
  NEUROCUT_CHECK(state_);
  for (AdminQueue::Entry& entry : requests_.entries()) {
    if (entry.request.kind() != Request::READ_STATE && requests_.IsAwaited(entry) &&
        FindCommittedAction(entry.request.request_id()) == nullptr &&
        AdvanceRequest(entry, head, allocate_attempt_id)) {
      return entry.request;
    }
  }
  if (rollback_ || !HaveServersReported()) return std::nullopt;
  Request request;
  request.set_kind(Request::CHANGE_NODES);
  if (reconfigurator_.DecideAutomaticChange(*state_, head)) return request;
  if (HasPendingRollback() || !IsAutomaticSnapshotDue(head)) return std::nullopt;
  request.set_kind(Request::CREATE_SNAPSHOT);
  return request;
}

bool Administrator::AdvanceRequest(AdminQueue::Entry& entry, const wire::Record& head,
                                   absl::FunctionRef<wire::AttemptId()> allocate_attempt_id) {
  const Request::Kind kind = entry.request.kind();
  if (kind != Request::CREATE_SNAPSHOT && kind != Request::DELETE_SNAPSHOT &&
      kind != Request::ROLLBACK && kind != Request::CHANGE_NODES && !entry.request.is_final()) {
    return true;
  }
  if (rollback_ && requests_.FindEntry(rollback_->request()) == &entry) {
    return !rollback_->error().ok();
  }
  // The snapshots and the nodes stay the same during a rollback,
  // and none may follow a final pause.
  if (rollback_ || (kind == Request::CREATE_SNAPSHOT && HasPendingRollback())) {
    entry.pending_reason = "it waits for a rollback";
    return false;
  }
  if (kind == Request::DELETE_SNAPSHOT || kind == Request::PAUSE) return true;
  if (kind == Request::CHANGE_NODES) {
    entry.pending_reason = "it waits for the reports of the servers";
    return HaveServersReported();
  }
  if (kind == Request::CREATE_SNAPSHOT) {
    const wire::Record* record = FindCheckpointRecord(head);
    if (record != nullptr && Version(record->version()) >= entry.arrival_version) {
      return HaveServersReported();
    }
    entry.pending_reason = "it waits for a checkpoint to have enough copies";
    parts_.checkpoints.RequestCheckpoint(entry.arrival_version);
    return false;
  }
  StatusOr<wire::Record> snapshot = CheckRollback(entry.request, head);
  if (!snapshot.ok() || snapshot->state() == head.state()) return true;
  if (!inventory_.ListUnderReplicated(snapshot->state()).empty()) {
    entry.pending_reason = RollbackDriver::kTooFewCopiesReason;
  } else if (!AwaitSnapshotScrub(head)) {
    entry.pending_reason =
        "it waits for every server to scrub the memory that computed the newest snapshot";
  } else if (HaveServersReported()) {
    rollback_.emplace(parts_.environment, parts_.replicas, parts_.reports, parts_.recovery,
                      entry.request, *std::move(snapshot), allocate_attempt_id());
    UpdatePauses();
  }
  return false;
}

wire::AdminAction Administrator::MakeAction(const Request& request,
                                            const wire::Record& record) const {
  wire::AdminAction action;
  *action.mutable_request() = request;
  action.set_version(record.version());
  action.set_unix_time_ms(parts_.environment.GetUnixTimeMs());
  return action;
}

void Administrator::FillRecord(const Request& request, const wire::Record& head,
                               wire::Record& record) const {
  *record.mutable_admin_state() = *state_;
  wire::AdminAction action = MakeAction(request, record);
  const Status status = ApplyRequest(head, action, record);
  action.set_error_code(status.raw_code());
  action.mutable_error()->assign(GetMessage(status));
  action.mutable_request()->clear_change();
  AppendAction(std::move(action), *record.mutable_admin_state());
}

Status Administrator::ApplyRequest(const wire::Record& head, wire::AdminAction& action,
                                   wire::Record& record) const {
  const Request& request = action.request();
  wire::AdminState& state = *record.mutable_admin_state();
  RETURN_IF_ERROR(CheckFinalPause(request, state));
  switch (request.kind()) {
    case Request::PAUSE:
    case Request::RESUME:
      return ChangePause(request, state);
    case Request::CREATE_SNAPSHOT: {
      wire::Snapshot snapshot;
      *snapshot.mutable_record() = MakeSnapshotRecord(*FindCheckpointRecord(head));
      snapshot.set_unix_time_ms(action.unix_time_ms());
      snapshot.set_is_automatic(request.request_id().empty());
      if (snapshot.is_automatic()) state.set_automatic_snapshot_elapsed_ms(head.elapsed_ms());
      RETURN_IF_ERROR(snapshots_.AddSnapshot(std::move(snapshot), head, state));
      action.set_snapshot_version(state.snapshots().rbegin()->record().version());
      return OkStatus();
    }
    case Request::DELETE_SNAPSHOT: {
      ASSIGN_OR_RETURN(const int index, FindSnapshot(state, request.version()));
      if (const uint64_t version = state.snapshots(index).record().version();
          version != request.version()) {
        return MakeError(StatusCode::kNotFound,
                         "no snapshot has version {}; snapshot {} has the same parameters",
                         request.version(), version);
      }
      action.set_snapshot_version(request.version());
      state.mutable_snapshots()->DeleteSubrange(index, 1);
      return OkStatus();
    }
    case Request::ROLLBACK: {
      if (rollback_) {
        NEUROCUT_CHECK(!rollback_->error().ok());
        return rollback_->error();
      }
      // The servers hold these parameters already. They read no copy, so the checkpoints stay.
      ASSIGN_OR_RETURN(const wire::Record snapshot, CheckRollback(request, head));
      NEUROCUT_CHECK(snapshot.state() == head.state());
      action.set_snapshot_version(snapshot.version());
      return OkStatus();
    }
    case Request::SET_RATES: {
      ASSIGN_OR_RETURN(
          *record.mutable_rates(),
          runtime::ChangeRates(runtime::GetRates(parts_.settings, head), request.rates()));
      return OkStatus();
    }
    case Request::SET_RUN_LIMITS:
    case Request::SUSPEND_REQUIRED_FIELDS:
    case Request::RESTORE_REQUIRED_FIELDS: {
      ASSIGN_OR_RETURN(wire::Guards guards, runtime::ChangeGuards(parts_.settings, head, request));
      *record.mutable_guards() = std::move(guards);
      return OkStatus();
    }
    case Request::ADD_FIELD: {
      const wire::FileDeclaration columns =
          parts_.log.applied_batch_table().QueryLearnedRows({}).declaration();
      const std::string name = model::FoldUnicodeCase(request.field());
      if (name == columns.weight_column() || name == columns.label_column()) {
        return MakeError(StatusCode::kInvalidArgument,
                         "this name is the {} column of `neurocut train`",
                         name == columns.label_column() ? "label" : "weight");
      }
      return runtime::AddRequestedField(parts_.settings, request, record);
    }
    case Request::CHANGE_NODES:
      return ChangeNodes(request, action, record);
    case Request::SET_RETENTION:
      state.set_retention_megabytes(request.retention_megabytes());
      return OkStatus();
    case Request::FINALIZE_UPGRADE: {
      ASSIGN_OR_RETURN(const uint32_t version,
                       runtime::FindCommonClusterVersion(parts_.environment));
      record.set_cluster_version(std::max(version, runtime::GetClusterVersion(head)));
      return OkStatus();
    }
    default:
      return absl::InvalidArgumentError("the coordinator does not know this admin action");
  }
}

Status Administrator::ChangeNodes(const Request& request, wire::AdminAction& action,
                                  wire::Record& record) const {
  ASSIGN_OR_RETURN(wire::Configuration configuration,
                   request.request_id().empty()
                       ? reconfigurator_.automatic_configuration()
                       : reconfigurator_.PlanRequestedChange(request.change()));
  if (configuration.number() == record.configuration_number()) return OkStatus();
  action.set_changed_nodes(DescribeLastChange(configuration).substr(0, kMaxDescriptionBytes));
  record.set_configuration_number(configuration.number());
  *record.mutable_admin_state()->mutable_configuration() = std::move(configuration);
  return OkStatus();
}

Status Administrator::FillRollbackRecord(model::Digest partition_digest_sum,
                                         wire::Record& record) const {
  const wire::Record& snapshot = rollback_->snapshot();
  const model::GlobalParameters parameters = runtime::GetGlobalParameters(snapshot);
  runtime::SetGlobalParameters(record, parameters);
  record.set_digest(partition_digest_sum + model::ComputeDigest(parameters));
  // The log may no longer have the initial digest, but each server has checked its share.
  if (!runtime::IsInitialState(snapshot.state()) && record.digest() != snapshot.digest()) {
    return MakeError(StatusCode::kDataLoss,
                     "the servers prepared digest {:016x}, but snapshot {} has {:016x}",
                     record.digest(), snapshot.version(), snapshot.digest());
  }
  runtime::CopyGuardState(snapshot, record);
  // No replay then crosses the rollback.
  record.mutable_checkpoint()->set_version(record.version());
  *record.mutable_checkpoint()->mutable_state() = snapshot.state();
  *record.mutable_previous_checkpoint() = record.checkpoint();
  wire::AdminState& state = *record.mutable_admin_state() = *state_;
  state.set_last_rollback_version(record.version());
  wire::AdminAction action = MakeAction(rollback_->request(), record);
  action.set_snapshot_version(snapshot.version());
  AppendAction(std::move(action), state);
  return OkStatus();
}

void Administrator::FillRollbackPins(wire::Record& record) {
  std::vector<uint64_t> waiting_versions;
  for (const AdminQueue::Entry& entry : requests_.entries()) {
    if (!state_ || !IsPendingRollback(entry.request) || requests_.IsAbandoned(entry)) continue;
    if (const StatusOr<int> index = FindSnapshot(*state_, entry.request.version()); index.ok()) {
      waiting_versions.push_back(state_->snapshots(*index).record().version());
    }
  }
  UpdateRollbackPins(waiting_versions, record);
  FillRollbackExpiry(record);
}

void Administrator::FillRollbackExpiry(wire::Record& record) const {
  const bool ends_rollback =
      record.has_admin_state() &&
      record.admin_state().actions().rbegin()->request().kind() == Request::ROLLBACK;
  if (rollback_ && !ends_rollback) {
    record.set_rollback_expiry_elapsed_ms(record.elapsed_ms() +
                                          parts_.environment.tuning().request_timeout / 1ms);
  } else if (ends_rollback || !has_inherited_rollback_ ||
             record.elapsed_ms() >= record.rollback_expiry_elapsed_ms()) {
    record.clear_rollback_expiry_elapsed_ms();
  }
}

void Administrator::ObserveCommitEnd(const wire::Record& head) {
  if (head.has_admin_state()) {
    state_ = head.admin_state();
    if (state_->has_configuration()) parts_.environment.AdoptConfiguration(state_->configuration());
    const wire::AdminAction& action = *state_->actions().rbegin();
    parts_.environment.Log(
        action.error_code() == 0 ? runtime::Severity::kInfo : runtime::Severity::kWarning,
        DescribeAction(action));
    if (rollback_ && rollback_->request().request_id() == action.request().request_id()) {
      EndRollback();
    }
    UpdatePauses();
  }
  if (has_inherited_rollback_ && !rollback_ && head.rollback_expiry_elapsed_ms() == 0)
    EndRollback();
  UpdateRunLimits(head);
  requests_.ObserveCommitEnd(head,
                             [&](const Request& request) { return MakeReply(request, head); });
}

std::optional<wire::AdminReply> Administrator::MakeReply(const Request& request,
                                                         const wire::Record& head) const {
  if (!state_) return std::nullopt;
  const wire::AdminAction* action = FindCommittedAction(request.request_id());
  if (action == nullptr && request.kind() != Request::READ_STATE) return std::nullopt;
  wire::AdminReply reply;
  reply.set_version(head.version());
  if (action != nullptr) *reply.mutable_action() = *action;
  *reply.mutable_state() = *state_;
  for (const wire::Snapshot& snapshot : state_->snapshots()) {
    wire::SnapshotReport& report = *reply.add_snapshots();
    report = snapshots_.MakeReport(snapshot.record().state());
    if (HasWrongGradients(snapshot.record(), head)) {
      report.set_health(wire::SnapshotReport::UNAVAILABLE);
    }
  }
  *reply.mutable_rates() = runtime::GetRates(parts_.settings, head);
  *reply.mutable_guards() = runtime::MakeGuardReport(parts_.settings, head);
  reply.set_cluster_version(runtime::GetClusterVersion(head));
  reply.set_snapshot_budget_bytes(snapshots_.GetBudgetBytes());
  return reply;
}

}  // namespace neurocut::training
