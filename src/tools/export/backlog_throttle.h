// Pauses an export while the cluster trains more slowly than batches arrive, or while the export
// makes scores slow.
#pragma once

#include <chrono>
#include <cstdint>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "tools/client/blocking_client.h"

namespace neurocut::tools {

// Whether the response to GET /v1/status shows more waiting rows than the next step will take.
// False if the response is an error or lacks the coordinator's keys.
bool HasTrainingBacklog(const StatusOr<std::string>& response);

// Compares a gateway's share of slow scores while an export runs with that in its last pause. Each
// method takes the response to GET /v1/status at the end of an interval.
class SlowScoreDetector {
 public:
  // Returns whether the export should pause.
  bool FinishRunningInterval(const StatusOr<std::string>& response);
  void FinishPause(const StatusOr<std::string>& response);

 private:
  struct Counts {
    int64_t score_count = 0;
    int64_t slow_count = 0;
  };

  // Since the previous response. 0 if that is unknown.
  double MeasureSlowShare(const StatusOr<std::string>& response);

  std::optional<Counts> counts_;
  double paused_slow_share_ = 0;
};

// Thread-safe.
class BacklogThrottle {
 public:
  explicit BacklogThrottle(std::vector<Endpoint> endpoints)
      : client_(std::move(endpoints), {.attempt_timeout = 2s}) {}

  // Blocks during a backlog or after slow scores, but leaves the callers a fifth of the time, so
  // that an export ends.
  void WaitForCapacity();

 private:
  std::mutex mutex_;  // Guards the fields below. It is held during a pause, to block every caller.
  BlockingClient client_;
  SlowScoreDetector slow_scores_;
  std::chrono::steady_clock::time_point next_poll_time_;
};

}  // namespace neurocut::tools
