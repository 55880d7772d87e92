#pragma once

#include <algorithm>
#include <cstdint>

#include "base/time.h"

namespace neurocut::dataflow {

// Scoring work runs in the order of this time, so that a large request delays small ones by one
// slice at most and is not starved by them.
inline TimePoint GetScoringRank(TimePoint arrival_time, uint64_t row_count) {
  return arrival_time + static_cast<int64_t>(row_count) * 20us;
}

// Divides a server's compute slices between scoring and training (journal/overload-freshness.md).
//
// While both have work, scoring gets four slices in five. Saturated scoring therefore makes a step
// about four times as slow, and the version also ages while a score is queued. So the shares are
// exchanged once the step is overdue, which is sooner when scores are slow.
class SliceScheduler {
 public:
  // Call it when work of an attempt arrives.
  void set_last_commit_time(TimePoint time) { last_commit_time_ = time; }

  // `scoring_delay` is the age of the scoring pass that would run next.
  bool IsStepOverdue(TimePoint now, Duration scoring_delay) const {
    return now >= last_commit_time_ + std::max(kMinOverdueAge, kMaxOverdueAge - 2 * scoring_delay);
  }

  // Each function computes one slice, or returns false if it has no work. So does this method.
  bool ComputeSlice(bool is_step_overdue, const auto& compute_scoring,
                    const auto& compute_training) {
    return is_step_overdue ? AlternateSlices(compute_training, compute_scoring)
                           : AlternateSlices(compute_scoring, compute_training);
  }

 private:
  // Scoring keeps its share for this long after each commit, so that training cannot starve it.
  static constexpr Duration kMinOverdueAge = 400ms;
  // Above the duration that StepPacer aims for, and half of kMaxVersionAge.
  static constexpr Duration kMaxOverdueAge = 1s;
  static constexpr uint32_t kMaxPreferredSliceCount = 4;

  bool AlternateSlices(const auto& compute_preferred, const auto& compute_other) {
    if (preferred_slice_count_ < kMaxPreferredSliceCount && compute_preferred()) {
      ++preferred_slice_count_;
      return true;
    }
    preferred_slice_count_ = 0;
    return compute_other() || compute_preferred();
  }

  TimePoint last_commit_time_;
  uint32_t preferred_slice_count_ = 0;  // Since the other kind was last offered a slice.
};

}  // namespace neurocut::dataflow
