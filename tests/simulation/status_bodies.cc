#include "tests/simulation/status_bodies.h"

#include <nlohmann/json.hpp>

#include "api/cluster_metrics.h"
#include "api/status_reply.h"

namespace neurocut::simulation {

void CheckStatusBodies(Scheduler& scheduler, const runtime::StatusReply& reply) {
  const runtime::Topology& topology = *reply.topology;
  const TimePoint now = reply.current ? reply.current->committed_after : TimePoint();
  std::string status_body;
  api::AppendStatusReply(reply, {.topology = topology}, {}, now, status_body);
  api::Families families;
  api::AppendClusterMetrics(reply, topology, now, families);
  if (!reply.report) return;

  const auto health_family =
      std::ranges::find(families, "neurocut_node_is_healthy", &prometheus::MetricFamily::name);
  const size_t node_count = reply.report->nodes_size();
  scheduler.Expect(nlohmann::json::parse(status_body).at("nodes").size() == node_count &&
                       health_family != families.end() &&
                       health_family->metric.size() == node_count,
                   "the status or the metrics lack some of the {} nodes", node_count);
  for (const wire::NodeReport& node : reply.report->nodes()) {
    scheduler.Expect(topology.IsMember(NodeId(node.node())), "the status has the removed node {}",
                     node.node());
  }
}

}  // namespace neurocut::simulation
