// `neurocut score` fits its requests to the cost of the rows.
#include <future>

#include "tests/api/fake_service.h"
#include "tests/tools/client/temporary_file.h"
#include "tools/file_scoring/score_file.h"

namespace neurocut::tools {
namespace {

class ScoreSizeTest : public api::GatewayFixture {
 protected:
  // Scores 2,600 rows, and refuses each request that has over `max_costly_count` of the last 600.
  // Returns the number of requests.
  size_t ScoreRows(size_t max_costly_count) {
    std::string text = "amount,customer\n";
    for (int index = 0; index < 2600; ++index) text += index < 2000 ? ",\n" : "1,\n";
    const TemporaryFile file(text);
    service.HoldScores();
    BlockingClient client({GetEndpoint()}, {.retry_timeout = 20s});
    std::vector<float> scores;
    const auto add_scores = [&](std::span<const float> part, uint64_t) {
      scores.insert(scores.end(), part.begin(), part.end());
      return OkStatus();
    };
    std::future<Status> status = std::async(std::launch::async, [&] {
      return ScoreFile(client, FetchModelDescription(client).value(),
                       {.path = file.path(), .on_scores = add_scores});
    });
    size_t request_count = 0;
    while (status.wait_for(1ms) != std::future_status::ready) {
      for (; service.CountHeldScores() > 0; ++request_count) {
        api::FakeService::ScoreCall call = service.TakeScoreCall();
        if (api::DecodeRows(call.request.rows).input_count() <= max_costly_count) {
          call.Reply(1);
        } else {
          call.on_reply(absl::UnavailableError("no pass completed within the timeout"));
        }
      }
    }
    EXPECT_EQ(status.get(), OkStatus());
    EXPECT_EQ(scores.size(), 2600);
    EXPECT_EQ(
        std::ranges::find_if(scores, [](float score) { return score != 0.5F; }) - scores.begin(),
        2000);
    return request_count;
  }
};

TEST_F(ScoreSizeTest, RequestsThatKeepFailingAreSplit) { ScoreRows(10); }

TEST_F(ScoreSizeTest, OtherRequestsHaveTheFullSize) { EXPECT_LT(ScoreRows(250), 50); }

}  // namespace
}  // namespace neurocut::tools
