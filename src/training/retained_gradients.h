#pragma once

#include <memory>
#include <span>

#include "dataflow/stage_task.h"
#include "runtime/identifiers.h"
#include "state/replica.h"

namespace neurocut::training {

// A server's gradients of the newest passes that it has heard of, kept apart for each backward
// request. They outlast the attempt that planned the passes, so that a later attempt can use
// another cut, and are discarded once their base state is superseded.
class RetainedGradients {
 public:
  // `replica` must outlive this object.
  explicit RetainedGradients(state::Replica& replica) : replica_(replica) {}

  // The attempt that planned the passes.
  const wire::AttemptId& attempt() const { return attempt_; }
  // The sum of GradientAccumulator::GetTableSize over all requests since construction.
  uint64_t GetGradientCount() const;
  uint64_t GetByteCount() const { return gradients_ ? gradients_->retained_bytes : 0; }
  // The mean busy time for one backward request and its forward request, or 0.
  Duration GetMeanPassDuration() const;

  // Discards the gradients of the passes before those that `attempt` planned.
  void ObservePasses(const wire::AttemptId& attempt);
  // Returns nullptr if those passes are obsolete or discarded, or `base` is not the newest state.
  std::shared_ptr<dataflow::AttemptGradients> AcquireGradients(const wire::AttemptId& attempt,
                                                               const wire::StateId& base);
  // Includes the sums of each of `task_ids` in `sums`. Returns false if one is missing.
  bool IncludeTasks(const wire::AttemptId& attempt, const wire::StateId& base,
                    std::span<const uint64_t> task_ids, engine::GradientAccumulator& sums) const;
  void DiscardIfSuperseded();
  // The present passes then get no further gradients.
  void Discard();

 private:
  state::Replica& replica_;
  wire::AttemptId attempt_;
  bool is_discarded_ = false;
  state::StateHandle base_;  // Set together with gradients_.
  std::shared_ptr<dataflow::AttemptGradients> gradients_;
  uint64_t past_gradient_count_ = 0;  // Without those of gradients_.
  size_t last_table_size_ = 0;        // Of the last discarded gradients.
};

}  // namespace neurocut::training
