#pragma once

#include <cstdint>

namespace neurocut::runtime {

// What scoring and training passes share.
struct PassTuning {
  uint64_t standard_row_work = 20'000;  // The unit of all sizes; see WorkEstimator.
  // A pass is abandoned and split once it has done this many times the work of a full one.
  uint32_t pass_budget_factor = 4;
  // A request is hedged after this multiple of the 90th percentile of its stage's latency. For a
  // live request, that counts from the median reply of its hop.
  double live_hedge_factor = 1.25;
  double background_hedge_factor = 2.5;
  double max_hedge_share = 0.1;  // Of all requests.
};

}  // namespace neurocut::runtime
