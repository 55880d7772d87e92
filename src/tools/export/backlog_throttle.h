// Pauses an export while the cluster trains more slowly than batches arrive.
#pragma once

#include <chrono>
#include <mutex>
#include <string>
#include <vector>

#include "tools/client/blocking_client.h"

namespace neurocut::tools {

// Whether the response to GET /v1/status shows more waiting rows than the next step will take.
// False if the response is an error or lacks the coordinator's keys.
bool HasTrainingBacklog(const StatusOr<std::string>& response);

// Thread-safe.
class BacklogThrottle {
 public:
  explicit BacklogThrottle(std::vector<Endpoint> endpoints)
      : client_(std::move(endpoints), {.attempt_timeout = 2s}) {}

  // Blocks during a backlog, but leaves the callers a fifth of the time, so that an export ends.
  void WaitForTraining();

 private:
  std::mutex mutex_;  // Guards the fields below. It is held during a pause, to block every caller.
  BlockingClient client_;
  std::chrono::steady_clock::time_point next_poll_time_;
};

}  // namespace neurocut::tools
