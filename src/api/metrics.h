// What GET /metrics reports.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "api/metric_families.h"
#include "api/routes.h"
#include "base/status.h"
#include "base/time.h"
#include "runtime/gateway_service.h"
#include "runtime/topology.h"

namespace neurocut::api {

struct MetricSample {
  std::string name;  // The whole Prometheus name, such as "neurocut_sent_bytes_total".
  std::string help;
  double value = 0;
  bool is_counter = false;  // Otherwise a gauge.
};

struct LatencyBucket {
  double upper_bound_seconds = 0;  // Infinite for the last bucket.
  uint64_t cumulative_count = 0;
};

// Thread-safe.
class GatewayMetrics {
 public:
  GatewayMetrics();
  ~GatewayMetrics();

  // kCancelled stands for a request whose connection or gRPC call ended before the response.
  void RecordResponse(Operation operation, StatusCode code, size_t row_count, Duration latency);
  // Also tells apart the error codes of status 409.
  void RecordResponse(Operation operation, const Status& status, size_t row_count,
                      Duration latency);
  void RecordRescore();
  // Records the duration of each stage of one successful score.
  void RecordScoreStages(TimePoint receive_time, TimePoint parse_end_time,
                         const runtime::ScoreStageTimes& times, TimePoint write_time);

  // Of the successful score and inference requests since the start.
  std::vector<LatencyBucket> GetScoreLatencies() const;

  // Returns the Prometheus text of these metrics, of `status`, `samples` and `families`.
  std::string Serialize(const runtime::StatusReply& status, const runtime::Topology& topology,
                        TimePoint now, const std::vector<MetricSample>& samples,
                        Families families = {}) const;

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace neurocut::api
