// Freshness, version order, rights and limits over gRPC.
#include "api/grpc/grpc_codec.h"
#include "api/grpc/reset_limiter.h"
#include "api/inference/open_inference.pb.h"
#include "tests/api/fake_service.h"
#include "tests/api/grpc_client.h"

namespace neurocut::api {
namespace {

using enum StatusCode;
using inference::ModelInferResponse;
using inference::ModelStreamInferResponse;
using testing::HasSubstr;

// The fake service gives each row of this request the logit `logit`.
inference::ModelInferRequest MakeRequest(int logit, int row_count = 1) {
  inference::ModelInferRequest request;
  request.set_model_name("fraud");
  request.set_id(std::to_string(logit));
  (*request.mutable_parameters())["timeout_ms"].set_int64_param(60'000);
  const auto add_input = [&](const char* name, const char* datatype) {
    auto& input = *request.add_inputs();
    input.set_name(name);
    input.set_datatype(datatype);
    input.add_shape(row_count);
    input.add_shape(1);
    return input.mutable_contents();
  };
  add_input("indices", "UINT32")->mutable_uint_contents()->Resize(row_count, kTestInputCount / 2);
  add_input("values", "FP32")->mutable_fp32_contents()->Resize(row_count, 2 * logit);
  return request;
}

std::string Frame(const google::protobuf::Message& message) {
  return GrpcClient::FrameMessage(message.SerializeAsString());
}

float GetLogit(const ModelInferResponse& response) {
  return response.outputs(1).contents().fp32_contents(0);
}

class GrpcTest : public GatewayFixture {
 protected:
  StatusCode Call(const std::string& method, std::string_view body, bool ends_input = true,
                  const std::string& authorization = "none") {
    GrpcClient client(GetEndpoint());
    GrpcClient::Call& call = client.StartCall(method, body, ends_input, authorization);
    const int code = client.ReceiveStatusCode(call);
    error_message = call.fields["grpc-message"];
    return static_cast<StatusCode>(code);
  }

  void WaitForResponseCount(std::string_view route, std::string_view code, int count) {
    const std::string line =
        fmt::format("responses_total{{code=\"{}\",route=\"{}\"}} {}\n", code, route, count);
    SocketClient client(GetEndpoint());
    const TimePoint deadline = BootClock::now() + 30s;
    while (!client.Exchange(FormatGet("/metrics")).body.contains(line)) {
      ASSERT_LT(BootClock::now(), deadline) << "/metrics lacks " << line;
    }
  }

  std::string error_message;
};

TEST_F(GrpcTest, AResponseNamesItsCluster) {
  options.cluster_id = "first";
  GrpcClient client(GetEndpoint());
  GrpcClient::Call& call = client.StartCall("ModelInfer", Frame(MakeRequest(1)));
  const auto response = client.ReceiveMessage<ModelInferResponse>(call);
  EXPECT_EQ(response.value().parameters().at("cluster_id").string_param(), "first");
}

TEST_F(GrpcTest, ASlowCallDelaysNoOtherAndAStaleScoreIsRepeated) {
  service.HoldScores();
  GrpcClient client(GetEndpoint());
  auto& slow_call = client.StartCall("ModelInfer", Frame(MakeRequest(1)));
  FakeService::ScoreCall slow_score = service.TakeScoreCall();
  auto& quick_call = client.StartCall("ModelInfer", Frame(MakeRequest(2)));
  service.TakeScoreCall().Reply(5);
  EXPECT_EQ(GetLogit(client.ReceiveMessage<ModelInferResponse>(quick_call).value()), 2);

  slow_score.Reply(5, runtime::kMaxVersionAge);
  FakeService::ScoreCall repeated_score = service.TakeScoreCall();
  EXPECT_EQ(repeated_score.request.min_version, Version(6));
  repeated_score.Reply(6);
  EXPECT_EQ(client.ReceiveMessage<ModelInferResponse>(slow_call).value().model_version(), "6");
  EXPECT_EQ(client.ReceiveStatusCode(slow_call), 0);
}

TEST_F(GrpcTest, ADrainSendsGoawayAndAnswersTheReceivedMessages) {
  options.limits.drain_grace_period = 0s;
  service.HoldScores();
  GrpcClient client(GetEndpoint());
  auto& unary_call = client.StartCall("ModelInfer", Frame(MakeRequest(1)));
  FakeService::ScoreCall unary_score = service.TakeScoreCall();
  auto& stream = client.StartCall("ModelStreamInfer", Frame(MakeRequest(2)), /*ends_input=*/false);
  FakeService::ScoreCall stream_score = service.TakeScoreCall();
  server->Drain([](size_t) {});
  client.WaitForGoaway();

  unary_score.Reply(5);
  stream_score.Reply(5);
  EXPECT_EQ(GetLogit(client.ReceiveMessage<ModelInferResponse>(unary_call).value()), 1);
  EXPECT_EQ(client.ReceiveStatusCode(unary_call), 0);
  EXPECT_EQ(
      GetLogit(client.ReceiveMessage<ModelStreamInferResponse>(stream).value().infer_response()),
      2);
  EXPECT_EQ(static_cast<StatusCode>(client.ReceiveStatusCode(stream)), kUnavailable);
}

TEST_F(GrpcTest, AStreamKeepsRequestAndVersionOrderAndSurvivesErrors) {
  service.HoldScores();
  GrpcClient client(GetEndpoint());
  auto& call = client.StartCall(
      "ModelStreamInfer", Frame(MakeRequest(1)) + Frame(MakeRequest(2, 0)) + Frame(MakeRequest(3)));
  FakeService::ScoreCall first_score = service.TakeScoreCall();
  service.TakeScoreCall().Reply(4);
  first_score.Reply(7);
  FakeService::ScoreCall repeated_score = service.TakeScoreCall();
  EXPECT_EQ(repeated_score.request.min_version, Version(7));
  repeated_score.Reply(7);
  for (const int logit : {1, 2, 3}) {
    const auto response = client.ReceiveMessage<ModelStreamInferResponse>(call).value();
    EXPECT_EQ(response.infer_response().id(), std::to_string(logit));
    EXPECT_EQ(response.infer_response().model_version(), logit == 2 ? "" : "7");
    EXPECT_EQ(response.error_message().starts_with("invalid_argument: "), logit == 2);
  }
  EXPECT_EQ(client.ReceiveStatusCode(call), 0);
}

TEST_F(GrpcTest, AStreamKeepsItsOrderWhileItReadsAddedFields) {
  GrpcClient client(GetEndpoint());
  service.AddField("device");
  auto& metadata_call = client.StartCall("ModelMetadata", Frame([] {
                                           inference::ModelMetadataRequest request;
                                           request.set_name("fraud");
                                           return request;
                                         }()));
  EXPECT_THAT(client.ReceiveMessage<inference::ModelMetadataResponse>(metadata_call)->DebugString(),
              HasSubstr("device"));
  service.AddField("shop");
  const std::array names = {"shop", "unknown", "device"};
  std::string body;
  for (const char* name : names) {
    inference::ModelInferRequest request = MakeRequest(1);
    request.set_id(name);
    request.mutable_inputs()->RemoveLast();
    request.mutable_inputs(0)->set_name(name);
    body += Frame(request);
  }
  auto& call = client.StartCall("ModelStreamInfer", body);
  for (const std::string_view name : names) {
    const auto response = client.ReceiveMessage<ModelStreamInferResponse>(call).value();
    EXPECT_EQ(response.infer_response().id(), name);
    EXPECT_EQ(response.error_message(),
              name == "unknown" ? R"(invalid_argument: unknown field "unknown")" : "");
  }
}

TEST_F(GrpcTest, AFullStreamResumesAsItsResponsesLeave) {
  options.limits.max_pipelined_requests = 2;
  options.limits.max_inline_body_bytes = 50'000;
  constexpr int kRequestCount = 60;
  std::string body;
  for (int logit = 0; logit < kRequestCount; ++logit) {
    body += Frame(MakeRequest(logit, logit % 2 == 0 ? 1 : 10'000));
  }
  GrpcClient client(GetEndpoint());
  auto& call = client.StartCall("ModelStreamInfer", body);
  for (int logit = 0; logit < kRequestCount; ++logit) {
    ASSERT_EQ(GetLogit(client.ReceiveMessage<ModelStreamInferResponse>(call)->infer_response()),
              logit);
  }
  EXPECT_EQ(client.ReceiveStatusCode(call), 0);
}

TEST_F(GrpcTest, ResetsACallWhoseScoreBecomesStaleBehindFlowControl) {
  service.HoldScores();
  GrpcClient client(GetEndpoint(), /*window_bytes=*/0);
  auto& call = client.StartCall("ModelInfer", Frame(MakeRequest(1)));
  service.TakeScoreCall().Reply(1);
  EXPECT_EQ(client.ReceiveStatusCode(call), -1);
  EXPECT_EQ(call.input, "");
}

TEST_F(GrpcTest, ChecksTheTokenBeforeItReadsAMessage) {
  options.tokens = {{"s", {.can_score = true}}, {"t", {.can_train = true}}};
  for (const char* method : {"ModelInfer", "ModelStreamInfer", "ServerMetadata", "Unknown"}) {
    EXPECT_EQ(Call(method, "", false, "Bearer x"), kUnauthenticated) << method;
  }
  EXPECT_EQ(Call("ModelInfer", "", false, "Bearer t"), kPermissionDenied);
  EXPECT_EQ(Call("ModelStreamInfer", "", false, "Bearer t"), kPermissionDenied);
  EXPECT_EQ(Call("ServerReady", GrpcClient::FrameMessage(""), true, "Bearer t"), kOk);
  EXPECT_EQ(Call("ModelInfer", Frame(MakeRequest(1)), true, "Bearer s"), kOk);
}

TEST_F(GrpcTest, RefusesBadCalls) {
  EXPECT_EQ(Call("ModelConfig", ""), kUnimplemented);
  EXPECT_EQ(Call("ModelInfer", ""), kInvalidArgument);
  EXPECT_EQ(Call("ModelStreamInfer", Frame(MakeRequest(1)) + '\0'), kInvalidArgument);
  EXPECT_EQ(Call("ModelInfer", GrpcClient::FrameMessage("\xff")), kInvalidArgument);
  EXPECT_EQ(Call("ModelInfer", std::string("\1\0\0\0\0", 5)), kUnimplemented);
  EXPECT_EQ(Call("ModelInfer", std::string("\0\2\0\0\1", 5), false), kOutOfRange);
  EXPECT_EQ(Call("ModelInfer", Frame(MakeRequest(1, 10'001))), kOutOfRange);
  auto request = MakeRequest(1);
  request.set_model_name("100% \xc3\xa9");
  EXPECT_EQ(Call("ModelInfer", Frame(request)), kNotFound);
  EXPECT_THAT(error_message, HasSubstr("100%25 %C3%A9"));
  for (int index = 0; index < 100'000; ++index) request.add_inputs();
  EXPECT_EQ(Call("ModelInfer", Frame(request)), kOutOfRange);
  service.SetOutcomes({kFailedPrecondition});
  EXPECT_EQ(Call("ModelInfer", Frame(MakeRequest(1))), kUnavailable);
}

TEST_F(GrpcTest, EndsSlowIdleAndOversizedCalls) {
  options.limits = {.receive_timeout = 10ms};
  EXPECT_EQ(Call("ModelInfer", std::string(2, '\0'), false), kUnavailable);
  EXPECT_THAT(error_message, HasSubstr("did not arrive"));

  server.reset();
  options.limits = {.max_buffered_bytes = 100'000};
  EXPECT_EQ(Call("ModelInfer", GrpcClient::FrameMessage(std::string(16 << 20, ' '))),
            kResourceExhausted);
  EXPECT_EQ(Call("ModelInfer", Frame(MakeRequest(1))), kOk);

  server.reset();
  options.limits = {.idle_timeout = 1s};
  EXPECT_EQ(Call("ModelStreamInfer", "", false), kUnavailable);
  EXPECT_THAT(error_message, HasSubstr("idle"));
}

TEST_F(GrpcTest, ReadinessIsFalseWhileScoresAreRefused) {
  GrpcClient client(GetEndpoint());
  service.SetOutcomes({kUnavailable});
  for (const bool is_ready : {false, true}) {
    auto& call = client.StartCall("ServerReady", GrpcClient::FrameMessage(""));
    EXPECT_EQ(client.ReceiveMessage<inference::ServerReadyResponse>(call).value().ready(),
              is_ready);
  }
}

TEST_F(GrpcTest, MetricsCountAbandonedRequestsOfBothProtocols) {
  service.HoldScores();
  WaitForResponseCount("score", "cancelled", 0);
  GrpcClient client(GetEndpoint());
  auto& call = client.StartCall("ModelInfer", Frame(MakeRequest(1)));
  const FakeService::ScoreCall grpc_score = service.TakeScoreCall();
  client.CancelCall(call);
  client.CancelCall(client.StartCall("ModelInfer", std::string(2, '\0'), /*ends_input=*/false));
  client.CancelCall(client.StartCall("ModelStreamInfer", "", /*ends_input=*/false));
  SocketClient(GetEndpoint()).Send(FormatScore(1) + FormatScore(2) + FormatPost("/v1/score", "{"));
  WaitForResponseCount("score", "cancelled", 2);
  WaitForResponseCount("score", "invalid_argument", 1);
  WaitForResponseCount("infer", "cancelled", 2);
}

TEST(GrpcTimeoutTest, ParsesEachUnitAndRefusesOtherText) {
  for (const auto& [text, expected] : std::map<std::string, Duration>{
           {"2H", 2h}, {"2M", 2min}, {"2S", 2s}, {"50m", 50ms}, {"2u", 2us}, {"0n", 0ns}}) {
    EXPECT_EQ(ParseGrpcTimeout(text).value(), expected) << text;
  }
  EXPECT_GT(ParseGrpcTimeout("99999999H").value(), 24h * 365);
  for (const char* text : {"", "m", "50", "-1m", "1.5S", "5ms", " 5m", "99999999999999999999n"}) {
    EXPECT_THAT(ParseGrpcTimeout(text).status(), IsError(kInvalidArgument, "grpc-timeout")) << text;
  }
}

TEST_F(GrpcTest, TheServiceGetsTheShorterOfTheDeadlineAndTimeoutMs) {
  service.HoldScores();
  GrpcClient client(GetEndpoint());
  for (const char* method : {"ModelInfer", "ModelStreamInfer"}) {
    for (const auto& [text, max_timeout] : {std::pair("30S", 30s), std::pair("1H", 60s)}) {
      client.SetMetadata({{"grpc-timeout", text}});
      auto& call = client.StartCall(method, Frame(MakeRequest(1)));
      FakeService::ScoreCall score = service.TakeScoreCall();
      EXPECT_LE(score.request.timeout, max_timeout);
      EXPECT_GT(score.request.timeout, max_timeout / 2);
      score.Reply(1);
      EXPECT_EQ(client.ReceiveStatusCode(call), 0);
    }
  }
}

TEST_F(GrpcTest, AnExpiredCallEndsWithoutAScore) {
  service.HoldScores();
  GrpcClient client(GetEndpoint());
  client.SetMetadata({{"grpc-timeout", "0n"}});
  for (const char* method : {"ModelInfer", "ModelStreamInfer"}) {
    auto& call = client.StartCall(method, Frame(MakeRequest(1)), /*ends_input=*/false);
    EXPECT_EQ(static_cast<StatusCode>(client.ReceiveStatusCode(call)), kDeadlineExceeded);
  }
  EXPECT_EQ(service.CountHeldScores(), 0);
  WaitForResponseCount("infer", "cancelled", 1);
}

TEST_F(GrpcTest, ResetsAtDeadlinesKeepTheConnection) {
  GrpcClient client(GetEndpoint());
  client.SetMetadata({{"grpc-timeout", "20m"}});
  for (int round = 0; round < 3; ++round) {
    std::vector<GrpcClient::Call*> calls(ResetLimiter::kBurstResetCount / 2);
    for (auto& call : calls) call = &client.StartCall("ModelInfer", "x", /*ends_input=*/false);
    for (GrpcClient::Call* call : calls) {
      ASSERT_EQ(static_cast<StatusCode>(client.ReceiveStatusCode(*call)), kDeadlineExceeded);
      client.SendReset(*call);
    }
  }
  client.SetMetadata({});
  EXPECT_EQ(client.ReceiveStatusCode(client.StartCall("ModelInfer", Frame(MakeRequest(1)))), 0);
  EXPECT_FALSE(client.HasGoaway());
}

TEST_F(GrpcTest, ResetsBeforeDeadlinesCauseGoaway) {
  for (const bool has_timeout : {false, true}) {
    GrpcClient client(GetEndpoint());
    if (has_timeout) client.SetMetadata({{"grpc-timeout", "1H"}});
    for (int count = 0; count < 2 * ResetLimiter::kBurstResetCount; ++count) {
      client.CancelCall(client.StartCall("ModelInfer", "x", /*ends_input=*/false));
    }
    client.WaitForGoaway();
  }
}

TEST_F(GrpcTest, OversizedMetadataFailsOnlyItsCall) {
  service.HoldScores();
  GrpcClient client(GetEndpoint());
  auto& valid_call = client.StartCall("ModelInfer", Frame(MakeRequest(1)));
  FakeService::ScoreCall score = service.TakeScoreCall();
  client.SetMetadata({{"baggage", std::string(60'000, 'x')}});
  auto& oversized_call = client.StartCall("ModelInfer", Frame(MakeRequest(2)));
  EXPECT_EQ(static_cast<StatusCode>(client.ReceiveStatusCode(oversized_call)), kOutOfRange);
  EXPECT_THAT(oversized_call.fields["grpc-message"], HasSubstr("limit of 16384"));
  score.Reply(1);
  EXPECT_EQ(client.ReceiveStatusCode(valid_call), 0);
}

TEST_F(GrpcTest, AHeaderThatHpackExpandsBeyondTheHardLimitClosesTheConnection) {
  GrpcClient client(GetEndpoint());
  std::multimap<std::string, std::string> metadata;
  for (int count = 0; count < 100; ++count) metadata.emplace("baggage", std::string(2000, 'x'));
  client.SetMetadata(std::move(metadata));
  client.StartCall("ModelInfer", Frame(MakeRequest(1)));
  client.WaitForClose();
}

}  // namespace
}  // namespace neurocut::api
