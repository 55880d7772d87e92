#include "state/rollback_preparer.h"

#include <array>
#include <utility>
#include <vector>

#include "engine/range_digests.h"

namespace neurocut::state {

void RollbackPreparer::HandleDesiredState(const wire::DesiredState& desired_state) {
  const wire::RollbackTarget& target = desired_state.rollback();
  if (rollback_ && desired_state.keeps_rollback()) {
    if (!desired_state.has_rollback() && !IsObsolete()) return;
    ContinueRollback(desired_state);
  }
  if (rollback_ && (rollback_->id != target.id() || IsObsolete())) Reset();
  if (!desired_state.has_rollback() || !replica_.is_open() ||
      replica_.newest()->id != desired_state.state()) {
    return;
  }
  if (!rollback_) {
    // The old values of the last rollback may take all the spare memory, until they are trimmed.
    if (replica_.HoldsRolledBackState()) return;
    rollback_.emplace(Rollback{.id = target.id(),
                               .base = replica_.newest(),
                               .snapshot = target.snapshot().state(),
                               .start_time = environment_.GetTime(),
                               .slice = std::make_shared<SharedSlice::element_type>()});
  }
  const std::span sources(target.snapshot().sources().data(), target.snapshot().sources_size());
  if (rollback_->phase == Phase::kReadingSnapshot &&
      !rollback_->reader->Supervise(sources, rollback_->failed_reader_count)) {
    ++rollback_->failed_reader_count;
    rollback_->phase = Phase::kChoosingSource;
  }
  if (rollback_->phase == Phase::kChoosingSource) StartReading(target.snapshot());
}

void RollbackPreparer::ContinueRollback(const wire::DesiredState& desired_state) {
  const wire::RollbackTarget& target = desired_state.rollback();
  // Only a lack of memory is certain to recur.
  const bool has_failed =
      rollback_->phase == Phase::kFailed && !absl::IsOutOfRange(rollback_->error);
  if (target.id().epoch() <= rollback_->id.epoch() || has_failed || IsObsolete() ||
      rollback_->base->id != desired_state.state() ||
      rollback_->snapshot != target.snapshot().state()) {
    return;
  }
  if (IsPreparedStateOwned()) replica_.ReassignPreparedRollback(target.id());
  rollback_->id = target.id();
  if (rollback_->phase >= Phase::kPrepared) report_result_();
}

void RollbackPreparer::HandleStateTransferReply(wire::StateTransferReply& reply) {
  if (rollback_ && rollback_->reader) rollback_->reader->HandleReply(reply);
}

void RollbackPreparer::FillStatus(wire::ServerStatus& status) const {
  if (!rollback_) return;
  const bool is_stalled = rollback_->phase == Phase::kReadingInitialValues &&
                          environment_.GetTime() > rollback_->read_start_time +
                                                       environment_.tuning().steps.progress_timeout;
  if (!is_stalled && rollback_->phase < Phase::kPrepared) return;
  const Status error =
      is_stalled ? absl::DeadlineExceededError("a read of the initial network has not returned")
                 : rollback_->error;
  wire::RollbackResult& result = *status.mutable_rollback();
  *result.mutable_id() = rollback_->id;
  result.set_error_code(error.raw_code());
  result.mutable_error()->assign(GetMessage(error));
}

bool RollbackPreparer::IsPreparedStateOwned() const {
  return replica_.prepared() && replica_.prepared()->rollback_id == rollback_->id;
}

bool RollbackPreparer::IsObsolete() const {
  const bool has_prepared_state =
      rollback_->phase == Phase::kPreparingDelta || rollback_->phase == Phase::kPrepared;
  return rollback_->base != replica_.newest() || (has_prepared_state && !IsPreparedStateOwned());
}

void RollbackPreparer::Reset() {
  // A state that an attempt has renamed may have been committed.
  if (rollback_ && IsPreparedStateOwned() && !(replica_.prepared()->id.attempt() > rollback_->id)) {
    replica_.DiscardPreparedState();
  }
  rollback_.reset();
}

void RollbackPreparer::StartReading(const wire::CheckpointLocation& snapshot) {
  Rollback& rollback = *rollback_;
  rollback.phase = Phase::kChoosingSource;
  rollback.delta.emplace(replica_.partition(), replica_.GetSpareMemoryBytes());
  if (runtime::IsInitialState(snapshot.state())) {
    rollback.expected_digest = replica_.initial_digest();
    rollback.phase = Phase::kListingOmittedCells;
  } else {
    if (snapshot.sources().empty()) return;
    std::vector<uint32_t> sources(snapshot.sources().begin(), snapshot.sources().end());
    std::erase_if(sources, [&](uint32_t source) {
      return std::ranges::count(rollback.rejected_readers, NodeId(source),
                                &CheckpointReader::source) != 0;
    });
    if (sources.empty()) return Finish(rollback.error);
    rollback.snapshot_state = snapshot.state();
    OpenReader(sources);
  }
}

void RollbackPreparer::OpenReader(std::span<const uint32_t> sources) {
  Rollback& rollback = *rollback_;
  rollback.reader.emplace(environment_, replica_.partition().id(), rollback.snapshot_state,
                          sources);
  rollback.chunk_values.clear();
  rollback.has_last_chunk = false;
  rollback.phase = Phase::kReadingSnapshot;
}

bool RollbackPreparer::ComputeSlice() {
  if (rollback_ && IsObsolete()) Reset();
  if (!rollback_) return false;
  if (rollback_->phase == Phase::kReadingSnapshot) return AddSnapshotValues();
  if (rollback_->phase == Phase::kListingOmittedCells) {
    ListOmittedCells();
  } else if (rollback_->phase == Phase::kEncodingDelta) {
    EncodeDelta();
  } else if (rollback_->phase == Phase::kPreparingDelta) {
    PrepareDelta();
  } else {
    return false;
  }
  return true;
}

bool RollbackPreparer::AddSnapshotValues() {
  constexpr size_t kValuesPerSlice = 2'000;
  Rollback& rollback = *rollback_;
  std::vector<engine::Change>& values = rollback.chunk_values;
  Status status;
  if (!values.empty()) {
    const size_t count = std::min(values.size(), kValuesPerSlice);
    status = rollback.delta->SetSnapshotValues(std::span(values).last(count));
    values.resize(values.size() - count);
  } else if (rollback.has_last_chunk) {
    const StatusOr<bool> needs_second_pass = rollback.delta->FinishSnapshot();
    status = needs_second_pass.status();
    if (needs_second_pass.value_or(false)) {
      OpenReader(std::array{rollback.reader->source().value()});
    } else {
      rollback.phase = Phase::kListingOmittedCells;
    }
  } else if (const std::optional<wire::StateTransferReply> chunk = rollback.reader->TakeChunk()) {
    rollback.expected_digest = chunk->digest();
    rollback.has_last_chunk = chunk->is_last();
    StatusOr<std::vector<engine::Change>> decoded = engine::DecodeStateChunk(chunk->chunk());
    status = decoded.status();
    if (decoded.ok()) values = *std::move(decoded);
  } else {
    return false;
  }
  if (!status.ok()) HandleError(status);
  return true;
}

void RollbackPreparer::ListOmittedCells() {
  if (rollback_->delta->has_all_values()) {
    rollback_->phase = Phase::kEncodingDelta;
    return;
  }
  std::vector<engine::CellAddress> cells = rollback_->delta->ListOmittedCells();
  if (cells.empty()) return;
  rollback_->phase = Phase::kReadingInitialValues;
  rollback_->read_start_time = environment_.GetTime();
  runtime::RunJobWithResult(
      environment_, runtime::JobQueue::kCompute,
      [&network = network_, slice = rollback_->slice, partition = replica_.partition().id(),
       assignment = environment_.topology().assignment,
       connection_count = replica_.partition().connection_count(),
       cells = std::move(cells)]() -> StatusOr<std::vector<engine::Change>> {
        if (!*slice) {
          ASSIGN_OR_RETURN(*slice, network.OpenSlice(partition, assignment));
        }
        return engine::ReadInitialValues(**slice, connection_count, cells);
      },
      [this, slice = rollback_->slice](const StatusOr<std::vector<engine::Change>>& values) {
        if (!rollback_ || rollback_->slice != slice || IsObsolete()) return;
        rollback_->phase = Phase::kListingOmittedCells;
        const Status status = values.ok() ? rollback_->delta->SetValues(*values) : values.status();
        if (!status.ok()) Finish(status);
      });
}

void RollbackPreparer::EncodeDelta() {
  if (rollback_->delta->EncodeSlice()) StartPreparing();
}

void RollbackPreparer::StartPreparing() {
  Rollback& rollback = *rollback_;
  engine::RollbackDelta& delta = *rollback.delta;
  ReplicaState state{
      .digest = rollback.base->digest + engine::SumDigests(delta.digest_changes()),
      .range_changes = MakeRangeChanges(delta.digest_changes(), delta.overwritten_hashes()),
      .rollback_id = rollback.id};
  if (state.digest != rollback.expected_digest) {
    return HandleError(MakeError(StatusCode::kDataLoss, "its digest is {:016x}, expected {:016x}",
                                 state.digest, rollback.expected_digest));
  }
  // Only a correct result shows that the fault was not in this server's memory or initial network.
  for (const CheckpointReader& reader : rollback.rejected_readers) {
    reader.ReportDamage(absl::DataLossError("a rollback has read wrong values from a snapshot"));
  }
  // The coordinator has given up the rollback, and that attempt may commit.
  if (replica_.prepared() && replica_.prepared()->id.attempt() > rollback.id &&
      !IsPreparedStateOwned()) {
    return Reset();
  }
  environment_.Log(runtime::Severity::kInfo,
                   fmt::format("a rollback changes {} parameters", delta.changed_cell_count()));
  state.id.set_version(rollback.base->id.version() + 1);
  *state.id.mutable_attempt() = rollback.id;
  std::vector<std::string> deltas;
  deltas.push_back(delta.TakeDelta());
  // The same rollback is already prepared if this server left the view during its attempt.
  if (!IsPreparedStateOwned()) replica_.Prepare(std::move(state), std::move(deltas));
  rollback.delta.reset();
  rollback.phase = Phase::kPreparingDelta;
}

void RollbackPreparer::PrepareDelta() {
  const StatusOr<bool> is_complete = replica_.ComputePreparationSlice();
  if (!is_complete.ok() || *is_complete) Finish(is_complete.status());
}

void RollbackPreparer::HandleError(const Status& error) {
  Rollback& rollback = *rollback_;
  if (!absl::IsDataLoss(error) || !rollback.reader) return Finish(error);
  const NodeId source = rollback.reader->source();
  rollback.error = AddContext(error, fmt::format("the copy of the snapshot from {} is wrong",
                                                 environment_.topology().GetName(source)));
  environment_.Log(runtime::Severity::kWarning, GetMessage(rollback.error));
  rollback.rejected_readers.push_back(*rollback.reader);
  rollback.phase = Phase::kChoosingSource;
}

void RollbackPreparer::Finish(const Status& status) {
  if (status.ok()) {
    environment_.Log(runtime::Severity::kInfo,
                     fmt::format("prepared a rollback in {:.3f} s",
                                 ToSeconds(environment_.GetTime() - rollback_->start_time)));
  } else {
    environment_.Log(runtime::Severity::kWarning,
                     fmt::format("cannot prepare a rollback: {}", GetMessage(status)));
  }
  rollback_->phase = status.ok() ? Phase::kPrepared : Phase::kFailed;
  rollback_->error = status;
  rollback_->delta.reset();
  report_result_();
}

}  // namespace neurocut::state
