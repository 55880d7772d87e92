#include <thread>

#include "tests/api/fake_service.h"
#include "tools/client/blocking_client.h"
#include "tools/client/reply_parser.h"
#include "tools/client/score_hedger.h"

namespace neurocut::tools {
namespace {

constexpr std::string_view kScoreBody = R"({"transactions":[{"amount":1}]})";

TEST(ScoreHedgerTest, HedgesGoToEveryOtherGatewayWithinTheBudget) {
  ScoreHedger hedger(/*gateway_count=*/4, /*client_count=*/1, /*seed=*/1);
  std::array<int, 4> hedge_counts{};
  for (int index = 0; index < 30'000; ++index) {
    hedger.AddRequest();
    if (const std::optional<size_t> gateway = hedger.StartHedge(2)) ++hedge_counts.at(*gateway);
  }
  const auto is_third = testing::AllOf(testing::Gt(900), testing::Lt(1100));
  EXPECT_THAT(hedge_counts, testing::ElementsAre(is_third, is_third, 0, is_third));
}

TEST(ScoreHedgerTest, OneGatewayGetsNoHedge) {
  EXPECT_EQ(ScoreHedger(/*gateway_count=*/1, /*client_count=*/1, /*seed=*/1).StartHedge(0),
            std::nullopt);
}

TEST(ScoreHedgerTest, DelayFollowsTheSlowestRequestsDownToItsMinimum) {
  ScoreHedger hedger(/*gateway_count=*/2, /*client_count=*/1, /*seed=*/1);
  Random random(1);
  for (int index = 0; index < 5000; ++index) hedger.ObserveLatency(1ms * random.DrawBelow(200));
  EXPECT_NEAR(ToMilliseconds(hedger.GetDelay()), 185, 20);
  for (int index = 0; index < 5000; ++index) hedger.ObserveLatency(1ms);
  EXPECT_EQ(hedger.GetDelay(), ScoreHedger::kMinDelay);
}

class HedgingClientTest : public api::GatewayFixture {
 protected:
  uint64_t FetchScoreVersion() {
    return ReplyParser().ParseScoreReply(client.Post("/v1/score", kScoreBody).value())->version;
  }

  api::FakeService second_service;
  const std::unique_ptr<api::HttpServer> second_server =
      api::HttpServer::Start(options, second_service).value();
  BlockingClient client{{GetEndpoint(), {.url = {.address = second_server->address()}}},
                        {.attempt_timeout = 1h}};
};

TEST_F(HedgingClientTest, LateScoreComesFromAnotherGatewayWhichThenGetsTheRequests) {
  service.HoldScores();
  EXPECT_EQ(FetchScoreVersion(), second_service.GetVersion().value());
  api::FakeService::ScoreCall late_call = service.TakeScoreCall();
  // Pipelined requests are not hedged, so the first gateway would never answer these.
  client.EnqueuePost("/v1/score", std::string(kScoreBody));
  client.EnqueueGet("/v1/model");
  EXPECT_TRUE(client.AwaitResponse().ok());
  EXPECT_TRUE(client.AwaitResponse().ok());
  EXPECT_FALSE(late_call.request.cancellation.stop_requested());
}

TEST_F(HedgingClientTest, ResponseOfTheSlowerAttemptAnswersNoLaterRequest) {
  service.HoldScores();
  EXPECT_EQ(FetchScoreVersion(), second_service.GetVersion().value());
  service.TakeScoreCall().Reply(/*version=*/5);
  second_service.HoldScores();
  const std::jthread responder([&] { service.TakeScoreCall().Reply(/*version=*/7); });
  EXPECT_EQ(FetchScoreVersion(), 7);
}

TEST_F(HedgingClientTest, FailedHedgeLeavesTheFirstAttemptRunning) {
  service.HoldScores();
  second_service.HoldScores();
  const std::jthread responder([&] {
    second_service.TakeScoreCall().on_reply(absl::InvalidArgumentError("injected"));
    service.TakeScoreCall().Reply(/*version=*/3);
  });
  EXPECT_EQ(FetchScoreVersion(), 3);
}

}  // namespace
}  // namespace neurocut::tools
