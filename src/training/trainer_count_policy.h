#pragma once

#include <cstdint>

#include "runtime/topology.h"

namespace neurocut::training {

// How many servers of each group train.
//
// With few replicas every server both scores and trains. With more, some members of each group only
// train, at full load and in large passes, and the others only score: a scoring pass waits for the
// slowest of its servers at every hop, so it must not meet a burst of training on any of them.
class TrainerCountPolicy {
 public:
  explicit TrainerCountPolicy(const runtime::Topology& topology);

  bool has_dedicated_trainers() const { return has_dedicated_trainers_; }
  uint32_t count() const { return count_; }

  // Takes over the count of an earlier coordinator.
  void ResumeFrom(uint32_t count);
  // `relative_duration` is the typical duration of an attempt divided by its target.
  void ObserveAttempt(double rows_per_second, double relative_duration);

 private:
  const bool has_dedicated_trainers_;
  const uint32_t max_count_;
  const uint32_t min_count_;
  uint32_t count_;
  uint32_t attempts_since_change_ = 0;
  uint32_t light_attempt_count_ = 0;  // In a row, with a load that fewer trainers would carry.
  double typical_rate_ = 0;           // In rows a second.
  // The rate for each trainer when they were last too few. It rises slowly, since the cause may
  // have been a fault.
  double trainer_capacity_;
};

}  // namespace neurocut::training
