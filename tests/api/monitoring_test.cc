#include "api/inference/open_inference.pb.h"
#include "api/node_health.h"
#include "tests/api/fake_service.h"
#include "tests/api/grpc_client.h"
#include "tests/api/socket_client.h"

namespace neurocut::api {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::Not;

// Four servers in two replica groups, a controller and a gateway.
runtime::Topology MakeTopology() {
  return {.groups = {2, 2}, .names = {"s0", "s1", "s2", "s3", "c", "g"}};
}

wire::ClusterReport MakeReport(std::vector<float> busy_fractions) {
  busy_fractions.resize(MakeTopology().node_count());
  wire::ClusterReport report;
  report.set_coordinator(4);
  for (const float busy_fraction : busy_fractions) {
    wire::NodeReport& node = *report.add_nodes();
    node.set_node(report.nodes_size() - 1);
    node.set_health(wire::NodeReport::HEALTHY);
    node.set_busy_fraction(busy_fraction);
  }
  return report;
}

std::vector<size_t> ListSlowNodes(const wire::ClusterReport& report) {
  std::vector<size_t> indices;
  for (const auto& [node, assessment] : AssessNodes(report, MakeTopology())) {
    if (assessment.is_slow) indices.push_back(node.value());
  }
  return indices;
}

TEST(NodeHealthTest, SlowServersAreSaturatedOutliersOrRecentlyExcluded) {
  EXPECT_THAT(ListSlowNodes(MakeReport({0.01, 0.01, 0.01, 0.4})), ElementsAre());
  EXPECT_THAT(ListSlowNodes(MakeReport({0.6, 0.7, 0.7, 0.8})), ElementsAre());
  EXPECT_THAT(ListSlowNodes(MakeReport({0.2, 0.6, 0.2, 0.2})), ElementsAre(1));
  EXPECT_THAT(ListSlowNodes(MakeReport({0.95, 0.8, 0.8, 0.95})), ElementsAre(0, 3));

  wire::ClusterReport report = MakeReport({});
  report.mutable_nodes(0)->set_seconds_since_view_exit(100);
  report.mutable_nodes(1)->set_seconds_since_view_exit(5);
  report.mutable_nodes(2)->set_seconds_since_view_exit(5);
  report.mutable_nodes(2)->set_health(wire::NodeReport::DOWN);
  EXPECT_THAT(ListSlowNodes(report), ElementsAre(1));
}

TEST(NodeHealthTest, ServersAreComparedOnlyWithThoseOfTheSameLayers) {
  runtime::Topology topology = MakeTopology();
  topology.assignment.layer_partitions = {{PartitionId(0)}, {PartitionId(1)}};
  for (const auto& [node, assessment] : AssessNodes(MakeReport({0.2, 0.6, 0.2, 0.6}), topology)) {
    EXPECT_FALSE(assessment.is_slow);
  }
}

using MonitoringTest = GatewayFixture;

TEST_F(MonitoringTest, MetricsDescribeEachNode) {
  options.topology = MakeTopology();
  options.topology.assignment.layer_partitions = {
      {PartitionId(0)}, {PartitionId(0)}, {PartitionId(1)}};
  wire::ClusterReport report = MakeReport({});
  report.mutable_nodes(0)->set_sent_bytes(1234);
  report.mutable_nodes(3)->set_health(wire::NodeReport::DOWN);
  service.SetStatus({.report = report});
  const std::string metrics = SocketClient(GetEndpoint()).Exchange(FormatGet("/metrics")).body;
  for (const std::string line :
       {R"(server_sent_bytes_total{node="s0"} 1234)",
        R"(node_is_healthy{node="s3",role="server"} 0)",
        R"(partition_replicas{layers="0-1",partition="0"} 2)",
        R"(partition_healthy_replicas{layers="2",partition="1"} 1)",
        R"(nodes{health="healthy",role="server"} 3)",
        R"(http_responses_total{code="overloaded",route="score"} 0)", "min_healthy_replicas 1"}) {
    EXPECT_THAT(metrics, HasSubstr("\nneurocut_" + line + "\n"));
  }
  // A 0 would look like a counter reset, or like a perfect model.
  EXPECT_THAT(metrics, Not(HasSubstr(R"(sent_bytes_total{node="s3"})")));
  EXPECT_THAT(metrics, Not(HasSubstr("neurocut_log_loss")));
}

TEST_F(MonitoringTest, MetricsNameTheSlowServerAfterAGapInTheNodeIds) {
  options.topology = MakeTopology();
  wire::ClusterReport report = MakeReport({0, 0, 0.95});
  report.mutable_nodes()->erase(report.nodes().begin());
  service.SetStatus({.report = report});
  const std::string metrics = SocketClient(GetEndpoint()).Exchange(FormatGet("/metrics")).body;
  EXPECT_THAT(metrics, HasSubstr(R"(server_is_slow{node="s1"} 0)"));
  EXPECT_THAT(metrics, HasSubstr(R"(server_is_slow{node="s2"} 1)"));
}

TEST_F(MonitoringTest, ExceptionInFormattingFailsOnlyItsRequest) {
  options.collect_extra_metrics = []() -> std::vector<MetricSample> {
    throw std::out_of_range("index 7");
  };
  SocketClient client(GetEndpoint());
  const auto response = client.Exchange(FormatGet("/metrics"));
  EXPECT_EQ(response.status_code, 500);
  EXPECT_THAT(response.body, HasSubstr("/metrics: index 7"));
  EXPECT_EQ(client.Exchange(FormatScore(1)).status_code, 200);
}

TEST_F(MonitoringTest, EveryInterfaceCountsAbsentValuesAndScores) {
  SocketClient client(GetEndpoint());
  const std::string rows =
      R"("transactions":[{"customer":"c","amount":1},{"customer":"nan","amount":null},{}])";
  for (const auto& [path, body] : std::vector<std::pair<std::string, std::string>>{
           {"/v1/score", "{" + rows + "}"},
           {"/v1/train", R"({"producer_id":"p","sequence":0,"labels":[0,0,1],)" + rows + "}"},
           {"/v2/models/fraud/infer",
            R"({"inputs":[{"name":"amount","datatype":"FP64","shape":[2],"data":[1,null]}]})"}}) {
    ASSERT_EQ(client.Exchange(FormatPost(path, body)).status_code, 200);
  }
  inference::ModelInferRequest request;
  request.set_model_name("fraud");
  auto& input = *request.add_inputs();
  input.set_name("amount");
  input.set_datatype("FP64");
  input.add_shape(1);
  input.mutable_contents()->add_fp64_contents(1);
  GrpcClient grpc(GetEndpoint());
  ASSERT_EQ(grpc.ReceiveStatusCode(grpc.StartCall(
                "ModelInfer", GrpcClient::FrameMessage(request.SerializeAsString()))),
            0);
  // Neither raw inputs nor an invalid request count as transactions, and a probe is no score.
  ASSERT_EQ(client.Exchange(FormatScore(1)).status_code, 200);
  ASSERT_EQ(client.Exchange(FormatPost("/v1/train", "{" + rows + "}")).status_code, 400);
  ASSERT_EQ(client.Exchange(FormatGet("/v2/health/ready")).status_code, 200);

  const std::string metrics = client.Exchange(FormatGet("/metrics")).body;
  for (const std::string line : {R"(transactions_total{operation="score"} 6)",
                                 R"(absent_values_total{field="customer",operation="score"} 5)",
                                 R"(absent_values_total{field="terminal",operation="score"} 6)",
                                 R"(absent_values_total{field="amount",operation="score"} 3)",
                                 R"(transactions_total{operation="train"} 3)",
                                 R"(absent_values_total{field="amount",operation="train"} 2)",
                                 R"(score_bucket{le="+Inf"} 7)"}) {
    EXPECT_THAT(metrics, HasSubstr("\nneurocut_" + line + "\n"));
  }
}

TEST(TrafficCountersTest, BucketBoundsAreInclusive) {
  runtime::TrafficCounters traffic(MakeTestSettings());
  traffic.AddScores(std::array{-1000.F, -5.F, 0.F, 0.01F, 1000.F});
  EXPECT_THAT(traffic.ReadCounts().score_counts(), ElementsAre(1, 0, 0, 0, 1, 0, 0, 0, 1, 1, 0, 1));
}

TEST_F(MonitoringTest, StatusWarnsOfChangesThatChanceDoesNotExplain) {
  options.topology = MakeTopology();
  wire::ClusterReport report = MakeReport({});
  for (const auto& [id, earlier_count, row_count, positive_count] :
       {std::tuple("usual", 100'000, 10'000, 140), std::tuple("light", 100'000, 1000, 0),
        std::tuple("zeros", 100'000, 10'000, 0), std::tuple("new\n", 0, 100, 99)}) {
    wire::ProducerReport& producer = *report.add_active_producers();
    producer.set_producer_id(id);
    producer.mutable_earlier()->set_row_count(earlier_count);
    producer.mutable_earlier()->set_positive_count(earlier_count / 100);
    producer.mutable_total()->set_row_count(earlier_count + row_count);
    producer.mutable_total()->set_positive_count(earlier_count / 100 + positive_count);
  }
  runtime::TrafficCounters traffic(options.settings);
  traffic.AddScores(std::vector<float>(1000, -4));
  traffic.scored_fields().AddTransactions(1000, std::array{1000U, 500U, 0U});
  *report.mutable_traffic()->mutable_earlier() = traffic.ReadCounts();
  traffic.AddScores(std::vector<float>(1000, 0));
  traffic.scored_fields().AddTransactions(1000, std::array{600U, 450U, 0U});
  *report.mutable_traffic()->mutable_total() = traffic.ReadCounts();
  service.SetStatus({.report = report});
  const auto status = SocketClient(GetEndpoint()).Exchange(FormatGet("/v1/status")).ParseBody();
  EXPECT_THAT(
      status.at("data_warnings").get<std::vector<std::string>>(),
      ElementsAre(R"(positive labels of producer "zeros" went from 1% to 0%)",
                  R"(positive labels of producer "new\n" went from 1% to 99%)",
                  "the mean score went from 1.8% to 50%",
                  R"(absent values of field "customer" in score requests went from 0% to 40%)"));
}

TEST_F(MonitoringTest, AFewEarlyRowsAreNoBaseline) {
  options.topology = MakeTopology();
  wire::ClusterReport report = MakeReport({});
  runtime::TrafficCounters traffic(options.settings);
  traffic.AddScores(std::array{0.F});
  traffic.scored_fields().AddTransactions(1, std::array{1U, 1U, 1U});
  *report.mutable_traffic()->mutable_earlier() = traffic.ReadCounts();
  traffic.AddScores(std::vector<float>(1000, -4));
  traffic.scored_fields().AddTransactions(1000, std::array{1000U, 500U, 1000U});
  *report.mutable_traffic()->mutable_total() = traffic.ReadCounts();
  service.SetStatus({.report = report});
  EXPECT_THAT(SocketClient(GetEndpoint()).Exchange(FormatGet("/v1/status")).body,
              HasSubstr(R"("data_warnings":[])"));
}

TEST_F(MonitoringTest, StatusCountsScoreLatencies) {
  SocketClient client(GetEndpoint());
  client.Exchange(FormatScore(1));
  const auto status = client.Exchange(FormatGet("/v1/status")).ParseBody();
  EXPECT_EQ(status.at("score_latency_buckets").back().dump(), "[null,1]");
}

TEST_F(MonitoringTest, OneScoreInSixteenHasItsStagesRecorded) {
  SocketClient client(GetEndpoint());
  for (int index = 0; index < 32; ++index) client.Exchange(FormatScore(1));
  EXPECT_THAT(client.Exchange(FormatGet("/metrics")).body,
              HasSubstr("neurocut_score_stage_seconds_count{stage=\"pass\"} 2\n"));
}

TEST(GatewayMetricsTest, TheReplyStageStartsAfterBothTheVersionReadAndThePass) {
  GatewayMetrics metrics;
  metrics.RecordScoreStages(TimePoint(1s), TimePoint(2s),
                            {.arrival_time = TimePoint(4s),
                             .cut_time = TimePoint(7s),
                             .read_end_time = TimePoint(12s),
                             .pass_end_time = TimePoint(11s)},
                            TimePoint(18s));
  const std::string text = metrics.Serialize({}, {}, TimePoint(18s), {});
  int expected_seconds = 0;
  for (const char* stage : {"parse", "queue", "batching", "pass", "version_read", "reply"}) {
    EXPECT_THAT(text, HasSubstr(fmt::format("neurocut_score_stage_seconds_sum{{stage=\"{}\"}} {}\n",
                                            stage, ++expected_seconds)));
  }
}

TEST(GatewayMetricsTest, ThePartsOfATracedScoreAddUpToItsLatency) {
  GatewayMetrics metrics;
  metrics.RecordScoreStages(TimePoint(0s), TimePoint(0s),
                            {.arrival_time = TimePoint(1s),
                             .cut_time = TimePoint(3s),
                             .read_end_time = TimePoint(45s),
                             .pass_end_time = TimePoint(36s),
                             .pass_start_time = TimePoint(6s),
                             .hops = {4s, 5s, 6s, 7s}},
                            TimePoint(55s));
  const std::string text = metrics.Serialize({}, {}, TimePoint(55s), {});
  EXPECT_THAT(text, HasSubstr("neurocut_traced_scores_total{latency=\"from_50ms\"} 1\n"));
  EXPECT_THAT(text, HasSubstr("neurocut_traced_scores_total{latency=\"from_30ms\"} 0\n"));
  int expected_seconds = 0;
  for (const char* part : {"input", "batching", "pass_wait", "first_reply", "median_reply",
                           "last_reply", "hedged_reply", "merge", "version_read", "reply"}) {
    EXPECT_THAT(text, HasSubstr(fmt::format("{{latency=\"from_50ms\",part=\"{}\"}} {}\n", part,
                                            ++expected_seconds)));
  }
}

TEST(GatewayMetricsTest, RepliesOfATracedScoreAreSplitAtEachQuantile) {
  runtime::ScoreStageTimes times;
  for (int rank = 1; rank <= 10; ++rank) {
    times.hops.AddReply(/*stage_index=*/1, rank, /*reply_count=*/10, /*send_delay=*/1s,
                        /*latency=*/6s + rank * 1s, /*residence=*/5s, /*queue_delay=*/2s);
  }
  GatewayMetrics metrics;
  metrics.RecordScoreStages({}, {}, times, TimePoint(16s));
  const std::string text = metrics.Serialize({}, {}, TimePoint(16s), {});
  const auto expect_seconds = [&](const char* share, const char* part, int seconds) {
    EXPECT_THAT(text, HasSubstr(fmt::format(
                          "{{latency=\"from_50ms\",part=\"{}\",share=\"{}\",stage=\"1\"}} {}\n",
                          part, share, seconds)));
  };
  expect_seconds("half", "send", 1);
  expect_seconds("half", "server_queue", 2);
  expect_seconds("half", "server_compute", 3);
  expect_seconds("half", "transit", 5);
  expect_seconds("p90", "transit", 9);
  expect_seconds("last", "transit", 10);
}

TEST_F(MonitoringTest, PageNeedsNoTokenAndExemptsNoOtherPath) {
  options.tokens = {{"secret", {.can_score = true}}};
  SocketClient client(GetEndpoint());
  const SocketClient::Response page = client.Exchange(FormatGet("/"));
  EXPECT_EQ(page.status_code, 200);
  EXPECT_THAT(page.header, HasSubstr("Content-Security-Policy: default-src 'none';"));
  EXPECT_THAT(page.header, Not(HasSubstr("unsafe")));
  EXPECT_THAT(page.body, Not(HasSubstr("server-0")));
  EXPECT_EQ(client.Exchange(FormatGet("/other")).status_code, 401);
  EXPECT_EQ(client.Exchange(FormatGet("/v1/status")).status_code, 401);
}

}  // namespace
}  // namespace neurocut::api
