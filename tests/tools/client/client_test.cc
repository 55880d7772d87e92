#include "tests/api/fake_service.h"
#include "tests/tools/client/temporary_file.h"
#include "tools/client/blocking_client.h"
#include "tools/client/status_summary.h"
#include "tools/file_training/prediction_metrics.h"

namespace neurocut::tools {
namespace {

using enum StatusCode;
using testing::HasSubstr;
using BlockingClientTest = api::GatewayFixture;

constexpr std::string_view kScoreBody = R"({"transactions":[{}]})";

TEST(UrlTest, ParsesHostsAndDefaultPorts) {
  EXPECT_EQ(Url::Parse("http://localhost:81/").value().ToString(), "http://localhost:81");
  EXPECT_EQ(Url::Parse("https://[::1]").value().ToString(), "https://[::1]:443");
  for (const char* text :
       {"localhost:81", "http://", "http://a:0", "http://a/b", "http://a\r\nb:1"}) {
    EXPECT_FALSE(Url::Parse(text).ok()) << text;
  }
}

TEST(ResolveEndpointsTest, ProtectsTheToken) {
  const TemporaryFile token("secret\n");
  EXPECT_THAT(ResolveEndpoints({{"http://gateway.invalid"}, "", token.path()}).status(),
              api::IsError(kInvalidArgument, "unencrypted"));
  const TemporaryFile two_lines("secret\nName: value\n");
  EXPECT_THAT(ResolveEndpoints({{"http://localhost"}, "", two_lines.path()}).status(),
              api::IsError(kInvalidArgument, "one token"));
}

TEST_F(BlockingClientTest, RetriesOnlyWhatMaySucceedLater) {
  BlockingClient client({GetEndpoint()}, {.retry_timeout = 60s});
  service.SetOutcomes({kResourceExhausted, kUnavailable, kFailedPrecondition});
  EXPECT_TRUE(client.Post("/v1/score", kScoreBody).ok());
  service.SetOutcomes({kOutOfRange});
  EXPECT_THAT(client.Post("/v1/score", kScoreBody).status(), api::IsError(kOutOfRange, "injected"));
}

TEST_F(BlockingClientTest, CancellingDoesNotRestartTheRetryTimeout) {
  // The first backoff is longer than this.
  BlockingClient client({GetEndpoint()}, {.retry_timeout = 1ms});
  service.SetOutcomes({kUnavailable, kUnavailable});
  client.EnqueuePost("/v1/score", std::string(kScoreBody));
  EXPECT_FALSE(client.AwaitResponseOrCancel(/*max_round_count=*/1));
  EXPECT_EQ(client.Post("/v1/score", kScoreBody).status().code(), kUnavailable);
}

TEST_F(BlockingClientTest, FailsOverFromASilentAndAStoppedGateway) {
  api::FakeService silent_service;
  silent_service.HoldScores();
  const auto silent_server = api::HttpServer::Start(options, silent_service).value();
  BlockingClient client({{.url = {.address = silent_server->address()}}, GetEndpoint()},
                        {.attempt_timeout = 200ms, .retry_timeout = 60s});
  EXPECT_TRUE(client.Post("/v1/score", kScoreBody).ok());
  server.reset();
  EXPECT_TRUE(client.Get("/v1/model").ok());
}

TEST_F(BlockingClientTest, AFailoverToAnotherClusterAppliesNothing) {
  api::FakeService other_service;
  options.cluster_id = "second";
  const auto other_server = api::HttpServer::Start(options, other_service).value();
  options.cluster_id = "first";
  const Url other_url{.address = other_server->address()};
  BlockingClient client(
      ResolveEndpoints({.urls = {GetEndpoint().url.ToString(), other_url.ToString()}}).value());
  ASSERT_TRUE(client.Get("/v1/model").ok());
  server.reset();
  const auto reply = client.Post(
      "/v1/train", R"({"producer_id":"p","sequence":0,"transactions":[{}],"labels":[1]})");
  EXPECT_THAT(reply.status().ToString(), HasSubstr(R"(belongs to cluster "second")"));
  EXPECT_THAT(BlockingClient({{.url = other_url}}).Get("/v1/producers/p").value(),
              HasSubstr(R"("ranges":[])"));
}

TEST_F(BlockingClientTest, StatusSummaryNamesUnhealthyNodes) {
  BlockingClient client({GetEndpoint()});
  const auto summarize = [&] { return SummarizeStatus(client.Get("/v1/status").value()).value(); };
  EXPECT_THAT(summarize(), HasSubstr("none is available"));

  wire::ClusterReport report;
  report.set_coordinator(1);
  for (const auto health :
       {wire::NodeReport::LAGGING, wire::NodeReport::HEALTHY, wire::NodeReport::DOWN}) {
    wire::NodeReport& node = *report.add_nodes();
    node.set_node(report.nodes_size() - 1);
    node.set_health(health);
    node.set_version(5);
  }
  service.SetStatus({runtime::CurrentVersion{Version(7), BootClock::now()}, 0xabc, 1200, report});
  const std::string summary = summarize();
  EXPECT_THAT(summary, HasSubstr("0000000000000abc"));
  EXPECT_THAT(summary, HasSubstr("Lagging      server-0 (version 5)"));
  EXPECT_THAT(summary, HasSubstr("Down         gateway-0"));
}

TEST_F(BlockingClientTest, StatusSummaryOfAThousandNodesFitsOneScreen) {
  options.topology = {.groups = {250, 4}};
  wire::ClusterReport report;
  report.set_coordinator(1000);
  for (uint32_t index = 0; index < options.topology.node_count(); ++index) {
    options.topology.names.push_back(fmt::format("node-{}", index));
    wire::NodeReport& node = *report.add_nodes();
    node.set_node(index);
    node.set_health(index < 300 ? wire::NodeReport::DOWN : wire::NodeReport::HEALTHY);
    node.set_busy_fraction(index == 777 ? 0.8F : 0.3F);
    if (index >= 400 && index < 450) node.set_seconds_since_view_exit(12);
  }
  service.SetStatus({runtime::CurrentVersion{Version(7), BootClock::now()}, 0, 0, report});
  const std::string body = BlockingClient({GetEndpoint()}).Get("/v1/status").value();
  const std::string summary = SummarizeStatus(body).value();
  EXPECT_THAT(summary, HasSubstr("702 of 1002 healthy"));
  EXPECT_THAT(summary, HasSubstr("and 294 more"));
  EXPECT_THAT(summary, HasSubstr("Slow         node-777 (80% busy, median 30%)"));
  EXPECT_THAT(summary, HasSubstr("node-400 (left the view 12 s ago)"));
  EXPECT_LT(std::ranges::count(summary, '\n'), 24) << summary;
  EXPECT_THAT(SummarizeStatus(body, {.max_named_nodes = SIZE_MAX}).value(), HasSubstr("node-299"));
}

TEST(PredictionMetricsTest, MatchesValuesComputedFromTheDefinitions) {
  const Prediction predictions[] = {{2, true}, {0, true}, {0, false}, {-1, false}, {3, false}};
  EXPECT_EQ(ComputeAuc(predictions), (2 + 1.5) / 6);
  EXPECT_EQ(ComputeAuc(std::span(predictions).first(2)), std::nullopt);
  EXPECT_DOUBLE_EQ(ComputeMeanLogLoss(std::span(predictions).subspan(1, 2)).value(), std::log(2));
  EXPECT_DOUBLE_EQ(ComputeLogLoss({1000, false}), 1000);
}

}  // namespace
}  // namespace neurocut::tools
