#include "tests/api/fake_service.h"
#include "tests/tools/client/temporary_file.h"
#include "tools/file_scoring/score_file.h"

namespace neurocut::tools {
namespace {

using enum StatusCode;

// The fake service gives row i the logit i / 1024.
std::string FormatRows(int row_count) {
  std::string text;
  for (int index = 0; index < row_count; ++index) {
    text +=
        fmt::format(R"({{"indices":[{}],"values":[1],"y":{}}}{})", index * 1024, index % 2, "\n");
  }
  return text;
}

class FileCommandsTest : public api::GatewayFixture {
 protected:
  FileCommandsTest() { options.settings.features.reset(); }

  Status Score(std::string_view content) {
    const TemporaryFile file(content);
    BlockingClient client({GetEndpoint()}, {.retry_timeout = 60s});
    return ScoreFile(client, FetchModelDescription(client).value(),
                     {.path = file.path(), .on_scores = [&](std::span<const float> part, uint64_t) {
                        scores.insert(scores.end(), part.begin(), part.end());
                        return OkStatus();
                      }});
  }

  std::vector<float> scores;
};

TEST_F(FileCommandsTest, ScoresKeepRowOrderAcrossRetriesUpToAnInvalidRow) {
  service.SetOutcomes({kOk, kResourceExhausted, kOk, kResourceExhausted});
  EXPECT_THAT(Score(FormatRows(1000) + "{"), api::IsError(kInvalidArgument, "line 1001"));
  ASSERT_EQ(scores.size(), 1000);
  for (int index = 0; index < 1000; ++index)
    ASSERT_EQ(scores[index], model::ComputeScore(index / 1024.0F));
}

}  // namespace
}  // namespace neurocut::tools
