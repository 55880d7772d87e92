#include "state/synchronizer.h"

#include <algorithm>

#include "engine/range_digests.h"

namespace neurocut::state {

Synchronizer::Synchronizer(runtime::Environment& environment, const model::Network& network,
                           Replica& replica, const CheckpointStore& checkpoints,
                           const DeltaLog& log, ExportSource& exports, size_t thread_count,
                           std::function<bool()> check_replica,
                           std::function<void()> release_replica,
                           std::function<void()> report_progress, std::function<void()> on_loaded)
    : environment_(environment),
      network_(network),
      replica_(replica),
      checkpoints_(checkpoints),
      log_(log),
      exports_(exports),
      thread_count_(thread_count),
      check_replica_(std::move(check_replica)),
      release_replica_(std::move(release_replica)),
      report_progress_(std::move(report_progress)),
      on_loaded_(std::move(on_loaded)),
      fetcher_(environment, replica, report_progress_),
      source_rotation_(environment.DrawRandomBits()) {}

void Synchronizer::HandleDesiredState(const wire::DesiredState& desired_state) {
  const bool was_restoring = desired_state_ && desired_state_->sync().is_restoring();
  if (desired_state.sync().is_restoring() &&
      (!was_restoring || desired_state_->state() != desired_state.state())) {
    transfer_.reset();
    probe_.reset();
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
  fetcher_.HandlePlan(desired_state.sync());
  if (!IsInView() || desired_state.sync().is_restoring()) committed_version_ = Version();
  if (!desired_state.sync().is_restoring()) {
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

bool Synchronizer::IsLagging() const {
  return IsInView() && IsBehindView() && has_been_current_ && !fetcher_.has_failed() && !transfer_;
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
    ++source_rotation_;
  }
  if (desired_state_ && !ChooseRequest()) return environment_.GetTime();
  if (transfer_) return retry_time_;
  if (probe_ && probe_->deadline() > environment_.GetTime()) return probe_->deadline();
  return fetcher_.Advance(replica_.is_open() && desired_state_ &&
                          !desired_state_->sync().is_restoring() &&
                          (!IsInView() || IsBehindView()));
}

bool Synchronizer::ChooseRequest() {
  const wire::DesiredState& desired_state = *desired_state_;
  const bool has_sources = !desired_state.sync().sources().empty();
  if (!desired_state.sync().is_restoring()) {
    if (!has_sources || (replica_.is_open() && !fetcher_.has_failed())) return true;
    // In the view, further training passes would keep the check from ending.
    if (!desired_state.sync().is_in_view() && !check_replica_()) return false;
    ChooseTransfer();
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
    StartTransfer(environment_.self(), &desired_state.state());
  } else if (has_sources) {
    StartTransfer(ChooseSource(desired_state.sync().sources()));
  } else if (!checkpoint_replicas.empty()) {
    StartTransfer(ChooseSource(checkpoint_replicas), &desired_state.state());
  }
  return true;
}

void Synchronizer::ChooseTransfer() {
  const wire::DesiredState& desired_state = *desired_state_;
  const NodeId self = environment_.self();
  // Loading the file verifies it. After a peer's copy, CheckpointWriter would write it again.
  if (HasLocalCheckpoint(desired_state.state()) &&
      !std::exchange(has_tried_local_checkpoint_, true)) {
    return StartTransfer(self, &desired_state.state());
  }
  if (may_resume_ && !probe_ && runtime::IsInitialState(replica_.newest()->id)) {
    if (const auto state =
            checkpoints_.FindNewestState(environment_.topology().GetPartition(self))) {
      probe_.emplace(environment_, *state,
                     log_.FindLastState(Version(state->version())).value_or(*state));
    }
  }
  const auto result =
      may_resume_ && probe_ ? probe_->Advance(desired_state) : ResumeProbe::Result::kRefused;
  if (result == ResumeProbe::Result::kConfirmed) {
    StartTransfer(self, &probe_->checkpoint());
  } else if (result == ResumeProbe::Result::kRefused) {
    probe_.reset();
    StartTransfer(ChooseSource(desired_state.sync().sources()));
  }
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
  if (replica_.is_open()) {
    unfinished_partition_ = replica_.Close();
    may_resume_ = false;
  }
  transfer_.reset();
  probe_.reset();
  fetcher_.Reset();
  has_been_current_ = false;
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
        retry_time_ = kDistantPast;
        desired_state_.reset();  // It may be as old as the job.
        report_progress_();
      });
}

void Synchronizer::HandleDeltaReply(NodeId source, wire::DeltaReply& reply) {
  if (!replica_.is_open() || transfer_) return;
  if (probe_) probe_->HandleReply(source, reply);
  fetcher_.HandleReply(source, reply);
}

bool Synchronizer::ComputeSlice() {
  const bool has_computed = fetcher_.ComputeSlice();
  has_been_current_ |= fetcher_.IsFollowing();
  return has_computed;
}

void Synchronizer::StartTransfer(NodeId source, const wire::StateId* checkpoint) {
  fetcher_.Reset();
  may_resume_ = false;
  transfer_ = {source};
  wire::StateTransferRequest& request = *transfer_->request.mutable_state_transfer_request();
  request.set_transfer_id(environment_.DrawRandomBits());
  request.set_partition(environment_.topology().GetPartition(environment_.self()).value());
  request.set_reads_checkpoint(checkpoint != nullptr);
  if (checkpoint != nullptr) {
    *request.mutable_state() = *checkpoint;
  } else if (desired_state_->sync().is_restoring()) {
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
    fetcher_.Reset();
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
        if (probe_ && probe_->checkpoint() == state.id) {
          fetcher_.Reset(Version(probe_->last_state().version()));
        }
        probe_.reset();
        exports_.ResumeLeases();
        if (desired_state_ && desired_state_->sync().is_restoring()) desired_state_.reset();
        report_progress_();
      });
}

}  // namespace neurocut::state
