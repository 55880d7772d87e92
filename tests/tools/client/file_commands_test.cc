#include "tests/api/fake_service.h"
#include "tests/tools/client/temporary_file.h"
#include "tools/file_scoring/score_file.h"
#include "tools/file_training/train_file.h"

namespace neurocut::tools {
namespace {

using enum StatusCode;

constexpr int kRowCount = 1010;

// The fake service gives row i the logit i / 1024.
std::string FormatRows(int row_count, std::string_view line_end = "\n") {
  std::string text;
  for (int index = 0; index < row_count; ++index) {
    text += fmt::format(R"({{"indices":[{}],"values":[1],"y":{}}}{})", index * 1024, index % 2,
                        line_end);
  }
  return text;
}

class FileCommandsTest : public api::GatewayFixture {
 protected:
  FileCommandsTest() { options.settings.features.reset(); }

  StatusOr<TrainSummary> Train(std::string_view content, TrainFileOptions train = {}) {
    const TemporaryFile file(content);
    train.path = file.path();
    train.table.label_column = "y";
    BlockingClient client({GetEndpoint()}, {.retry_timeout = 60s});
    return TrainFile(client, FetchModelDescription(client).value(), train);
  }

  Status Score(std::string_view content) {
    const TemporaryFile file(content);
    BlockingClient client({GetEndpoint()}, {.retry_timeout = 60s});
    return ScoreFile(client, FetchModelDescription(client).value(),
                     {.path = file.path(), .on_scores = [&](std::span<const float> part, uint64_t) {
                        scores.insert(scores.end(), part.begin(), part.end());
                        return OkStatus();
                      }});
  }

  void ExpectEachRowAppliedOnce() {
    std::vector<float> logits = service.GetAppliedLogits();
    std::ranges::sort(logits);
    ASSERT_EQ(logits.size(), kRowCount);
    for (int index = 0; index < kRowCount; ++index) ASSERT_EQ(logits[index], index / 1024.0F);
  }

