#include "training/retained_gradients.h"

namespace neurocut::training {

uint64_t RetainedGradients::GetGradientCount() const {
  return past_gradient_count_ + (gradients_ ? gradients_->retained_table_size_sum : 0);
}

Duration RetainedGradients::GetMeanPassDuration() const {
  if (!gradients_ || gradients_->retained_sums.empty()) return {};
  return gradients_->busy_duration / std::ssize(gradients_->retained_sums);
}

void RetainedGradients::ObservePasses(const wire::AttemptId& attempt) {
  if (attempt <= attempt_) return;
  Discard();
  attempt_ = attempt;
  is_discarded_ = false;
}

std::shared_ptr<dataflow::AttemptGradients> RetainedGradients::AcquireGradients(
    const wire::AttemptId& attempt, const wire::StateId& base) {
  const state::StateHandle state = replica_.FindCommitted(base);
  if (attempt != attempt_ || is_discarded_ || !state || state != replica_.newest()) return nullptr;
  if (!gradients_) {
    base_ = state;
    gradients_ = std::make_shared<dataflow::AttemptGradients>(
        engine::GradientAccumulator(replica_.partition()));
    gradients_->last_table_size = last_table_size_;
  }
  return base_ == state ? gradients_ : nullptr;
}

bool RetainedGradients::IncludeTasks(const wire::AttemptId& attempt, const wire::StateId& base,
                                     std::span<const uint64_t> task_ids,
                                     engine::GradientAccumulator& sums) const {
  if (task_ids.empty()) return true;
  if (attempt != attempt_ || !gradients_ || base_ != replica_.FindCommitted(base)) return false;
  for (const uint64_t task_id : task_ids) {
    const auto found = gradients_->retained_sums.find(task_id);
    if (found == gradients_->retained_sums.end()) return false;
    sums.IncludeSums(found->second);
  }
  return true;
}

void RetainedGradients::DiscardIfSuperseded() {
  if (gradients_ && base_ != replica_.newest()) Discard();
}

void RetainedGradients::Discard() {
  is_discarded_ = true;
  if (!gradients_) return;
  past_gradient_count_ = GetGradientCount();
  last_table_size_ = gradients_->last_table_size;
  gradients_.reset();
  base_.reset();
}

}  // namespace neurocut::training
