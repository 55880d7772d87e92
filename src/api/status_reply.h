// The body of GET /v1/status (docs/operations.md).
#pragma once

#include <span>
#include <string>

#include "api/http_server.h"
#include "api/metrics.h"
#include "runtime/gateway_service.h"

namespace neurocut::api {

// Appends one line of JSON to `output`.
void AppendStatusReply(const runtime::StatusReply& reply, const HttpServerOptions& options,
                       std::span<const LatencyBucket> score_latencies, TimePoint now,
                       std::string& output);

}  // namespace neurocut::api
