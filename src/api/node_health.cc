#include "api/node_health.h"

#include <fmt/format.h>

#include <algorithm>

#include "plan/placement.h"

namespace neurocut::api {
namespace {

constexpr float kSaturatedBusyFraction = 0.9F;
// An outlier is busy for at least kMinOutlierBusyFraction, and kOutlierFactor times the median.
constexpr float kMinOutlierBusyFraction = 0.5F;
constexpr float kOutlierFactor = 2;
// A server that stalls steps leaves the view and returns within seconds, so a poll would miss it.
constexpr float kRecentViewExitSeconds = 30;
// A server delays steps if its tail delay reaches both this, and the factor times the median.
constexpr float kMinTailDelaySeconds = 0.05F;
constexpr float kTailDelayOutlierFactor = 3;

bool IsHealthyServer(const wire::NodeReport& node, const runtime::Topology& topology) {
  return node.health() == wire::NodeReport::HEALTHY &&
         topology.GetRole(NodeId(node.node())) == runtime::Role::kServer;
}

// By partition. Layers differ in work, so a median covers the servers that hold the same layers.
std::vector<float> ListMedianBusyFractions(const wire::ClusterReport& report,
                                           const runtime::Topology& topology) {
  std::vector<float> medians;
  for (const plan::PartitionRange& range :
       plan::ListPartitionRanges(topology.assignment, topology.ListReplicaCounts())) {
    const size_t end = range.first_partition + range.replica_counts.size();
    std::vector<float> fractions;
    for (const wire::NodeReport& node : report.nodes()) {
      if (!IsHealthyServer(node, topology)) continue;
      const uint32_t partition = topology.GetPartition(NodeId(node.node())).value();
      if (partition >= range.first_partition && partition < end) {
        fractions.push_back(node.busy_fraction());
      }
    }
    std::ranges::sort(fractions);
    medians.resize(end, fractions.empty() ? 0 : fractions[(fractions.size() - 1) / 2]);
  }
  return medians;
}

// If all servers are late in turn, the cause is the load or the machine that they share.
float GetTailDelayLimit(const wire::ClusterReport& report, const runtime::Topology& topology) {
  std::vector<float> delays;
  for (const wire::NodeReport& node : report.nodes()) {
    if (IsHealthyServer(node, topology)) delays.push_back(node.delays().tail_seconds());
  }
  std::ranges::sort(delays);
  const float median = delays.empty() ? 0 : delays[(delays.size() - 1) / 2];
  return std::max(kMinTailDelaySeconds, kTailDelayOutlierFactor * median);
}

std::string DescribeTailDelay(const wire::NodeReport& server) {
  return fmt::format("delays steps by {:.0f} ms", 1e3 * server.delays().tail_seconds());
}

NodeAssessment AssessHealthyServer(const wire::NodeReport& server, float median_busy_fraction) {
  const float busy_fraction = server.busy_fraction();
  if (busy_fraction >= std::clamp(kOutlierFactor * median_busy_fraction, kMinOutlierBusyFraction,
                                  kSaturatedBusyFraction)) {
    return {true, fmt::format("{:.0f}% busy, median {:.0f}%", 100 * busy_fraction,
                              100 * median_busy_fraction)};
  }
  const float seconds = server.seconds_since_view_exit();
  if (seconds > 0 && seconds < kRecentViewExitSeconds) {
    return {true, fmt::format("left the view {:.0f} s ago", seconds)};
  }
  return {};
}

}  // namespace

std::string_view GetHealthName(wire::NodeReport::Health health) {
  switch (health) {
    case wire::NodeReport::HEALTHY:
      return "healthy";
    case wire::NodeReport::LAGGING:
      return "lagging";
    case wire::NodeReport::LOADING:
      return "loading";
    default:
      return "down";
  }
}

std::map<NodeId, NodeAssessment> AssessNodes(const wire::ClusterReport& report,
                                             const runtime::Topology& topology) {
  const std::vector<float> medians = ListMedianBusyFractions(report, topology);
  const float tail_delay_limit = GetTailDelayLimit(report, topology);
  std::map<NodeId, NodeAssessment> assessments;
  for (const wire::NodeReport& node : report.nodes()) {
    NodeAssessment& assessment = assessments[NodeId(node.node())];
    const bool delays_steps = node.delays().tail_seconds() >= tail_delay_limit;
    if (IsHealthyServer(node, topology) && delays_steps) {
      assessment = {true, DescribeTailDelay(node)};
    } else if (IsHealthyServer(node, topology)) {
      assessment =
          AssessHealthyServer(node, medians[topology.GetPartition(NodeId(node.node())).value()]);
    } else if (node.health() == wire::NodeReport::LAGGING) {
      assessment.detail = node.has_disk_error() ? "disk error" : node.lag_reason();
      if (assessment.detail.empty()) assessment.detail = fmt::format("version {}", node.version());
      if (delays_steps) assessment.detail += "; " + DescribeTailDelay(node);
    }
  }
  return assessments;
}

}  // namespace neurocut::api
