#include "training/step_cost_history.h"

#include <algorithm>

#include "base/status.h"

namespace neurocut::training {
namespace {

// Steps of a saturated cluster have one size. Once they fill the history, the fixed time is unknown
// until a smaller step measures it again, so an outdated estimate cannot keep steps long.
constexpr size_t kMaxSampleCount = 32;

// With closer sizes, jitter would dominate the slope between two attempts.
uint64_t GetMinLargerSize(uint64_t size) { return size + size / 2 + 1; }

}  // namespace

void StepCostHistory::AddAttempt(uint64_t size, Duration duration) {
  if (samples_.size() == kMaxSampleCount) samples_.pop_back();
  samples_.push_front({size, std::max<Duration>(duration, 1ms)});
}

std::vector<StepCostHistory::Sample> StepCostHistory::ListWindow(uint64_t min_size) const {
  std::vector<Sample> samples;
  Duration total_duration{};
  for (const Sample& sample : samples_) {
    if (sample.size < min_size) continue;
    // An attempt that fills a window alone would hide the cost of the smaller ones after it.
    if (total_duration >= window_ || (sample.duration > window_ && !samples.empty())) break;
    samples.push_back(sample);
    total_duration += sample.duration;
  }
  return samples;
}

bool StepCostHistory::ExceedsDuration(Duration duration) const {
  return std::ranges::all_of(ListWindow(0),
                             [&](const Sample& sample) { return sample.duration > duration; });
}

uint64_t StepCostHistory::EstimateFittingSize(Duration duration, Duration fixed_time) const {
  NEUROCUT_CHECK(duration > fixed_time);
  double max_size = 0;
  for (const Sample& sample : ListWindow(0)) {
    // Extrapolating upward assumes no fixed time, since an error of it could make a step very long.
    const Duration offset = sample.duration > duration ? fixed_time : 0s;
    max_size = std::max(max_size, static_cast<double>(sample.size) * ToSeconds(duration - offset) /
                                      ToSeconds(sample.duration - offset));
  }
  return static_cast<uint64_t>(max_size);
}

// The intercept of the line through the shortest attempt and the best of the newest larger ones. An
// older large attempt could precede a rise of the time per row, which would then look fixed.
std::optional<Duration> StepCostHistory::EstimateFixedTime() const {
  if (samples_.empty()) return std::nullopt;
  const Sample shortest = std::ranges::min(samples_, {}, &Sample::duration);
  const std::vector<Sample> larger_samples = ListWindow(GetMinLargerSize(shortest.size));
  if (larger_samples.empty()) return std::nullopt;
  const Sample larger = std::ranges::max(larger_samples, {}, &Sample::GetRate);
  // A stall in a single small attempt would look fixed.
  const auto is_small = [&](const Sample& sample) {
    return GetMinLargerSize(sample.size) <= larger.size;
  };
  if (std::ranges::count_if(samples_, is_small) < 2) return std::nullopt;
  const Duration row_time = (larger.duration - shortest.duration) *
                            static_cast<int64_t>(shortest.size) /
                            static_cast<int64_t>(larger.size - shortest.size);
  return std::max<Duration>(shortest.duration - row_time, 0s);
}

}  // namespace neurocut::training
