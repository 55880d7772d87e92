#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>

#include "base/time.h"
#include "runtime/topology.h"

namespace neurocut {

// The policy for when steps start and how large they are.
class StepPacer {
 public:
  explicit StepPacer(const Topology& topology) : topology_(topology) {}

  uint64_t max_step_rows() const { return max_step_rows_; }
  uint64_t GetMaxWaitingRows() const;
  // The least time from the start of one step to the start of the next.
  Duration GetStepInterval() const;
  // An attempt that takes longer endangers freshness, and is retried with fewer batches.
  Duration GetAttemptTimeout() const;
  size_t ChooseSegmentCount(uint64_t row_count, size_t replica_count) const;

  void ResumeFrom(uint64_t max_step_rows) { max_step_rows_ = std::max<uint64_t>(1, max_step_rows); }
  void ObserveAttempt(uint64_t row_count, Duration duration);
  void ObserveTimeout(uint64_t row_count);

 private:
  const Topology& topology_;
  uint64_t max_step_rows_ = 2000;
  uint64_t last_row_count_ = 0;
  Duration typical_duration_{};
  // A slowly rising minimum: the cost of an attempt whatever its size.
  Duration fixed_duration_ = 1s;
};

}  // namespace neurocut
