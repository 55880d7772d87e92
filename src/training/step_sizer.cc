#include "training/step_sizer.h"

#include <algorithm>

#include "model/rows.h"

namespace neurocut::training {
namespace {

// A step may pass its limit by one batch.
constexpr uint64_t kMaxSizeLimit = model::kMaxRowsPerStep - model::kMaxRowsPerRequest;
constexpr uint64_t kRetrySizeDivisor = 8;
constexpr uint64_t kMaxWaitingStepCount = 4;
constexpr Duration kMaxStepInterval = 120ms;
constexpr Duration kMinStepInterval = 2ms;
constexpr Duration kIntervalPerServer = 400us;
// Above 1 / kIntervalPerRow rows a second, the interval grows to its maximum: larger steps cost
// less for each row. Below that rate steps stay small, and small steps learn better.
constexpr Duration kIntervalPerRow = 30us;

}  // namespace

uint64_t StepSizer::GetMaxWaitingSize() const { return kMaxWaitingStepCount * capacity_; }

bool StepSizer::IsLargeStep(uint64_t size) const {
  return size >
         std::max<uint64_t>(size_limit_ / 2, environment_.tuning().steps.max_training_pass_size);
}

Duration StepSizer::GetStepInterval() const {
  return std::clamp(std::max(environment_.topology().server_count() * kIntervalPerServer,
                             static_cast<int64_t>(last_unlimited_size_) * kIntervalPerRow),
                    kMinStepInterval, kMaxStepInterval);
}

Duration StepSizer::GetAttemptTimeout() const {
  return std::max(environment_.tuning().steps.target_step_duration, typical_duration_) * 5 / 2;
}

void StepSizer::ResumeFrom(uint64_t capacity) {
  size_limit_ = capacity_ = std::clamp<uint64_t>(capacity, 1, kMaxSizeLimit);
  ObserveFailure(capacity_);
}

void StepSizer::ObserveAttempt(uint64_t size, Duration duration, uint64_t limited_size) {
  const runtime::Tuning& tuning = environment_.tuning();
  NEUROCUT_CHECK(limited_size <= size);
  last_unlimited_size_ = size - limited_size;
  retry_size_ = 0;
  typical_duration_ += (duration - typical_duration_) / 4;
  const uint64_t fitting_size = size * ToSeconds(tuning.steps.target_step_duration) /
                                ToSeconds(std::max<Duration>(duration, 1ms));
  if (duration > tuning.steps.target_step_duration) {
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
  retry_size_ = std::max<uint64_t>(1, std::min(size, size_limit_) / kRetrySizeDivisor);
}

void StepSizer::ObserveTimeout(uint64_t size) {
  ObserveFailure(size);
  size_limit_ = retry_size_;
}

}  // namespace neurocut::training
