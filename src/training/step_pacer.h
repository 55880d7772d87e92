#pragma once

#include <cstddef>
#include <cstdint>
#include <deque>

#include "base/time.h"
#include "runtime/topology.h"
#include "training/trainer_count_policy.h"

namespace neurocut::training {

// The policy for when steps start and how large they are.
class StepPacer {
 public:
  explicit StepPacer(const runtime::Topology& topology);

  uint64_t max_step_rows() const { return max_step_rows_; }
  uint32_t trainer_count() const { return trainers_.count(); }
  uint64_t GetNextStepRows() const;
  uint64_t GetMaxWaitingRows() const;
  // The least time from the start of one step to the start of the next.
  Duration GetStepInterval() const;
  // An attempt that takes longer endangers freshness, and is retried with fewer batches.
  Duration GetAttemptTimeout() const;
  size_t ChooseSegmentCount(uint64_t row_count) const;
  // The time over which a step's segments are sent to the other controllers. A burst would delay
  // the passes, which leave over the same network interface.
  Duration GetLogWriteDuration() const { return typical_duration_ / 3; }

  // Takes over what an earlier coordinator had learned.
  void ResumeFrom(uint64_t max_step_rows, uint32_t trainer_count);
  // The least number of owners that a group has in the next attempt.
  void set_owner_count(uint32_t count) { owner_count_ = count; }
  void ObserveAttempt(uint64_t row_count, Duration duration);
  // For a step of several batches. The next step will not include the last of them.
  void ObserveTimeout(uint64_t row_count, uint64_t last_batch_row_count);
  // Returns whether the step should be replaced by a smaller one.
  bool ObserveFailure(uint64_t row_count);

 private:
  bool has_dedicated_trainers() const { return trainers_.has_dedicated_trainers(); }
  Duration GetTargetDuration() const;
  uint64_t GetRowLimitForOwners() const;
  void LimitNextStep(uint64_t row_count, Duration duration);

  const runtime::Topology& topology_;
  TrainerCountPolicy trainers_;
  uint64_t max_step_rows_ = 2000;
  uint64_t retry_rows_ = 0;               // If not 0, the limit until an attempt succeeds.
  uint64_t next_step_rows_ = UINT64_MAX;  // A limit from the last attempt alone.
  bool has_timed_out_ = false;            // Since the last successful attempt.
  uint32_t owner_count_;
  std::deque<double> owner_rates_;  // Rows a second for each owner, in the last few attempts.
  uint64_t last_row_count_ = 0;
  Duration typical_duration_{};
  // A slowly rising minimum: the cost of an attempt whatever its size.
  Duration fixed_duration_ = 1s;
};

}  // namespace neurocut::training
