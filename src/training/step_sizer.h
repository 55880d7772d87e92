#pragma once

#include <algorithm>
#include <cstdint>

#include "runtime/environment.h"
#include "training/step_cost_history.h"

namespace neurocut::training {

// The policy for when steps start and how large they are. Sizes are in standard rows. Only time
// that grows with the rows shrinks a step: fewer rows would shorten neither fixed time nor stalls.
class StepSizer {
 public:
  // `environment` must outlive this object.
  explicit StepSizer(const runtime::Environment& environment);

  // The size that a step has lately been able to have.
  uint64_t capacity() const { return capacity_; }
  uint64_t GetNextStepSize() const {
    return next_size_ != 0 ? std::min(next_size_, size_limit_) : size_limit_;
  }
  uint64_t GetMaxWaitingSize() const;
  // The least time from the start of one step to the start of the next.
  Duration GetStepInterval(uint64_t waiting_row_count = 0) const;
  // An attempt that takes longer endangers freshness, and is retried with fewer batches.
  Duration GetAttemptTimeout() const;

  // Takes over what an earlier coordinator had learned.
  void ResumeFrom(uint64_t capacity);
  // `limited_size` is the part of `size` with a max_step_rows, which no longer interval enlarges.
  void ObserveAttempt(uint64_t size, Duration duration, uint64_t limited_size = 0);
  // One failure is a server's fault. From the second in a row, the size may be the cause, and the
  // next attempt is smaller.
  void ObserveFailure(uint64_t size);
  // The next step is much smaller, and later steps grow from that size.
  void ObserveTimeout(uint64_t size);

 private:
  const runtime::Environment& environment_;
  StepCostHistory costs_;
  uint64_t size_limit_ = 2000;
  uint64_t capacity_ = size_limit_;  // A decaying maximum of size_limit_.
  uint64_t next_size_ = 0;           // If not 0, the limit until an attempt succeeds.
  bool has_failed_ = false;          // Since the last attempt that succeeded.
  uint64_t last_unlimited_size_ = 0;
  Duration typical_duration_{};
};

}  // namespace neurocut::training
