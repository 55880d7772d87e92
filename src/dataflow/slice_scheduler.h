#pragma once

#include <absl/functional/function_ref.h>

#include <algorithm>
#include <array>
#include <cstdint>

#include "base/drain_trace.h"
#include "base/time.h"
#include "wire/passes.pb.h"

namespace neurocut::dataflow {

struct OverdueWork {
  bool has_step = false;
  bool has_bulk_request = false;
};

// Divides a server's compute slices among the classes of work (journal/overload-freshness.md).
//
// While all have work, live scoring gets 16 slices for 4 of training and 1 of bulk scoring.
// Saturated scoring therefore makes a step five times as slow, so training gets 64 once the step is
// overdue. Bulk scoring gets 4 once a request is overdue, since its client's timeout must cover
// every stage of several passes.
class SliceScheduler {
 public:
  void ObserveCommit(TimePoint time) { last_commit_time_ = std::max(last_commit_time_, time); }

  // `bulk_delay` is the age of the first bulk scoring request.
  OverdueWork FindOverdueWork(TimePoint now, Duration bulk_delay) const {
    return {now >= last_commit_time_ + kOverdueVersionAge, bulk_delay >= kOverdueBulkDelay};
  }

  // `compute` runs one slice of a class, or returns false if that has no work. So does this method.
  bool ComputeSlice(OverdueWork overdue, absl::FunctionRef<bool(wire::PassClass)> compute) {
    const std::array<int64_t, 3> strides = {32, overdue.has_step ? 8 : 128,
                                            overdue.has_bulk_request ? 128 : 512};
    std::array classes = {wire::LIVE_SCORING, wire::TRAINING, wire::BULK_SCORING};
    std::ranges::sort(classes, {}, [&](wire::PassClass pass_class) {
      return std::pair(virtual_times_[pass_class] + strides[pass_class], pass_class);
    });
    const auto* const chosen = std::ranges::find_if(classes, compute);
    if (chosen == classes.end()) return false;
    virtual_times_[*chosen] += strides[*chosen];
    for (const auto* idle = classes.begin(); idle != chosen; ++idle) {
      const int64_t slice_count = *idle == wire::BULK_SCORING ? kMaxSavedBulkSliceCount : *idle == wire::LIVE_SCORING && Knob("drain_sched", 0) != 0 ? 8 : 1;
      virtual_times_[*idle] =
          std::max(virtual_times_[*idle], virtual_times_[*chosen] - slice_count * strides[*idle]);
    }
    last_class_ = *chosen;
    last_stride_ = strides[*chosen];
    return true;
  }

  // A slice covers at least one layer of one row. That of a very costly row counts as many slices.
  // A long slice of live scoring was preempted, so it is not charged. It shows how much of the
  // other classes' long slices is preemption too, and that part is forgiven.
  void ObserveSliceDuration(Duration duration) {
    const int64_t charge = last_stride_ * std::clamp<int64_t>(duration / kMaxUsualSliceDuration - 1,
                                                              0, kMaxChargedSliceCount);
    if (last_class_ == wire::LIVE_SCORING) {
      if (duration > 0ns && duration < 400us && Knob("drain_sched", 0) != 0) {
        virtual_times_[last_class_] -= last_stride_ * (400us - std::max<Duration>(duration, 50us)) / 400us;
      }
      preemption_credit_ = std::min(preemption_credit_ + charge, kMaxPreemptionCredit);
      return;
    }
    const int64_t forgiven_charge = std::min(charge, preemption_credit_);
    preemption_credit_ -= forgiven_charge;
    virtual_times_[last_class_] += charge - forgiven_charge;
  }

 private:
  static constexpr Duration kMaxUsualSliceDuration = 1ms;
  static constexpr int64_t kMaxChargedSliceCount = 50;  // A longer slice included a pause.
  // One training slice with the highest charge.
  static constexpr int64_t kMaxPreemptionCredit = 128 * kMaxChargedSliceCount;
  // Only bulk scoring saves slices while it has no work, so that its small share does not make an
  // occasional request slow.
  static constexpr int64_t kMaxSavedBulkSliceCount = 8;
  // Half of kMaxVersionAge. A step that makes progress gets an empty step before that.
  static constexpr Duration kOverdueVersionAge = 1s;
  static constexpr Duration kOverdueBulkDelay = 100ms;

  TimePoint last_commit_time_ = kDistantPast;
  std::array<int64_t, 3> virtual_times_ = {};  // By class.
  wire::PassClass last_class_ = wire::LIVE_SCORING;
  int64_t last_stride_ = 0;
  int64_t preemption_credit_ = 0;  // In virtual time.
};

}  // namespace neurocut::dataflow
