#include "protocol/controller/step_pacer.h"

#include <algorithm>

#include "model/arithmetic.h"
#include "model/rows.h"

namespace neurocut {
namespace {

constexpr Duration kMinTargetDuration = 250ms;
constexpr Duration kMaxTargetDuration = 700ms;
constexpr Duration kMaxStepInterval = 120ms;
constexpr Duration kMinStepInterval = 2ms;
constexpr Duration kIntervalPerServer = 400us;
// Above 1 / kIntervalPerRow rows a second, the interval grows to its maximum: larger steps cost
// less for each row. Below that rate steps stay small, and small steps learn better.
constexpr Duration kIntervalPerRow = 30us;
constexpr uint64_t kRowsPerSegment = 500;

}  // namespace

uint64_t StepPacer::GetMaxWaitingRows() const {
  return std::max<uint64_t>(2 * kMaxRowsPerRequest, 4 * max_step_rows_);
}

Duration StepPacer::GetStepInterval() const {
  return std::clamp(std::max(topology_.server_count() * kIntervalPerServer,
                             static_cast<int64_t>(last_row_count_) * kIntervalPerRow),
                    kMinStepInterval, kMaxStepInterval);
}

Duration StepPacer::GetAttemptTimeout() const {
  return std::max<Duration>(1s, 4 * typical_duration_);
}

size_t StepPacer::ChooseSegmentCount(uint64_t row_count, size_t replica_count) const {
  const uint64_t rows_per_round = kRowsPerSegment * replica_count;
  return (row_count + rows_per_round - 1) / rows_per_round * replica_count;
}

void StepPacer::ObserveAttempt(uint64_t row_count, Duration duration) {
  last_row_count_ = row_count;
  typical_duration_ += (duration - typical_duration_) / 4;
  fixed_duration_ = std::min(duration, fixed_duration_ + fixed_duration_ / 256 + 10us);
  const Duration target = std::clamp(2 * fixed_duration_, kMinTargetDuration, kMaxTargetDuration);
  const auto fitting_rows =
      static_cast<uint64_t>(static_cast<double>(row_count) * ToSeconds(target) /
                            ToSeconds(std::max<Duration>(duration, 1ms)));
  if (duration > target) {
    // One slow attempt is more often a hiccup than a change of capacity.
    max_step_rows_ = std::max(fitting_rows, max_step_rows_ * 3 / 4);
  } else {
    max_step_rows_ =
        std::clamp(fitting_rows, max_step_rows_, 2 * std::max(max_step_rows_, row_count));
  }
  // A step may pass its row limit by one batch.
  max_step_rows_ = std::clamp<uint64_t>(max_step_rows_, 1, kMaxRowsPerStep - kMaxRowsPerRequest);
}

void StepPacer::ObserveTimeout(uint64_t row_count) {
  max_step_rows_ = std::max<uint64_t>(1, row_count / 8);
}

}  // namespace neurocut
