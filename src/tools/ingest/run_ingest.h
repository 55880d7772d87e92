// Trains on a Kafka topic, each valid message exactly once. See docs/ingest.md.
#pragma once

#include <string>
#include <vector>

#include "base/status.h"
#include "tools/client/endpoint.h"
#include "tools/ingest/ingest_options.h"

namespace neurocut::tools::ingest {

// `options` must have passed CompleteOptions. Returns a line of counts. It fails at once if the
// brokers or the gateways are unreachable at the start; later it retries without a limit.
StatusOr<std::string> RunIngest(const IngestOptions& options,
                                const std::vector<Endpoint>& endpoints);

}  // namespace neurocut::tools::ingest
