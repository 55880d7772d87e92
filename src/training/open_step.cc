#include "training/open_step.h"

#include <algorithm>
#include <ranges>
#include <utility>

namespace neurocut::training {

bool OpenStep::IsLarge() const {
  return batches_.size() == 1 || attempts_.attempt().passes().has_exceeded_budget() ||
         !std::ranges::all_of(batches_, &std::string::empty, &LoggedBatch::rejection);
}

void OpenStep::TakeBatches(uint64_t max_size) {
  NEUROCUT_CHECK(empty());
  batches_ = queue_.TakeBatches(max_size);
  segments_ = ListSegments(batches_);
  label_weights_ = model::kFullLabelWeights;
}

bool OpenStep::HoldExcessBatches() {
  const std::vector<size_t> indices = queue_.FindExcessBatches(batches_);
  if (indices.empty()) return false;
  attempts_.DiscardAttempt();
  for (const size_t index : indices | std::views::reverse) {
    queue_.HoldBatch(std::move(batches_[index]));
    batches_.erase(batches_.begin() + static_cast<ptrdiff_t>(index));
  }
  segments_ = ListSegments(batches_);
  return true;
}

void OpenStep::AnswerBatches() {
  for (const LoggedBatch& batch : batches_) queue_.AnswerBatch(batch);
  batches_.clear();
  segments_.clear();
}

void OpenStep::ReturnBatches() {
  queue_.ReturnBatches(std::exchange(batches_, {}));
  segments_.clear();
}

void OpenStep::Withdraw() {
  start_time_ = kDistantPast;
  attempts_.DiscardAttempt();
  ReturnBatches();
}

void OpenStep::ExpireSegments() {
  for (LoggedBatch& batch : batches_) batch.last_version = Version();
}

void OpenStep::RenewSegments(Version next_version) {
  if (std::ranges::min_element(batches_, {}, &LoggedBatch::last_version)->last_version <=
      next_version) {
    Withdraw();  // A renewal has failed, so the gateway must write the batch again.
  }
  renewer_.RenewSegments(batches_, next_version);
}

void OpenStep::HandleSegmentStored(NodeId controller, const wire::SegmentId& id) {
  renewer_.HandleStored(controller, id, batches_);
  segments_ = ListSegments(batches_);
}

}  // namespace neurocut::training
