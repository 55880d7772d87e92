// With a time column, the model learns the newest rows last.
#include "tests/tools/file_training/train_fixture.h"
#include "tools/file_training/source_history.h"

namespace neurocut::tools {
namespace {

using enum StatusCode;
using testing::HasSubstr;

class TimeOrderTest : public TrainFixture {
 protected:
  TimeOrderTest() : TrainFixture(replication::LearnedRowLimits()) {}

  // The greatest distance of a learned event from its index in `events`.
  int64_t GetMaxDisplacement() {
    const std::vector<float> logits = service.GetAppliedLogits();
    int64_t max_distance = 0;
    for (int64_t index = 0; index < std::ssize(logits); ++index) {
      const auto event = std::ranges::find(events, logits[index], &Event::logit);
      max_distance = std::max(max_distance, std::abs(event - events.begin() - index));
    }
    return max_distance;
  }

  // The parts take three events in turn. The last `shared_count` of each 30 are in the last part
  // too.
  std::vector<std::string> WriteParts(size_t shared_count = 0) {
    std::array<Events, 3> parts;
    for (size_t index = 0; index < events.size(); ++index) {
      parts[index / 3 % 3].push_back(events[index]);
      if (index % 30 >= 30 - shared_count) parts[2].push_back(events[index]);
    }
    return {WriteFile("a.csv", parts[0]), WriteFile("b.csv", parts[1]),
            WriteFile("c.csv", parts[2])};
  }

