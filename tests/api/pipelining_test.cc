// The order and freshness of scores on one connection.
#include "runtime/commit_tokens.h"
#include "tests/api/fake_service.h"
#include "tests/api/socket_client.h"

namespace neurocut::api {
namespace {

class PipeliningTest : public GatewayFixture {
 protected:
  PipeliningTest() { service.HoldScores(); }

  static std::string FormatLongTimeoutScore(int logit) {
    return FormatScore(logit, R"(,"timeout_ms":60000)");
  }

  static void ExpectScore(SocketClient& client, int logit, uint64_t version) {
    const nlohmann::json body = client.Receive().ParseBody();
    EXPECT_EQ(body.at("logits").at(0), logit);
    EXPECT_EQ(body.at("version"), version);
  }
};

TEST_F(PipeliningTest, RunsRequestsConcurrentlyAndRespondsInOrder) {
  SocketClient client(GetEndpoint());
  client.Send(FormatScore(1) + FormatPost("/v1/score", "?") + FormatScore(2));
  FakeService::ScoreCall first = service.TakeScoreCall();
  service.TakeScoreCall().Reply(6);
  first.Reply(5);
  ExpectScore(client, 1, 5);
  EXPECT_EQ(client.Receive().status_code, 400);
  ExpectScore(client, 2, 6);
}

TEST_F(PipeliningTest, QueriesAgainRatherThanGoBackward) {
  service.SetStatus({.current = {{Version(0), BootClock::now()}}});
  SocketClient client(GetEndpoint());
  client.Send(FormatLongTimeoutScore(1) + FormatGet("/v1/producers/p") + FormatGet("/v1/status") +
              FormatLongTimeoutScore(2));
  // The last request has started, so both queries have been answered at an earlier version.
  std::array calls = {service.TakeScoreCall(), service.TakeScoreCall()};
  service.Train({.producer_id = "p", .sequence = 0}, [](const auto&) {});
  service.SetStatus({.current = {{Version(3), BootClock::now()}}});
  calls[0].Reply(2);
  calls[1].Reply(2);
  ExpectScore(client, 1, 2);
  EXPECT_EQ(client.Receive().ParseBody().at("version"), 2);
  ASSERT_EQ(client.Receive().ParseBody().at("version"), 3);
  service.TakeScoreCall().Reply(3);
  ExpectScore(client, 2, 3);
}

TEST_F(PipeliningTest, RepeatsAnAdminActionRatherThanGoBackward) {
  service.admin_version = 1;
  SocketClient client(GetEndpoint());
  client.Send(
      FormatLongTimeoutScore(1) +
      FormatPost("/v1/admin/actions", R"({"action":"pause","request_id":"a","seen_version":0})") +
      FormatLongTimeoutScore(2));
  // The last request has started, so the action has been answered at an earlier version.
  std::array calls = {service.TakeScoreCall(), service.TakeScoreCall()};
  service.admin_version = 2;
  calls[0].Reply(2);
  calls[1].Reply(2);
  ExpectScore(client, 1, 2);
  EXPECT_EQ(client.Receive().ParseBody().at("version"), 2);
  ExpectScore(client, 2, 2);
  EXPECT_EQ(service.admin_call_count, 2);
}

TEST_F(PipeliningTest, ScoresAgainRatherThanGoBackward) {
  SocketClient client(GetEndpoint());
  client.Send(FormatLongTimeoutScore(1) + FormatLongTimeoutScore(2) + FormatLongTimeoutScore(3));
  FakeService::ScoreCall first = service.TakeScoreCall();
  FakeService::ScoreCall second = service.TakeScoreCall();
  FakeService::ScoreCall superseded_third = service.TakeScoreCall();
  second.Reply(4);
  first.Reply(5);
  second = service.TakeScoreCall();
  FakeService::ScoreCall third = service.TakeScoreCall();
  EXPECT_EQ(second.request.min_version, Version(5));
  superseded_third.Reply(9);
  second.Reply(6);
  third.Reply(6);
  ExpectScore(client, 1, 5);
  ExpectScore(client, 2, 6);
  ExpectScore(client, 3, 6);
}

TEST_F(PipeliningTest, CancelsSupersededScores) {
  SocketClient client(GetEndpoint());
  client.Send(FormatLongTimeoutScore(1) + FormatLongTimeoutScore(2));
  FakeService::ScoreCall first = service.TakeScoreCall();
  const FakeService::ScoreCall superseded_second = service.TakeScoreCall();
  first.Reply(5, runtime::kMaxVersionAge);
  EXPECT_FALSE(service.TakeScoreCall().request.cancellation.stop_requested());
  EXPECT_TRUE(superseded_second.request.cancellation.stop_requested());
}

// Leaves the result of its only check to the test.
class HeldCommitTokens final : public runtime::CommitTokens {
 public:
  bool HasVersion() const override { return true; }
  std::string GetToken() const override { return "7:1:cluster"; }
  runtime::RollbackFreeRange GetRollbackFreeRange() const override { return rollback_free_range; }
  std::optional<Status> CheckToken(std::string_view /*token*/) const override {
    return std::nullopt;
  }
  void AwaitCheck(std::string /*token*/, std::move_only_function<void(Status)> on_done) override {
    handler.set_value(std::move(on_done));
  }

