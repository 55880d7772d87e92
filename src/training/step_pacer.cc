#include "training/step_pacer.h"

#include <algorithm>
#include <utility>
#include <vector>

#include "model/arithmetic.h"
#include "model/rows.h"

namespace neurocut::training {
namespace {

// An attempt should take ten times its fixed cost, within these bounds.
constexpr Duration kMinTargetDuration = 250ms;
constexpr Duration kMaxTargetDuration = 700ms;
// On servers that also score. With one more batch, it is still below the attempt timeout.
constexpr Duration kSharedStepDuration = 550ms;
static_assert(kSharedStepDuration <= kMaxTargetDuration);
// A shorter attempt may be mostly fixed cost.
constexpr Duration kMinExtrapolatedDuration = 100ms;
// Without dedicated trainers to add, only larger steps clear the backlog after a pause.
constexpr Duration kMinSharedTargetDuration = 400ms;
// The first step after a failure is smaller by this factor, so that it ends the gap soon.
constexpr uint64_t kRetryRowDivisor = 8;
constexpr size_t kRateSampleCount = 5;
constexpr Duration kMaxRetryDuration = 150ms;
constexpr Duration kMaxStepInterval = 120ms;
constexpr Duration kMinStepInterval = 2ms;
constexpr Duration kIntervalPerServer = 400us;
// Above 1 / kIntervalPerRow rows a second, the interval grows to its maximum: larger steps cost
// less for each row. Below that rate steps stay small, and small steps learn better.
constexpr Duration kIntervalPerRow = 30us;

}  // namespace

StepPacer::StepPacer(const runtime::Topology& topology)
    : topology_(topology), trainers_(topology), owner_count_(trainers_.count()) {}

uint64_t StepPacer::GetNextStepRows() const {
  return std::min({max_step_rows_, next_step_rows_, GetRowLimitForOwners(),
                   retry_rows_ != 0 ? retry_rows_ : UINT64_MAX});
}

// max_step_rows_ comes from the fastest attempt. The backlog after a failure would fill such a step
// just when a group has one owner less. The median ignores single stalls and small retries.
uint64_t StepPacer::GetRowLimitForOwners() const {
  if (owner_rates_.empty()) return UINT64_MAX;
  std::vector<double> rates(owner_rates_.begin(), owner_rates_.end());
  std::ranges::sort(rates);
  const double row_count = rates[rates.size() / 2] * owner_count_ * ToSeconds(GetTargetDuration());
  // The rates of small steps are mostly fixed cost, and understate the capacity.
  return std::max(static_cast<uint64_t>(row_count), (max_step_rows_ + 1) / 2);
}

uint64_t StepPacer::GetMaxWaitingRows() const { return 4 * max_step_rows_; }

Duration StepPacer::GetStepInterval() const {
  return std::clamp(std::max(topology_.server_count() * kIntervalPerServer,
                             static_cast<int64_t>(last_row_count_) * kIntervalPerRow),
                    kMinStepInterval, kMaxStepInterval);
}

Duration StepPacer::GetAttemptTimeout() const {
  return std::max<Duration>(
      {1s, has_dedicated_trainers() ? 2 * GetTargetDuration() : 0s, 3 * typical_duration_});
}

Duration StepPacer::GetTargetDuration() const {
  return std::clamp(10 * fixed_duration_,
                    has_dedicated_trainers() ? kMinTargetDuration : kMinSharedTargetDuration,
                    kMaxTargetDuration);
}

size_t StepPacer::ChooseSegmentCount(uint64_t row_count) const {
  const uint64_t rows_per_segment = has_dedicated_trainers() ? 1000 : 500;
  const uint64_t rows_per_round = rows_per_segment * trainer_count();
  return (row_count + rows_per_round - 1) / rows_per_round * trainer_count();
}

void StepPacer::ResumeFrom(uint64_t max_step_rows, uint32_t trainer_count) {
  max_step_rows_ = std::max<uint64_t>(1, max_step_rows);
  retry_rows_ = std::max<uint64_t>(1, max_step_rows / kRetryRowDivisor);
  trainers_.ResumeFrom(trainer_count);
}

void StepPacer::ObserveAttempt(uint64_t row_count, Duration duration) {
  last_row_count_ = row_count;
  retry_rows_ = 0;
  typical_duration_ += (duration - typical_duration_) / 4;
  fixed_duration_ = std::min(duration, fixed_duration_ + fixed_duration_ / 1024 + 10us);
  const Duration target = GetTargetDuration();
  const auto fitting_rows =
      static_cast<uint64_t>(static_cast<double>(row_count) * ToSeconds(target) /
                            ToSeconds(std::max<Duration>(duration, 1ms)));
  if (duration > target) {
    // One slow attempt is more often a stalled machine than a change of capacity.
    if (typical_duration_ > target) max_step_rows_ = std::max(fitting_rows, max_step_rows_ * 7 / 8);
  } else {
    max_step_rows_ =
        std::clamp(fitting_rows, max_step_rows_, 2 * std::max(max_step_rows_, row_count));
  }
  // A step may pass its row limit by one batch.
  max_step_rows_ =
      std::clamp<uint64_t>(max_step_rows_, 1, model::kMaxRowsPerStep - model::kMaxRowsPerRequest);
  if (has_dedicated_trainers()) {
    if (owner_rates_.size() == kRateSampleCount) owner_rates_.pop_front();
    owner_rates_.push_back(static_cast<double>(fitting_rows) / ToSeconds(target) / owner_count_);
    trainers_.ObserveAttempt(
        static_cast<double>(row_count) / ToSeconds(std::max(duration, GetStepInterval())),
        ToSeconds(typical_duration_) / ToSeconds(target));
  } else {
    LimitNextStep(row_count, duration);
  }
}

// Scoring can take most of a server at any moment, which max_step_rows_ follows only slowly. A
// slow step also leaves a backlog, so its successor would be larger and slower still.
void StepPacer::LimitNextStep(uint64_t row_count, Duration duration) {
  next_step_rows_ = UINT64_MAX;
  if (duration > kMinExtrapolatedDuration) {
    const Duration max_duration =
        std::clamp(2 * fixed_duration_, kSharedStepDuration, kMaxTargetDuration);
    next_step_rows_ = std::max<uint64_t>(1, row_count * max_duration / duration);
  }
  // The attempt after a timeout may have had priority over scoring, so its pace proves nothing.
  if (std::exchange(has_timed_out_, false)) next_step_rows_ = std::min(next_step_rows_, row_count);
}

void StepPacer::ObserveTimeout(uint64_t row_count, uint64_t last_batch_row_count) {
  has_timed_out_ = true;
  max_step_rows_ = std::max<uint64_t>(1, row_count / 8);
  // A step may exceed its row limit by one batch, so a large last batch would be taken again.
  if (const uint64_t leading_row_count = row_count - last_batch_row_count;
      leading_row_count < max_step_rows_) {
    retry_rows_ = leading_row_count;
  }
}

bool StepPacer::ObserveFailure(uint64_t row_count) {
  if (retry_rows_ != 0 || typical_duration_ <= kMaxRetryDuration) return false;
  retry_rows_ = std::max<uint64_t>(1, row_count / kRetryRowDivisor);
  return true;
}

}  // namespace neurocut::training
