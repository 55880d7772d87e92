// No name, prefix or earlier run replaces the proof that a row is new.
#include "tests/tools/file_training/train_fixture.h"

namespace neurocut::tools {
namespace {

using enum StatusCode;
using testing::HasSubstr;

class SourceProofTest : public TrainFixture {
 protected:
  const TrainOptions with_times = {.time_column = "time"};
  const Events events = MakeEvents(100);
};

TEST_F(SourceProofTest, RowsThatMoveToAnotherFileOfTheCommandAreRefused) {
  const auto train_files = [&](size_t history_end, size_t today_end, TrainOptions options) {
    return TrainPaths({WriteFile("history.csv", Slice(events, 0, history_end)),
                       WriteFile("today.csv", Slice(events, history_end, today_end))},
                      std::move(options))
        .status();
  };
  ASSERT_EQ(train_files(30, 60, with_times), OkStatus());
  EXPECT_THAT(train_files(60, 100, {}), api::IsError(kAlreadyExists, "lines 32 to 61 of"));
  const std::string statement = fmt::format("learned-until={}", events[59].time);
  ASSERT_EQ(train_files(60, 100, {.statements = {statement}}), OkStatus());
  ExpectOnlyLearned(events);
}

TEST_F(SourceProofTest, StatementCoversItsOwnRowsInLaterFilesUntilARollback) {
  ASSERT_EQ(Train("a.csv", Slice(events, 0, 50)), OkStatus());
  const uint64_t version = service.GetVersion();
  const std::string statement = fmt::format("learned-until={}", events[49].time);
  ASSERT_EQ(Train("b.csv", Slice(events, 20, 60),
                  {.id_column = "id", .time_column = "time", .statements = {statement}}),
            OkStatus());
  EXPECT_THAT(GetRefusal("c.csv", Slice(events, 19, 70)), HasSubstr("line 2 cannot be proven"));
  Events rows = Slice(events, 30, 70);
  rows[1].label = !rows[1].label;
  EXPECT_THAT(GetRefusal("c.csv", rows), HasSubstr("line 3 cannot be proven"));
  ASSERT_EQ(Train("c.csv", Slice(events, 30, 70)), OkStatus());
  ExpectOnlyLearned(Slice(events, 0, 70));
  service.RollBack(version - 1);
  EXPECT_THAT(GetRefusal("d.csv", Slice(events, 35, 70)), HasSubstr("cannot be proven"));
}

TEST_F(SourceProofTest, NewSendsALateEventButNoRowOfAnEarlierStatement) {
  Events learned = Slice(events, 0, 50);
  learned.erase(learned.begin() + 40);
  ASSERT_EQ(Train("a.csv", learned), OkStatus());
  std::ranges::copy(Slice(events, 50, 60), std::back_inserter(learned));
  const std::string statement = fmt::format("learned-until={}", events[49].time);
  ASSERT_EQ(Train("b.csv", Slice(learned, 20, 59),
                  {.id_column = "id", .time_column = "time", .statements = {statement}}),
            OkStatus());
  EXPECT_THAT(GetRefusal("c.csv", Slice(events, 30, 100)), HasSubstr("line 12 cannot be proven"));
  ASSERT_EQ(Train("c.csv", Slice(events, 30, 100), {.statements = {"new"}}), OkStatus());
  ExpectOnlyLearned(events);
}

TEST_F(SourceProofTest, CorrectionWithoutIdsIsRefused) {
  ASSERT_EQ(Train("a.csv", Slice(events, 0, 30)), OkStatus());
  const std::string false_statement = fmt::format("learned-until={}", events[49].time);
  ASSERT_EQ(Train("b.csv", Slice(events, 20, 60),
                  {.id_column = "id", .time_column = "time", .statements = {false_statement}}),
            OkStatus());
  for (const std::string& statement :
       {fmt::format("learned-until={}", events[29].time), std::string("learned-rows=5")}) {
    EXPECT_THAT(
        Train("c.csv", Slice(events, 25, 40), {.omits_id_column = true, .statements = {statement}}),
        api::IsError(kAlreadyExists, "may correct an earlier learned-until"));
  }
  EXPECT_THAT(
      Train("c.csv", Slice(events, 25, 40),
            {.omits_id_column = true, .omits_time_column = true, .statements = {"learned-rows=5"}}),
      api::IsError(kAlreadyExists, "may correct an earlier learned-until"));
}

TEST_F(SourceProofTest, CorrectionCancelsTheRowsOfAnEarlierStatement) {
  ASSERT_EQ(Train("a.csv", Slice(events, 0, 30)), OkStatus());
  const std::string false_statement = fmt::format("learned-until={}", events[49].time);
  ASSERT_EQ(Train("b.csv", Slice(events, 20, 60),
                  {.id_column = "id", .time_column = "time", .statements = {false_statement}}),
            OkStatus());
  const uint64_t version = service.GetVersion();
  for (const std::string& statement :
       {fmt::format("learned-until={}", events[29].time), std::string("learned-rows=5")}) {
    ASSERT_EQ(Train("c.csv", Slice(events, 25, 40), {.statements = {statement}}), OkStatus());
    EXPECT_THAT(GetRefusal("d.csv", Slice(events, 40, 100)), HasSubstr("lines 2 to 11 cannot"));
    ASSERT_EQ(Train("d.csv", Slice(events, 40, 100), {.statements = {"new"}}), OkStatus());
    ExpectOnlyLearned(events);
    service.RollBack(version);
  }
}

TEST_F(SourceProofTest, CorrectionForTheSameFileIsRefusedUntilItsRowsAreLearned) {
  ASSERT_EQ(Train("a.csv", Slice(events, 0, 30)), OkStatus());
  const auto make_options = [this](size_t last_index) {
    return TrainOptions{.id_column = "id",
                        .time_column = "time",
                        .statements = {fmt::format("learned-until={}", events[last_index].time)}};
  };
  ASSERT_EQ(Train("b.csv", Slice(events, 20, 100), make_options(49)), OkStatus());
  EXPECT_THAT(Train("b.csv", Slice(events, 20, 100), make_options(29)),
              api::IsError(kAlreadyExists, "calls lines 12 to 31 new"));
  ASSERT_EQ(Train("c.csv", Slice(events, 30, 50), make_options(29)), OkStatus());
  ASSERT_EQ(Train("b.csv", Slice(events, 20, 100), make_options(29)), OkStatus());
  ExpectOnlyLearned(events);
}

TEST_F(SourceProofTest, KnownIssueCorrectionForTheSameFileWithoutIdsIsIgnored) {
  ASSERT_EQ(Train("a.csv", Slice(events, 0, 30)), OkStatus());
  const std::string path = WriteFile("b.csv", Slice(events, 20, 100));
  ASSERT_EQ(TrainPaths({path}, {.statements = {"learned-rows=30"}}).value().applied_row_count, 50);
  EXPECT_EQ(TrainPaths({path}, {.statements = {"learned-rows=10"}}).value().applied_row_count, 0);
}

TEST_F(SourceProofTest, KnownIssueCorrectedTimeWithoutIdsIsIgnored) {
  ASSERT_EQ(Train("a.csv", Slice(events, 0, 30)), OkStatus());
  const std::string path = WriteFile("b.csv", Slice(events, 20, 100));
  const auto count_applied_rows = [&](size_t last_index) {
    const std::string statement = fmt::format("learned-until={}", events[last_index].time);
    const TrainOptions options = {.time_column = "time", .statements = {statement}};
    return TrainPaths({path}, options).value().applied_row_count;
  };
  ASSERT_EQ(count_applied_rows(49), 50);
  EXPECT_EQ(count_applied_rows(29), 0);  // The model lacks 20 rows.
}

TEST_F(SourceProofTest, RepeatedStatementKeepsItsRows) {
  ASSERT_EQ(Train("a.csv", Slice(events, 0, 50)), OkStatus());
  const std::string statement = fmt::format("learned-until={}", events[49].time);
  for (const size_t end : {60, 70}) {
    ASSERT_EQ(Train("b.csv", Slice(events, 20, end),
                    {.id_column = "id", .time_column = "time", .statements = {statement}}),
              OkStatus());
  }
  ASSERT_EQ(Train("c.csv", Slice(events, 30, 100)), OkStatus());
  ExpectOnlyLearned(events);
}

TEST_F(SourceProofTest, ResumedStatementCoversAllItsRows) {
  ASSERT_EQ(Train("a.csv", Slice(events, 0, 80)), OkStatus());
  const uint64_t version = service.GetVersion();
  const TrainOptions options = {.id_column = "id",
                                .time_column = "time",
                                .statements = {fmt::format("learned-until={}", events[79].time)},
                                .batch_rows = 1,
                                .max_rows_in_flight = 1};
  for (const size_t batch_count : {1, 4, 8}) {
    KillNextRun(batch_count);
    ASSERT_FALSE(Train("b.csv", Slice(events, 2, 90), options).ok());
    ASSERT_EQ(Train("b.csv", Slice(events, 2, 90), options), OkStatus());
    EXPECT_THAT(GetRefusal("c.csv", Slice(events, 1, 100)), HasSubstr("line 2 cannot be proven"));
    ASSERT_EQ(Train("c.csv", Slice(events, 3, 100)), OkStatus()) << batch_count;
    ExpectOnlyLearned(events);
    service.RollBack(version);
  }
}

TEST_F(SourceProofTest, RefusalNamesTheUnprovenRowsOfEveryFile) {
  ASSERT_EQ(Train("a.csv", Slice(events, 0, 50), with_times), OkStatus());
  const Status status = TrainPaths({WriteFile("b.csv", Slice(events, 49, 60)),
                                    WriteFile("c.csv", Slice(events, 10, 30))})
                            .status();
  EXPECT_THAT(status, api::IsError(kAlreadyExists, "b.csv and lines 2 to 21 of"));
}

TEST_F(SourceProofTest, StatementBesideFewNewRowsCoversWholeIntervals) {
  // The second minute begins with events[59].
  ASSERT_EQ(Train("a.csv", Slice(events, 0, 90)), OkStatus());
  const std::string statement = fmt::format("learned-until={}", events[89].time);
  ASSERT_EQ(Train("b.csv", Slice(events, 1, 91),
                  {.id_column = "id", .time_column = "time", .statements = {statement}}),
            OkStatus());
  Events rows = Slice(events, 59, 100);
  rows[5].id = "late";
  EXPECT_THAT(GetRefusal("c.csv", rows), HasSubstr("lines 2 to 32 cannot be proven"));
  ASSERT_EQ(Train("c.csv", Slice(events, 59, 100)), OkStatus());
  ExpectOnlyLearned(events);
}

// 622ba7d2 sends the files in the given order, like --keep-order.
TEST_F(SourceProofTest, SortedRunResumesACommandThatSentItsFilesAsGiven) {
  const std::vector paths = {WriteFile("new.csv", Slice(events, 50, 100)),
                             WriteFile("old.csv", Slice(events, 0, 50))};
  TrainOptions options = with_times;
  options.table.row_order = RowOrder::kFile;
  KillNextRun(2);
  ASSERT_EQ(TrainPaths(paths, options).status().code(), kPermissionDenied);
  options.table.row_order = RowOrder::kFileUnlessGrouped;
  KillNextRun(2);
  ASSERT_EQ(TrainPaths(paths, options).status().code(), kPermissionDenied);
  ASSERT_EQ(TrainPaths(paths, options).status(), OkStatus());
  ExpectOnlyLearned(events);
}

TEST_F(SourceProofTest, AppendedRowsAreComparedWithOlderSources) {
  ASSERT_EQ(Train("recent.csv", Slice(events, 60, 100), with_times), OkStatus());
  ASSERT_EQ(Train("backfill.csv", Slice(events, 0, 30), {.statements = {"new"}}), OkStatus());
  EXPECT_THAT(GetRefusal("backfill.csv", events), HasSubstr("lines 32 to 101 cannot be proven"));
}

TEST_F(SourceProofTest, AppendedRowsAreComparedWithAnotherFileThatHasTheSameFirstRow) {
  ASSERT_EQ(Train("a.csv", Slice(events, 0, 30)), OkStatus());
  Events rows = Slice(events, 30, 100);
  rows.insert(rows.begin(), events.front());
  ASSERT_EQ(Train("b.csv", rows, {.statements = {"learned-rows=1"}}), OkStatus());
  rows.push_back(events[5]);
  EXPECT_THAT(GetRefusal("b.csv", rows), HasSubstr("line 73 cannot be proven new"));
}

TEST_F(SourceProofTest, FileGrowsWithinTheSecondOfItsOwnLastRow) {
  ASSERT_EQ(Train("a.csv", events, with_times), OkStatus());
  Events rows = MakeEvents(20);
  ASSERT_EQ(Train("b.csv", rows), OkStatus());
  std::ranges::copy(MakeEvents(20, /*time_step=*/0), std::back_inserter(rows));
  EXPECT_EQ(TrainPaths({WriteFile("b.csv", rows)}).value().applied_row_count, 20);
}

TEST_F(SourceProofTest, InterruptedCommandProvesNothingAboutThePrefixOfARenamedFile) {
  ASSERT_EQ(Train("b.csv", Slice(events, 40, 70)), OkStatus());
  const std::string first_path = WriteFile("a.csv", Slice(events, 0, 40));
  KillNextRun(2);
  ASSERT_EQ(
      TrainPaths({first_path, WriteFile("b.csv", Slice(events, 40, 100))}, {.statements = {"new"}})
          .status()
          .code(),
      kPermissionDenied);
  EXPECT_THAT(TrainPaths({first_path, WriteFile("c.csv", Slice(events, 40, 100))}).status(),
              api::IsError(kAlreadyExists, "cannot be proven new"));
  ASSERT_EQ(TrainPaths({first_path, WriteFile("b.csv", Slice(events, 40, 100))}).status(),
            OkStatus());
  ExpectOnlyLearned(events);
}

TEST_F(SourceProofTest, FilesWithoutColumnsAreRefusedIfTheyShareARow) {
  const std::vector paths = {WriteFile("a.csv", Slice(events, 0, 60)),
                             WriteFile("b.jsonl", Slice(events, 58, 100))};
  EXPECT_THAT(GetMessage(TrainPaths(paths).status()),
              testing::ContainsRegex("^lines 2 to 3 of .*b.jsonl: .*--assume disjoint-files"));
  ExpectOnlyLearned({});
  EXPECT_EQ(TrainPaths(paths, {.statements = {"disjoint-files"}}).value().applied_row_count, 102);
}

TEST_F(SourceProofTest, CommandOfManyFilesIsNotRefusedByItsOwnExpiredIds) {
  ASSERT_EQ(Train("a.csv", events, {.id_column = "id", .time_column = "time"}), OkStatus());
  const Events rows = MakeEvents(900);
  std::vector<Events> parts(30);
  for (size_t index = 0; index < rows.size(); ++index) parts[index % 30].push_back(rows[index]);
  std::vector<std::string> paths;
  paths.reserve(parts.size());
  for (const Events& part : parts) paths.push_back(WriteFile(fmt::to_string(paths.size()), part));
  EXPECT_EQ(TrainPaths(paths).value().applied_row_count, 900);
}

TEST_F(SourceProofTest, ColumnsOutlastARollbackOfTheirDeclaration) {
  const std::string path = WriteText("a.csv", "y,customer,time,id,w\n0,1,1711929600,a,2\n");
  ASSERT_TRUE(
      TrainPaths({path},
                 {.table = {.weight_column = "w"}, .id_column = "id", .time_column = "time"})
          .ok());
  service.RollBack(0);
  service.ReloadTable();
  EXPECT_EQ(TrainPaths({path}).value().applied_weight, 2);
  EXPECT_THAT(notes, HasSubstr(R"(Using --id-column "id")"));
  EXPECT_THAT(notes, HasSubstr(R"(Using --time-column "time")"));
}

TEST_F(SourceProofTest, EqualIdOfAnotherColumnIsAnotherEventUnlessTheTimedRowIsEqual) {
  const auto train_text = [&](const std::string& id_column, std::string_view rows) {
    const std::string text = fmt::format("y,customer,time,{}\n{}", id_column, rows);
    return TrainPaths({WriteText(id_column + ".csv", text)},
                      {.id_column = id_column, .time_column = "time"});
  };
  ASSERT_TRUE(train_text("payment", "0,1,1711929600,1\n0,2,1711929601,2\n").ok());
  EXPECT_EQ(train_text("order", "0,3,1711929602,1\n").value().applied_row_count, 1);
  const TrainSummary summary =
      train_text("renamed", "0,2,1711929601,2\n0,4,1711929603,3\n").value();
  EXPECT_EQ(summary.applied_row_count, 1);
  EXPECT_EQ(summary.skipped_row_count, 1);
}

TEST_F(SourceProofTest, FilesOfOneCommandHaveOneNegativeLabel) {
  const std::vector paths = {WriteText("a.csv", "y,customer\nlegit,1\nfraud,2\n"),
                             WriteText("b.csv", "y,customer\npending,3\n")};
  EXPECT_THAT(TrainPaths(paths, {.table = {.positive_value = "fraud"}}).status(),
              api::IsError(kInvalidArgument, R"(nor "legit", the label of an earlier file)"));
  ExpectOnlyLearned({});
  const std::string third_path = WriteText("c.csv", "y,customer\nLEGIT,3\n");
  EXPECT_TRUE(TrainPaths({paths[0], third_path}, {.table = {.positive_value = "fraud"}}).ok());
}

}  // namespace
}  // namespace neurocut::tools
