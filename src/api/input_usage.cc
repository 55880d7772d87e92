#include "api/input_usage.h"

#include <vector>

namespace neurocut::api {

std::optional<double> EstimateUsedInputShare(const wire::ClusterReport& report,
                                             const runtime::Topology& topology) {
  std::vector<const wire::NodeReport*> newest_replicas(topology.partition_count);
  for (const wire::NodeReport& node : report.nodes()) {
    if (node.sampled_input_count() == 0) continue;
    const wire::NodeReport*& newest =
        newest_replicas[topology.GetPartition(NodeId(node.node())).value()];
    if (newest == nullptr || node.version() > newest->version()) newest = &node;
  }
  double sampled_count = 0;
  double used_count = 0;
  for (const wire::NodeReport* node : newest_replicas) {
    if (node == nullptr) continue;
    sampled_count += node->sampled_input_count();
    used_count += node->used_input_count();
  }
  return sampled_count > 0 ? std::optional(used_count / sampled_count) : std::nullopt;
}

}  // namespace neurocut::api
