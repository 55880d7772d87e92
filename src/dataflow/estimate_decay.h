#pragma once

#include "base/time.h"

namespace neurocut::dataflow {

// Discounts an estimate of a node's delay that has had no sample for `age`, so that the node is
// measured again. Each such measurement may hit a stall, and a noisy host stays noisy for tens of
// seconds.
inline Duration DecayEstimate(Duration estimate, Duration age) {
  constexpr Duration kHalfLife = 10s;
  return std::chrono::round<Duration>(estimate / (1 + ToSeconds(age) / ToSeconds(kHalfLife)));
}

}  // namespace neurocut::dataflow
