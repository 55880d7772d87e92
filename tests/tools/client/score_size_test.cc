// `neurocut score` fits its requests to the cost of the rows.
#include <future>

#include "tests/api/fake_service.h"
#include "tests/tools/client/temporary_file.h"
#include "tools/client/score_file.h"

namespace neurocut::tools {
namespace {

using ScoreSizeTest = api::GatewayFixture;

TEST_F(ScoreSizeTest, FirstRequestsAreSmall) {
  constexpr uint32_t kRowCount = 300;
  std::string text = "amount\n";
  for (uint32_t index = 0; index < kRowCount; ++index) text += "1\n";
  const TemporaryFile file(text);
  service.HoldScores();
  BlockingClient client({GetEndpoint()}, {.retry_timeout = 60s});
  std::future<Status> status = std::async(std::launch::async, [&] {
    return ScoreFile(client, FetchModelDescription(client).value(),
                     {.path = file.path(), .on_scores = [](auto, auto) { return OkStatus(); }});
  });
  api::FakeService::ScoreCall call = service.TakeScoreCall();
  EXPECT_LE(api::DecodeRows(call.request.rows).row_count(), 4);
  call.Reply(1);
  while (status.wait_for(1ms) != std::future_status::ready) {
    while (service.CountHeldScores() > 0) service.TakeScoreCall().Reply(1);
  }
  EXPECT_EQ(status.get(), OkStatus());
}

TEST(ChooseRequestRowsTest, FollowsTheLatency) {
  EXPECT_EQ(ChooseRequestRows(4, 0s), 8);
  EXPECT_EQ(ChooseRequestRows(200, 10ms), 250);
  EXPECT_EQ(ChooseRequestRows(200, 1s), 100);
  EXPECT_EQ(ChooseRequestRows(1, 60s), 1);
}

}  // namespace
}  // namespace neurocut::tools
