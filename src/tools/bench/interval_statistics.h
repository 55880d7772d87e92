// The outcomes of the requests of one time interval.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <string_view>

#include "base/time.h"
#include "tools/bench/latency_histogram.h"
#include "tools/history/history.pb.h"

namespace neurocut::tools {

// A score that takes this long is a miss.
inline constexpr Duration kScoreLatencyLimit = 50ms;

// Not thread-safe.
struct IntervalStatistics {
  void AddScore(Duration latency);
  void AddScoreFailure(std::string_view code, uint64_t count = 1);
  void Merge(const IntervalStatistics& other);

  // A SecondRecord has no acknowledgement latencies, because a history's batches imply them.
  static IntervalStatistics Decode(const history::SecondRecord& record);
  history::SecondRecord Encode() const;

  uint64_t GetFailureCount() const;
  uint64_t GetRequestCount() const { return score_latencies.count() + GetFailureCount(); }
  uint64_t GetMissCount() const { return late_score_count + GetFailureCount(); }
  double GetMissFraction() const;
  // Over all scoring requests; a failed one counts as infinitely slow.
  std::optional<Duration> GetScoreQuantile(double fraction) const;
  std::optional<double> GetMeanLoss() const;

  LatencyHistogram score_latencies;
  uint64_t late_score_count = 0;
  std::map<std::string, uint64_t, std::less<>> score_failure_counts;
  uint64_t hedge_count = 0;
  uint64_t faster_hedge_count = 0;  // Those whose score came before the first attempt's outcome.
  LatencyHistogram acknowledgement_latencies;
  double loss_sum = 0;
  uint64_t loss_row_count = 0;
  Duration max_send_delay{};
};

}  // namespace neurocut::tools
