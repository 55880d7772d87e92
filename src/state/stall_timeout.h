#pragma once

#include <algorithm>

#include "runtime/tuning.h"

namespace neurocut::state {

// How long a transfer waits for one reply before it starts again from another source. That loses
// `progress_duration` of work, so waiting as long at most doubles the cost. Each of the
// `failure_count` earlier timeouts lengthens the wait, since the other sources may be as slow.
inline Duration GetStallTimeout(const runtime::Tuning& tuning, Duration progress_duration,
                                int failure_count) {
  return std::min(progress_duration + failure_count * tuning.storage.transfer_reply_timeout,
                  tuning.storage.disk_timeout);
}

}  // namespace neurocut::state
