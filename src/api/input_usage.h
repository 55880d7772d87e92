// The share of inputs in use, from the samples that servers report.
#pragma once

#include <optional>

#include "runtime/topology.h"
#include "wire/status.pb.h"

namespace neurocut::api {

// Estimates the share of the connected inputs that training has changed. Returns nullopt for a
// model without features, and while no server that holds a sampled input has a version.
std::optional<double> EstimateUsedInputShare(const wire::ClusterReport& report,
                                             const runtime::Topology& topology);

}  // namespace neurocut::api
