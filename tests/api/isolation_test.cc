// No connection can take what the others need.
#include <absl/strings/escaping.h>

#include <list>

#include "api/inference/open_inference.pb.h"
#include "tests/api/fake_service.h"
#include "tests/api/grpc_client.h"

namespace neurocut::api {
namespace {

using testing::HasSubstr;
using IsolationTest = GatewayFixture;

bool WaitForCancellation(const FakeService::ScoreCall& call) {
  std::promise<void> cancelled;
  const std::stop_callback callback(call.request.cancellation, [&] { cancelled.set_value(); });
  return cancelled.get_future().wait_for(60s) == std::future_status::ready;
}

std::string FormatInferenceMessage() {
  inference::ModelInferRequest request;
  request.set_model_name("fraud");
  auto& input = *request.add_inputs();
  input.set_name("customer");
  input.set_datatype("BYTES");
  input.add_shape(1);
  input.mutable_contents()->add_bytes_contents("c1");
  return GrpcClient::FrameMessage(request.SerializeAsString());
}

TEST_F(IsolationTest, ADisconnectCancelsScoresWhetherOrNotThePipelineIsFull) {
  options.limits.max_pipelined_requests = 2;
  service.HoldScores();
  for (const int request_count : {1, 3}) {
    std::optional<SocketClient> client(GetEndpoint());
    for (int index = 0; index < request_count; ++index) client->Send(FormatScore(index));
    const FakeService::ScoreCall call = service.TakeScoreCall();
    EXPECT_FALSE(call.request.cancellation.stop_requested());
    client.reset();
    EXPECT_TRUE(WaitForCancellation(call));
  }
}

TEST_F(IsolationTest, AHalfCloseCancelsNothing) {
  service.HoldScores();
  SocketClient client(GetEndpoint());
  client.Send(FormatScore(1));
  client.EndOutput();
  FakeService::ScoreCall call = service.TakeScoreCall();
  EXPECT_EQ(client.ReceiveRaw(), "HTTP/1.1 ");
  EXPECT_FALSE(call.request.cancellation.stop_requested());
  call.Reply(1);
  EXPECT_THAT(client.ReceiveRaw(), testing::StartsWith("200 OK\r\n"));
}

TEST_F(IsolationTest, AGrpcResetCancelsOneCallAndADisconnectAll) {
  service.HoldScores();
  std::optional<GrpcClient> client(GetEndpoint());
  auto& unary_call = client->StartCall("ModelInfer", FormatInferenceMessage());
  const FakeService::ScoreCall unary_score = service.TakeScoreCall();
  client->StartCall("ModelStreamInfer", FormatInferenceMessage(), /*ends_input=*/false);
  const FakeService::ScoreCall stream_score = service.TakeScoreCall();
  client->CancelCall(unary_call);
  EXPECT_TRUE(WaitForCancellation(unary_score));
  EXPECT_FALSE(stream_score.request.cancellation.stop_requested());
  client.reset();
  EXPECT_TRUE(WaitForCancellation(stream_score));
}

TEST_F(IsolationTest, ASmallRequestIsServedWhileAnotherConnectionHoldsAllBuffers) {
  options.thread_count = 1;
  options.limits = {.max_connections = 10, .max_buffered_bytes = 50'000};
  // A body of 30,000 bytes, whose rows are charged at over 80,000.
  std::string body = R"({"transactions":[{})";
  for (int count = 1; count < 10'000; ++count) body += ",{}";
  service.HoldScores();
  SocketClient large_client(GetEndpoint());
  large_client.Send(FormatPost("/v1/score", body + "]}"));
  FakeService::ScoreCall large_call = service.TakeScoreCall();
  large_client.Send(FormatScore(1));

  SocketClient client(GetEndpoint());
  client.Send(FormatScore(2));
  service.TakeScoreCall().Reply(1);
  EXPECT_EQ(client.Receive().status_code, 200);
  large_call.Reply(1);
  EXPECT_EQ(large_client.Receive().status_code, 200);
  EXPECT_EQ(large_client.Receive().status_code, 429);
}

TEST_F(IsolationTest, RowKeysCountTowardTheBufferLimit) {
  options.thread_count = 1;
  options.limits = {.max_connections = 50, .max_buffered_bytes = 200'000};
  // 100 rows are charged at about 2,000 bytes, and their keys at 1,600.
  wire::FileRows file_rows;
  file_rows.set_run(1);
  file_rows.set_source(1);
  file_rows.set_last_sequence(1000);
  file_rows.set_id_column("id");
  file_rows.mutable_id_keys()->Resize(100, 1);
  file_rows.mutable_content_keys()->Resize(100, 1);
  std::string transactions = "{}";
  std::string labels = "0";
  for (int count = 1; count < 100; ++count) {
    transactions += ",{}";
    labels += ",0";
  }
  constexpr int kBatchCount = 60;
  service.HoldScores();
  SocketClient client(GetEndpoint());
  client.Send(FormatScore(1));
  FakeService::ScoreCall call = service.TakeScoreCall();  // The batches' responses wait for it.
  for (int sequence = 0; sequence < kBatchCount; ++sequence) {
    client.Send(FormatPost(
        "/v1/train",
        fmt::format(
            R"({{"producer_id":"p","sequence":{},"transactions":[{}],"labels":[{}],"file_rows":"{}"}})",
            sequence, transactions, labels, absl::Base64Escape(file_rows.SerializeAsString()))));
    // The only thread has read the batch once it answers a later connection.
    EXPECT_EQ(SocketClient(GetEndpoint()).Exchange(FormatGet("/v1/model")).status_code, 200);
  }
  call.Reply(1);
  for (int count = 0; count < kBatchCount / 2; ++count)
    EXPECT_EQ(client.Receive().status_code, 200);
  int status_code = 200;
  for (int count = kBatchCount / 2; count <= kBatchCount && status_code == 200; ++count) {
    status_code = client.Receive().status_code;
  }
  EXPECT_EQ(status_code, 429);
}

TEST_F(IsolationTest, TheCallsOfAGrpcConnectionShareOneBufferLimit) {
  options.limits.max_connection_bytes = 100'000;
  GrpcClient client(GetEndpoint());
  const std::string partial_message =
      GrpcClient::FrameMessage(std::string(99'000, ' ')).substr(0, 97'000);
  const auto call_metadata = [&](GrpcClient& caller) {
    auto& call = caller.StartCall("ServerMetadata", GrpcClient::FrameMessage(""));
    caller.ReceiveStatusCode(call);
    return call.fields["grpc-message"];
  };
  client.StartCall("ModelInfer", partial_message, /*ends_input=*/false);
  call_metadata(client);  // After this round trip, the partial message has been charged.
  EXPECT_THAT(call_metadata(client), HasSubstr("connection's request buffers"));
  GrpcClient other_client(GetEndpoint());
  EXPECT_EQ(call_metadata(other_client), "");
}

TEST_F(IsolationTest, ANewConnectionReplacesOneWithoutAToken) {
  options.limits.max_connections = 4;
  options.tokens = {{"secret", {.can_score = true}}};
  const std::string request = FormatGet("/v1/model", "Authorization: Bearer secret\r\n");
  std::list<SocketClient> anonymous_clients;
  for (int count = 0; count < 4; ++count) {
    EXPECT_EQ(anonymous_clients.emplace_back(GetEndpoint()).Exchange(FormatGet("/")).status_code,
              200);
  }
  std::list<SocketClient> clients;
  for (int count = 0; count < 4; ++count) {
    EXPECT_EQ(clients.emplace_back(GetEndpoint()).Exchange(request).status_code, 200);
  }
  EXPECT_EQ(SocketClient(GetEndpoint()).Exchange(request).status_code, 429);
  for (SocketClient& client : anonymous_clients) EXPECT_EQ(client.Receive().status_code, 0);
  for (SocketClient& client : clients) EXPECT_EQ(client.Exchange(request).status_code, 200);
}

TEST_F(IsolationTest, ProbesShareAScoreThatStartsAfterTheyArrive) {
  service.HoldScores();
  SocketClient client(GetEndpoint());
  std::string requests;
  for (int count = 0; count < 16; ++count) requests += FormatGet("/v2/health/ready");
  client.Send(requests);
  for (int count = 0; count < 4; ++count) service.TakeScoreCall().Reply(1);
  service.TakeScoreCall().on_reply(absl::UnavailableError("injected error"));
  for (int index = 0; index < 16; ++index) {
    EXPECT_EQ(client.Receive().status_code, index < 4 ? 200 : 503);
  }
  EXPECT_EQ(service.CountHeldScores(), 0);
}

}  // namespace
}  // namespace neurocut::api
