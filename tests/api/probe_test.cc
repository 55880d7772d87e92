// What load balancers, orchestrators and browsers send.
#include "api/grpc/health.pb.h"
#include "tests/api/fake_service.h"
#include "tests/api/grpc_client.h"

namespace neurocut::api {
namespace {

using enum StatusCode;
using grpc::health::v1::HealthCheckResponse;
using testing::HasSubstr;
using testing::StartsWith;

class ProbeTest : public GatewayFixture {
 protected:
  ProbeTest() { options.tokens = {{"secret", {.is_admin = true}}}; }

  static GrpcClient::Call& StartHealthCall(GrpcClient& client, const std::string& method,
                                           const std::string& service_name) {
    grpc::health::v1::HealthCheckRequest request;
    request.set_service(service_name);
    return client.StartCall("/grpc.health.v1.Health/" + method,
                            GrpcClient::FrameMessage(request.SerializeAsString()));
  }

  static HealthCheckResponse::ServingStatus ReceiveHealth(GrpcClient& client,
                                                          GrpcClient::Call& call) {
    return client.ReceiveMessage<HealthCheckResponse>(call).value().status();
  }
};

TEST_F(ProbeTest, LivenessAndReadinessNeedNoToken) {
  SocketClient client(GetEndpoint());
  service.SetOutcomes({kUnavailable});
  EXPECT_EQ(client.Exchange(FormatGet("/v2/health/live")).status_code, 200);
  EXPECT_EQ(client.Exchange(FormatGet("/v2/health/ready")).status_code, 503);
  EXPECT_EQ(client.Exchange(FormatGet("/v2/health/ready")).status_code, 200);
  GrpcClient grpc_client(GetEndpoint());
  for (const char* method : {"ServerLive", "ServerReady"}) {
    auto& call = grpc_client.StartCall(method, GrpcClient::FrameMessage(""));
    EXPECT_EQ(grpc_client.ReceiveStatusCode(call), 0) << method;
  }
}

TEST_F(ProbeTest, HeadReturnsTheHeaderOfGetAndNoBody) {
  for (const std::string field : {"", "Authorization: Bearer secret\r\n"}) {
    for (const char* path : {"/", "/v2/health/ready", "/v1/status", "/v1/score", "/unknown"}) {
      const std::string request = FormatGet(path, field + "Connection: close\r\n");
      SocketClient client(GetEndpoint());
      client.Send("HEAD" + request.substr(3));
      std::string output;
      for (std::string part; !(part = client.ReceiveRaw()).empty();) output += part;
      EXPECT_EQ(output, SocketClient(GetEndpoint()).Exchange(request).header) << path;
    }
  }
}

TEST_F(ProbeTest, AcceptsAbsoluteTargets) {
  SocketClient client(GetEndpoint());
  for (const char* target : {"http://gateway/v2/health/live", "HTTPS://[::1]:1/v2/health/live?a"}) {
    EXPECT_EQ(client.Exchange(FormatGet(target)).body, "{\"live\":true}\n") << target;
  }
  for (const char* target : {"http://gateway", "http://gateway?a=/metrics"}) {
    EXPECT_THAT(client.Exchange(FormatGet(target)).header, HasSubstr("text/html")) << target;
  }
  EXPECT_EQ(client.Exchange(FormatGet("http://gateway/metrics")).status_code, 401);
}

TEST_F(ProbeTest, OnlyAGatewayWithoutTokensChecksTheHost) {
  const auto get_page = [&](std::string_view host, std::string_view target = "/") {
    return SocketClient(GetEndpoint())
        .Exchange(FormatGet(target, fmt::format("Host: {}\r\n", host)));
  };
  EXPECT_EQ(get_page("example.com").status_code, 200);
  server.reset();
  options.tokens.clear();
  for (const char* host : {"LocalHost", "a.localhost:1", "127.0.0.1:8470", "[::1]", "[::1]:1"}) {
    EXPECT_EQ(get_page(host).status_code, 200) << host;
  }
  for (const char* host :
       {"example.com:1", "localhost.example.com", "127.0.0.1.example.com", "[", ":"}) {
    EXPECT_EQ(get_page(host).status_code, 403) << host;
  }
  EXPECT_THAT(get_page("localhost", "http://example.com/")
                  .ParseBody()["error"]["message"]
                  .get<std::string>(),
              StartsWith("the Host header is \"example.com\""));
}

TEST_F(ProbeTest, GrpcHealthCheckReportsReadinessOrLiveness) {
  GrpcClient client(GetEndpoint());
  const auto check_health = [&](const std::string& service_name) {
    return ReceiveHealth(client, StartHealthCall(client, "Check", service_name));
  };
  service.SetOutcomes({kUnavailable});
  EXPECT_EQ(check_health("liveness"), HealthCheckResponse::SERVING);
  EXPECT_EQ(check_health(""), HealthCheckResponse::NOT_SERVING);
  EXPECT_EQ(check_health(""), HealthCheckResponse::SERVING);
  EXPECT_EQ(client.ReceiveStatusCode(StartHealthCall(client, "Check", "other")),
            static_cast<int>(kNotFound));
}

TEST_F(ProbeTest, GrpcHealthWatchReportsEachChangeAndEndsWithADrain) {
  GrpcClient client(GetEndpoint());
  auto& unknown_call = StartHealthCall(client, "Watch", "other");
  EXPECT_EQ(ReceiveHealth(client, unknown_call), HealthCheckResponse::SERVICE_UNKNOWN);
  service.SetOutcomes({kUnavailable, kUnavailable});
  auto& call = StartHealthCall(client, "Watch", "");
  EXPECT_EQ(ReceiveHealth(client, call), HealthCheckResponse::NOT_SERVING);
  EXPECT_EQ(ReceiveHealth(client, call), HealthCheckResponse::SERVING);
  StartDrain();
  EXPECT_EQ(ReceiveHealth(client, call), HealthCheckResponse::NOT_SERVING);
  EXPECT_EQ(client.ReceiveStatusCode(call), static_cast<int>(kUnavailable));
  EXPECT_EQ(client.ReceiveStatusCode(unknown_call), static_cast<int>(kUnavailable));
}

TEST_F(ProbeTest, AConnectionWithoutATokenHoldsFewWatches) {
  GrpcClient client(GetEndpoint());
  // A refused call frees its memory, so a later one may be accepted.
  int refused_count = 0;
  for (int index = 0; index < 33; ++index) {
    auto& call = StartHealthCall(client, "Watch", "");
    if (client.ReceiveMessage<grpc::health::v1::HealthCheckResponse>(call)) continue;
    EXPECT_EQ(client.ReceiveStatusCode(call), static_cast<int>(kResourceExhausted));
    ++refused_count;
  }
  EXPECT_GT(refused_count, 0);
  EXPECT_LT(refused_count, 33);
}

}  // namespace
}  // namespace neurocut::api
