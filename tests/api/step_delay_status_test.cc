#include "api/step_delay_status.h"

#include <gmock/gmock.h>

#include "api/node_health.h"

namespace neurocut::api {
namespace {

using testing::ElementsAre;

runtime::Topology MakeTopology() {
  runtime::Topology topology{.groups = runtime::ReplicaGroups(
                                 runtime::ReplicaGroups::NumberServers(std::vector<uint32_t>{4})),
                             .assignment = {1, {{PartitionId(0)}}}};
  topology.names = {"s0", "s1", "s2", "s3"};
  return topology;
}

wire::ClusterReport MakeReport(const std::vector<float>& tail_delays) {
  wire::ClusterReport report;
  for (const float seconds : tail_delays) {
    wire::NodeReport& node = *report.add_nodes();
    node.set_node(report.nodes_size() - 1);
    node.set_health(wire::NodeReport::HEALTHY);
    node.mutable_delays()->set_tail_seconds(seconds);
  }
  return report;
}

std::vector<std::string> ListSlowDetails(const std::vector<float>& tail_delays) {
  std::vector<std::string> details;
  for (const auto& [id, node] : AssessNodes(MakeReport(tail_delays), MakeTopology())) {
    details.push_back(node.is_slow ? node.detail : "");
  }
  return details;
}

TEST(StepDelayStatusTest, ServerIsSlowIfItsTailDelayIsLongAndAnOutlier) {
  EXPECT_THAT(ListSlowDetails({0.001, 0.09, 0.04, 0.002}),
              ElementsAre("", "delays steps by 90 ms", "", ""));
  EXPECT_THAT(ListSlowDetails({0.06, 0.09, 0.07, 0.3}),
              ElementsAre("", "", "", "delays steps by 300 ms"));
}

TEST(StepDelayStatusTest, SlowestAttemptNamesItsPhasesNodesAndCauses) {
  wire::StepDelayReport report;
  EXPECT_TRUE(DescribeSlowestAttempt(report, MakeTopology()).is_null());
  wire::AttemptTrace& trace = *report.mutable_slowest_attempt();
  trace.set_base_version(7);
  for (const uint64_t duration_us : {500'000, 250'000}) trace.add_phase_us(duration_us);
  wire::Wait& wait = *trace.add_waits();
  wait.set_kind(wire::Wait::BACKWARD_REPLY);
  wait.set_node(2);
  wait.set_delay_us(125'000);
  EXPECT_EQ(DescribeSlowestAttempt(report, MakeTopology()).dump(),
            R"({"base_version":7,"phase_seconds":{"passes":0.5,"gradients":0.25},)"
            R"("delays":[{"node":"s2","cause":"backward_reply","seconds":0.125}]})");
}

TEST(StepDelayStatusTest, MetricsHaveOneSeriesForEachPhaseCauseAndNode) {
  wire::ClusterReport report = MakeReport({0, 0, 0, 0});
  report.mutable_step_delays()->mutable_phase_seconds()->Resize(6, 1);
  report.mutable_step_delays()->mutable_delay_seconds()->Resize(9, 1);
  Families families;
  AppendStepDelayMetrics(report, MakeTopology(), families);
  std::vector<std::string> last_series;
  for (const prometheus::MetricFamily& family : families) {
    last_series.push_back(fmt::format("{} {} {}", family.name, family.metric.size(),
                                      family.metric.back().label.at(0).value));
  }
  EXPECT_THAT(last_series, ElementsAre("neurocut_step_attempts_total 2 discarded",
                                       "neurocut_step_phase_seconds_total 6 discarded",
                                       "neurocut_step_delay_seconds_total 9 failure",
                                       "neurocut_node_step_delay_seconds_total 4 s3"));
}

}  // namespace
}  // namespace neurocut::api
