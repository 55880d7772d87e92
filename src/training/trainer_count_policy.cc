#include "training/trainer_count_policy.h"

#include <algorithm>
#include <limits>

#include "dataflow/routing.h"

namespace neurocut::training {
namespace {

constexpr uint32_t kMinReplicasForDedicatedTrainers = 5;
constexpr uint32_t kMinReplicasForDedicatedRelayTrainers = 3;
// With fewer, the loss of one would take too much of the capacity.
constexpr uint32_t kMinTrainerCount = 3;
// A new count applies only after the servers have opened their links.
constexpr uint32_t kAttemptsBeforeAdding = 10;
constexpr uint32_t kAttemptsBeforeRemoving = 30;
constexpr double kSlowRelativeDuration = 7.0 / 8;
constexpr double kLightRelativeDuration = 2.0 / 3;
constexpr double kMaxLoadAfterRemoval = 0.8;
constexpr double kCapacityGrowthPerAttempt = 1.0005;

}  // namespace

TrainerCountPolicy::TrainerCountPolicy(const runtime::Topology& topology)
    : has_dedicated_trainers_(topology.GetReplicaCount(PartitionId(0)) >=
                              (dataflow::UsesRelays(topology.partition_count)
                                   ? kMinReplicasForDedicatedRelayTrainers
                                   : kMinReplicasForDedicatedTrainers)),
      max_count_(has_dedicated_trainers_ ? topology.GetReplicaCount(PartitionId(0)) / 2
                                         : topology.GetReplicaCount(PartitionId(0))),
      // With star routing the gateways limit scoring, so more scorers would not help.
      min_count_(
          has_dedicated_trainers_ && !dataflow::UsesStarForScoring(topology)
              ? std::min(max_count_, std::max(kMinTrainerCount,
                                              (topology.GetReplicaCount(PartitionId(0)) + 2) / 3))
              : max_count_),
      count_(max_count_),
      trainer_capacity_(std::numeric_limits<double>::infinity()) {}

void TrainerCountPolicy::ResumeFrom(uint32_t count) {
  count_ = std::clamp(count, min_count_, max_count_);
}

void TrainerCountPolicy::ObserveAttempt(double rows_per_second, double relative_duration) {
  ++attempts_since_change_;
  typical_rate_ += (rows_per_second - typical_rate_) / 8;
  trainer_capacity_ *= kCapacityGrowthPerAttempt;
  const bool is_light = count_ > min_count_ && relative_duration < kLightRelativeDuration &&
                        typical_rate_ < kMaxLoadAfterRemoval * trainer_capacity_ * (count_ - 1);
  light_attempt_count_ = is_light ? light_attempt_count_ + 1 : 0;
  const uint32_t change = 1 + count_ / 8;
  if (relative_duration > kSlowRelativeDuration && count_ < max_count_ &&
      attempts_since_change_ >= kAttemptsBeforeAdding) {
    trainer_capacity_ = typical_rate_ / count_;
    count_ = std::min(max_count_, count_ + change);
  } else if (light_attempt_count_ >= kAttemptsBeforeRemoving) {
    count_ = std::max(min_count_, count_ - change);
  } else {
    return;
  }
  attempts_since_change_ = light_attempt_count_ = 0;
}

}  // namespace neurocut::training
