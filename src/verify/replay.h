// Replay of a timeline on the reference.
#pragma once

#include <cstdint>
#include <functional>

#include "base/thread_pool.h"
#include "model/network.h"
#include "reference/reference.h"
#include "verify/report.h"
#include "verify/timeline.h"

namespace neurocut {

struct ReplayOptions {
  size_t thread_count = CountAvailableCores();
  uint64_t cache_limit_bytes = Reference::kDefaultCacheLimitBytes;
  // If set, it is called after each version with the scored and trained rows so far and in all.
  std::function<void(uint64_t replayed_row_count, uint64_t total_row_count)> report_progress;
};

// Fills in the checks scores, training_scores and digests, and the totals.
void ReplayTimeline(const Timeline& timeline, const Network& network, const ReplayOptions& options,
                    VerificationReport& report);

}  // namespace neurocut
