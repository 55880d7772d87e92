#include "roles/server_node.h"

#include <algorithm>

#include "runtime/process_probe.h"
#include "state/checkpoint_retention.h"

namespace neurocut::roles {
namespace {

constexpr Duration kMinStatusInterval = 20ms;
constexpr Duration kCleanupInterval = 50ms;
constexpr Duration kLoadSampleInterval = 1s;
// While workers add gradients.
constexpr Duration kMemoryCheckInterval = 10ms;

}  // namespace

ServerNode::ServerNode(runtime::Environment& environment, const model::Network& network,
                       runtime::Directory& checkpoints, size_t thread_count,
                       std::function<void()> on_loaded, wire::RecordId seen_record)
    : environment_(environment),
      clock_(environment_),
      threads_(thread_count),
      replica_(environment_, threads_),
      graph_(network.settings(), environment_.topology().assignment),
      roles_(environment_.topology(), environment_.tuning()),
      stalls_(environment_),
      attempts_(environment_, replica_, threads_, stalls_),
      stages_(environment_, graph_, threads_),
      router_(environment_, graph_, roles_, stalls_),
      state_source_(environment_, replica_),
      export_source_(environment_, replica_),
      checkpoint_store_(environment_, checkpoints, [this] { RequestStatus(); }),
      synchronizer_(
          environment_, network, replica_, checkpoint_store_, export_source_, thread_count,
          [this] { return scrubber_.CheckBeforeOverwrite(); }, [this] { ReleaseReplica(); },
          [this] { RequestStatus(); }, std::move(on_loaded)),
      checkpoint_writer_(environment_, replica_, checkpoint_store_),
      snapshot_copier_(environment_, checkpoint_store_),
      rollback_(environment_, network, replica_, [this] { RequestStatus(); }),
      scrubber_(environment_, replica_, checkpoint_store_, checkpoint_writer_,
                [this] { synchronizer_.LoadInitialNetwork(); }),
      locator_(environment_.topology()),
      seen_record_(std::move(seen_record)),
      load_{environment_.GetTime()} {
  environment_.KeepConnected(roles_.ListPeers(environment_.self()));
}

void ServerNode::HandleMessage(NodeId sender, wire::Envelope& message) {
  if (environment_.ConsumeMessage(sender, message)) return;
  switch (message.body_case()) {
    case wire::Envelope::kStageRequest:
      return HandleStageRequest(sender, *message.mutable_stage_request());
    case wire::Envelope::kStageReply:
      return router_.HandleStageReply(sender, message.stage_reply());
    case wire::Envelope::kTrainingRequest:
      return router_.HandleRequest(sender, *message.mutable_training_request());
    case wire::Envelope::kRowReadReply:
      return router_.HandleRows(sender, *message.mutable_row_read_reply());
    case wire::Envelope::kPrepare:
      return HandlePrepare(message);
    case wire::Envelope::kShardGradients:
      return attempts_.HandleGradients(sender, *message.mutable_shard_gradients());
    case wire::Envelope::kShardDelta:
      return attempts_.HandleDelta(sender, *message.mutable_shard_delta());
    case wire::Envelope::kPrepared:
      return attempts_.HandlePrepared(sender, message.prepared());
    case wire::Envelope::kAttemptQuery:
      return stalls_.HandleQuery(sender, message.attempt_query(),
                                 router_.HasPasses(message.attempt_query().attempt()) ||
                                     attempts_.OwesReport(message.attempt_query().attempt()));
    case wire::Envelope::kDesiredState:
      return HandleDesiredState(sender, message.desired_state());
    case wire::Envelope::kLossNotice:
      return HandleLossNotice(message.loss_notice());
    case wire::Envelope::kCoordinatorHint:
      locator_.Observe(message.coordinator_hint());
      return;
    case wire::Envelope::kDeltaRequest:
      return state_source_.HandleDeltaRequest(sender, message.delta_request());
    case wire::Envelope::kDeltaReply:
      return synchronizer_.HandleDeltaReply(message.delta_reply());
    case wire::Envelope::kStateTransferRequest:
      return message.state_transfer_request().reads_checkpoint()
                 ? checkpoint_store_.HandleStateTransferRequest(sender,
                                                                message.state_transfer_request())
                 : state_source_.HandleStateTransferRequest(sender,
                                                            message.state_transfer_request());
    case wire::Envelope::kStateTransferReply:
      synchronizer_.HandleStateTransferReply(message.state_transfer_reply());
      snapshot_copier_.HandleStateTransferReply(*message.mutable_state_transfer_reply());
      return rollback_.HandleStateTransferReply(*message.mutable_state_transfer_reply());
    case wire::Envelope::kProcessProbe:
      return runtime::AnswerProcessProbe(environment_, sender, message.process_probe(),
                                         clock_.incarnation());
    case wire::Envelope::kScrubRequest:
      return scrubber_.HandleRequest(message.scrub_request());
    case wire::Envelope::kExportLease:
      return export_source_.HandleLease(message.export_lease());
    case wire::Envelope::kExportRequest:
      return export_source_.HandleRead(sender, message.export_request());
    case wire::Envelope::kCheckpointWrite:
      return checkpoint_store_.HandleWrite(sender, *message.mutable_checkpoint_write());
    case wire::Envelope::kCheckpointAck:
      snapshot_copier_.HandleAck(message.checkpoint_ack());
      return checkpoint_writer_.HandleAck(sender, message.checkpoint_ack());
    default:
      return;
  }
}

void ServerNode::HandleLinkFailure(NodeId peer) {
  environment_.HandleLinkFailure(peer);
  router_.HandleLinkFailure(peer);
  checkpoint_writer_.DropCheckpointReplica(peer);
}

void ServerNode::HandleStageRequest(NodeId router, wire::StageRequest& request) {
  replica_.CommitThrough(state::CommittedStateId(request.state()));
  const state::StateHandle state = replica_.FindCommitted(request.state());
  const bool is_training = request.pass_class() == wire::TRAINING;
  // Declining would fail the attempt on this server.
  if (is_training && attempts_.IsOverMemoryBudget(request.attempt())) return;
  const auto gradients = is_training ? attempts_.JoinAttempt(request) : nullptr;
  if (!state || (is_training && !gradients)) {
    return stages_.HandleRequest(router, request, std::nullopt);
  }
  if (is_training) {
    scrubber_.ObserveTrainingPass(state->version());
    slice_scheduler_.ObserveCommit(environment_.GetTime() - request.version_age_ms() * 1ms);
  }
  stages_.HandleRequest(
      router, request,
      dataflow::StageContext{replica_.partition(), state->version(), state, gradients});
}

void ServerNode::HandlePrepare(const wire::Envelope& message) {
  const wire::Prepare& prepare = message.prepare();
  const NodeId coordinator(prepare.coordinator());
  locator_.Observe(Epoch(prepare.attempt().epoch()), coordinator);
  slice_scheduler_.ObserveCommit(environment_.GetTime() - prepare.version_age_ms() * 1ms);
  stalls_.ObserveAttempt(prepare.attempt(), coordinator, prepare.timeout_scale());
  router_.ObserveAttempt(prepare.attempt());
  attempts_.HandlePrepare(message);
}

void ServerNode::HandleLossNotice(const wire::LossNotice& notice) {
  const wire::AcceptedLoss& loss = notice.accepted_loss();
  if (loss.epoch() < seen_record_.accepted_loss().epoch()) return;
  if (loss.epoch() > seen_record_.accepted_loss().epoch()) {
    seen_record_.Clear();
    *seen_record_.mutable_accepted_loss() = loss;
    desired_state_.reset();
  }
  for (const wire::StateId& state : notice.lost_states()) {
    checkpoint_store_.SetAsideLostState(state);
    if (replica_.is_open() && replica_.newest()->id == state) {
      environment_.Log(runtime::Severity::kWarning,
                       fmt::format("discarding the lost version {}", state.version()));
      synchronizer_.LoadInitialNetwork();
    }
  }
  RequestStatus();
}

void ServerNode::HandleDesiredState(NodeId sender, const wire::DesiredState& desired_state) {
  if (desired_state.epoch() < seen_record_.accepted_loss().epoch()) return;
  locator_.Observe(Epoch(desired_state.epoch()), sender);
  if (!seen_record_.has_hash() || desired_state.head().version() > seen_record_.version()) {
    // The head may still be the record before the acceptance.
    wire::RecordId head = desired_state.head();
    if (head.accepted_loss().epoch() < seen_record_.accepted_loss().epoch()) {
      *head.mutable_accepted_loss() = seen_record_.accepted_loss();
    }
    seen_record_ = std::move(head);
    // The passes of a large batch do not know of the empty steps that commit during them.
    if (seen_record_.version() > desired_state.state().version()) {
      slice_scheduler_.ObserveCommit(environment_.GetTime());
    }
  }
  // A desired state that answers an old status may describe a cluster that has since moved on.
  const TimePoint status_time = clock_.GetTimestampTime(desired_state.timestamp());
  if (Epoch(desired_state.epoch()) < locator_.epoch() ||
      environment_.GetTime() - status_time > environment_.tuning().GetPropagationTimeout() ||
      (desired_state_ && status_time < clock_.GetTimestampTime(desired_state_->timestamp()))) {
    return;
  }
  replica_.CommitThrough(state::CommittedStateId(desired_state.state()));
  const bool has_state = replica_.FindCommitted(desired_state.state()) != nullptr;
  // The coordinator waits for the answer if it is wrong about the server, or has no view of it.
  const bool has_state_changed =
      !desired_state_ || desired_state_->state() != desired_state.state();
  if (has_state_changed &&
      (desired_state.sync().is_in_view() ? !has_state
                                         : has_state || desired_state.sync().sources().empty())) {
    RequestStatus();
  }
  desired_state_ = desired_state;
  synchronizer_.HandleDesiredState(desired_state);
  state::CheckpointRetention retention(desired_state.retention());
  checkpoint_store_.RemoveBefore(retention.first_version, std::move(retention.earlier_versions));
  for (const wire::CheckpointLocation& copy : desired_state.storage().surplus_snapshots()) {
    checkpoint_store_.RemoveSurplusCopy(PartitionId(copy.partition()), copy.state());
  }
  checkpoint_store_.ScrubNextChunkIfDue();
  checkpoint_writer_.HandleDesiredState(desired_state);
  snapshot_copier_.HandleDesiredState(desired_state);
  rollback_.HandleDesiredState(desired_state);
  scrubber_.HandleDesiredState(desired_state);
}

TimePoint ServerNode::Advance() {
  const TimePoint now = environment_.GetTime();
  compute_time_ += now - std::exchange(worker_start_time_, std::nullopt).value_or(now);
  if (now >= next_cleanup_time_) {
    next_cleanup_time_ = now + kCleanupInterval;
    stages_.DiscardExpiredTraces();
    export_source_.DiscardExpiredLeases();
    replica_.TrimUndoLog();
  }
  const TimePoint detector_time = environment_.Advance();
  const TimePoint scrub_time = scrubber_.Advance();
  if (attempts_.EnforceMemoryBudget(checkpoint_writer_.GetHeldVersion())) RequestStatus();
  if (now >= next_status_time_) SendStatus();
  state_source_.Advance();
  const TimePoint synchronizer_time = synchronizer_.Advance();
  const TimePoint checkpoint_time = checkpoint_writer_.Advance();
  const TimePoint training_time =
      std::min({router_.Advance(), attempts_.AwaitMembers(), stalls_.Advance()});
  if (export_source_.ComputeSlice(/*is_idle=*/false) || ComputeSlice() ||
      export_source_.ComputeSlice(/*is_idle=*/true)) {
    compute_time_ += environment_.GetTime() - now;
    return now;
  }
  if (stages_.HasRequests()) worker_start_time_ = now;
  return std::min({worker_start_time_ ? now + kMemoryCheckInterval : kDistantFuture,
                   next_status_time_, detector_time, synchronizer_time, checkpoint_time, scrub_time,
                   training_time});
}

bool ServerNode::ComputeSlice() {
  const TimePoint start_time = environment_.GetTime();
  dataflow::OverdueWork overdue =
      slice_scheduler_.FindOverdueWork(start_time, stages_.GetBulkDelay());
  stages_.SetOverdueWork(overdue);
  // Only this thread can lead a preparation, and the workers can score meanwhile.
  overdue.has_step |= threads_.thread_count() > 1 && attempts_.IsPreparing();
  const bool has_computed =
      slice_scheduler_.ComputeSlice(overdue, [this](wire::PassClass pass_class) {
        return (pass_class == wire::TRAINING &&
                (attempts_.ComputeSlice() || rollback_.ComputeSlice())) ||
               stages_.ComputeSlice(pass_class);
      });
  if (has_computed) slice_scheduler_.ObserveSliceDuration(environment_.GetTime() - start_time);
  return has_computed;
}

void ServerNode::ReleaseReplica() {
  stages_.DiscardAll();
  attempts_.Abandon();
  state_source_.DiscardLeases();
  checkpoint_writer_.Reset();
  rollback_.Reset();
  scrubber_.Reset();
}

void ServerNode::RequestStatus() {
  next_status_time_ = std::min(next_status_time_, last_status_time_ + kMinStatusInterval);
}

void ServerNode::SampleLoad() {
  const TimePoint now = environment_.GetTime();
  if (now - load_.time < kLoadSampleInterval) return;
  const double seconds = ToSeconds(now - load_.time);
  load_ = {now, compute_time_, stages_.scored_row_count(),
           static_cast<float>(ToSeconds(compute_time_ - load_.compute_time) / seconds),
           static_cast<float>((stages_.scored_row_count() - load_.scored_row_count) / seconds)};
}

void ServerNode::SendStatus() {
  const runtime::Topology& topology = environment_.topology();
  last_status_time_ = environment_.GetTime();
  // The jitter keeps the servers of a large cluster from reporting in bursts.
  const Duration interval = environment_.tuning().GetStatusInterval(topology);
  next_status_time_ = last_status_time_ + interval -
                      Duration(ScaleToRange(environment_.DrawRandomBits(), interval.count() / 4));
  if (!checkpoint_store_.is_scanned()) return RequestStatus();
  SampleLoad();

  wire::Envelope message;
  wire::ServerStatus& status = *message.mutable_server_status();
  *status.mutable_timestamp() = clock_.TakeTimestamp();
  *status.mutable_seen_record() = seen_record_;
  if (desired_state_ && !replica_.FindCommitted(desired_state_->state()) &&
      !(replica_.is_open() && !desired_state_->sync().is_restoring() &&
        replica_.newest()->id.version() > desired_state_->state().version())) {
    *status.mutable_sync()->mutable_missing_state() = desired_state_->state();
  }
  wire::NodeReport& report = *status.mutable_report();
  if (replica_.is_open()) {
    *status.mutable_state() = replica_.newest()->id;
    status.set_digest(replica_.newest()->digest);
    report.set_connection_count(replica_.partition().connection_count());
    report.set_parameter_bytes(replica_.partition().GetMemoryBytes() +
                               export_source_.GetMemoryBytes());
  }
  rollback_.FillStatus(status);
  *status.mutable_attempt_progress() = attempts_.MakeProgressReport(stages_.training_slice_count());
  status.mutable_sync()->set_is_following(synchronizer_.is_following());
  checkpoint_store_.ListCheckpoints(*status.mutable_storage()->mutable_checkpoints());
  status.mutable_storage()->set_is_writing_checkpoint(checkpoint_writer_.is_writing());
  for (const Version version : checkpoint_writer_.sent_versions()) {
    status.mutable_storage()->add_sent_checkpoint_versions(version.value());
  }
  for (const Version version : checkpoint_writer_.own_versions()) {
    status.mutable_storage()->add_own_checkpoint_versions(version.value());
  }
  status.mutable_scrub()->set_scrubbed_checkpoint_version(
      scrubber_.GetScrubbedCheckpointVersion().value());
  status.mutable_scrub()->set_scrubbed_state_version(scrubber_.GetScrubbedStateVersion().value());
  status.mutable_scrub()->set_unverified_steps_id(scrubber_.unverified_steps_id());
  report.set_corruption_count(scrubber_.corruption_count());
  status.mutable_storage()->set_has_disk_error(checkpoint_store_.has_disk_error());
  status.set_scored_rows_per_second(load_.scored_rows_per_second);
  report.set_status_count(++status_count_);
  report.set_busy_fraction(load_.busy_fraction);
  report.set_visit_count(stages_.workspace().visit_count());
  report.set_sent_bytes(environment_.GetSentByteCount());
  *status.mutable_failures() = environment_.MakeReport();
  status.set_known_epoch(locator_.epoch().value());
  environment_.Multicast(topology.ListControllers(), message);
}

}  // namespace neurocut::roles
