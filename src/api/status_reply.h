// The body of GET /v1/status (docs/operations.md).
#pragma once

#include <span>
#include <string>

#include "api/metrics.h"
#include "model/settings.h"
#include "runtime/gateway_service.h"
#include "runtime/topology.h"

namespace neurocut::api {

// Appends one line of JSON to `output`.
void AppendStatusReply(const runtime::StatusReply& reply, const runtime::Topology& topology,
                       const model::ModelSettings& settings,
                       std::span<const LatencyBucket> score_latencies, TimePoint now,
                       std::string& output);

}  // namespace neurocut::api
