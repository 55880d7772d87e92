#pragma once

#include <absl/functional/function_ref.h>

#include <algorithm>
#include <array>
#include <cstdint>

#include "base/time.h"
#include "wire/passes.pb.h"

namespace neurocut::dataflow {

// Divides a server's compute slices among the classes of work (journal/overload-freshness.md).
//
// While all have work, live scoring gets 16 slices for 4 of training and 1 of bulk scoring.
// Saturated scoring therefore makes a step five times as slow, and the version also ages while a
// score is queued. So training gets 64 once the step is overdue, which is sooner when scores are
// slow.
class SliceScheduler {
 public:
  // Call it when work of an attempt arrives.
  void set_last_commit_time(TimePoint time) { last_commit_time_ = time; }

  // `scoring_delay` is the age of the oldest live scoring request.
  bool IsStepOverdue(TimePoint now, Duration scoring_delay) const {
    return now >= last_commit_time_ + std::max(kMinOverdueAge, kMaxOverdueAge - 2 * scoring_delay);
  }

  // `compute` runs one slice of a class, or returns false if that has no work. So does this method.
  bool ComputeSlice(bool is_step_overdue, absl::FunctionRef<bool(wire::PassClass)> compute) {
    const std::array<int64_t, 3> strides = {4, is_step_overdue ? 1 : 16, 64};
    std::array classes = {wire::LIVE_SCORING, wire::TRAINING, wire::BULK_SCORING};
    std::ranges::sort(classes, {}, [&](wire::PassClass pass_class) {
      return std::pair(virtual_times_[pass_class] + strides[pass_class], pass_class);
    });
    const auto* const chosen = std::ranges::find_if(classes, compute);
    if (chosen == classes.end()) return false;
    virtual_times_[*chosen] += strides[*chosen];
    for (const auto* idle = classes.begin(); idle != chosen; ++idle) {
      const int64_t slice_count = *idle == wire::BULK_SCORING ? kMaxSavedBulkSliceCount : 1;
      virtual_times_[*idle] =
          std::max(virtual_times_[*idle], virtual_times_[*chosen] - slice_count * strides[*idle]);
    }
    return true;
  }

 private:
  // Only bulk scoring saves slices while it has no work, so that its small share does not make an
  // occasional request slow.
  static constexpr int64_t kMaxSavedBulkSliceCount = 8;
  // Scoring keeps its share for this long after each commit, so that training cannot starve it.
  static constexpr Duration kMinOverdueAge = 400ms;
  // Above the duration that StepSizer aims for, and half of kMaxVersionAge.
  static constexpr Duration kMaxOverdueAge = 1s;

  TimePoint last_commit_time_;
  std::array<int64_t, 3> virtual_times_ = {};  // By class.
};

}  // namespace neurocut::dataflow
