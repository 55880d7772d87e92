#include "state/synchronizer.h"

#include <algorithm>

#include "engine/range_digests.h"

namespace neurocut::state {
namespace {

// Restoring a chunk takes about 0.2 ms.
constexpr size_t kChunksPerThread = 4;
constexpr Duration kMaxLeaseExtension = 6min;

}  // namespace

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
    // A new coordinator starts its predecessor's restore again.
    if (transfer_ && !transfer_->IsReading(desired_state.state())) transfer_.reset();
    probe_.reset();
    retry_time_ = kDistantPast;
  }
  if (transfer_) ReviewTransfer(desired_state.sync());
  desired_state_ = desired_state;
  fetcher_.HandlePlan(desired_state.sync());
  if (!IsInView() || desired_state.sync().is_restoring()) committed_version_ = Version();
  if (!desired_state.sync().is_restoring()) {
    ObserveCommittedVersion(Version(desired_state.state().version()));
  }
  if (replica_.FindCommitted(desired_state.state())) has_been_current_ = true;
  if (has_been_current_ && desired_state.sync().is_in_view()) lease_extension_.reset();
}

void Synchronizer::ReviewTransfer(const wire::SyncPlan& plan) {
  const auto& sources = plan.sources();
  const auto& checkpoint_replicas = plan.checkpoint_replicas();
  bool is_source_offered = true;
  if (transfer_->reads_checkpoint() && (plan.is_restoring() || transfer_->is_local())) {
    // The coordinator omits a stalled disk, which may be only slow.
    const int count = std::ranges::count(checkpoint_replicas, transfer_->first_source().value());
    if (sources.empty() && checkpoint_replicas.size() == count) return;
    is_source_offered = count != 0 || !plan.is_restoring();
  } else if (sources.size() + checkpoint_replicas.size() != 0) {
    // A source that the coordinator has replaced may be unreachable, so its timeout is not awaited.
    if (transfer_->reads_checkpoint()) return FailTransfer();
    transfer_->RetainSources({sources.data(), static_cast<size_t>(sources.size())});
  } else {
    return;
  }
  if (!transfer_->IsStalled(stalled_transfer_count_ + (is_source_offered ? 1 : 0))) return;
  ++stalled_transfer_count_;
  FailTransfer();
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

// A replica that is merely too slow gets no extension. It would fall further behind, and its
// sources would keep all those steps in memory.
void Synchronizer::ExtendLeaseAfterPause() {
  const TimePoint now = environment_.GetTime();
  const Duration pause = now - std::exchange(last_advance_time_, now);
  if (lease_extension_ && 2 * pause > environment_.tuning().storage.state_retention_duration) {
    lease_extension_ = std::clamp(2 * pause, *lease_extension_, kMaxLeaseExtension);
  }
}

TimePoint Synchronizer::Advance() {
  ExtendLeaseAfterPause();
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
  if (transfer_) return AdvanceTransfer();
  if (environment_.GetTime() < retry_time_) return retry_time_;
  if (retry_time_ != kDistantPast) {
    retry_time_ = kDistantPast;
    ++source_rotation_;
  }
  if (desired_state_ && !ChooseRequest()) return environment_.GetTime();
  if (transfer_) return transfer_->Advance();
  if (probe_ && probe_->deadline() > environment_.GetTime()) return probe_->deadline();
  return fetcher_.Advance(replica_.is_open() && desired_state_ &&
                          !desired_state_->sync().is_restoring() &&
                          (!IsInView() || IsBehindView()));
}

bool Synchronizer::ChooseRequest() {
  const wire::DesiredState& desired_state = *desired_state_;
  const bool has_sources = !desired_state.sync().sources().empty();
  if (!desired_state.sync().is_restoring()) {
    if (!has_sources && !desired_state.sync().checkpoint_replicas().empty()) {
      if (!check_replica_()) return false;
      ResumeFromOwnFiles();
    }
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
    StartCheckpointTransfer(environment_.self(), desired_state.state());
  } else if (has_sources) {
    StartPeerTransfer();
  } else if (!checkpoint_replicas.empty()) {
    StartCheckpointTransfer(ChooseSource(checkpoint_replicas), desired_state.state());
  }
  return true;
}

void Synchronizer::ChooseTransfer() {
  const wire::DesiredState& desired_state = *desired_state_;
  const NodeId self = environment_.self();
  // Loading the file verifies it. After a peer's copy, CheckpointWriter would write it again.
  if (HasLocalCheckpoint(desired_state.state()) &&
      !std::exchange(has_tried_local_checkpoint_, true)) {
    return StartCheckpointTransfer(self, desired_state.state());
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
    StartCheckpointTransfer(self, probe_->checkpoint());
  } else if (result == ResumeProbe::Result::kRefused) {
    probe_.reset();
    StartPeerTransfer();
  }
}

void Synchronizer::ResumeFromOwnFiles() {
  if (!replica_.is_open()) return;
  const Version version = replica_.newest()->version();
  const auto checkpoint =
      checkpoints_.FindNewestState(environment_.topology().GetPartition(environment_.self()));
  if (checkpoint && Version(checkpoint->version()) > version &&
      checkpoint->version() <= desired_state_->state().version() &&
      std::exchange(resumed_checkpoint_, *checkpoint) != *checkpoint) {
    return StartCheckpointTransfer(environment_.self(), *checkpoint);
  }
  const auto last_state = log_.FindLastState(version);
  if (last_state && last_state->version() <= desired_state_->state().version() &&
      std::exchange(resumed_log_state_, *last_state) != *last_state) {
    fetcher_.Reset(Version(last_state->version()));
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

void Synchronizer::Suspend() {
  exports_.DiscardLeases();
  ReleaseReplica();
  is_job_running_ = true;
}

void Synchronizer::Resume(std::unique_ptr<engine::Partition> corrupt_partition) {
  is_job_running_ = false;
  retry_time_ = kDistantPast;
  unfinished_partition_ = std::move(corrupt_partition);
  if (unfinished_partition_) return LoadInitialNetwork();
  desired_state_.reset();  // It may be as old as the repair.
  report_progress_();
}

void Synchronizer::ReleaseReplica() {
  release_replica_();
  export_scanner_.reset();
  if (replica_.is_open()) may_resume_ = false;
  transfer_.reset();
  probe_.reset();
  fetcher_.Reset();
  has_been_current_ = false;
}

void Synchronizer::StartLoading() {
  ReleaseReplica();
  if (replica_.is_open()) unfinished_partition_ = replica_.Close();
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

void Synchronizer::StartCheckpointTransfer(NodeId source, const wire::StateId& checkpoint) {
  StartTransfer({.sources = {source}, .state = checkpoint, .reads_checkpoint = true});
}

void Synchronizer::StartPeerTransfer() {
  const auto& sources = desired_state_->sync().sources();
  StateFetcher::Options options;
  // A wrong copy from several sources does not show which of them to avoid.
  for (int offset = 0; offset < (has_rejected_copy_ ? 1 : sources.size()); ++offset) {
    options.sources.emplace_back(
        sources[static_cast<int>((source_rotation_ + offset) % sources.size())]);
  }
  if (desired_state_->sync().is_restoring()) options.state = desired_state_->state();
  options.lease_extension = lease_extension_.value_or(Duration());
  StartTransfer(std::move(options));
}

void Synchronizer::StartTransfer(StateFetcher::Options options) {
  fetcher_.Reset();
  may_resume_ = false;
  const engine::Partition& partition =
      replica_.is_open() ? replica_.partition() : *unfinished_partition_;
  options.end_cursor = partition.dirty_cells().word_count();
  transfer_ = std::make_unique<StateFetcher>(environment_, std::move(options));
}

void Synchronizer::FailTransfer() {
  transfer_.reset();
  retry_time_ = environment_.GetTime() + environment_.tuning().GetPollInterval();
}

void Synchronizer::HandleStateTransferReply(wire::StateTransferReply& reply) {
  if (!transfer_) return;
  const bool had_started = transfer_->has_started();
  transfer_->HandleReply(reply);
  if (had_started || !transfer_->has_started()) return;
  if (!transfer_->reads_checkpoint() && !lease_extension_) lease_extension_ = Duration();
  PrepareOverwrite();
}

void Synchronizer::PrepareOverwrite() {
  const Version version(transfer_->state().version());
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
}

TimePoint Synchronizer::AdvanceTransfer() {
  const TimePoint deadline = transfer_->Advance();
  if (transfer_->HasFailed()) {
    FailTransfer();
    return retry_time_;
  }
  ThreadPool& threads = replica_.threads();
  const std::vector<std::string> chunks =
      transfer_->TakeChunks(kChunksPerThread * threads.thread_count());
  if (chunks.empty()) return deadline;
  for (const std::string& chunk : chunks) {
    exports_.SaveOverwrittenValues(*unfinished_partition_, chunk);
  }
  if (const Status status = unfinished_partition_->RestoreStateChunks(chunks, threads);
      !status.ok()) {
    RejectCopy(*transfer_, status);
    LoadInitialNetwork();
  } else if (transfer_->IsComplete()) {
    VerifyTransfer();
  }
  return environment_.GetTime();
}

void Synchronizer::RejectCopy(StateFetcher& transfer, const Status& error) {
  const std::string message =
      fmt::format("the copy of version {} from {} is wrong: {}", transfer.state().version(),
                  transfer.DescribeSources(), GetMessage(error));
  environment_.Log(runtime::Severity::kWarning, message);
  ++source_rotation_;
  // A first failure may be due to this server's memory, which each failure replaces.
  if (std::exchange(has_rejected_copy_, true) && transfer.reads_checkpoint()) {
    transfer.ReportDamage(message);
  }
}

// The sources must keep the copied state and the later deltas, however long the digest takes.
TimePoint Synchronizer::RenewLease() {
  if (!completed_transfer_ || completed_transfer_->reads_checkpoint()) return kDistantFuture;
  if (const TimePoint now = environment_.GetTime(); now >= renewal_time_) {
    completed_transfer_->RenewLeases();
    renewal_time_ = now + environment_.tuning().ping_timeout;
  }
  return renewal_time_;
}

void Synchronizer::VerifyTransfer() {
  ReplicaState state{transfer_->state(), transfer_->digest()};
  completed_transfer_ = std::move(transfer_);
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
        const std::unique_ptr<StateFetcher> transfer = std::move(completed_transfer_);
        is_job_running_ = false;
        retry_time_ = kDistantPast;
        if (const model::Digest digest = engine::SumDigests(restored.range_digests);
            digest != state.digest) {
          return RejectCopy(
              *transfer, MakeError(StatusCode::kDataLoss, "its digest is {:016x}, expected {:016x}",
                                   digest, state.digest));
        }
        environment_.Log(runtime::Severity::kInfo,
                         fmt::format("copied version {} from {}", state.id.version(),
                                     transfer->DescribeSources()));
        has_rejected_copy_ = false;
        stalled_transfer_count_ = 0;
        replica_.Open(std::move(restored.partition),
                      {.id = state.id,
                       .digest = state.digest,
                       .range_digests = std::move(restored.range_digests),
                       .is_from_local_checkpoint = transfer->is_local()});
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
