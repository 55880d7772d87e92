#pragma once

#include <cstdint>
#include <deque>
#include <optional>
#include <vector>

#include "base/time.h"

namespace neurocut::training {

// Estimates the cost of a step from the recent attempts, under the model
//
//   duration = fixed time + size * time per row + stalls
//
// Stalls only add time, so every estimate uses the fastest attempts (journal/step-sizing.md).
class StepCostHistory {
 public:
  // A slowdown counts as a cost once the attempts that show it have together taken `window`.
  explicit StepCostHistory(Duration window) : window_(window) {}

  void AddAttempt(uint64_t size, Duration duration);
  void Clear() { samples_.clear(); }

  // At most the shortest duration. Absent unless the sizes differ enough to separate it.
  std::optional<Duration> EstimateFixedTime() const;
  // Whether every attempt of the window has taken longer than `duration`.
  bool ExceedsDuration(Duration duration) const;
  // The largest size that an attempt of the window shows to take at most `duration`, which must be
  // over `fixed_time`.
  uint64_t EstimateFittingSize(Duration duration, Duration fixed_time) const;

 private:
  struct Sample {
    uint64_t size = 0;
    Duration duration{};

    double GetRate() const { return static_cast<double>(size) / ToSeconds(duration); }
  };

  // The newest samples of at least `min_size` that fit the window, and always the newest.
  std::vector<Sample> ListWindow(uint64_t min_size) const;

  const Duration window_;
  std::deque<Sample> samples_;  // The newest is the first.
};

}  // namespace neurocut::training
