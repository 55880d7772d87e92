#include "state/replica.h"

#include <algorithm>
#include <numeric>
#include <ranges>

namespace neurocut::state {
namespace {

void AddElements(const google::protobuf::RepeatedField<uint64_t>& terms,
                 google::protobuf::RepeatedField<uint64_t>& sums) {
  sums.Resize(std::max(sums.size(), terms.size()), 0);
  for (int index = 0; index < terms.size(); ++index) sums[index] += terms[index];
}

}  // namespace

wire::RangeChanges MakeRangeChanges(std::span<const model::Digest> digest_changes,
                                    std::span<const uint64_t> overwritten_hashes) {
  wire::RangeChanges changes;
  changes.mutable_digest_changes()->Assign(digest_changes.begin(), digest_changes.end());
  changes.mutable_overwritten_hashes()->Assign(overwritten_hashes.begin(),
                                               overwritten_hashes.end());
  return changes;
}

void AddRangeChanges(const wire::RangeChanges& changes, wire::RangeChanges& sum) {
  AddElements(changes.digest_changes(), *sum.mutable_digest_changes());
  AddElements(changes.overwritten_hashes(), *sum.mutable_overwritten_hashes());
}

// `init` leaves 30% of slack. Beyond it, every replica could run out of memory at the same time.
uint64_t Replica::GetSpareMemoryBytes() const {
  return std::max(partition_->store().GetMemoryBytes() / 4,
                  environment_.tuning().storage.min_spare_memory_bytes);
}

uint64_t Replica::GetUndoLogBytes(std::optional<Version> held_version) const {
  const auto first_step =
      std::partition_point(undo_log_.begin() + 1, undo_log_.end(), [&](const UndoLogEntry& entry) {
        return entry.creation_time < trim_horizon_ &&
               (!held_version || entry.state->version() <= *held_version);
      });
  return undo_log_.back().cumulative_bytes - first_step[-1].cumulative_bytes +
         partition_->GetLineCopyBytes(undo_log_.end() - first_step);
}

bool Replica::HoldsRolledBackState() const {
  return std::ranges::any_of(undo_log_ | std::views::drop(1), [](const UndoLogEntry& entry) {
    return entry.state->rollback_id.has_value();
  });
}

void Replica::Open(std::unique_ptr<engine::Partition> partition, ReplicaState state) {
  partition_ = std::move(partition);
  if (runtime::IsInitialState(state.id)) initial_digest_ = state.digest;
  undo_log_ = {{std::make_shared<ReplicaState>(std::move(state)), environment_.GetTime()}};
}

std::unique_ptr<engine::Partition> Replica::Close() {
  undo_log_.clear();
  if (partition_) DiscardPreparedState();
  return std::move(partition_);
}

void Replica::CommitThrough(const CommittedStateId& id) {
  StartCommit(id);
  while (IsCatchingUpTo(id.value())) ComputeCatchUpSlice().IgnoreError();
}

void Replica::StartCommit(const CommittedStateId& id) {
  if (!prepared_ || prepared_->id.attempt() != id.value().attempt() ||
      prepared_->id.version() > id.value().version()) {
    return;
  }
  if (prepared_->id != id.value()) RenamePreparedState(id.value());
  is_prepared_state_committed_ = true;
  // A failure discards the prepared state, which the server then reports as missing.
  if (is_prepared_state_complete_) ComputeCatchUpSlice().IgnoreError();
}

Status Replica::ComputeCatchUpSlice() {
  NEUROCUT_CHECK(is_catching_up());
  ASSIGN_OR_RETURN(const bool is_complete, ComputePreparationSlice());
  if (!is_complete) return OkStatus();
  is_prepared_state_committed_ = false;
  return PromotePreparedState();
}

StateHandle Replica::FindCommitted(const wire::StateId& id) const {
  for (const UndoLogEntry& entry : std::views::reverse(undo_log_)) {
    if (entry.state->id == id) return entry.state;
    if (entry.state->id.version() < id.version()) break;
  }
  return nullptr;
}

StateHandle Replica::FindSuccessor(const wire::StateId& id) const {
  for (size_t index = undo_log_.size(); index > 1; --index) {
    if (undo_log_[index - 2].state->id == id) return undo_log_[index - 1].state;
  }
  return nullptr;
}

Duration Replica::GetLag(const ReplicaState& state) const {
  const auto successor =
      std::ranges::upper_bound(undo_log_, state.version(), {},
                               [](const UndoLogEntry& entry) { return entry.state->version(); });
  if (successor == undo_log_.end()) return {};
  return undo_log_.back().creation_time - successor->creation_time;
}

void Replica::Prepare(ReplicaState state, std::vector<std::string> deltas) {
  const ThreadPool::BackgroundPause pause(threads_);
  partition_->PrepareDeltas(state.version(), std::move(deltas));
  state.range_digests = newest()->range_digests;
  std::ranges::transform(state.range_digests, state.range_changes.digest_changes(),
                         state.range_digests.begin(), std::plus());
  prepared_ = std::move(state);
  is_prepared_state_complete_ = is_prepared_state_committed_ = false;
}

StatusOr<bool> Replica::ComputePreparationSlice() {
  // ComputeCatchUpSlice discards the prepared state if it cannot complete it.
  if (!prepared_) return MakeError(StatusCode::kAborted, "the prepared state has been discarded");
  const size_t previous_change_count = partition_->GetLastChangeCount();
  StatusOr<bool> is_complete = partition_->ComputePreparationSlice(threads_);
  if (is_complete.ok()) change_count_ += partition_->GetLastChangeCount() - previous_change_count;
  if (is_complete.ok() && !*is_complete) return false;
  if (partition_->is_corrupt()) {
    DiscardPreparedState();
    return MakeError(StatusCode::kAborted, "the memory of this replica is corrupt");
  }
  const std::span hashes = partition_->overwritten_hashes();
  const auto mismatch =
      std::ranges::mismatch(hashes, prepared_->range_changes.overwritten_hashes());
  const bool has_mismatch = mismatch.in1 != hashes.end();
  is_prepared_state_complete_ = is_complete.ok() && !has_mismatch;
  if (is_prepared_state_complete_) return true;
  DiscardPreparedState();
  if (!has_mismatch) return is_complete;
  mismatched_range_ = mismatch.in1 - hashes.begin();
  return MakeError(StatusCode::kAborted,
                   "a delta for cell range {} was computed from other values than this replica has",
                   mismatched_range_);
}

void Replica::RenamePreparedState(const wire::StateId& id) {
  NEUROCUT_CHECK(prepared_);
  prepared_->id = id;
  const ThreadPool::BackgroundPause pause(threads_);
  partition_->RenamePreparedVersion(prepared_->version());
}

void Replica::DiscardPreparedState() {
  prepared_.reset();
  is_prepared_state_complete_ = is_prepared_state_committed_ = false;
  const ThreadPool::BackgroundPause pause(threads_);
  partition_->DiscardPreparedVersion();
}

Status Replica::PromotePreparedState() {
  const ThreadPool::BackgroundPause pause(threads_);
  NEUROCUT_CHECK(is_prepared_state_complete_);
  is_prepared_state_complete_ = false;
  RETURN_IF_ERROR(partition_->PromotePreparedVersion());
  undo_log_.push_back({std::make_shared<ReplicaState>(*std::exchange(prepared_, std::nullopt)),
                       environment_.GetTime(),
                       undo_log_.back().cumulative_bytes + partition_->GetLastStepBytes()});
  return OkStatus();
}

void Replica::TrimUndoLog() {
  trim_horizon_ = environment_.GetTime() - environment_.tuning().storage.state_retention_duration;
  while (undo_log_.size() > 1 && undo_log_[1].creation_time < trim_horizon_ &&
         undo_log_.front().state.use_count() == 1) {
    undo_log_.pop_front();
    const ThreadPool::BackgroundPause pause(threads_);
    partition_->DropVersionsBefore(undo_log_.front().state->version());
  }
}

void Replica::CheckInvariants() const {
  NEUROCUT_CHECK(is_open() == !undo_log_.empty());
  NEUROCUT_CHECK(prepared_ || (!is_prepared_state_complete_ && !is_prepared_state_committed_));
  if (!is_open()) {
    NEUROCUT_CHECK(!prepared_);
    return;
  }
  const auto check_digests = [this](const ReplicaState& state) {
    NEUROCUT_CHECK(state.range_digests.size() == partition_->store().range_count());
    NEUROCUT_CHECK(std::reduce(state.range_digests.begin(), state.range_digests.end()) ==
                   state.digest);
  };
  check_digests(*newest());
  NEUROCUT_CHECK(newest()->version() == partition_->newest_version());
  NEUROCUT_CHECK(partition_->IsReadable(undo_log_.front().state->version()));
  // Entries are only appended, so checking the last pair after each event covers all pairs.
  if (undo_log_.size() > 1) {
    const UndoLogEntry& previous = undo_log_.end()[-2];
    NEUROCUT_CHECK(previous.state->version() < newest()->version());
    NEUROCUT_CHECK(previous.creation_time <= undo_log_.back().creation_time);
    NEUROCUT_CHECK(previous.cumulative_bytes <= undo_log_.back().cumulative_bytes);
  }
  if (!prepared_) return;
  check_digests(*prepared_);
  NEUROCUT_CHECK(prepared_->version() > newest()->version());
  NEUROCUT_CHECK(!partition_->IsReadable(prepared_->version()));
}

}  // namespace neurocut::state
