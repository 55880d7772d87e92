#pragma once

#include <cstddef>
#include <limits>
#include <stop_token>

#include "base/status.h"

namespace neurocut::api {

// Bounds the work of one parse that the size of its body does not show: crosses and Unicode
// normalization. The unit is the work of parsing one byte of an ordinary body.
struct ParseBudget {
  static constexpr size_t kUnlimitedWork = std::numeric_limits<size_t>::max();
  static constexpr size_t kWorkPerCross = 4;
  static constexpr size_t kWorkPerNormalizedByte = 16;

  // Call it before doing `work`. Fails if the parse must stop.
  Status ChargeWork(size_t work) {
    if (cancellation.stop_requested()) return absl::CancelledError();
    is_exceeded |= work > remaining_work;
    if (is_exceeded) return absl::AbortedError("the parse exceeds its budget");
    remaining_work -= work;
    return OkStatus();
  }

  size_t remaining_work = kUnlimitedWork;
  std::stop_token cancellation;
  bool is_exceeded = false;
};

}  // namespace neurocut::api