  std::vector<float> scores;
};

TEST_F(FileCommandsTest, SecondRunSkipsEveryRow) {
  const TrainSummary first = Train(FormatRows(kRowCount)).value();
  EXPECT_EQ(first.applied_row_count, kRowCount);
  EXPECT_EQ(first.second_half_index, kRowCount / 2);
  EXPECT_EQ(first.predictions.at(1005).logit, 1005 / 1024.0F);
  EXPECT_TRUE(first.predictions.at(1005).label);

  const TrainSummary second = Train(FormatRows(kRowCount, " \r\n\n"), {.batch_rows = 64}).value();
  EXPECT_EQ(second.skipped_row_count, kRowCount);
  ExpectEachRowAppliedOnce();
}

TEST_F(FileCommandsTest, InterruptedRunResumesWithAnotherBatchSize) {
  service.SetOutcomes({kOk, kOk, kPermissionDenied});
  EXPECT_THAT(Train(FormatRows(kRowCount), {.batch_rows = 30, .max_rows_in_flight = 90}).status(),
              api::IsError(kPermissionDenied, "lines 61 to 90"));
  EXPECT_GE(Train(FormatRows(kRowCount)).value().skipped_row_count, 60);
  ExpectEachRowAppliedOnce();
}

TEST_F(FileCommandsTest, ConcurrentFirstRunsAgreeOnOneBatchSize) {
  // The other run applies its first batch after this run has found no applied batch.
  bool has_other_run = false;
  const auto start_other_run = [&](const TrainSummary&) {
    if (std::exchange(has_other_run, true)) return;
    service.SetOutcomes({kOk, kPermissionDenied});
    EXPECT_FALSE(Train(FormatRows(kRowCount), {.batch_rows = 30, .max_rows_in_flight = 30}).ok());
  };
  const TrainSummary summary =
      Train(FormatRows(kRowCount), {.batch_rows = 70, .on_progress = start_other_run}).value();
  EXPECT_EQ(summary.skipped_row_count, 30);
  ExpectEachRowAppliedOnce();
}

TEST_F(FileCommandsTest, ResendsRefusedAndUnacknowledgedBatches) {
  service.SetOutcomes({kDeadlineExceeded, kOk, kResourceExhausted, kOk, kUnavailable});
  const TrainSummary summary = Train(FormatRows(kRowCount), {.max_rows_in_flight = 400}).value();
  // Only the batch whose acknowledgement was lost comes back as a duplicate.
  EXPECT_EQ(summary.skipped_row_count, 100);
  EXPECT_EQ(summary.applied_row_count, kRowCount - 100);
  ExpectEachRowAppliedOnce();
}

TEST_F(FileCommandsTest, ChosenProducerIdDetectsOtherContent) {
  const TrainFileOptions train = {.producer_id = "day 1/\xc3\xa9"};
  ASSERT_TRUE(Train(FormatRows(10), train).ok());
  EXPECT_EQ(Train(FormatRows(10), train).value().skipped_row_count, 10);
  EXPECT_EQ(Train(FormatRows(9), train).status().code(), kAlreadyExists);
}

TEST_F(FileCommandsTest, InterruptedRunWithAProducerIdIsCompletedAfterRowsWereAppended) {
  service.SetOutcomes({kOk, kPermissionDenied});
  EXPECT_FALSE(Train(FormatRows(900), {.producer_id = "monday", .max_rows_in_flight = 100}).ok());
  EXPECT_EQ(Train(FormatRows(kRowCount), {.producer_id = "monday"}).value().skipped_row_count, 100);
  ExpectEachRowAppliedOnce();
}

TEST_F(FileCommandsTest, BatchOverALimitIsTheOnlyOneLeftOutAndItsLinesAreListed) {
  service.SetOutcomes({kOk, kOk, kOutOfRange});
  EXPECT_THAT(Train(FormatRows(kRowCount), {.max_rows_in_flight = 100}).status(),
              api::IsError(kOutOfRange, "All rows are applied except lines 201 to 300."));
  const std::string rows = FormatRows(300).substr(FormatRows(200).size());
  ASSERT_TRUE(Train(rows, {.producer_id = "remainder"}).ok());
  ExpectEachRowAppliedOnce();
}

TEST_F(FileCommandsTest, RollbackDuringARunFailsIt) {
  const Version initial_version = service.GetVersion();
  const auto roll_back = [&](const TrainSummary& summary) {
    if (summary.applied_row_count == 200) service.RollBack(initial_version);
  };
  EXPECT_THAT(
      Train(FormatRows(kRowCount), {.max_rows_in_flight = 100, .on_progress = roll_back}).status(),
      api::IsError(kAlreadyExists, "a rollback may have undone some of lines 1 to 1010"));
}

TEST_F(FileCommandsTest, InvalidFileAppliesNothing) {
  EXPECT_THAT(Train(FormatRows(kRowCount) + R"({"y":2})").status(),
              api::IsError(kInvalidArgument, "line 1011"));
  EXPECT_THAT(Train(FormatRows(1), {.table = {.positive_value = "fraud"}}).status(),
              api::IsError(kInvalidArgument, "no row has the label"));
  EXPECT_THAT(Train(R"({"y":1})").status(),
              api::IsError(kInvalidArgument, "none of the model's fields"));
  EXPECT_TRUE(service.GetAppliedLogits().empty());
}

TEST_F(FileCommandsTest, ScoresKeepRowOrderAcrossRetriesUpToAnInvalidRow) {
  service.SetOutcomes({kOk, kResourceExhausted, kOk, kResourceExhausted});
  EXPECT_THAT(Score(FormatRows(1000) + "{"), api::IsError(kInvalidArgument, "line 1001"));
  ASSERT_EQ(scores.size(), 1000);
  for (int index = 0; index < 1000; ++index)
    ASSERT_EQ(scores[index], model::ComputeScore(index / 1024.0F));
}

TEST(ChooseStepRowsTest, GrowsWithTheFile) {
  EXPECT_EQ(ChooseStepRows(15'000), 100);
  EXPECT_EQ(ChooseStepRows(2'000'000), 700);
  EXPECT_EQ(ChooseStepRows(200'000'000), 7000);
}

}  // namespace
}  // namespace neurocut::tools
