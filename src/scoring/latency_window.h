#pragma once

#include <algorithm>
#include <array>
#include <cstddef>

#include "base/time.h"

namespace neurocut::scoring {

// The 90th percentile of the last few latencies.
class LatencyWindow {
 public:
  explicit LatencyWindow(Duration initial) : percentile_90_(initial) { samples_.fill(initial); }

  Duration percentile_90() const { return percentile_90_; }

  void Add(Duration latency) {
    samples_[sample_count_++ % samples_.size()] = latency;
    if (sample_count_ % kUpdateInterval != 0) return;
    auto sorted = samples_;
    const auto rank = sorted.begin() + sorted.size() * 9 / 10;
    std::ranges::nth_element(sorted, rank);
    percentile_90_ = *rank;
  }

 private:
  static constexpr size_t kUpdateInterval = 4;

  std::array<Duration, 64> samples_;
  size_t sample_count_ = 0;
  Duration percentile_90_;
};

}  // namespace neurocut::scoring
