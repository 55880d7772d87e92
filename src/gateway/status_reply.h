// The body of GET /v1/status (docs/monitoring.md).
#pragma once

#include <span>
#include <string>

#include "gateway/metrics.h"
#include "runtime/gateway_service.h"
#include "runtime/topology.h"

namespace neurocut {

// Appends one line of JSON to `output`.
void AppendStatusReply(const StatusReply& reply, const Topology& topology,
                       std::span<const LatencyBucket> score_latencies, TimePoint now,
                       std::string& output);

}  // namespace neurocut
