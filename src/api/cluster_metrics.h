// The metrics that describe the whole cluster, and so are the same on every gateway.
#pragma once

#include <prometheus/metric_family.h>

#include <vector>

#include "api/metrics.h"

namespace neurocut::api {

void AppendSample(const MetricSample& sample, std::vector<prometheus::MetricFamily>& families);

// A value that `status` does not hold gets no series.
void AppendClusterMetrics(const runtime::StatusReply& status, const runtime::Topology& topology,
                          TimePoint now, std::vector<prometheus::MetricFamily>& families);

}  // namespace neurocut::api
