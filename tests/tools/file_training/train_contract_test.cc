// The rules of docs/training-files.md, one case at a time.
#include "tests/tools/file_training/train_fixture.h"

namespace neurocut::tools {
namespace {

using enum StatusCode;
using testing::HasSubstr;

class TrainContractTest : public TrainFixture {
 protected:
  const TrainOptions with_ids = {.id_column = "id"};
  const TrainOptions with_times = {.time_column = "time"};
  const TrainOptions with_both = {.id_column = "id", .time_column = "time"};
  const TrainOptions as_new = {.statements = {"new"}};
  const TrainOptions as_corrected = {.statements = {"corrected"}};
  const Events events = MakeEvents(100);
};

TEST_F(TrainContractTest, IdIsLearnedOnceInAnyOrderFormatAndName) {
  ASSERT_EQ(Train("a.csv", Slice(events, 0, 60), with_ids), OkStatus());
  Events window = Slice(events, 57, 100);
  window.push_back(events[3]);
  window.push_back(events[80]);
  std::ranges::reverse(window);
  ASSERT_EQ(Train("b.jsonl", window, {.source_name = "other"}), OkStatus());
  EXPECT_THAT(notes, HasSubstr(R"(Using --id-column "id")"));
  EXPECT_THAT(notes, HasSubstr("Skipping 1 rows that repeat an earlier row and its id: line 23"));
  ExpectOnlyLearned(events);
}

TEST_F(TrainContractTest, KnownIdWithOtherValuesIsRefusedUnlessCorrected) {
  ASSERT_EQ(Train("a.csv", Slice(events, 0, 60), with_both), OkStatus());
  Events edited = events;
  edited[5].label = !edited[5].label;
  edited[6].customer = 999'999;
  edited[9].time -= 1000;
  edited.push_back(edited[70]);
  edited.back().customer = 999'999;
  for (const TrainOptions& options : {TrainOptions(), as_new}) {
    EXPECT_THAT(GetRefusal("a.csv", edited, options),
                HasSubstr(R"(lines 7 to 8, 11, 102: the id in the column "id" is that of a )"
                          "learned row or an earlier row (line 72)"));
  }
  EXPECT_THAT(GetRefusal("a.csv", edited, as_corrected), testing::StartsWith("line 7: the id"));
  edited[5].label = events[5].label;
  ASSERT_EQ(Train("a.csv", edited, as_corrected), OkStatus());
  ASSERT_EQ(Train("a.csv", edited), OkStatus());
  ExpectOnlyLearned(events);
}

TEST_F(TrainContractTest, LateChargebacksAreNoCorrections) {
  ASSERT_EQ(Train("a.csv", Slice(events, 0, 60), with_both), OkStatus());
  // With the time of the payment, with their own, and within the file.
  for (const auto& [index, delay] : {std::pair(0, 0), std::pair(0, 500), std::pair(60, 500)}) {
    Events rows = Slice(events, 60, 100);
    ASSERT_FALSE(events[index].label);
    rows.push_back(events[index]);
    rows.back().label = true;
    rows.back().time += delay;
    for (const TrainOptions& options : {TrainOptions(), as_corrected}) {
      EXPECT_THAT(GetRefusal("b.csv", rows, options),
                  testing::AllOf(HasSubstr("line 42: 1 from negative to positive"),
                                 testing::Not(HasSubstr("--assume corrected"))));
    }
    const uint64_t version = service.GetVersion();
    notes.clear();
    const TrainSummary summary =
        TrainPaths({WriteFile("b.csv", rows)}, {.statements = {"stale-labels"}}).value();
    EXPECT_EQ(summary.changed_row_count, 1);
    EXPECT_THAT(notes, HasSubstr("does not learn their changed labels: 1 from negative"));
    ExpectOnlyLearned(events);
    service.RollBack(version);
  }
}

TEST_F(TrainContractTest, CorrectedSkipsExactlyTheRowsThatKeepTheirLabels) {
  Events learned = events;
  for (size_t index = 0; index < 20; ++index) learned[index].label = index < 15;
  ASSERT_EQ(Train("a.csv", learned, with_ids), OkStatus());
  Events corrections = Slice(learned, 0, 20);
  for (auto& event : corrections) event.customer = 999'999;
  for (const size_t begin : {0, 14}) {
    Events rows = Slice(corrections, begin, 20);
    rows.front().label = false;
    rows.back().label = true;
    EXPECT_THAT(GetRefusal("b.csv", rows, as_corrected),
                HasSubstr("1 from negative to positive, and 1 from positive to negative"));
  }
  EXPECT_EQ(Train("b.csv", corrections, as_corrected), OkStatus());
  ExpectOnlyLearned(learned);
}

TEST_F(TrainContractTest, CorrectedComparesTheLabelsOfRespelledIds) {
  ASSERT_EQ(Train("a.csv", Slice(events, 0, 20), with_ids), OkStatus());
  // The last two rows repeat earlier lines, and the others learned rows.
  for (const bool changes_field : {false, true}) {
    Events rows = Slice(events, 0, 22);
    rows[20].label = false;
    rows[21].label = true;
    std::ranges::copy(Slice(rows, 20, 22), std::back_inserter(rows));
    for (size_t index = 0; index < rows.size(); ++index) {
      if (index == 20 || index == 21) continue;
      rows[index].id[0] = 'T';
      rows[index].customer += changes_field ? 1000 : 0;
      rows[index].label = !rows[index].label;
    }
    EXPECT_THAT(GetRefusal("b.csv", rows, as_corrected),
                HasSubstr("Labels seem to have changed on lines 2 to 21, 24 to 25"));
  }
  Events corrections = Slice(events, 0, 20);
  for (Event& event : corrections) {
    event.id[0] = 'T';
    event.customer += 1000;
  }
  EXPECT_EQ(Train("b.csv", corrections, as_corrected), OkStatus());
  ExpectOnlyLearned(Slice(events, 0, 20));
}

TEST_F(TrainContractTest, RespelledIdIsNeverTakenForNewWithoutAStatement) {
  Events rows = Slice(events, 0, 3);
  rows[0].id = "007";
  rows[1].id = "0A5C0A5C-0000-4000-8000-00000000000F";
  rows[2].id = "42";
  ASSERT_EQ(Train("a.csv", rows, with_ids), OkStatus());
  rows[0].id = "7";
  rows[1].id = "0a5c0a5c00004000800000000000000f";
  rows[2].id = "42.0";
  EXPECT_THAT(GetRefusal("b.csv", rows, as_new), HasSubstr("lines 2 to 3: the id"));
  // Case-sensitive ids of other events.
  rows = Slice(events, 3, 100);
  rows[0].id = "aB";
  rows[1].id = "Ab";
  EXPECT_THAT(GetRefusal("c.csv", rows), HasSubstr("line 3: the id"));
  ASSERT_EQ(Train("c.csv", rows, as_new), OkStatus());
  ExpectOnlyLearned(events);
}

TEST_F(TrainContractTest, EmptyIdsAndInvalidOrFutureTimesAreRefused) {
  Events rows = events;
  for (const char* id : {"", " ", "NULL", "1.23457E+17"}) {
    rows[7].id = id;
    EXPECT_THAT(GetRefusal("a.csv", rows, with_ids), HasSubstr(R"(line 9: column "id")"));
  }
  rows[7].time = 4'000'000'000;
  EXPECT_THAT(GetRefusal("a.csv", rows, with_times), HasSubstr("is in the future"));
  rows[7].time = 12;
  EXPECT_THAT(GetRefusal("a.csv", rows, with_times), HasSubstr(R"(line 9: column "time")"));
  EXPECT_THAT(GetRefusal("a.csv", events, {.time_column = "date"}),
              HasSubstr(R"(the time column "date" is missing)"));
}

TEST_F(TrainContractTest, InvalidStatementsAreRefused) {
  for (const auto& [statements, message] :
       std::vector<std::pair<std::vector<std::string>, std::string>>{
           {{"old"}, "expected new, corrected"},
           {{"learned-rows=-1"}, "expected new, corrected"},
           {{"learned-rows=101"}, "exceeds the file's 100 rows"},
           {{"new", "learned-rows=1"}, "give only one"},
           {{"learned-until=2024-04-01"}, "requires --time-column"},
           {{"learned-until=2120-01-01"}, "is in the future"}}) {
    EXPECT_THAT(GetRefusal("a.csv", events, {.statements = statements}), HasSubstr(message));
  }
}

TEST_F(TrainContractTest, SameBytesResumeAndOnlyTheSameNameMayGrow) {
  KillNextRun(2);
  ASSERT_EQ(
      Train("a.csv", Slice(events, 0, 50), {.table = {.row_order = RowOrder::kShuffled}}).code(),
      kPermissionDenied);
  ASSERT_EQ(Train("copy.csv", Slice(events, 0, 50), {.batch_rows = 7}), OkStatus());
  ASSERT_EQ(Train("third.csv", Slice(events, 0, 50), as_new), OkStatus());
  EXPECT_THAT(GetRefusal("b.csv", events), HasSubstr("(the first 50 equal a learned file"));
  ASSERT_EQ(Train("moved/copy.csv", Slice(events, 0, 70)), OkStatus());
  ASSERT_EQ(Train("copy.csv", events), OkStatus());
  ASSERT_EQ(Train("copy.csv", Slice(events, 0, 70)), OkStatus());
  EXPECT_THAT(GetRefusal("copy.csv", Slice(events, 0, 80), as_new), HasSubstr("older copy"));
  ExpectOnlyLearned(events);
}

TEST_F(TrainContractTest, FileWithoutIdsOrTimesNeedsAStatement) {
  ASSERT_EQ(Train("a.csv", Slice(events, 0, 30), {.source_name = "first"}), OkStatus());
  EXPECT_THAT(GetRefusal("b.csv", Slice(events, 25, 60), {.source_name = "second"}),
              HasSubstr("lines 2 to 36 cannot be proven new. The model has learned rows of other "
                        "files, and no --id-column or --time-column is declared"));
  ASSERT_EQ(Train("b.csv", Slice(events, 25, 60), {.statements = {"learned-rows=5"}}), OkStatus());
  EXPECT_THAT(GetRefusal("b.csv", Slice(events, 25, 80)), HasSubstr("lines 37 to 56 cannot"));
  ASSERT_EQ(Train("b.csv", Slice(events, 25, 80), as_new), OkStatus());
  ASSERT_EQ(Train("c.csv", Slice(events, 80, 100), as_new), OkStatus());
  ExpectOnlyLearned(events);
}

TEST_F(TrainContractTest, NewEventsMayEqualLearnedOnesInAllButIdOrTime) {
  ASSERT_EQ(Train("a.csv", events, with_both), OkStatus());
  Events recurring = events;
  for (Event& event : recurring) event.id += "-again";
  ASSERT_EQ(Train("a.csv", recurring), OkStatus());
  EXPECT_EQ(service.GetAppliedLogits().size(), 200);
  EXPECT_EQ(service.GetQueriedKeyCount(), 100);
}

TEST_F(TrainContractTest, RowsMustBeAfterTheHorizon) {
  ASSERT_EQ(Train("a.csv", Slice(events, 0, 30), with_times), OkStatus());
  ASSERT_EQ(Train("b.jsonl", Slice(events, 30, 60)), OkStatus());
  EXPECT_THAT(GetRefusal("c.csv", Slice(events, 59, 100)),
              HasSubstr("line 2 cannot be proven new. The model has learned rows up to the time "
                        "2024-04-01T00:01:00"));
  ASSERT_EQ(
      Train("c.csv", Slice(events, 59, 100), {.statements = {"learned-until=2024-04-01 00:01:00"}}),
      OkStatus());
  ExpectOnlyLearned(events);
}

TEST_F(TrainContractTest, ExpiredIdsMoveTheHorizon) {
  ASSERT_EQ(Train("a.csv", events, with_both), OkStatus());
  ASSERT_EQ(Train("b.csv", MakeEvents(400)), OkStatus());
  EXPECT_THAT(GetRefusal("extract.csv", Slice(events, 40, 43)),
              HasSubstr("whose ids are absent or have expired"));
  EXPECT_EQ(Train("a.csv", events), OkStatus());
  EXPECT_EQ(Train("c.csv", MakeEvents(10)), OkStatus());
  EXPECT_EQ(service.GetAppliedLogits().size(), 510);
}

TEST_F(TrainContractTest, FileWhoseOwnIdsExpireResumes) {
  const Events rows = MakeEvents(800);
  KillNextRun(60);
  ASSERT_EQ(Train("a.csv", rows, with_ids).code(), kPermissionDenied);
  ASSERT_EQ(Train("a.csv", rows), OkStatus());
  ExpectOnlyLearned(rows);
  EXPECT_THAT(GetRefusal("b.csv", events), HasSubstr("expired, and which have no time"));
}

TEST_F(TrainContractTest, IdsOfAnotherColumnProveNothing) {
  ASSERT_EQ(Train("a.csv", events, with_ids), OkStatus());
  EXPECT_THAT(GetRefusal("b.jsonl", events, {.id_column = "customer"}),
              HasSubstr("trained without this id or time column"));
}

TEST_F(TrainContractTest, RunWhoseRivalsIdsExpiredAfterItsSearchStops) {
  bool has_rival_run = false;
  TrainOptions options = with_both;
  options.on_progress = [&](const TrainSummary&) {
    if (std::exchange(has_rival_run, true)) return;
    EXPECT_EQ(Train("b.csv", Slice(events, 5, 8), with_both), OkStatus());
    EXPECT_EQ(Train("c.csv", MakeEvents(400)), OkStatus());
  };
  EXPECT_THAT(Train("a.csv", events, options), api::IsError(kAlreadyExists, "cannot be proven"));
  EXPECT_EQ(service.GetAppliedLogits().size(), 403);
}

TEST_F(TrainContractTest, ConcurrentRunsWithIdsBothSucceed) {
  int countdown = 2;
  TrainOptions options = with_ids;
  options.max_rows_in_flight = 10;
  options.on_progress = [&](const TrainSummary&) {
    if (countdown-- != 0) return;
    EXPECT_EQ(Train("b.csv", Slice(events, 15, 100)), OkStatus());
  };
  const TrainSummary summary =
      TrainPaths({WriteFile("a.csv", Slice(events, 0, 60))}, options).value();
  EXPECT_EQ(summary.applied_row_count, 20);
  EXPECT_EQ(summary.skipped_row_count, 40);
  ExpectOnlyLearned(events);
}

TEST_F(TrainContractTest, ConcurrentRunsOfOneSourceShareItsRowsDespiteAStatement) {
  int countdown = 2;
  TrainOptions options = as_new;
  options.max_rows_in_flight = 10;
  options.on_progress = [&](const TrainSummary&) {
    if (countdown-- != 0) return;
    KillNextRun(3);
    EXPECT_EQ(Train("a.csv", events, as_new).code(), kPermissionDenied);
  };
  ASSERT_EQ(Train("a.csv", events, options), OkStatus());
  ExpectOnlyLearned(events);
}

TEST_F(TrainContractTest, RunThatSkippedIdsDoesNotResumeOnceTheyHaveExpired) {
  ASSERT_EQ(Train("a.csv", events, with_ids), OkStatus());
  Events rows = MakeEvents(400);
  rows.push_back(events[0]);
  KillNextRun(39);
  ASSERT_EQ(Train("b.csv", rows).code(), kPermissionDenied);
  EXPECT_THAT(GetRefusal("b.csv", rows), HasSubstr("lines 392 to 402 cannot be proven new"));
}

TEST_F(TrainContractTest, RowsThatMayBeUndoneNeedAStatement) {
  const Events rows = MakeEvents(20 * kSnapshotCount);
  ASSERT_EQ(Train("a.csv", rows), OkStatus());
  service.RollBack(5);
  EXPECT_THAT(GetRefusal("a.csv", rows), HasSubstr("cannot be proven new"));
  ASSERT_EQ(Train("a.csv", rows, {.statements = {"learned-rows=50"}}), OkStatus());
  ExpectOnlyLearned(rows);
}

TEST_F(TrainContractTest, InterruptedFileDoesNotResumeOverAnotherFilesRows) {
  KillNextRun(3);
  ASSERT_EQ(Train("a.csv", events).code(), kPermissionDenied);
  ASSERT_EQ(Train("rest.csv", Slice(events, 30, 100), as_new), OkStatus());
  EXPECT_THAT(GetRefusal("a.csv", events), HasSubstr("lines 32 to 101 cannot be proven new"));
}

TEST_F(TrainContractTest, UndoneRowsCountAsAbsent) {
  ASSERT_EQ(Train("a.csv", events, with_times), OkStatus());
  service.RollBack(4);
  ASSERT_EQ(Train("b.jsonl", Slice(events, 40, 100)), OkStatus());
  service.RollBack(3);
  ASSERT_EQ(Train("a.csv", events), OkStatus());
  ExpectOnlyLearned(events);
  service.RollBack(0);
  notes.clear();
  ASSERT_EQ(Train("c.jsonl", events), OkStatus());
  EXPECT_THAT(notes, HasSubstr("Using --time-column"));
  service.RollBack(10);  // This restores the first run.
  ASSERT_EQ(Train("a.csv", events), OkStatus());
  ExpectOnlyLearned(events);
}

TEST_F(TrainContractTest, RollbackDuringARunStopsIt) {
  TrainOptions options = {.max_rows_in_flight = 10};
  options.on_progress = [&](const TrainSummary& summary) {
    if (summary.applied_row_count == 20 && service.GetVersion() == 2) service.RollBack(1);
  };
  EXPECT_THAT(Train("a.csv", events, options), api::IsError(kAlreadyExists, "a rollback"));
  ExpectOnlyLearned(Slice(events, 0, 10));
}

TEST_F(TrainContractTest, FileBesideAStreamNeedsAStatementThatLastsUntilItsNextBatch) {
  StreamEvents(Slice(events, 0, 10));
  EXPECT_THAT(GetRefusal("a.csv", Slice(events, 0, 40), with_both), HasSubstr("other clients"));
  TrainOptions options = with_both;
  options.statements = {fmt::format("learned-until={}", events[9].time)};
  ASSERT_EQ(Train("a.csv", Slice(events, 0, 40), options), OkStatus());
  ASSERT_EQ(Train("b.csv", Slice(events, 30, 60)), OkStatus());
  // The statement has covered events[9], but no other event of that time.
  Events late_events = Slice(events, 9, 70);
  late_events.front().id = "late";
  EXPECT_THAT(GetRefusal("c.csv", late_events), HasSubstr("line 2 cannot be proven"));
  StreamEvents(Slice(events, 60, 61));
  EXPECT_THAT(GetRefusal("c.csv", Slice(events, 50, 100)), HasSubstr("lines 12 to 51 cannot"));
  ASSERT_EQ(Train("c.csv", Slice(events, 50, 100), {.statements = {"learned-rows=11"}}),
            OkStatus());
  ExpectOnlyLearned(events);
}

TEST_F(TrainContractTest, LaterStatementCorrectsAnEarlierOne) {
  StreamEvents(Slice(events, 20, 50));
  KillNextRun(2);
  ASSERT_EQ(Train("a.csv", Slice(events, 0, 60), as_new).code(), kPermissionDenied);
  ASSERT_EQ(Train("a.csv", Slice(events, 0, 60), {.statements = {"learned-rows=50"}}), OkStatus());

  StreamEvents(Slice(events, 70, 80));
  TrainOptions options = with_both;
  options.statements = {fmt::format("learned-until={}", events[59].time)};
  ASSERT_EQ(Train("b.csv", Slice(events, 60, 70), options), OkStatus());
  options.statements = {fmt::format("learned-until={}", events[79].time)};
  ASSERT_EQ(Train("c.csv", events, options), OkStatus());
  ExpectOnlyLearned(events);
}

TEST_F(TrainContractTest, RunOfTheSameFileThatStartsDuringTheSearchIsNoRefusal) {
  wire::Batch first_batch;
  service.SetInterceptor([&](const wire::Batch& batch, bool& /*is_held*/) {
    first_batch = batch;
    return absl::PermissionDeniedError("killed");
  });
  ASSERT_EQ(Train("a.csv", events).code(), kPermissionDenied);
  service.SetInterceptor(nullptr);
  service.SetHorizonHook([&] { EXPECT_TRUE(service.ApplyBatch(first_batch).value()); });
  EXPECT_EQ(Train("a.csv", events), OkStatus());
  ExpectOnlyLearned(events);
}

TEST_F(TrainContractTest, RowsOfABatchThatAReplayOmittedAreSentAgain) {
  for (const TrainOptions& options : {TrainOptions(), with_ids}) {
    service.RollBack(0);
    const uint64_t version = service.GetVersion();
    const TrainSummary summary = TrainPaths({WriteFile("a.csv", events)}, options).value();
    service.OmitBatch(summary.producer_id, /*sequence=*/20, version + 3);
    service.ReloadTable();
    EXPECT_EQ(Train("a.csv", events), OkStatus());
    ExpectOnlyLearned(events);
  }
}

TEST_F(TrainContractTest, BlankColumnNameDoesNotTurnOffTheIdCheck) {
  ASSERT_EQ(Train("a.csv", events, with_ids), OkStatus());
  EXPECT_EQ(Train("b.jsonl", events, {.id_column = " ", .statements = {"new"}}), OkStatus());
  ExpectOnlyLearned(events);
}

TEST_F(TrainContractTest, StreamThatStartsDuringARunDoesNotStopIt) {
  TrainOptions options = {.max_rows_in_flight = 10};
  options.on_progress = [&](const TrainSummary&) { StreamEvents(MakeEvents(1)); };
  EXPECT_EQ(Train("a.csv", events, options), OkStatus());
}

TEST_F(TrainContractTest, RowsOfAnEarlierReleaseCountUnlessTheyAreUndone) {
  StreamEvents(Slice(events, 0, 10));
  service.ReloadTable(/*is_format_4=*/true);
  EXPECT_THAT(GetRefusal("a.csv", events, with_both), HasSubstr("an earlier release"));
  service.RollBack(0);
  ASSERT_EQ(Train("a.csv", events, {.statements = {"learned-rows=10"}}), OkStatus());
  EXPECT_THAT(notes, HasSubstr("Sending 10 rows that --assume calls learned"));
  ExpectOnlyLearned(events);
}

TEST_F(TrainContractTest, EmptinessIsJudgedOnceForSeveralFiles) {
  const std::string first = WriteFile("a.csv", Slice(events, 0, 30));
  const std::vector<std::string> paths = {first, WriteFile("b.jsonl", Slice(events, 30, 60)), first,
                                          WriteFile("c.csv", Slice(events, 60, 100))};
  KillNextRun(2);
  ASSERT_EQ(TrainPaths(paths).status().code(), kPermissionDenied);
  EXPECT_THAT(TrainPaths({first, paths[1]}).status(),
              api::IsError(kAlreadyExists, "of " + paths[1]));
  ASSERT_EQ(TrainPaths(paths).status(), OkStatus());
  std::vector<float> expected;
  for (const Event& event : events) expected.push_back(event.logit);
  EXPECT_EQ(service.GetAppliedLogits(), expected);
}

TEST_F(TrainContractTest, EmptyModelRefusesFilesThatShareRowsAndTimes) {
  const std::vector<std::string> paths = {WriteFile("a.csv", Slice(events, 0, 60)),
                                          WriteFile("b.jsonl", Slice(events, 58, 100))};
  TrainOptions options = {.time_column = "time", .statements = {"new"}};
  EXPECT_THAT(GetMessage(TrainPaths(paths, options).status()),
              testing::ContainsRegex("^lines 2 to 3 of .*b.jsonl: .*--assume disjoint-files"));
  ExpectOnlyLearned({});
  options.statements = {"disjoint-files"};
  EXPECT_EQ(TrainPaths(paths, options).value().applied_row_count, 102);
}

TEST_F(TrainContractTest, EmptyModelTakesDisjointFilesWithInterleavedTimes) {
  std::array<Events, 2> parts;
  for (size_t index = 0; index < events.size(); ++index) parts[index % 2].push_back(events[index]);
  const std::vector<std::string> paths = {
      WriteFile("a.csv", parts[0]), WriteFile("b.csv", parts[1]), WriteFile("copy.csv", parts[0])};
  ASSERT_EQ(TrainPaths(paths, with_times).status(), OkStatus());
  ExpectOnlyLearned(events);
}

TEST_F(TrainContractTest, EmptyModelRefusesAFileBesideItsPrefix) {
  const std::string whole = WriteFile("a.csv", events);
  const std::string prefix = WriteFile("b.csv", Slice(events, 0, 30));
  for (const auto& paths : {std::vector{whole, prefix}, std::vector{prefix, whole}}) {
    EXPECT_THAT(TrainPaths(paths).status(),
                api::IsError(kAlreadyExists, "lines 2 to 31 of " + paths[1]));
  }
  ExpectOnlyLearned({});
}

TEST_F(TrainContractTest, EachFileOfACommandMovesTheHorizonForTheNext) {
  ASSERT_EQ(Train("a.csv", Slice(events, 0, 30), with_times), OkStatus());
  const std::string first = WriteFile("b.csv", Slice(events, 30, 60));
  EXPECT_THAT(TrainPaths({first, WriteFile("c.csv", Slice(events, 58, 100))}).status(),
              api::IsError(kAlreadyExists, "lines 2 to 3 of "));
  ExpectOnlyLearned(Slice(events, 0, 30));
  EXPECT_EQ(TrainPaths({first, WriteFile("c.csv", Slice(events, 60, 100))}).status(), OkStatus());
}

}  // namespace
}  // namespace neurocut::tools
