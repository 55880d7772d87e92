#include "tools/export/backlog_throttle.h"

#include <algorithm>
#include <thread>
#include <utility>

#include "tools/client/json_response.h"

namespace neurocut::tools {
namespace {

constexpr Duration kPollInterval = 500ms;
constexpr int kMaxPausedIntervalCount = 4;
constexpr double kMaxBacklogSteps = 1.25;
// Short steps wait for their start time, so this much training may be waiting at any load.
constexpr double kToleratedBacklogSeconds = 0.3;
// The bound of the last latency bucket below the default latency target.
constexpr double kSlowScoreSeconds = 0.04;
constexpr double kToleratedSlowShare = 0.01;
// Scores that were half as often slow in the pause have another cause. That knowledge decays in
// each running interval, by half in 17 s.
constexpr double kMinSlowShareRatio = 2;
constexpr double kPausedShareDecay = 0.98;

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

double SlowScoreDetector::MeasureSlowShare(const StatusOr<std::string>& response) {
  const auto read_counts = [](const nlohmann::json& status) {
    Counts counts;
    int64_t fast_count = 0;
    for (const nlohmann::json& bucket : status.at("score_latency_buckets")) {
      counts.score_count = bucket.at(1);
      if (bucket.at(0).is_number() && bucket.at(0) <= kSlowScoreSeconds) fast_count = bucket.at(1);
    }
    counts.slow_count = counts.score_count - fast_count;
    return std::optional(counts);
  };
  const std::optional<Counts> previous =
      std::exchange(counts_, ConvertResponse(response, read_counts).value_or(std::nullopt));
  if (!previous || !counts_) return 0;
  const int64_t score_count = counts_->score_count - previous->score_count;
  const int64_t slow_count = counts_->slow_count - previous->slow_count;
  // Impossible differences follow a restart of the gateway, or a failover to another.
  if (slow_count <= 0 || slow_count > score_count) return 0;
  return static_cast<double>(slow_count) / static_cast<double>(score_count);
}

bool SlowScoreDetector::FinishRunningInterval(const StatusOr<std::string>& response) {
  paused_slow_share_ *= kPausedShareDecay;
  return MeasureSlowShare(response) >
         std::max(kToleratedSlowShare, kMinSlowShareRatio * paused_slow_share_);
}

void SlowScoreDetector::FinishPause(const StatusOr<std::string>& response) {
  paused_slow_share_ = MeasureSlowShare(response);
}

void BacklogThrottle::WaitForCapacity() {
  const std::scoped_lock lock(mutex_);
  if (std::chrono::steady_clock::now() < next_poll_time_) return;
  StatusOr<std::string> response = client_.FetchStatus();
  const bool has_slowed_scores = slow_scores_.FinishRunningInterval(response);
  int paused_count = 0;
  while (paused_count < kMaxPausedIntervalCount &&
         (has_slowed_scores || HasTrainingBacklog(response))) {
    std::this_thread::sleep_for(kPollInterval);
    response = client_.FetchStatus();
    ++paused_count;
  }
  if (paused_count != 0) slow_scores_.FinishPause(response);
  next_poll_time_ = std::chrono::steady_clock::now() + kPollInterval;
}

}  // namespace neurocut::tools
