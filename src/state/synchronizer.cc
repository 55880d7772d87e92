#include "state/synchronizer.h"

#include <algorithm>

#include "engine/range_digests.h"

namespace neurocut::state {

Synchronizer::Synchronizer(runtime::Environment& environment, const model::Network& network,
                           Replica& replica, const CheckpointStore& checkpoints,
                           ExportSource& exports, size_t thread_count,
                           std::function<bool()> check_replica,
                           std::function<void()> release_replica,
                           std::function<void()> report_progress, std::function<void()> on_loaded)
    : environment_(environment),
      network_(network),
      replica_(replica),
      checkpoints_(checkpoints),
      exports_(exports),
      thread_count_(thread_count),
      check_replica_(std::move(check_replica)),
      release_replica_(std::move(release_replica)),
      report_progress_(std::move(report_progress)),
      on_loaded_(std::move(on_loaded)),
      source_rotation_(environment.DrawRandomBits()) {}

void Synchronizer::HandleDesiredState(const wire::DesiredState& desired_state) {
  const bool was_restoring = desired_state_ && desired_state_->sync().is_restoring();
  if (desired_state.sync().is_restoring() &&
      (!was_restoring || desired_state_->state() != desired_state.state())) {
    transfer_.reset();
    retry_time_ = kDistantPast;
  }
  // A source that the coordinator has replaced may be unreachable, so its timeout is not awaited.
  if (transfer_ &&
      (desired_state.sync().is_restoring() || transfer_->source != environment_.self())) {
    const auto& sources = transfer_->request.state_transfer_request().reads_checkpoint()
                              ? desired_state.sync().checkpoint_replicas()
                              : desired_state.sync().sources();
    if (std::ranges::count(sources, transfer_->source.value()) == 0 &&
        desired_state.sync().sources_size() + desired_state.sync().checkpoint_replicas_size() !=
            0) {
      FailTransfer();
    }
  }
  desired_state_ = desired_state;
  if (desired_state.sync().is_in_view() || desired_state.sync().is_restoring())
    is_following_ = false;
  if (!IsInView() || desired_state.sync().is_restoring()) committed_version_ = Version();
  if (desired_state.sync().is_restoring()) {
    copied_steps_.clear();
  } else {
    ObserveCommittedVersion(Version(desired_state.state().version()));
  }
  if (replica_.FindCommitted(desired_state.state())) has_been_current_ = true;
}

void Synchronizer::ObserveCommittedVersion(Version version) {
  committed_version_ = std::max(committed_version_, version);
}

bool Synchronizer::IsBehindView() const {
  return replica_.is_open() && replica_.newest()->version() < committed_version_;
}

bool Synchronizer::IsFollowing() const {
  if (!IsInView()) return is_following_;
  return IsBehindView() && has_been_current_ && !needs_transfer_ && !transfer_;
}

TimePoint Synchronizer::Advance() {
  if (is_job_running_) return RenewLease();
  if (export_scanner_) {
    if (!exports_.SaveTrainedValues(*unfinished_partition_, *export_scanner_)) {
      return environment_.GetTime();
    }
    StartLoading();
    return kDistantFuture;
  }
  if (!replica_.is_open() && !unfinished_partition_) {
    LoadInitialNetwork();
    return kDistantFuture;
  }
  if (environment_.GetTime() < retry_time_) return retry_time_;
  if (retry_time_ != kDistantPast) {
    retry_time_ = kDistantPast;
    transfer_.reset();
    is_following_ = false;
    ++source_rotation_;
  }
  if (desired_state_ && !ChooseRequest()) return environment_.GetTime();
  return retry_time_ == kDistantPast ? kDistantFuture : retry_time_;
}

bool Synchronizer::ChooseRequest() {
  const wire::DesiredState& desired_state = *desired_state_;
  const bool has_sources = !desired_state.sync().sources().empty();
  if (!desired_state.sync().is_restoring()) {
    if (!has_sources) return true;
    if (!replica_.is_open() || needs_transfer_) {
      // In the view, further training passes would keep the check from ending.
      if (!desired_state.sync().is_in_view() && !check_replica_()) return false;
      // Loading the file verifies it. After a peer's copy, CheckpointWriter would write it again.
      const bool is_local = HasLocalCheckpoint(desired_state.state()) &&
                            !std::exchange(has_tried_local_checkpoint_, true);
      StartTransfer(is_local ? environment_.self() : ChooseSource(desired_state.sync().sources()),
                    is_local);
    } else if ((!IsInView() || IsBehindView()) && copied_steps_.empty() &&
               !replica_.is_catching_up()) {
      RequestDelta();
    }
    return true;
  }
  if (desired_state.sync().is_in_view() ||
      (replica_.is_open() && replica_.newest()->id == desired_state.state())) {
    // The replay may advance the replica before the next desired state, and this one must not undo
    // it.
    desired_state_.reset();
    return true;
  }
  if (!check_replica_()) return false;
  const auto& checkpoint_replicas = desired_state.sync().checkpoint_replicas();
  if (runtime::IsInitialState(desired_state.state())) {
    LoadInitialNetwork();
  } else if (std::ranges::count(checkpoint_replicas, environment_.self().value()) != 0) {
    StartTransfer(environment_.self(), true);
  } else if (has_sources) {
    StartTransfer(ChooseSource(desired_state.sync().sources()), false);
  } else if (!checkpoint_replicas.empty()) {
    StartTransfer(ChooseSource(checkpoint_replicas), true);
  }
  return true;
}

bool Synchronizer::HasLocalCheckpoint(const wire::StateId& state) const {
  return checkpoints_.Holds(environment_.topology().GetPartition(environment_.self()), state);
}

NodeId Synchronizer::ChooseSource(
    const google::protobuf::RepeatedField<uint32_t>& candidates) const {
  return NodeId(candidates[static_cast<int>(source_rotation_ % candidates.size())]);
}

void Synchronizer::LoadInitialNetwork() {
  exports_.DiscardLeases();
  StartLoading();
}

void Synchronizer::StartLoading() {
  release_replica_();
  export_scanner_.reset();
  if (replica_.is_open()) unfinished_partition_ = replica_.Close();
  transfer_.reset();
  copied_steps_.clear();
  is_following_ = has_been_current_ = false;
  is_job_running_ = true;
  const runtime::Topology& topology = environment_.topology();
  runtime::RunJobWithResult(
      environment_, runtime::JobQueue::kCompute,
      [&network = network_, partition_id = topology.GetPartition(environment_.self()),
       assignment = topology.assignment, thread_count = thread_count_,
       old_partition = std::move(unfinished_partition_)]() mutable -> StatusOr<LoadedPartition> {
        old_partition.reset();
        ThreadPool threads(thread_count);
        ASSIGN_OR_RETURN(auto partition,
                         engine::Partition::Load(network, partition_id, assignment, threads));
        partition->ReservePreparationMemory();
        std::vector<model::Digest> digests =
            engine::ComputeRangeDigests(partition->store(), threads);
        return LoadedPartition{std::move(partition), std::move(digests)};
      },
      [this](StatusOr<LoadedPartition> loaded) {
        if (!loaded.ok()) return environment_.Halt(loaded.status());
        if (on_loaded_) on_loaded_();
        environment_.Log(
            runtime::Severity::kInfo,
            fmt::format("loaded {} connections", loaded->partition->connection_count()));
        replica_.Open(std::move(loaded->partition), {runtime::MakeInitialState(network_.settings()),
                                                     engine::SumDigests(loaded->range_digests),
                                                     {},
                                                     std::move(loaded->range_digests)});
        exports_.ResumeLeases();
        is_job_running_ = false;
        needs_transfer_ = false;
        retry_time_ = kDistantPast;
        desired_state_.reset();  // It may be as old as the job.
        report_progress_();
      });
}

void Synchronizer::RequestDelta() {
  wire::Envelope message;
  *message.mutable_delta_request()->mutable_after() = replica_.newest()->id;
  environment_.Send(ChooseSource(desired_state_->sync().sources()), message);
  // Outside the view, the source may have to wait for the next step.
  const runtime::Tuning& tuning = environment_.tuning();
  retry_time_ =
      environment_.GetTime() + (IsInView() ? tuning.pause_timeout : tuning.GetReplyTimeout());
}

void Synchronizer::HandleDeltaReply(const wire::DeltaReply& reply) {
  if (!replica_.is_open() || transfer_ || !copied_steps_.empty()) return;
  retry_time_ = kDistantPast;
  copied_steps_.push_back(reply);
  auto& later_steps = *copied_steps_.front().mutable_later_steps();
  for (wire::DeltaReply& step : later_steps) copied_steps_.push_back(std::move(step));
  later_steps.Clear();
}

bool Synchronizer::ComputeSlice() {
  if (!replica_.is_catching_up()) {
    if (copied_steps_.empty()) return false;
    StageNextStep();
  } else if (const Status status = replica_.ComputeCatchUpSlice(); !status.ok()) {
    // Either end may be corrupt, and a state transfer is verified as a whole.
    environment_.Log(runtime::Severity::kWarning, GetMessage(status));
    RequireTransfer();
  } else if (IsInView() && !replica_.is_catching_up()) {
    report_progress_();
  }
  return true;
}

void Synchronizer::StageNextStep() {
  const wire::DeltaReply& step = copied_steps_.front();
  if (step.has_state() && replica_.FindCommitted(step.state())) {
    if (copied_steps_.size() == 1 && !IsInView()) {
      if (step.is_newest() && !is_following_) report_progress_();
      is_following_ = step.is_newest();
      has_been_current_ |= is_following_;
    }
    return copied_steps_.pop_front();
  }
  if (step.after() != replica_.newest()->id) return copied_steps_.clear();
  if (!step.has_state()) return RequireTransfer();
  if (step.state().version() <= step.after().version()) return copied_steps_.clear();
  // The owners' own deltas may have arrived meanwhile.
  if (!replica_.prepared() || replica_.prepared()->id.attempt() != step.state().attempt() ||
      replica_.prepared()->id.version() > step.state().version()) {
    replica_.Prepare({step.state(), step.digest(), step.range_changes()},
                     {step.deltas().begin(), step.deltas().end()});
  }
  replica_.StartCommit(CommittedStateId(step.state()));
}

void Synchronizer::RequireTransfer() {
  copied_steps_.clear();
  needs_transfer_ = true;
  is_following_ = false;
  if (IsInView()) report_progress_();
}

void Synchronizer::StartTransfer(NodeId source, bool reads_checkpoint) {
  needs_transfer_ = false;
  transfer_ = {source};
  wire::StateTransferRequest& request = *transfer_->request.mutable_state_transfer_request();
  request.set_transfer_id(environment_.DrawRandomBits());
  request.set_partition(environment_.topology().GetPartition(environment_.self()).value());
  request.set_reads_checkpoint(reads_checkpoint);
  if (desired_state_->sync().is_restoring() || reads_checkpoint) {
    *request.mutable_state() = desired_state_->state();
  }
  SendTransferRequest();
}

void Synchronizer::SendTransferRequest() {
  environment_.Send(transfer_->source, transfer_->request);
  retry_time_ = environment_.GetTime() + environment_.tuning().storage.transfer_reply_timeout;
}

void Synchronizer::FailTransfer() {
  transfer_.reset();
  retry_time_ = environment_.GetTime() + environment_.tuning().GetPollInterval();
}

void Synchronizer::HandleStateTransferReply(const wire::StateTransferReply& reply) {
  if (!transfer_ ||
      reply.transfer_id() != transfer_->request.state_transfer_request().transfer_id()) {
    return;
  }
  if (!reply.has_state()) return FailTransfer();
  const Version version(reply.state().version());
  if (replica_.is_open()) {
    // Only a restore may give up a state for an older one.
    if (replica_.newest()->version() >= version &&
        !(desired_state_ && desired_state_->sync().is_restoring())) {
      return FailTransfer();
    }
    if (!check_replica_()) return FailTransfer();
    release_replica_();
    exports_.SuspendLeases();
    newest_written_version_ = replica_.newest()->version();
    unfinished_partition_ = replica_.Close();
    copied_steps_.clear();
    has_been_current_ = false;
  }
  // A source that has restored the snapshot of a rollback omits the cells that only the undone
  // steps changed.
  const bool may_hold_undone_steps =
      desired_state_ && newest_written_version_ > network_.settings().initial_version &&
      newest_written_version_ <
          std::min(version, Version(desired_state_->sync().last_rollback_version()));
  // A restore ends the exports, because its replay may show that their versions are wrong.
  if (newest_written_version_ > version) return LoadInitialNetwork();
  if (may_hold_undone_steps) {
    transfer_.reset();
    export_scanner_.emplace(unfinished_partition_->store());
    return;
  }
  newest_written_version_ = version;
  exports_.SaveOverwrittenValues(*unfinished_partition_, reply.chunk());
  if (const Status status = unfinished_partition_->RestoreStateChunk(reply.chunk()); !status.ok()) {
    RejectCopy(*transfer_, reply.state(), status);
    return LoadInitialNetwork();
  }
  wire::StateTransferRequest& request = *transfer_->request.mutable_state_transfer_request();
  *request.mutable_state() = reply.state();
  request.set_cursor(reply.next_cursor());
  request.set_chain_id(reply.chain_id());
  if (reply.is_last()) return VerifyTransfer({reply.state(), reply.digest()});
  SendTransferRequest();
}

void Synchronizer::RejectCopy(Transfer transfer, const wire::StateId& state, const Status& error) {
  const std::string message =
      fmt::format("the copy of version {} from {} is wrong: {}", state.version(),
                  environment_.topology().GetName(transfer.source), GetMessage(error));
  environment_.Log(runtime::Severity::kWarning, message);
  ++source_rotation_;
  // A first failure may be due to this server's memory, which each failure replaces.
  wire::StateTransferRequest& request = *transfer.request.mutable_state_transfer_request();
  if (!std::exchange(has_rejected_copy_, true) || !request.reads_checkpoint()) return;
  *request.mutable_state() = state;
  request.set_damage_report(message);
  environment_.Send(transfer.source, transfer.request);
}

// The source must keep the copied state and the later deltas, however long the digest takes.
TimePoint Synchronizer::RenewLease() {
  if (!completed_transfer_ ||
      completed_transfer_->request.state_transfer_request().reads_checkpoint()) {
    return kDistantFuture;
  }
  if (const TimePoint now = environment_.GetTime(); now >= renewal_time_) {
    environment_.Send(completed_transfer_->source, completed_transfer_->request);
    renewal_time_ = now + environment_.tuning().ping_timeout;
  }
  return renewal_time_;
}

void Synchronizer::VerifyTransfer(ReplicaState state) {
  completed_transfer_ = std::exchange(transfer_, std::nullopt);
  renewal_time_ = environment_.GetTime() + environment_.tuning().ping_timeout;
  is_job_running_ = true;
  unfinished_partition_->FinishRestore(state.version());
  runtime::RunJobWithResult(
      environment_, runtime::JobQueue::kCompute,
      [partition = std::move(unfinished_partition_), thread_count = thread_count_]() mutable {
        ThreadPool threads(thread_count);
        std::vector<model::Digest> digests =
            engine::ComputeRangeDigests(partition->store(), threads);
        return LoadedPartition{std::move(partition), std::move(digests)};
      },
      [this, state = std::move(state)](LoadedPartition restored) {
        const Transfer transfer = *std::exchange(completed_transfer_, std::nullopt);
        is_job_running_ = false;
        retry_time_ = kDistantPast;
        if (const model::Digest digest = engine::SumDigests(restored.range_digests);
            digest != state.digest) {
          return RejectCopy(
              transfer, state.id,
              MakeError(StatusCode::kDataLoss, "its digest is {:016x}, expected {:016x}", digest,
                        state.digest));
        }
        environment_.Log(runtime::Severity::kInfo,
                         fmt::format("copied version {} from {}", state.id.version(),
                                     environment_.topology().GetName(transfer.source)));
        has_rejected_copy_ = false;
        replica_.Open(std::move(restored.partition),
                      {.id = state.id,
                       .digest = state.digest,
                       .range_digests = std::move(restored.range_digests),
                       .is_from_local_checkpoint = transfer.source == environment_.self()});
        exports_.ResumeLeases();
        if (desired_state_ && desired_state_->sync().is_restoring()) desired_state_.reset();
        report_progress_();
      });
}

}  // namespace neurocut::state
