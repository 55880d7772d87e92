// The one judgement of node health that the status, the metrics and the status page share.
#pragma once

#include <map>
#include <string>
#include <string_view>

#include "runtime/topology.h"
#include "wire/status.pb.h"

namespace neurocut::api {

struct NodeAssessment {
  // A healthy server that delays steps, is nearly saturated, is far busier than the others of its
  // layers, or is recently back in the view.
  bool is_slow = false;
  std::string detail;  // Why the node is slow or lags; may be empty.
};

std::string_view GetHealthName(wire::NodeReport::Health health);

// Returns one assessment for each node of `report`, whose ids may have gaps.
std::map<NodeId, NodeAssessment> AssessNodes(const wire::ClusterReport& report,
                                             const runtime::Topology& topology);

}  // namespace neurocut::api
