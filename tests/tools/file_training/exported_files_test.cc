// Files as spreadsheets, Spark and databases export them.
#include "base/random.h"
#include "tests/tools/file_training/train_fixture.h"

namespace neurocut::tools {
namespace {

using testing::HasSubstr;

class ExportedFilesTest : public TrainFixture {
 protected:
  // Returns the message of a refusal, which must have applied nothing.
  std::string GetRefusalOfPaths(std::vector<std::string> paths, TrainOptions options = {}) {
    const uint64_t version = service.GetVersion();
    const Status status = TrainPaths(std::move(paths), std::move(options)).status();
    EXPECT_EQ(service.GetVersion(), version);
    return std::string(GetMessage(status));
  }

  Events events = MakeEvents(100);
};

TEST_F(ExportedFilesTest, IdInASpreadsheetsSpellingIsNotLearnedAgain) {
  events[0].id = "1234567";
  events[1].id = "1234";
  events[2].id = "1711930000.101";
  ASSERT_EQ(Train("a.csv", Slice(events, 0, 3), {.id_column = "id"}), OkStatus());
  for (const auto& [index, id] :
       std::vector<std::pair<size_t, std::string>>{{0, R"("1,234,567")"},
                                                   {0, "1.234.567"},
                                                   {0, "1'234'567"},
                                                   {0, "1\u202f234\u202f567"},
                                                   {0, R"("=""1234567""")"},
                                                   {0, "'01234567"},
                                                   {1, R"("1,234")"},
                                                   {1, "1.234"},
                                                   {2, "1711930000.1010000706"}}) {
    Events rows = {events[3], events[index]};
    rows[1].id = id;
    EXPECT_THAT(GetRefusal("b.csv", rows, {.statements = {"new"}}), HasSubstr("line 3: the id"))
        << id;
  }
  events[3].id = "12.34.567";
  events[4].id = "1234 567";
  events[5].id = "1711930000.102";
  ASSERT_EQ(Train("b.csv", events), OkStatus());
  ExpectOnlyLearned(events);
}

TEST_F(ExportedFilesTest, IdThatAFloatHasRoundedIsRefused) {
  for (const char* id : {"1.2358927049228877E18", "9007199254740994.0"}) {
    events[7].id = id;
    EXPECT_THAT(GetRefusal("a.csv", events, {.id_column = "id"}), HasSubstr("has lost digits"));
  }
  events[7].id = "12e45678";
  events[8].id = "9007199254740994";
  ASSERT_EQ(Train("a.csv", events, {.id_column = "id"}), OkStatus());
  ExpectOnlyLearned(events);
}

TEST_F(ExportedFilesTest, TimeColumnIsNoId) {
  EXPECT_THAT(GetRefusal("a.csv", events, {.id_column = "time", .time_column = "TIME"}),
              HasSubstr("both the id and the time"));
}

TEST_F(ExportedFilesTest, TableIsTheSameWithFifteenSignificantDigits) {
  Random random(1);
  std::string exact_text = "id,amount,y\n";
  std::string rounded_text = exact_text;
  for (int index = 0; index < 5000; ++index) {
    const double amount = random.DrawBelow(10'000'000) / 12'935.0;
    exact_text += fmt::format("{},{},{}\n", index, amount, index % 2);
    rounded_text += fmt::format("{},{:.15g},{}\n", index, amount, index % 2);
  }
  const TrainOptions options = {.id_column = "id", .batch_rows = 1000};
  ASSERT_TRUE(TrainPaths({WriteText("a.csv", exact_text)}, options).ok());
  EXPECT_EQ(TrainPaths({WriteText("b.csv", rounded_text)}).value().skipped_row_count, 5000);
}

TEST_F(ExportedFilesTest, LastLineWithoutALineFeedIsRefusedOnlyIfItIsNewAndUnquoted) {
  const std::string text = "y,customer,amount\n0,a,1\n";
  const auto write_file = [&](const std::string& end) { return WriteText("a.csv", text + end); };
  EXPECT_THAT(GetRefusalOfPaths({write_file("0,b,1")}), HasSubstr("line 3 ends"));
  EXPECT_EQ(TrainPaths({write_file("0,b,\"12\"")}).value().applied_row_count, 2);
  EXPECT_EQ(TrainPaths({write_file("0,b,12")}).value().skipped_row_count, 2);
  EXPECT_EQ(TrainPaths({write_file("0,b,12\n0,c,\"1\"")}).value().applied_row_count, 1);
  // A learned last row must not change.
  for (const char* end : {"0,b,12\n1,c,\"1\"", "0,b,12\n1,c,1\n", "0,b,12\n0,c,12\n", "1,b,12\n"}) {
    EXPECT_THAT(GetRefusalOfPaths({write_file(end)}), HasSubstr("cannot be proven new")) << end;
  }
  EXPECT_THAT(GetRefusalOfPaths({write_file("0,b,12\n1,c,1")}), HasSubstr("line 4 ends"));
}

TEST_F(ExportedFilesTest, FilesOfOneLabelEachAreRefusedLikeTheirConcatenation) {
  std::ranges::stable_sort(events, {}, &Event::label);
  const size_t negative_count = std::ranges::count(events, false, &Event::label);
  const std::vector paths = {WriteFile("good.csv", Slice(events, 0, negative_count)),
                             WriteFile("fraud.csv", Slice(events, negative_count, 100))};
  for (const RowOrder order : {RowOrder::kFileUnlessGrouped, RowOrder::kShuffled}) {
    EXPECT_THAT(GetRefusalOfPaths(paths, {.table = {.row_order = order}}),
                testing::ContainsRegex("files are grouped by label.*fraud.csv are all positive"));
  }
  ASSERT_TRUE(TrainPaths(paths, {.table = {.row_order = RowOrder::kFile}}).ok());
  ExpectOnlyLearned(events);
}

TEST_F(ExportedFilesTest, FilesThatAreEachSortedByLabelPassWithShuffle) {
  std::array parts = {MakeEvents(150), MakeEvents(150)};
  for (Events& part : parts) std::ranges::stable_sort(part, {}, &Event::label);
  ASSERT_TRUE(TrainPaths({WriteFile("a.csv", parts[0]), WriteFile("b.csv", parts[1])},
                         {.table = {.row_order = RowOrder::kShuffled}})
                  .ok());
  EXPECT_EQ(service.GetAppliedLogits().size(), 300);
}

TEST_F(ExportedFilesTest, EmptyPartFilesAreLeftOut) {
  std::vector paths = {WriteFile("part-0.csv", {}), WriteText("part-1.json", ""),
                       WriteText("part-2.json", "\n \n")};
  EXPECT_THAT(GetRefusalOfPaths({paths[0]}), HasSubstr("has no rows"));
  EXPECT_THAT(GetRefusalOfPaths({paths[1]}), HasSubstr("is empty"));
  EXPECT_THAT(GetRefusalOfPaths(paths), HasSubstr("none of the files has a row"));
  paths.insert(paths.begin() + 1, WriteFile("part-3.csv", events));
  ASSERT_TRUE(TrainPaths(paths, {.id_column = "id"}).ok());
  EXPECT_THAT(notes, HasSubstr("part-1.json: Leaving out this file"));
  ExpectOnlyLearned(events);
}

TEST_F(ExportedFilesTest, RememberedColumnCanBeOmitted) {
  for (size_t index = 0; index < events.size(); ++index)
    events[index].id = fmt::to_string(index % 30);
  ASSERT_EQ(Train("a.csv", Slice(events, 0, 30), {.id_column = "id", .time_column = "time"}),
            OkStatus());
  EXPECT_THAT(GetRefusal("b.csv", Slice(events, 30, 60)), HasSubstr("--no-id-column"));
  const TrainOptions without_ids = {.omits_id_column = true};
  EXPECT_THAT(GetRefusal("b.csv", Slice(events, 29, 60), without_ids),
              HasSubstr("line 2 cannot be proven new"));
  ASSERT_EQ(Train("b.csv", Slice(events, 30, 60), without_ids), OkStatus());
  TrainOptions without_columns = {.omits_id_column = true, .omits_time_column = true};
  EXPECT_THAT(GetRefusal("c.csv", Slice(events, 60, 100), without_columns),
              HasSubstr("cannot be proven new"));
  without_columns.statements = {"new"};
  ASSERT_EQ(Train("c.csv", Slice(events, 60, 100), without_columns), OkStatus());
  ExpectOnlyLearned(events);
}

TEST_F(ExportedFilesTest, FileWithoutAPositiveRowPassesIfBothLabelsAreNamed) {
  const std::string path = WriteText("a.csv", "y,customer\nf,1\nf,2\n");
  EXPECT_THAT(GetRefusalOfPaths({path}, {.table = {.positive_value = "t"}}),
              HasSubstr("--negative"));
  ASSERT_TRUE(
      TrainPaths({path}, {.table = {.positive_value = "t", .negative_values = {"f"}}}).ok());
  EXPECT_EQ(service.GetAppliedLogits().size(), 2);
}

}  // namespace
}  // namespace neurocut::tools