  std::promise<std::move_only_function<void(Status)>> handler;
  runtime::RollbackFreeRange rollback_free_range;
};

std::string FormatBatch(int sequence) {
  return FormatPost(
      "/v1/train",
      fmt::format(
          R"({{"producer_id":"p","sequence":{},"transactions":[{{"amount":1}}],"labels":[0]}})",
          sequence));
}

runtime::TrainReply MakeTrainReply(uint64_t version, uint64_t last_rollback_version) {
  return {.version = Version(version),
          .applied_version = Version(version),
          .last_rollback_version = Version(last_rollback_version)};
}

TEST_F(PipeliningTest, AcknowledgementBehindALaterOneNeedsNoAdminQuery) {
  service.SetTrainReplies({MakeTrainReply(9, 5), MakeTrainReply(6, 5), MakeTrainReply(4, 0)});
  SocketClient client(GetEndpoint());
  client.Send(FormatBatch(0) + FormatBatch(1) + FormatBatch(2));
  EXPECT_EQ(client.Receive().ParseBody().at("version"), 9);
  const nlohmann::json body = client.Receive().ParseBody();
  EXPECT_EQ(body.at("version"), 9);
  EXPECT_EQ(body.at("applied_version"), 6);
  EXPECT_EQ(client.Receive().status_code, 504);
  EXPECT_EQ(service.admin_call_count, 0);
}

TEST_F(PipeliningTest, AcknowledgementBehindALaterScoreNeedsAnAdminQueryOnlyWithoutARecord) {
  struct Case {
    runtime::RollbackFreeRange range;
    int admin_call_count;
  };
  for (const auto& [range, admin_call_count] :
       {Case{{Version(5), Version(9)}, 0}, Case{{Version(7), Version(9)}, 1},
        Case{{Version(5), Version(8)}, 1}}) {
    HeldCommitTokens tokens;
    tokens.rollback_free_range = range;
    HttpServerOptions token_options = options;
    token_options.commit_tokens = &tokens;
    const auto token_server = HttpServer::Start(token_options, service).value();
    service.SetTrainReplies({MakeTrainReply(6, 5)});
    SocketClient client({.url = {.address = token_server->address()}});
    client.Send(FormatLongTimeoutScore(1) + FormatBatch(0));
    service.TakeScoreCall().Reply(9);
    ExpectScore(client, 1, 9);
    EXPECT_EQ(client.Receive().ParseBody().at("version"), 9);
    EXPECT_EQ(service.admin_call_count.exchange(0), admin_call_count);
  }
}

TEST_F(PipeliningTest, ScoringAgainDoesNotSkipALaterTokenCheck) {
  HeldCommitTokens tokens;
  HttpServerOptions token_options = options;
  token_options.commit_tokens = &tokens;
  const auto token_server = HttpServer::Start(token_options, service).value();
  SocketClient client({.url = {.address = token_server->address()}});
  client.Send(FormatLongTimeoutScore(1) +
              FormatPost("/v1/score", R"({"transactions":[{"amount":1}],"timeout_ms":60000})",
                         "Neurocut-Commit: 9:2:cluster\r\n"));
  auto finish_check = tokens.handler.get_future().get();
  service.TakeScoreCall().Reply(5, runtime::kMaxVersionAge);
  service.TakeScoreCall().Reply(6);
  ExpectScore(client, 1, 6);
  ASSERT_EQ(service.CountHeldScores(), 0);
  finish_check(absl::InvalidArgumentError("lost"));
  EXPECT_EQ(client.Receive().status_code, 400);
}

TEST_F(PipeliningTest, ScoresAgainOnlyIfTheStateDiffers) {
  const auto send_reply = [](FakeService::ScoreCall call, uint64_t version,
                             uint64_t state_version) {
    runtime::ScoreReply reply{{Version(version), BootClock::now()},
                              ComputeFakeLogits(call.request.rows)};
    reply.state.emplace().set_version(state_version);
    call.on_reply(std::move(reply));
  };
  SocketClient client(GetEndpoint());
  client.Send(FormatLongTimeoutScore(1) + FormatLongTimeoutScore(2) + FormatLongTimeoutScore(3));
  std::array calls = {service.TakeScoreCall(), service.TakeScoreCall(), service.TakeScoreCall()};
  send_reply(std::move(calls[0]), /*version=*/7, /*state_version=*/5);
  send_reply(std::move(calls[1]), /*version=*/6, /*state_version=*/5);
  send_reply(std::move(calls[2]), /*version=*/4, /*state_version=*/4);
  FakeService::ScoreCall repeated_call = service.TakeScoreCall();
  ASSERT_THAT(ComputeFakeLogits(repeated_call.request.rows), testing::ElementsAre(3));
  repeated_call.Reply(8);
  ExpectScore(client, 1, 7);
  ExpectScore(client, 2, 7);
  ExpectScore(client, 3, 8);
}

TEST_F(PipeliningTest, ScoresAgainAtANewerVersionWhenStale) {
  SocketClient client(GetEndpoint());
  client.Send(FormatLongTimeoutScore(1));
  service.TakeScoreCall().Reply(5, runtime::kMaxVersionAge);
  FakeService::ScoreCall retry = service.TakeScoreCall();
  EXPECT_EQ(retry.request.min_version, Version(6));
  EXPECT_LT(retry.request.timeout, 60s);
  retry.Reply(6);
  ExpectScore(client, 1, 6);
}

TEST_F(PipeliningTest, RefusesAStaleScoreAfterTheTimeout) {
  SocketClient client(GetEndpoint());
  client.Send(FormatScore(1, R"(,"timeout_ms":1)"));
  FakeService::ScoreCall call = service.TakeScoreCall();
  for (const TimePoint deadline = BootClock::now() + 1ms; BootClock::now() <= deadline;) {
  }
  call.Reply(5, runtime::kMaxVersionAge);
  const SocketClient::Response response = client.Receive();
  EXPECT_EQ(response.status_code, 503);
  EXPECT_EQ(response.ParseBody()["error"]["code"], "stale_version");
}

TEST_F(PipeliningTest, BoundsTheRequestsInProgress) {
  options.limits.max_pipelined_requests = 2;
  SocketClient client(GetEndpoint());
  std::string requests;
  for (int logit = 1; logit <= 20; ++logit) requests += FormatScore(logit);
  client.Send(requests);
  for (int logit = 1; logit <= 20; ++logit) {
    FakeService::ScoreCall call = service.TakeScoreCall();
    EXPECT_LE(service.CountHeldScores(), 1);
    call.Reply(1);
    ExpectScore(client, logit, 1);
  }
}

TEST_F(PipeliningTest, ResumesAfterAFullPipelineOfRefusals) {
  options.limits.max_pipelined_requests = 2;
  SocketClient client(GetEndpoint());
  std::string requests;
  for (int index = 0; index < 21; ++index) requests += FormatGet("/unknown");
  client.Send(requests);
  for (int index = 0; index < 21; ++index) EXPECT_EQ(client.Receive().status_code, 404);
}

TEST_F(PipeliningTest, DropsRepliesForAClosedConnectionOrServer) {
  SocketClient(GetEndpoint()).Send(FormatScore(1) + FormatScore(2));
  FakeService::ScoreCall first = service.TakeScoreCall();
  FakeService::ScoreCall second = service.TakeScoreCall();
  SocketClient client(GetEndpoint());
  client.Send(FormatScore(3));
  FakeService::ScoreCall third = service.TakeScoreCall();
  first.Reply(1);
  third.Reply(2);
  ExpectScore(client, 3, 2);
  server.reset();
  second.Reply(1);
}

}  // namespace
}  // namespace neurocut::api