  const TableOptions table = {.row_order = RowOrder::kFileUnlessGrouped};
  const TrainOptions with_times = {.table = table, .time_column = "time"};
  const TrainOptions with_both = {.table = table, .id_column = "id", .time_column = "time"};
  const Events events = MakeEvents(300);
  const Events reversed_events{events.rbegin(), events.rend()};
};

TEST_F(TimeOrderTest, NewestFirstFileIsSortedAndResumes) {
  KillNextRun(7);
  ASSERT_EQ(Train("a.csv", reversed_events, with_times).code(), kPermissionDenied);
  ASSERT_EQ(Train("a.csv", reversed_events, with_times), OkStatus());
  EXPECT_THAT(notes, HasSubstr("Sorting the rows by time"));
  ExpectOnlyLearned(events);
  EXPECT_EQ(GetMaxDisplacement(), 0);
}

TEST_F(TimeOrderTest, KeepOrderSortsNothingAndItsRunResumesSorted) {
  KillNextRun(7);
  ASSERT_EQ(Train("a.csv", reversed_events, {.time_column = "time"}).code(), kPermissionDenied);
  EXPECT_EQ(service.GetAppliedLogits().front(), events.back().logit);
  ASSERT_EQ(Train("a.csv", reversed_events, with_times), OkStatus());
  ExpectOnlyLearned(events);
}

TEST_F(TimeOrderTest, SortedRunDoesNotResumeWithoutItsTimeColumn) {
  KillNextRun(7);
  ASSERT_EQ(Train("a.csv", reversed_events, with_times).code(), kPermissionDenied);
  const TrainOptions without_times = {.table = table, .omits_time_column = true};
  EXPECT_THAT(GetRefusal("a.csv", reversed_events, without_times), HasSubstr("cannot be proven"));
  ASSERT_EQ(Train("a.csv", reversed_events, with_times), OkStatus());
  EXPECT_EQ(Train("a.csv", reversed_events, without_times), OkStatus());
  ExpectOnlyLearned(events);
}

TEST_F(TimeOrderTest, DailyFilesInShellOrderAreSorted) {
  for (const TrainOptions& options : {with_times, with_both}) {
    service.RollBack(0);
    ASSERT_EQ(Train("day-0.csv", Slice(events, 0, 25), options), OkStatus());
    const size_t overlap_count = options.id_column.empty() ? 0 : 20;
    std::vector<std::string> paths;
    for (size_t day = 1; day < 12; ++day) {
      paths.push_back(WriteFile(fmt::format("day-{}.csv", day),
                                Slice(events, 25 * day - overlap_count, 25 * day + 25)));
    }
    std::ranges::sort(paths);
    ASSERT_EQ(TrainPaths(paths, options).status(), OkStatus());
    ExpectOnlyLearned(events);
    EXPECT_EQ(GetMaxDisplacement(), 0);
  }
}

TEST_F(TimeOrderTest, BatchesOfPartFilesAreMerged) {
  for (const size_t shared_count : {0, 2}) {
    service.RollBack(0);
    const TrainSummary summary = TrainPaths(WriteParts(shared_count), with_both).value();
    ExpectOnlyLearned(events);
    EXPECT_LE(GetMaxDisplacement(), 60);  // Two batches of each part.
    EXPECT_NEAR(summary.second_half_index, 150, 10);
  }
}

TEST_F(TimeOrderTest, RepeatedRowCountsAsSkippedOnlyOnceItsFirstFileHasSentIt) {
  const std::vector<std::string> paths = WriteParts(/*shared_count=*/2);
  for (size_t batch_count = 1; batch_count < 30; ++batch_count) {
    for (const StatusCode code : {kPermissionDenied, kOutOfRange}) {
      service.RollBack(0);
      std::deque<StatusCode> outcomes(batch_count, kOk);
      outcomes.push_back(code);
      service.SetOutcomes(std::move(outcomes));
      ASSERT_EQ(TrainPaths(paths, with_both).status().code(), code);
      ASSERT_EQ(TrainPaths({paths[2]}, with_both).status(), OkStatus());
      const std::vector<float> logits = service.GetAppliedLogits();
      for (size_t index = 0; index < events.size(); ++index) {
        if (index % 30 >= 28) {
          ASSERT_EQ(std::ranges::count(logits, events[index].logit), 1) << batch_count;
        }
      }
    }
  }
}

TEST_F(TimeOrderTest, GroupsOfOneLabelAreJudgedAfterTheSort) {
  Events rows = events;
  std::ranges::stable_sort(rows, {}, &Event::label);
  ASSERT_EQ(Train("a.csv", rows, with_times), OkStatus());
  EXPECT_EQ(GetMaxDisplacement(), 0);
  rows = MakeEvents(300);
  for (Event& event : rows) event.time += event.label ? 1000 : 0;
  EXPECT_THAT(
      GetRefusal("b.csv", rows, with_times),
      testing::AllOf(HasSubstr("in time order: the file is grouped by label"),
                     HasSubstr("--assume complete"), testing::Not(HasSubstr("--keep-order"))));
  EXPECT_EQ(Train("b.csv", rows, {.table = table, .statements = {"complete"}}), OkStatus());
}

TEST_F(TimeOrderTest, ChannelWithoutFraudPassesButAFileOfFraudsDoesNot) {
  const auto train_parts = [&](auto is_second) {
    std::array<Events, 2> parts;
    for (const Event& event : events) parts[is_second(event)].push_back(event);
    return TrainPaths({WriteFile("a.csv", parts[0]), WriteFile("b.csv", parts[1])}, with_both)
        .status();
  };
  EXPECT_THAT(train_parts([](const Event& event) { return event.label; }),
              api::IsError(kInvalidArgument, "files are grouped by label"));
  EXPECT_EQ(train_parts([](const Event& event) { return event.customer % 3 == 1; }), OkStatus());
  ExpectOnlyLearned(events);
}

// With other values, a run that a cluster has stored would be misread.
TEST(RunRecordTest, StoredFormsAreStable) {
  RunRecord record{.row_count = 6};
  const std::vector<EventTime> times = {{7}, {5}, {5}, {5}, {5}, {5}};
  SetTimeOrder(std::span(times).subspan(1), record);
  EXPECT_EQ(record.Serialize().size(), 48);
  SetTimeOrder(times, record);
  EXPECT_THAT(ListSendOrder(record, times), testing::ElementsAre(1, 4, 5, 2, 3, 0));
  const std::string bytes = record.Serialize();
  EXPECT_EQ(RunRecord::Parse(bytes).value().order_hash, record.order_hash);
  EXPECT_FALSE(RunRecord::Parse(bytes.substr(0, 48)));
}

}  // namespace
}  // namespace neurocut::tools
