#include "api/node_health.h"

#include <fmt/format.h>

#include <algorithm>

namespace neurocut::api {
namespace {

constexpr float kSaturatedBusyFraction = 0.9F;
// An outlier is busy for at least kMinOutlierBusyFraction, and kOutlierFactor times the median.
constexpr float kMinOutlierBusyFraction = 0.5F;
constexpr float kOutlierFactor = 2;
// A server that stalls steps leaves the view and returns within seconds, so a poll would miss it.
constexpr float kRecentViewExitSeconds = 30;

bool IsHealthyServer(const wire::NodeReport& node, const runtime::Topology& topology) {
  return node.health() == wire::NodeReport::HEALTHY &&
         topology.GetRole(NodeId(node.node())) == runtime::Role::kServer;
}

float GetMedianBusyFraction(const wire::ClusterReport& report, const runtime::Topology& topology) {
  std::vector<float> fractions;
  for (const wire::NodeReport& node : report.nodes()) {
    if (IsHealthyServer(node, topology)) fractions.push_back(node.busy_fraction());
  }
  if (fractions.empty()) return 0;
  const auto median = fractions.begin() + (fractions.size() - 1) / 2;
  std::ranges::nth_element(fractions, median);
  return *median;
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

std::vector<NodeAssessment> AssessNodes(const wire::ClusterReport& report,
                                        const runtime::Topology& topology) {
  const float median_busy_fraction = GetMedianBusyFraction(report, topology);
  std::vector<NodeAssessment> assessments;
  for (const wire::NodeReport& node : report.nodes()) {
    NodeAssessment& assessment = assessments.emplace_back();
    if (IsHealthyServer(node, topology)) {
      assessment = AssessHealthyServer(node, median_busy_fraction);
    } else if (node.health() == wire::NodeReport::LAGGING) {
      assessment.detail =
          node.has_disk_error() ? "disk error" : fmt::format("version {}", node.version());
    }
  }
  return assessments;
}

}  // namespace neurocut::api
