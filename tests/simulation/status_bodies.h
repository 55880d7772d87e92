#pragma once

#include "runtime/gateway_service.h"
#include "tests/simulation/scheduler.h"

namespace neurocut::simulation {

// Formats `reply` as /v1/status and as /metrics. Records a failure unless both list exactly the
// report's nodes, and those are members. Requires reply.topology.
void CheckStatusBodies(Scheduler& scheduler, const runtime::StatusReply& reply);

}  // namespace neurocut::simulation
