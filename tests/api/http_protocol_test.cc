// HTTP framing, routes, rights and limits.
#include <filesystem>
#include <fstream>

#include "tests/api/fake_service.h"
#include "tests/api/socket_client.h"
#include "tools/client/blocking_client.h"

namespace neurocut::api {
namespace {

using enum StatusCode;
using nlohmann::json;
using testing::HasSubstr;
using HttpProtocolTest = GatewayFixture;

constexpr std::string_view kScoreBody = R"({"transactions":[{}]})";
constexpr std::string_view kTrainBody =
    R"({"producer_id":"a b/c","sequence":3,"transactions":[{}],"labels":[1],"return_scores":true})";

TEST_F(HttpProtocolTest, ServesScoresBatchesAndProducers) {
  SocketClient client(GetEndpoint());
  json score = client.Exchange(FormatPost("/v1/score", kScoreBody)).ParseBody();
  EXPECT_LT(score["version_age_ms"], 2000);
  score.erase("version_age_ms");
  EXPECT_EQ(score, R"({"version":1,"scores":[0.5],"logits":[0]})"_json);
  EXPECT_EQ(
      client.Exchange(FormatPost("/v1/train", kTrainBody)).ParseBody(),
      R"({"version":2,"applied_version":2,"duplicate":false,"scores":[0.5],"logits":[0]})"_json);
  EXPECT_EQ(client.Exchange(FormatPost("/v1/train", kTrainBody)).ParseBody(),
            R"({"version":2,"applied_version":2,"duplicate":true})"_json);
  EXPECT_EQ(client.Exchange(FormatGet("/v1/producers/a%20b%2Fc")).ParseBody(),
            R"({"version":2,"ranges":[{"first":3,"last":3}],"rolled_back":"none",
                "rolled_back_ranges":[],"possibly_rolled_back_ranges":[]})"_json);
  EXPECT_EQ(client.Exchange(FormatGet("/v1/producers/%2")).status_code, 400);
}

TEST_F(HttpProtocolTest, StatusAndMetricsAnswerWithoutAVersion) {
  options.collect_extra_metrics = [] {
    return std::vector<MetricSample>{{"extra_total", "", 7, true}};
  };
  SocketClient client(GetEndpoint());
  EXPECT_EQ(client.Exchange(FormatGet("/v1/status?x=1")).ParseBody().at("version"), nullptr);
  client.Exchange(FormatScore(1));
  const std::string metrics = client.Exchange(FormatGet("/metrics")).body;
  EXPECT_THAT(metrics, HasSubstr("neurocut_http_responses_total{code=\"ok\",route=\"score\"} 1"));
  EXPECT_THAT(metrics, HasSubstr("\nneurocut_version_is_fresh 0"));
  EXPECT_THAT(metrics, HasSubstr("\nextra_total 7"));
}

TEST_F(HttpProtocolTest, MapsErrorsAndKeepsTheConnection) {
  SocketClient client(GetEndpoint());
  const std::tuple<StatusCode, int, std::string> cases[] = {
      {kOutOfRange, 413, "limit_exceeded"},        {kAlreadyExists, 409, "batch_conflict"},
      {kResourceExhausted, 429, "overloaded"},     {kUnavailable, 503, "unavailable"},
      {kFailedPrecondition, 503, "stale_version"}, {kDeadlineExceeded, 504, "outcome_unknown"}};
  for (const auto& [code, status_code, name] : cases) {
    service.SetOutcomes({code});
    const SocketClient::Response response = client.Exchange(FormatScore(1));
    EXPECT_EQ(response.status_code, status_code);
    EXPECT_EQ(response.ParseBody()["error"], json({{"code", name}, {"message", "injected error"}}));
    EXPECT_EQ(response.header.contains("Retry-After"), status_code == 429);
  }
  EXPECT_EQ(client.Exchange(FormatPost("/v1/train", "{")).status_code, 400);
  EXPECT_EQ(client.Exchange(FormatPost("/\xff", kScoreBody)).ParseBody()["error"]["code"],
            "not_found");
  EXPECT_THAT(client.Exchange(FormatGet("/v1/score")).header, HasSubstr("Allow: POST"));
  EXPECT_EQ(client.Exchange(FormatScore(1)).status_code, 200);
}

TEST_F(HttpProtocolTest, AcceptsChunksAndContinue) {
  SocketClient client(GetEndpoint());
  EXPECT_EQ(client
                .Exchange("POST /v1/score HTTP/1.1\r\nExpect: 100-continue\r\n"
                          "Content-Type: application/x-www-form-urlencoded\r\n"
                          "Transfer-Encoding: chunked\r\n\r\n")
                .status_code,
            100);
  EXPECT_EQ(client.Exchange("10\r\n{\"transactions\":\r\n5\r\n[{}]}\r\n0\r\n\r\n").status_code,
            200);
}

TEST_F(HttpProtocolTest, Http10ClosesUnlessKeepAliveIsRequested) {
  SocketClient client(GetEndpoint());
  EXPECT_THAT(client.Exchange("GET /v1/model HTTP/1.0\r\nConnection: keep-alive\r\n\r\n").header,
              HasSubstr("Connection: keep-alive"));
  EXPECT_EQ(client.Exchange("GET /v1/status HTTP/1.0\r\n\r\n").status_code, 200);
  EXPECT_EQ(client.Receive().status_code, 0);
}

TEST_F(HttpProtocolTest, AnswersEveryRequestOfAClientThatHalfCloses) {
  options.limits.max_pipelined_requests = 2;
  service.HoldScores();
  for (const std::string remainder :
       {"", "POST /v1/score HTTP/1.1\r\nContent-Length: 9\r\n\r\n{"}) {
    SocketClient client(GetEndpoint());
    client.Send(FormatScore(0) + FormatScore(1) + FormatScore(2) + remainder);
    client.EndOutput();
    for (int index = 0; index < 3; ++index) {
      // A round trip lets the end of stream arrive before the reply.
      SocketClient(GetEndpoint()).Exchange(FormatGet("/v1/model"));
      service.TakeScoreCall().Reply(1);
      EXPECT_EQ(client.Receive().ParseBody()["logits"][0], index);
    }
    if (!remainder.empty()) {
      EXPECT_EQ(client.Receive().status_code, 400);
    }
    EXPECT_EQ(client.Receive().status_code, 0);
  }
}

TEST_F(HttpProtocolTest, KeepsRequestOrderAroundBodiesThatAreParsedInTheBackground) {
  const std::string padding(options.limits.max_inline_body_bytes, ' ');
  SocketClient client(GetEndpoint());
  client.Send(FormatScore(0, padding) + FormatScore(1) + FormatScore(0, padding + ",") +
              FormatPost("/v1/train", std::string(kTrainBody) + padding) + FormatScore(2, padding));
  client.EndOutput();
  EXPECT_EQ(client.Receive().ParseBody()["logits"][0], 0);
  EXPECT_EQ(client.Receive().ParseBody()["logits"][0], 1);
  EXPECT_EQ(client.Receive().status_code, 400);
  EXPECT_EQ(client.Receive().ParseBody()["applied_version"], 2);
  EXPECT_EQ(client.Receive().ParseBody()["logits"][0], 2);
}

TEST_F(HttpProtocolTest, RefusesBadFramingAndCloses) {
  std::string many_fields;
  for (int index = 0; index < 3000; ++index) many_fields += "Name: value\r\n";
  const std::pair<std::string, int> cases[] = {
      {"\x16\x03\x01 not HTTP", 400},
      {"POST /v1/score HTTP/1.1\r\nTransfer-Encoding: gzip\r\n\r\n", 400},
      {"POST /v1/score HTTP/1.1\r\nTransfer-Encoding: chunked\r\nContent-Length: 1\r\n\r\n", 400},
      {"POST /v1/score HTTP/1.1\r\nContent-Length: 33554433\r\n\r\n", 413},
      {"POST /v1/score HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n2000001\r\n", 413},
      {"POST /v1/score HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n" + std::string(20'000, '0'),
       413},
      {FormatGet("/v1/model", many_fields), 413},
      {"POST /unknown HTTP/1.1\r\nExpect: 100-continue\r\nContent-Length: 9\r\n\r\n", 404},
  };
  for (const auto& [request, status_code] : cases) {
    SocketClient client(GetEndpoint());
    EXPECT_EQ(client.Exchange(request).status_code, status_code) << request.substr(0, 80);
    EXPECT_EQ(client.Receive().status_code, 0);
  }
}

TEST_F(HttpProtocolTest, EnforcesRights) {
  options.tokens = {{"s", {.can_score = true}},
                    {"t", {.can_train = true}},
                    {"m", {.can_monitor = true}},
                    {"a", {.is_admin = true}}};
  SocketClient client(GetEndpoint());
  const std::tuple<std::string, int, int, int, int> cases[] = {
      {"", 401, 401, 401, 401},         {"Bearer", 401, 401, 401, 401},
      {"Bearer x", 401, 401, 401, 401}, {"bearer s", 200, 403, 403, 403},
      {"Bearer t", 403, 200, 403, 403}, {"Bearer m", 403, 403, 200, 403},
      {"Bearer a", 200, 200, 200, 200}};
  for (const auto& [value, score_code, train_code, monitor_code, admin_code] : cases) {
    const std::string field = "Authorization: " + value + "\r\n";
    EXPECT_EQ(client.Exchange(FormatPost("/v1/score", kScoreBody, field)).status_code, score_code);
    EXPECT_EQ(client.Exchange(FormatPost("/v1/train", kTrainBody, field)).status_code, train_code);
    const auto get = [&](const char* path) {
      return client.Exchange(FormatGet(path, field)).status_code;
    };
    EXPECT_EQ(get("/v1/producers/p"), train_code);
    for (const char* path : {"/v1/status", "/metrics"}) EXPECT_EQ(get(path), monitor_code) << path;
    EXPECT_EQ(client.Exchange(FormatPost("/v1/export", "{}", field)).status_code,
              admin_code == 200 ? 400 : admin_code);
    for (const char* path : {"/v1/model", "/v2", "/v2/models/fraud/ready", "/v2/models/fraud"}) {
      EXPECT_EQ(get(path), admin_code == 401 ? 401 : 200) << path;
    }
    EXPECT_EQ(client.Exchange(FormatPost("/v2/models/fraud/infer", "{}", field)).status_code,
              score_code == 200 ? 400 : score_code);
  }
  EXPECT_EQ(client.Exchange(FormatGet("/metrics")).status_code, 401);
}

TEST_F(HttpProtocolTest, RefusesToListenBeyondLoopbackWithoutTls) {
  options.address.host = "0.0.0.0";
  options.tokens = {{"secret", {.is_admin = true}}};
  EXPECT_THAT(HttpServer::Start(options, service).status(),
              IsError(kInvalidArgument, "only with TLS"));
}

TEST_F(HttpProtocolTest, ServesTlsToClientsThatTrustTheAuthority) {
  const std::filesystem::path directory = testing::TempDir() + fmt::format("tls-{}", getpid());
  std::filesystem::create_directory(directory);
  const auto write_file = [&](const char* name, const std::string& text) {
    std::ofstream(directory / name) << text;
    return directory / name;
  };
  const transport::Credential authority =
      transport::CreateCertificateAuthority("authority").value();
  const transport::Credential node =
      transport::IssueNodeCertificate(authority, "gateway-0", {}).value();
  options.tls = {
      {}, write_file("node.pem", node.certificate_pem), write_file("key.pem", node.key_pem)};
  options.tokens = {{"secret", {.can_score = true}}};
  tools::ClientOptions client_options{{"https://" + GetEndpoint().url.address.ToString()},
                                      write_file("ca.pem", authority.certificate_pem),
                                      write_file("token", "secret\r\n")};
  const auto score = [&] {
    return tools::BlockingClient(tools::ResolveEndpoints(client_options).value())
        .Post("/v1/score", kScoreBody)
        .status();
  };
  EXPECT_EQ(score(), OkStatus());
  write_file("ca.pem", transport::CreateCertificateAuthority("other").value().certificate_pem);
  EXPECT_EQ(score().code(), kUnauthenticated);
  std::filesystem::remove_all(directory);
}

TEST_F(HttpProtocolTest, RefusesConnectionsBeyondTheLimit) {
  options.limits.max_connections = 1;
  SocketClient first(GetEndpoint());
  EXPECT_EQ(first.Exchange(FormatScore(1)).status_code, 200);
  EXPECT_EQ(SocketClient(GetEndpoint()).Exchange(FormatScore(1)).status_code, 429);
}

TEST_F(HttpProtocolTest, RefusesBodiesBeyondTheBufferLimit) {
  options.limits.max_buffered_bytes = 100'000;
  SocketClient client(GetEndpoint());
  EXPECT_EQ(client.Exchange(FormatPost("/v1/score", std::string(16 << 20, ' '))).status_code, 429);
  EXPECT_EQ(client.Exchange(FormatScore(1)).status_code, 200);
}

TEST_F(HttpProtocolTest, ClosesIdleAndSlowConnections) {
  options.limits.idle_timeout = 10ms;
  EXPECT_EQ(SocketClient(GetEndpoint()).Receive().status_code, 0);

  server.reset();
  options.limits = {.receive_timeout = 10ms};
  SocketClient slow_client(GetEndpoint());
  EXPECT_EQ(slow_client.Exchange("POST /v1/score HTTP/1.1\r\nContent-").status_code, 408);
  EXPECT_EQ(slow_client.Receive().status_code, 0);
}

TEST_F(HttpProtocolTest, ClosesAConnectionThatIsNotRead) {
  options.limits.send_timeout = 10ms;
  options.model_text.assign(100'000, '#');
  const SocketClient client(GetEndpoint());
  int request_count = 0;
  while (request_count < 10'000'000 && client.Send(FormatGet("/v1/model"))) ++request_count;
  EXPECT_LT(request_count, 10'000'000);
}

}  // namespace
}  // namespace neurocut::api
