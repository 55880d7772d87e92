#include "training/step_sizer.h"

#include <algorithm>
#include <utility>

#include "model/rows.h"

#include "base/step_knobs.h"

namespace neurocut::training {
namespace {

// A step may pass its limit by one batch.
constexpr uint64_t kMaxSizeLimit = model::kMaxRowsPerStep - model::kMaxRowsPerRequest;
constexpr uint64_t kRestartSizeDivisor = 8;
// These two are multiples of the target duration.
constexpr int kCostWindowStepCount = 7;
constexpr int kAcknowledgementStepCount = 5;
constexpr Duration kMaxStepInterval = 120ms;
constexpr Duration kMinStepInterval = 2ms;
constexpr Duration kIntervalPerServer = 400us;
// Above 1 / kIntervalPerRow rows a second, the interval grows to its maximum: larger steps cost
// less for each row. Below that rate steps stay small, and small steps learn better.
constexpr Duration kIntervalPerRow = 30us;
constexpr Duration kAllowedDurationPerServer = 3ms;

// The waits for the slowest of many servers take most of the target duration. A batch is still
// acknowledged in time after two steps of 1.5 targets.
Duration GetMinAllowedDuration(const runtime::Environment& environment) {
  const Duration target = environment.tuning().steps.target_step_duration;
  if (const int ms = StepKnob("steps_allowed_ms", 0); ms != 0) return ms * 1ms;
  return std::clamp(environment.topology().server_count() * kAllowedDurationPerServer, target,
                    target * 3 / 2);
}

}  // namespace

StepSizer::StepSizer(const runtime::Environment& environment)
    : environment_(environment),
      costs_(kCostWindowStepCount * environment.tuning().steps.target_step_duration) {}

// The last batch of the backlog waits for the running step, and then for the backlog's steps.
uint64_t StepSizer::GetMaxWaitingSize() const {
  if (StepKnob("steps_size", 0) != 0) return 350'000;
  const double target_seconds = ToSeconds(environment_.tuning().steps.target_step_duration);
  const double step_count = kAcknowledgementStepCount * target_seconds /
                            std::max(target_seconds, ToSeconds(typical_duration_));
  return capacity_ * std::max(1.0, step_count - 1);
}

Duration StepSizer::GetStepInterval() const {
  if (const int ms = StepKnob("steps_interval_ms", 0); ms != 0) return ms * 1ms;
  return std::clamp(std::max(environment_.topology().server_count() * kIntervalPerServer,
                             static_cast<int64_t>(last_unlimited_size_) * kIntervalPerRow),
                    kMinStepInterval, kMaxStepInterval);
}

Duration StepSizer::GetAttemptTimeout() const {
  if (StepKnob("steps_size", 0) != 0) return 4s;
  return std::max(environment_.tuning().steps.target_step_duration, typical_duration_) * 5 / 2;
}

void StepSizer::ResumeFrom(uint64_t capacity) {
  size_limit_ = capacity_ = std::clamp<uint64_t>(capacity, 1, kMaxSizeLimit);
  // This step ends a commit gap that has already lasted for an election.
  next_size_ = std::max<uint64_t>(1, capacity_ / kRestartSizeDivisor);
}

void StepSizer::ObserveAttempt(uint64_t size, Duration duration, uint64_t limited_size) {
  const runtime::Tuning& tuning = environment_.tuning();
  NEUROCUT_CHECK(limited_size <= size);
  last_unlimited_size_ = size - limited_size;
  next_size_ = 0;
  typical_duration_ += (duration - typical_duration_) / 4;
  has_failed_ = false;
  costs_.AddAttempt(size, duration);
  const std::optional<Duration> fixed_time = costs_.EstimateFixedTime();
  // Rows get half of the target duration, however long the fixed time is.
  const Duration target = tuning.steps.target_step_duration;
  const Duration allowed_duration =
      std::max(GetMinAllowedDuration(environment_), fixed_time.value_or(0s) + target / 2);
  const uint64_t fitting_size =
      costs_.EstimateFittingSize(allowed_duration, fixed_time.value_or(0s));
  // Steps of half the size show how much of a long step's time is fixed.
  if (!fixed_time && duration > target / 2 &&
      size >= std::max<uint64_t>(size_limit_, tuning.steps.training_pass_size)) {
    next_size_ = size_limit_ / 2;
  }
  if (costs_.ExceedsDuration(allowed_duration)) {
    // A step of less than one pass is mostly fixed cost, which no smaller size removes.
    size_limit_ =
        std::max<uint64_t>(std::min(size_limit_, fitting_size), tuning.steps.training_pass_size);
  } else {
    // For the same reason, a short step understates the capacity.
    size_limit_ = std::clamp(fitting_size, size_limit_, 2 * std::max(size_limit_, size));
  }
  size_limit_ = std::min(size_limit_, kMaxSizeLimit);
  capacity_ = std::max(size_limit_, capacity_ - capacity_ / 16);
}

void StepSizer::ObserveFailure(uint64_t size) {
  if (!std::exchange(has_failed_, true)) return;
  next_size_ = std::max<uint64_t>(1, std::min(size, size_limit_) / 2);
}

void StepSizer::ObserveTimeout(uint64_t size) {
  size_limit_ = std::max<uint64_t>(1, std::min(size, size_limit_) / kRestartSizeDivisor);
  next_size_ = 0;
  costs_.Clear();
}

}  // namespace neurocut::training
