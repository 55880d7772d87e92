#pragma once

#include <algorithm>
#include <cstdint>

#include "base/time.h"

namespace neurocut::runtime {

// A gateway's admission, batching and forwarding. Sizes are in standard rows.
struct ScoringTuning {
  // Admission keeps scores within this latency.
  Duration score_latency_target = 50ms;
  // During an overload, the mean latency is held at this share of the target, or at a larger one
  // while few scores are late.
  double overload_latency_share = 0.6;

  uint32_t max_scoring_pass_size = 160;
  // A pass costs its gateway a message for each partition, and each server only its share of the
  // rows. So live passes may grow with the partition count.
  uint32_t GetMaxLivePassSize(uint32_t partition_count) const {
    return max_scoring_pass_size * std::clamp(partition_count, 10U, 40U) / 10;
  }
  uint32_t max_live_request_size = 64;  // A larger request with several rows is bulk scoring.
  // Of one gateway's passes of one class. More work waits in the gateway, which can still drop it.
  uint32_t max_running_scoring_size = 2560;
  // A gateway starts a scoring pass after this share of a typical pass's duration.
  double pass_interval_share = 0.6;
  Duration min_pass_interval = 2ms;  // While another pass is in flight.

  // A gateway whose passes take this many times as long as half of its peers' forwards its
  // requests.
  double forwarding_slowdown_factor = 1.3;
  // Passes within this share of the latency target are fast enough, whatever the peers' take.
  double forwarding_latency_share = 0.3;
  // A second peer gets the same requests while its passes are within this share of the latency
  // target. On a slower path, the doubled rows cost more than they save (journal/score-factors.md).
  double duplicate_latency_share = 0.2;
  Duration GetMinForwardingPassDuration() const {
    return std::chrono::round<Duration>(forwarding_latency_share * score_latency_target);
  }
};

}  // namespace neurocut::runtime
