// Commit tokens between neurocut's own client and the HTTP server.
#include <gmock/gmock.h>

#include <atomic>

#include "runtime/commit_tokens.h"
#include "tests/api/fake_service.h"
#include "tools/client/blocking_client.h"

namespace neurocut::tools {
namespace {

// Decides every check late, and refuses every token but its present one.
class FakeCommitTokens final : public runtime::CommitTokens {
 public:
  bool HasVersion() const override { return true; }
  std::string GetToken() const override { return fmt::format("7:{}:cluster", epoch_id.load()); }
  std::optional<Status> CheckToken(std::string_view /*token*/) const override {
    return std::nullopt;
  }
  void AwaitCheck(std::string token, std::move_only_function<void(Status)> on_done) override {
    ++check_count;
    on_done(token == GetToken() ? OkStatus() : absl::InvalidArgumentError("lost"));
  }

  std::atomic<int> epoch_id = 1;
  std::atomic<int> check_count = 0;
};

using CommitTokenTest = api::GatewayFixture;

TEST_F(CommitTokenTest, ClientReturnsItsTokenAndIsRefusedByAnotherHistory) {
  FakeCommitTokens tokens;
  api::HttpServerOptions token_options = options;
  token_options.commit_tokens = &tokens;
  const auto token_server = api::HttpServer::Start(token_options, service).value();
  BlockingClient client({{.url = {.address = token_server->address()}}});
  const std::string body = R"({"transactions":[{"amount":1}]})";
  ASSERT_TRUE(client.Post("/v1/score", body).ok());

  constexpr int kPipelinedCount = 5;
  for (int index = 0; index < kPipelinedCount; ++index) client.EnqueuePost("/v1/score", body);
  for (int index = 0; index < kPipelinedCount; ++index) ASSERT_TRUE(client.AwaitResponse().ok());
  EXPECT_EQ(tokens.check_count, kPipelinedCount);

  tokens.epoch_id = 2;
  EXPECT_THAT(GetMessage(client.Post("/v1/score", body).status()), testing::HasSubstr("lost"));
  EXPECT_TRUE(client.Get("/v1/status").ok());
}

}  // namespace
}  // namespace neurocut::tools
