// The traces of steps, as metrics and as members of the status.
#pragma once

#include <nlohmann/json.hpp>
#include <string>

#include "api/metric_families.h"
#include "runtime/topology.h"
#include "wire/status.pb.h"

namespace neurocut::api {

// The series depend only on the number of nodes.
void AppendStepDelayMetrics(const wire::ClusterReport& report, const runtime::Topology& topology,
                            Families& families);

// Returns null if the last seconds had no attempt.
nlohmann::ordered_json DescribeSlowestAttempt(const wire::StepDelayReport& report,
                                              const runtime::Topology& topology);

}  // namespace neurocut::api
