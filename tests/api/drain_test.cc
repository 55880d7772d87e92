// HttpServer::Drain on HTTP/1.1 connections. grpc_test.cc has the gRPC case.
#include "tests/api/fake_service.h"
#include "tests/api/socket_client.h"

namespace neurocut::api {
namespace {

class DrainTest : public GatewayFixture {
 protected:
  DrainTest() {
    service.HoldScores();
    options.limits.drain_grace_period = options.limits.drain_timeout = 60s;
  }

  static void ExpectScore(SocketClient& client, int logit, bool is_last) {
    const SocketClient::Response response = client.Receive();
    EXPECT_EQ(response.ParseBody().at("logits").at(0), logit);
    EXPECT_EQ(response.header.contains("Connection: close"), is_last);
  }
};

TEST_F(DrainTest, FailsReadinessAndAnswersEveryReceivedRequest) {
  SocketClient probe(GetEndpoint());
  SocketClient client(GetEndpoint());
  const std::string third_request = FormatScore(3);
  client.Send(FormatScore(1) + FormatScore(2) + third_request.substr(0, 60));
  FakeService::ScoreCall first = service.TakeScoreCall();
  FakeService::ScoreCall second = service.TakeScoreCall();
  SocketClient observer(GetEndpoint());
  std::future<size_t> open_connection_count = StartDrain();
  while (!observer.Exchange(FormatGet("/v2/health/live")).header.contains("Connection: close")) {
    ASSERT_FALSE(HasFailure());
  }
  EXPECT_EQ(probe.Exchange(FormatGet("/v2/health/ready")).status_code, 503);

  first.Reply(5);
  second.Reply(5);
  ExpectScore(client, 1, /*is_last=*/false);
  ExpectScore(client, 2, /*is_last=*/false);
  client.Send(third_request.substr(60));
  service.TakeScoreCall().Reply(5);
  ExpectScore(client, 3, /*is_last=*/true);
  EXPECT_EQ(client.Exchange(FormatScore(4)).status_code, 0);
  for (const SocketClient* connection : {&probe, &client, &observer}) connection->EndOutput();
  EXPECT_EQ(open_connection_count.get(), 0);
  EXPECT_EQ(service.CountHeldScores(), 0);
}

TEST_F(DrainTest, ClosesAnIdleConnectionAfterTheGracePeriod) {
  options.limits.drain_grace_period = 0s;
  SocketClient client(GetEndpoint());
  EXPECT_EQ(StartDrain().get(), 0);
  EXPECT_EQ(client.Receive().status_code, 0);
}

TEST_F(DrainTest, EndsAtTheTimeoutDespiteAnUnansweredRequest) {
  options.limits.drain_timeout = 0s;
  const SocketClient client(GetEndpoint());
  client.Send(FormatScore(1));
  const FakeService::ScoreCall call = service.TakeScoreCall();
  EXPECT_EQ(StartDrain().get(), 1);
}

}  // namespace
}  // namespace neurocut::api
