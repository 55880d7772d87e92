#include "protocol/server/replica.h"

#include <ranges>

namespace neurocut {
namespace {

// Covers every version that is fresh enough to score on, and lets a peer that was paused for 2
// seconds catch up from deltas.
constexpr Duration kHistoryRetention = 3s;

}  // namespace

void Replica::Open(std::unique_ptr<Partition> partition, ReplicaState state) {
  partition_ = std::move(partition);
  history_ = {{std::make_shared<ReplicaState>(std::move(state)), environment_.GetTime()}};
}

std::unique_ptr<Partition> Replica::Close() {
  history_.clear();
  staged_.reset();
  if (partition_) partition_->DiscardStagedVersion();
  return std::move(partition_);
}

StateHandle Replica::Acquire(const wire::StateId& id) {
  if (staged_ && staged_->id == id) AddToHistory(*staged_, partition_->PromoteStagedVersion());
  for (const HistoryEntry& entry : std::views::reverse(history_)) {
    if (entry.state->id == id) return entry.state;
  }
  return nullptr;
}

StateHandle Replica::FindSuccessor(const wire::StateId& id) const {
  for (size_t index = history_.size(); index > 1; --index) {
    if (history_[index - 2].state->id == id) return history_[index - 1].state;
  }
  return nullptr;
}

void Replica::Stage(ReplicaState state, std::vector<std::string> deltas) {
  partition_->StageDeltas(state.version(), std::move(deltas));
  staged_ = std::move(state);
}

StatusOr<bool> Replica::ComputeStagingSlice(ThreadPool& threads) {
  StatusOr<bool> is_complete = partition_->ComputeStagingSlice(threads);
  if (!is_complete.ok()) staged_.reset();
  return is_complete;
}

void Replica::Append(ReplicaState state, std::vector<std::string> deltas) {
  const Status status = partition_->ApplyDeltas(state.version(), std::move(deltas));
  AddToHistory(std::move(state), status);
}

void Replica::AddToHistory(ReplicaState state, const Status& status) {
  staged_.reset();
  if (!status.ok()) return environment_.Halt(AddContext(status, "cannot apply a delta"));
  history_.push_back({std::make_shared<ReplicaState>(std::move(state)), environment_.GetTime()});
}

void Replica::TrimHistory() {
  const TimePoint horizon = environment_.GetTime() - kHistoryRetention;
  while (history_.size() > 1 && history_[1].creation_time < horizon &&
         history_.front().state.use_count() == 1) {
    history_.pop_front();
    partition_->DropVersionsBefore(history_.front().state->version());
  }
}

}  // namespace neurocut
