#pragma once

#include <cstdint>

#include "runtime/environment.h"

namespace neurocut::training {

// The policy for when steps start and how large they are. Sizes are in standard rows.
class StepSizer {
 public:
  // `environment` must outlive this object.
  explicit StepSizer(const runtime::Environment& environment) : environment_(environment) {}

  // The size that a step has lately been able to have.
  uint64_t capacity() const { return capacity_; }
  uint64_t GetNextStepSize() const { return retry_size_ != 0 ? retry_size_ : size_limit_; }
  uint64_t GetMaxWaitingSize() const;
  // Whether a step has several passes, and over half of the size that fits the target duration.
  bool IsLargeStep(uint64_t size) const;
  // The least time from the start of one step to the start of the next.
  Duration GetStepInterval() const;
  // An attempt that takes longer endangers freshness, and is retried with fewer batches.
  Duration GetAttemptTimeout() const;

  // Takes over what an earlier coordinator had learned.
  void ResumeFrom(uint64_t capacity);
  // `limited_size` is the part of `size` with a max_step_rows, which no longer interval enlarges.
  void ObserveAttempt(uint64_t size, Duration duration, uint64_t limited_size = 0);
  // The next step is much smaller, so that it ends the gap between commits soon.
  void ObserveFailure(uint64_t size);
  // Like ObserveFailure, and later steps grow from that size.
  void ObserveTimeout(uint64_t size);

 private:
  const runtime::Environment& environment_;
  uint64_t size_limit_ = 2000;
  uint64_t capacity_ = size_limit_;  // A decaying maximum of size_limit_.
  uint64_t retry_size_ = 0;          // If not 0, the limit until an attempt succeeds.
  uint64_t last_unlimited_size_ = 0;
  Duration typical_duration_{};
};

}  // namespace neurocut::training
