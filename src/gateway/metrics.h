// What GET /metrics reports.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "base/status.h"
#include "base/time.h"
#include "gateway/routes.h"
#include "runtime/gateway_service.h"

namespace neurocut {

struct MetricSample {
  std::string name;  // The whole Prometheus name, such as "neurocut_sent_bytes_total".
  std::string help;
  double value = 0;
  bool is_counter = false;  // Otherwise a gauge.
};

// Thread-safe.
class GatewayMetrics {
 public:
  GatewayMetrics();
  ~GatewayMetrics();

  void RecordResponse(Operation operation, StatusCode code, size_t row_count, Duration latency);
  void RecordRescore();

  // Returns the Prometheus text of these metrics, of `status` and of `samples`.
  std::string Serialize(const StatusReply& status, TimePoint now,
                        std::vector<MetricSample> samples) const;

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace neurocut
