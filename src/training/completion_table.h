#pragma once

#include <array>
#include <cstdint>
#include <map>
#include <utility>
#include <vector>

#include "base/time.h"
#include "runtime/quantiles.h"
#include "wire/step_trace.pb.h"

namespace neurocut::training {

// Sums when half, 90% and all of the participants had completed each part of an attempt.
class CompletionTable {
 public:
  using Key = std::pair<wire::CompletionSums::Event, uint32_t>;  // With a stage, or 0.
  using Times = std::array<Duration, runtime::kQuantiles.size()>;

  void AddQuantiles(Key key, const Times& times, size_t participant_count);
  // `times` has one for each participant, and must not be empty.
  void AddTimes(Key key, std::vector<Duration> times);
  void FillReport(wire::StepDelayReport& report) const;

 private:
  std::map<Key, wire::CompletionSums> sums_;
};

}  // namespace neurocut::training
