#include "tools/export/backlog_throttle.h"

#include <algorithm>
#include <thread>

#include "tools/client/json_response.h"

namespace neurocut::tools {
namespace {

constexpr Duration kPollInterval = 500ms;
constexpr int kMaxPausedIntervalCount = 4;
constexpr double kMaxBacklogSteps = 1.25;
// Short steps wait for their start time, so this much training may be waiting at any load.
constexpr double kToleratedBacklogSeconds = 0.3;

}  // namespace

bool HasTrainingBacklog(const StatusOr<std::string>& response) {
  const auto has_backlog = [](const nlohmann::json& status) {
    const double rows_per_second = status.at("trained_rows_per_second");
    const double step_seconds = status.at("step_seconds");
    const double backlog_rows = status.at("backlog_rows");
    return rows_per_second > 0 &&
           backlog_rows / rows_per_second >
               std::max(kToleratedBacklogSeconds, kMaxBacklogSteps * step_seconds);
  };
  return ConvertResponse(response, has_backlog).value_or(false);
}

void BacklogThrottle::WaitForTraining() {
  const std::scoped_lock lock(mutex_);
  if (std::chrono::steady_clock::now() < next_poll_time_) return;
  for (int count = 0; count < kMaxPausedIntervalCount && HasTrainingBacklog(client_.FetchStatus());
       ++count) {
    std::this_thread::sleep_for(kPollInterval);
  }
  next_poll_time_ = std::chrono::steady_clock::now() + kPollInterval;
}

}  // namespace neurocut::tools
