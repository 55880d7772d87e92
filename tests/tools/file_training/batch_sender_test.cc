#include "tests/tools/file_training/train_fixture.h"
#include "tools/file_training/source_history.h"

namespace neurocut::tools {
namespace {

using enum StatusCode;

class BatchSenderTest : public TrainFixture {
 protected:
  BatchSenderTest() : TrainFixture(replication::LearnedRowLimits()) {}

  const Events events = MakeEvents(101);
};

TEST_F(BatchSenderTest, SummaryHasThePredictionsOfTheAppliedRows) {
  const std::string path = WriteFile("a.csv", events);
  const TrainSummary first = TrainPaths({path}).value();
  EXPECT_EQ(first.applied_row_count, 101);
  EXPECT_EQ(first.second_half_index, 50);
  EXPECT_EQ(first.predictions.at(95).logit, events[95].logit);
  EXPECT_EQ(first.predictions.at(95).label, events[95].label);
  const TrainSummary second = TrainPaths({path}, {.batch_rows = 64}).value();
  EXPECT_EQ(second.skipped_row_count, 101);
  EXPECT_EQ(second.producer_id, first.producer_id);
  ExpectOnlyLearned(events);
}

TEST_F(BatchSenderTest, InterruptedRunResumesWithAnotherBatchSize) {
  KillNextRun(2);
  EXPECT_THAT(Train("a.csv", events, {.batch_rows = 3, .max_rows_in_flight = 9}),
              api::IsError(kPermissionDenied, "lines 8 to 10"));
  EXPECT_EQ(TrainPaths({WriteFile("a.csv", events)}).value().skipped_row_count, 6);
  ExpectOnlyLearned(events);
}

TEST_F(BatchSenderTest, RunThatLosesTheFirstBatchSendsTheRest) {
  for (const uint32_t other_batch_rows : {3, 7}) {
    service.RollBack(0);
    bool has_other_run = false;
    const auto start_other_run = [&](const TrainSummary&) {
      if (std::exchange(has_other_run, true)) return;
      KillNextRun(1);
      EXPECT_FALSE(Train("a.csv", events, {.batch_rows = other_batch_rows}).ok());
    };
    const TrainSummary summary =
        TrainPaths({WriteFile("a.csv", events)}, {.batch_rows = 7, .on_progress = start_other_run})
            .value();
    EXPECT_EQ(summary.skipped_row_count, other_batch_rows);
    ExpectOnlyLearned(events);
  }
}

TEST_F(BatchSenderTest, ResendsRefusedAndUnacknowledgedBatches) {
  service.SetOutcomes({kDeadlineExceeded, kOk, kOk, kResourceExhausted, kOk, kUnavailable});
  const TrainSummary summary =
      TrainPaths({WriteFile("a.csv", events)}, {.max_rows_in_flight = 40}).value();
  // Only the batch whose acknowledgement was lost comes back as a duplicate.
  EXPECT_EQ(summary.skipped_row_count, 10);
  EXPECT_EQ(summary.applied_row_count, 91);
  ExpectOnlyLearned(events);
}

TEST_F(BatchSenderTest, BatchOverALimitIsTheOnlyOneLeftOutAndItsLinesAreListed) {
  service.SetOutcomes({kOk, kOk, kOutOfRange});
  EXPECT_THAT(Train("a.csv", events, {.max_rows_in_flight = 10}),
              api::IsError(kOutOfRange, "are applied except lines 22 to 31."));
  ASSERT_EQ(Train("rest.csv", Slice(events, 20, 30), {.statements = {"new"}}), OkStatus());
  GetRefusal("a.csv", events);
  ExpectOnlyLearned(events);
}

TEST_F(BatchSenderTest, SkippedRowsOpenNoGaps) {
  const Events rows = MakeEvents(2 * replication::kMaxRangesPerProducer + 20);
  Events alternate_rows;
  for (size_t index = 0; index < rows.size(); index += 2) alternate_rows.push_back(rows[index]);
  ASSERT_EQ(Train("a.csv", alternate_rows, {.id_column = "id", .batch_rows = 1000}), OkStatus());
  const TrainSummary summary = TrainPaths({WriteFile("b.csv", rows)}, {.batch_rows = 100}).value();
  service.GetProducer(summary.producer_id, [&](StatusOr<runtime::ProducerReply> reply) {
    ASSERT_EQ(reply->ranges.size(), 1);
    EXPECT_EQ(reply->ranges[0].last(), rows.size() - 1);
  });
  ExpectOnlyLearned(rows);
}

TEST_F(BatchSenderTest, InvalidFileAppliesNothingOfAnyFile) {
  const std::string valid_path = WriteFile("a.csv", events);
  EXPECT_THAT(TrainPaths({valid_path, WriteText("b.csv", "y,customer\n1,1\n2,1\n")}).status(),
              api::IsError(kInvalidArgument, "b.csv, line 3"));
  EXPECT_THAT(TrainPaths({valid_path, WriteText("b.csv", "y,customer\n1,1\n0,1")}).status(),
              api::IsError(kInvalidArgument, "ends in an unquoted value"));
  EXPECT_THAT(
      TrainPaths({WriteText("b.csv", "y,customer\nok,1\n")}, {.table = {.positive_value = "fraud"}})
          .status(),
      api::IsError(kInvalidArgument, "no row has the label"));
  EXPECT_THAT(TrainPaths({WriteText("b.jsonl", R"({"y":1})")}).status(),
              api::IsError(kInvalidArgument, "none of the model's fields"));
  EXPECT_EQ(service.GetVersion(), 0);
}

// With other values, a file that a cluster has learned would count as another one.
TEST_F(BatchSenderTest, StoredHashesAreStable) {
  wire::Batch sent;
  service.SetInterceptor([&](const wire::Batch& batch, bool& /*is_held*/) {
    sent = batch;
    return OkStatus();
  });
  for (const auto& [name, text] : std::map<std::string, std::string>{
           {"a.csv", "y,customer,amount,time,id\n1,c1,12.5,2024-04-01 02:00:00+02,t1\n"},
           {"a.jsonl", R"({"y":1,"customer":"c1","amount":12.50,"time":1711929600,"id":"t1"})"}}) {
    service.RollBack(0);
    ASSERT_TRUE(
        TrainPaths({WriteText(name, text)}, {.id_column = "id", .time_column = "time"}).ok());
    EXPECT_EQ(sent.file_rows().id_keys(0), 13849190055704970044U);
    EXPECT_EQ(sent.file_rows().content_keys(0), 13919152262875365611U);
    EXPECT_EQ(sent.producer_id(),
              name == "a.csv" ? "file-c2086c3366241a87-0" : "file-62ba652c19b78beb-0");
  }
  EXPECT_THAT(ListSendOrder({.is_shuffled = 1, .row_count = 6}),
              testing::ElementsAre(1, 4, 0, 5, 2, 3));
}

}  // namespace
}  // namespace neurocut::tools
