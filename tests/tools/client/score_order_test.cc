// The versions of the scores that a BlockingClient returns never decrease.
#include "tests/api/fake_service.h"
#include "tools/client/blocking_client.h"
#include "tools/client/reply_parser.h"

namespace neurocut::tools {
namespace {

constexpr std::string_view kScoreBody = R"({"transactions":[{"amount":1}]})";

class ScoreOrderTest : public api::GatewayFixture {
 protected:
  uint64_t AwaitVersion(BlockingClient& client) {
    return parser.ParseScoreReply(client.AwaitResponse().value())->version;
  }

  void ApplyBatch(uint64_t sequence) {
    const std::string body = fmt::format(
        R"({{"producer_id":"p","sequence":{},"transactions":[{{}}],"labels":[0]}})", sequence);
    ASSERT_TRUE(BlockingClient({GetEndpoint()}).Post("/v1/train", body).ok());
  }

  ReplyParser parser;
};

TEST_F(ScoreOrderTest, AResentRequestIsNotFollowedByOlderScores) {
  uint64_t sequence = 0;
  BlockingClient client({GetEndpoint()}, {.retry_timeout = 60s, .on_retry = [&](const Status&) {
                                            ApplyBatch(sequence++);
                                          }});
  for (int round = 0; round < 5; ++round) {
    service.SetOutcomes({StatusCode::kResourceExhausted, StatusCode::kOk});
    client.EnqueuePost("/v1/score", std::string(kScoreBody));
    client.EnqueuePost("/v1/score", std::string(kScoreBody));
    const uint64_t first_version = AwaitVersion(client);
    ASSERT_GE(AwaitVersion(client), first_version);
  }
}

TEST_F(ScoreOrderTest, AGatewayThatLagsIsLeft) {
  api::FakeService lagging_service;
  const auto lagging_server = api::HttpServer::Start(options, lagging_service).value();
  BlockingClient client({GetEndpoint(), {.url = {.address = lagging_server->address()}}},
                        {.retry_timeout = 60s});
  ApplyBatch(0);
  client.EnqueuePost("/v1/score", std::string(kScoreBody));
  const uint64_t first_version = AwaitVersion(client);
  service.SetOutcomes({StatusCode::kResourceExhausted});
  client.EnqueuePost("/v1/score", std::string(kScoreBody));
  EXPECT_EQ(AwaitVersion(client), first_version);
}

}  // namespace
}  // namespace neurocut::tools
