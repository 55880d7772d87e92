// Which rows `neurocut train` recognizes as applied.
#include <fstream>
#include <numeric>

#include "base/bytes.h"
#include "base/random.h"
#include "tests/api/fake_service.h"
#include "tests/tools/client/temporary_file.h"
#include "tools/file_training/file_anchors.h"
#include "tools/file_training/train_checks.h"
#include "tools/file_training/train_file.h"

namespace neurocut::tools {
namespace {

using enum StatusCode;
using testing::HasSubstr;
using testing::Not;

constexpr std::string_view kHeader = "customer,terminal,amount,y\n";
// One frame as pandas writes it. The last amount is a float32.
constexpr std::string_view kFrameCsv =
    "customer,terminal,amount,y\n1002.0,True,0.30000000000000004,1\n,False,12.345678901234567,0\n"
    "7.0,True,0.1,0\n";
constexpr std::string_view kFrameJsonLines =
    R"({"customer":1002.0,"terminal":true,"amount":0.3,"y":1}
{"customer":null,"terminal":false,"amount":12.3456789012,"y":0}
{"customer":7,"terminal":true,"amount":0.1000000015,"y":0}
)";

std::string FormatRows(uint64_t row_count, uint64_t first_index = 0) {
  std::string text(kHeader);
  for (uint64_t index = first_index; index < first_index + row_count; ++index) {
    text += fmt::format("c{},t,1,{}\n", index, index % 2);
  }
  return text;
}

// Without a header.
std::string FormatMoreRows(uint64_t row_count, uint64_t first_index) {
  return FormatRows(row_count, first_index).substr(kHeader.size());
}

// Likewise.
std::string FormatReversedRows(uint64_t row_count, uint64_t first_index) {
  std::string text;
  while (row_count > 0) text += FormatMoreRows(1, first_index + --row_count);
  return text;
}

class TrainIdentityTest : public api::GatewayFixture {
 protected:
  StatusOr<TrainSummary> TrainText(std::string_view content, TrainFileOptions train = {}) {
    const TemporaryFile file(content);
    train.path = file.path();
    train.table.label_column = "y";
    train.on_note = [this](const std::string& note) { notes += note; };
    BlockingClient client({GetEndpoint()}, {.retry_timeout = 60s});
    return TrainFile(client, FetchModelDescription(client).value(), train);
  }

  // Applies `transaction` with the label 0 as sequence 0, without producer metadata.
  void ApplyBatch(std::string_view producer_id, std::string_view transaction) {
    const std::string body =
        fmt::format(R"({{"producer_id":"{}","sequence":0,"transactions":[{}],"labels":[0]}})",
                    producer_id, transaction);
    ASSERT_TRUE(BlockingClient({GetEndpoint()}).Post("/v1/train", body).ok());
  }

  // Applies `batch_count` batches of 1,000 rows, of which a concurrent run sends lines 202 to 501
  // first. Returns the file's text.
  std::string InterruptOverlappingRun(uint64_t batch_count) {
    const uint64_t first_index = 1000 * batch_count;
    bool has_other_run = false;
    const auto start_other_run = [&](const TrainSummary&) {
      if (std::exchange(has_other_run, true)) return;
      EXPECT_TRUE(TrainText(FormatRows(0) + FormatReversedRows(300, first_index + 200)).ok());
      std::deque<StatusCode> outcomes(batch_count, kOk);
      outcomes.push_back(kPermissionDenied);
      service.SetOutcomes(outcomes);
    };
    std::string text = FormatRows(1000, first_index);
    EXPECT_FALSE(TrainText(text, {.max_rows_in_flight = 100, .on_progress = start_other_run}).ok());
    service.SetOutcomes({});
    return text;
  }

  size_t CountAppliedRows() { return service.GetAppliedLogits().size(); }

  std::string notes;
};

TEST_F(TrainIdentityTest, GrowingFileAppliesEachRowOnceDespiteInterruptions) {
  Random random(1);
  uint64_t row_count = 0;
  for (int run = 0; run < 120; ++run) {
    row_count += random.DrawBool(0.3) ? 1 : 1 + random.DrawBelow(150);
    std::deque<StatusCode> outcomes(random.DrawBelow(6), kOk);
    outcomes.push_back(run >= 60 && run % 2 == 0 ? kOutOfRange : kPermissionDenied);
    service.SetOutcomes(outcomes);
    TrainFileOptions train = {.batch_rows = 10 + random.DrawBelow(90), .max_rows_in_flight = 200};
    if (random.DrawBool(0.5)) train.table.row_order = RowOrder::kShuffled;
    const Status status = TrainText(FormatRows(row_count), train).status();
    ASSERT_TRUE(status.ok() || status.code() == outcomes.back()) << status;
  }
  service.SetOutcomes({});
  const TrainSummary summary = TrainText(FormatRows(row_count)).value();
  EXPECT_EQ(summary.applied_row_count + summary.skipped_row_count, row_count);
  EXPECT_THAT(notes, Not(HasSubstr("Warning")));

  // A second pass gives the expected rows.
  ASSERT_TRUE(TrainText(FormatRows(row_count), {.producer_id = "second pass"}).ok());
  const std::vector<float> logits = service.GetAppliedLogits();
  ASSERT_EQ(logits.size(), 2 * row_count);
  EXPECT_TRUE(std::ranges::is_permutation(std::span(logits).first(row_count),
                                          std::span(logits).last(row_count)));
}

TEST_F(TrainIdentityTest, FrameIsTheSameAsCsvAndAsJsonLines) {
  EXPECT_EQ(TrainText(kFrameCsv).value().applied_row_count, 3);
  EXPECT_EQ(TrainText(kFrameJsonLines).value().skipped_row_count, 3);
}

TEST_F(TrainIdentityTest, TableIsTheSameWithFifteenSignificantDigits) {
  Random random(1);
  std::string exact_text(kHeader);
  std::string rounded_text(kHeader);
  for (int index = 0; index < 5000; ++index) {
    const double amount = random.DrawBelow(10'000'000) / 12'935.0;
    exact_text += fmt::format("c,t,{},{}\n", amount, index % 2);
    rounded_text += fmt::format("c,t,{:.15g},{}\n", amount, index % 2);
  }
  ASSERT_TRUE(TrainText(exact_text).ok());
  EXPECT_EQ(TrainText(rounded_text).value().skipped_row_count, 5000);
}

TEST_F(TrainIdentityTest, FilesThatStartAlikeAreRefusedUnlessOnlyTheFirstRowIsShared) {
  ASSERT_TRUE(TrainText(FormatRows(300)).ok());
  for (const std::string& text :
       {FormatRows(299) + "other,t,1,0\n", FormatRows(2) + "other,t,1,0\n", FormatRows(150),
        FormatRows(1)}) {
    EXPECT_THAT(TrainText(text).status(), api::IsError(kAlreadyExists, "repeat rows"));
  }
  EXPECT_EQ(CountAppliedRows(), 300);
  EXPECT_EQ(TrainText(FormatRows(1) + "other,t,1,0\n").value().applied_row_count, 2);
  EXPECT_EQ(TrainText(FormatRows(1) + "other,t,1,0\n").value().applied_row_count, 0);
}

TEST_F(TrainIdentityTest, ConcurrentRunOfAShorterFileKeepsItsRows) {
  bool has_other_run = false;
  const auto start_other_run = [&](const TrainSummary&) {
    if (std::exchange(has_other_run, true)) return;
    EXPECT_TRUE(TrainText(FormatRows(150)).ok());
  };
  EXPECT_EQ(TrainText(FormatRows(320), {.on_progress = start_other_run}).value().skipped_row_count,
            150);
  EXPECT_EQ(CountAppliedRows(), 320);
}

TEST_F(TrainIdentityTest, ReusedProducerIdIsRefusedAfterItsIdempotencyRecordsExpire) {
  const TrainFileOptions train = {.producer_id = "daily"};
  ASSERT_TRUE(TrainText(FormatRows(200), train).ok());
  service.ExpireIdempotencyRecords();
  for (const std::string& text :
       {FormatRows(200, 1000), FormatRows(100), FormatRows(199) + "other,t,1,0\n"}) {
    EXPECT_THAT(TrainText(text, train).status(), api::IsError(kAlreadyExists, "was used for"));
  }
  EXPECT_EQ(TrainText(FormatRows(200), train).value().skipped_row_count, 200);
  EXPECT_EQ(CountAppliedRows(), 200);
}

TEST_F(TrainIdentityTest, ProducerWithoutMetadataIsRefused) {
  ApplyBatch("daily", R"({"customer":"c0","terminal":"t","amount":1})");
  EXPECT_THAT(TrainText(FormatRows(500), {.producer_id = "daily"}).status(),
              api::IsError(kAlreadyExists, "it applied up to the first 100 rows"));
  EXPECT_EQ(CountAppliedRows(), 1);
}

// Clusters store these ids, so neither may ever change.
TEST_F(TrainIdentityTest, WholeFileIdIsRecognized) {
  ApplyBatch("file-d10b63b9677a6a62e6a338c4f162271b", R"({"amount":1})");
  EXPECT_EQ(TrainText(kFrameCsv).value().skipped_row_count, 3);
}

TEST_F(TrainIdentityTest, WholeFileIdIsRecognizedAfterRowsWereAppended) {
  ApplyBatch("file-d10b63b9677a6a62e6a338c4f162271b", R"({"amount":1})");
  for (const uint64_t appended_row_count : {600, 601, 601, 900}) {
    const std::string rows = FormatRows(appended_row_count).substr(kHeader.size());
    ASSERT_TRUE(TrainText(std::string(kFrameCsv) + rows).ok());
    EXPECT_EQ(CountAppliedRows(), 1 + appended_row_count);
  }
}

TEST_F(TrainIdentityTest, SkippedRowsOfAnEarlierFileAreReported) {
  ASSERT_TRUE(TrainText(FormatRows(2)).ok());
  EXPECT_EQ(TrainText(FormatRows(10)).value().skipped_row_count, 2);
  EXPECT_THAT(notes, HasSubstr("Rows 1 to 2 equal an earlier file"));
}

TEST_F(TrainIdentityTest, OverlapWithAnInterruptedRunAsksToFinishIt) {
  service.SetOutcomes({kOk, kPermissionDenied});
  ASSERT_FALSE(TrainText(FormatRows(500), {.max_rows_in_flight = 100}).ok());
  EXPECT_THAT(TrainText(FormatRows(500, 300)).status(),
              api::IsError(kAlreadyExists, "first finish that run"));
  ASSERT_TRUE(TrainText(FormatRows(500)).ok());
  EXPECT_THAT(TrainText(FormatRows(500, 300)).status(),
              api::IsError(kAlreadyExists, "train lines 202 to 501 as a separate file"));
}

TEST_F(TrainIdentityTest, OverlapWithARunThatCannotBeFinishedListsTheMissingLines) {
  service.SetOutcomes({kOk, kPermissionDenied});
  ASSERT_FALSE(TrainText(FormatRows(500), {.max_rows_in_flight = 100}).ok());
  EXPECT_THAT(TrainText(FormatRows(500, 50)).status(),
              api::IsError(kAlreadyExists,
                           "train lines 52 to 501 as a separate file. Give that file a new"));
  service.ExpireRowKeys();
  EXPECT_THAT(GetMessage(TrainText(FormatRows(500, 50)).status()), Not(HasSubstr("train line")));
}

TEST_F(TrainIdentityTest, EditOfAFewAppendedRowsIsRefused) {
  ASSERT_TRUE(TrainText(FormatRows(100)).ok());
  ASSERT_TRUE(TrainText(FormatRows(100) + "a,t,1,0\nb,t,1,0\n").ok());
  EXPECT_THAT(TrainText(FormatRows(100) + "a,t,1,1\nb,t,1,0\nc,t,1,0\n").status(),
              api::IsError(kAlreadyExists, "train line 104 as a separate file"));
}

TEST_F(TrainIdentityTest, EditOfTheFirstAppendedRowIsRefusedWithAProducerId) {
  const TrainFileOptions train = {.producer_id = "daily"};
  ASSERT_TRUE(TrainText(FormatRows(100), train).ok());
  ASSERT_TRUE(TrainText(FormatRows(200), train).ok());
  EXPECT_THAT(
      TrainText(FormatRows(100) + FormatRows(99, 101).substr(kHeader.size()), train).status(),
      api::IsError(kAlreadyExists, "lines 102 to 200 repeat rows"));
}

TEST_F(TrainIdentityTest, LastLineThatMayEndWithinAFieldIsRefused) {
  const std::string text = "y,customer,amount\n0,a,1\n";
  EXPECT_THAT(TrainText(text + "0,b,1").status(), api::IsError(kInvalidArgument, "line 3 ends"));
  EXPECT_EQ(CountAppliedRows(), 0);
  EXPECT_EQ(TrainText(text + "0,b,\"12\"").value().applied_row_count, 2);
  EXPECT_EQ(TrainText(text + "0,b,12").value().skipped_row_count, 2);

  // The row before the completed one stays applied, and the completed one may not change.
  const std::string longer_text = text + "0,b,12\n";
  EXPECT_EQ(TrainText(longer_text + "0,c,\"1\"").value().applied_row_count, 1);
  for (const char* last_line : {"1,c,\"1\"", "1,c,1\n", "0,c,12\n"}) {
    EXPECT_EQ(TrainText(longer_text + last_line).status().code(), kAlreadyExists) << last_line;
  }
  EXPECT_EQ(TrainText(longer_text + "1,c,1").status().code(), kInvalidArgument);
  EXPECT_EQ(TrainText(text + "1,b,12\n").status().code(), kAlreadyExists);
  EXPECT_EQ(CountAppliedRows(), 3);
}

TEST_F(TrainIdentityTest, MissingLineFeedDoesNotHideOtherIds) {
  ASSERT_TRUE(TrainText("y,customer,id\n0,a,1\n1,b,2\n").ok());
  EXPECT_EQ(TrainText("y,customer,id\n0,a,1\n1,b,2").value().skipped_row_count, 2);
  EXPECT_THAT(TrainText("y,customer,id\n0,a,3\n1,b,4").status(),
              api::IsError(kInvalidArgument, "line 3 ends"));
}

TEST_F(TrainIdentityTest, AdviceForAGrownFileCoversItsInterruptedRun) {
  ASSERT_TRUE(TrainText(FormatRows(100, 1000)).ok());
  service.SetOutcomes({kOk, kPermissionDenied});
  ASSERT_FALSE(TrainText(FormatRows(500), {.max_rows_in_flight = 100}).ok());
  EXPECT_THAT(TrainText(FormatRows(500) + FormatMoreRows(150, 1000)).status(),
              api::IsError(kAlreadyExists, "train lines 2 to 501, 602 to 651 as a separate file."));
  ASSERT_TRUE(TrainText(FormatRows(500) + FormatMoreRows(50, 1100)).ok());
  EXPECT_EQ(CountAppliedRows(), 650);
}

TEST_F(TrainIdentityTest, NewIdsWithRecurringFieldsAreNotCalledRepeats) {
  std::string text = "id,customer,y\n";
  for (int id = 0; id < 100; ++id) text += fmt::format("{0},c{0},{1}\n", id, id % 2);
  ASSERT_TRUE(TrainText(text).ok());
  ASSERT_TRUE(TrainText(text + "100,a,0\n101,b,0\n").ok());
  EXPECT_THAT(TrainText(text + "200,d,0\n201,c7,0\n202,e,0\n").status(),
              api::IsError(kAlreadyExists,
                           "train lines 102, 104 as a separate file, with those of line 103 that"));
}

TEST_F(TrainIdentityTest, NestedJsonValuesCountAsOtherColumns) {
  const auto format_event = [](int id, int customer) {
    return fmt::format(R"({{"_id":{{"parts":[0,{{"oid":{}}}],"rate":NaN}},"customer":{},"y":0}}{})",
                       id, customer, '\n');
  };
  ASSERT_TRUE(TrainText(format_event(1, 1) + format_event(2, 2)).ok());
  EXPECT_THAT(TrainText(format_event(3, 1) + format_event(4, 2)).status(),
              api::IsError(kAlreadyExists, "columns that are not fields"));
  EXPECT_THAT(TrainText(format_event(2, 2) + format_event(5, 1)).status(),
              api::IsError(kAlreadyExists, "train line 2 as a separate file."));
  const std::string csv_text = "_id.parts.1.oid,_id.parts.0,customer,y\n1,0,1,0\n2,0,2,0\n";
  EXPECT_EQ(TrainText(csv_text).value().skipped_row_count, 2);
  const std::string deep_value = std::string(100'000, '[') + std::string(100'000, ']');
  EXPECT_TRUE(TrainText(R"({"customer":9,"y":1,"deep":)" + deep_value + "}").ok());
}

std::string FormatExport(int first_id, std::string_view day, int row_count = 100) {
  std::string text;
  for (int id = first_id; id < first_id + row_count; ++id) {
    text += fmt::format(R"({{"id":{0},"_meta":{{"day":"{1}"}},"customer":{0},"y":0}}{2})", id, day,
                        '\n');
  }
  return text;
}

TEST_F(TrainIdentityTest, InterruptedRunListsRowsThatDifferOnlyInNestedValues) {
  service.SetOutcomes({kOk, kPermissionDenied});
  ASSERT_FALSE(TrainText(FormatExport(0, "monday", 200), {.max_rows_in_flight = 100}).ok());
  ASSERT_TRUE(TrainText(FormatExport(197, "tuesday")).ok());
  const Status status = TrainText(FormatExport(0, "monday", 200)).status();
  EXPECT_THAT(status, api::IsError(kAlreadyExists, "lines 198 to 200 cannot be classified"));
  EXPECT_THAT(status, api::IsError(kAlreadyExists, "train lines 101 to 197 as a separate file"));
  EXPECT_TRUE(TrainText(FormatExport(100, "monday", 97), {.producer_id = "remainder:1"}).ok());
  EXPECT_EQ(CountAppliedRows(), 297);
}

TEST_F(TrainIdentityTest, ConcurrentRunsReportRowsThatDifferOnlyInNestedValues) {
  bool has_other_run = false;
  const auto start_other_run = [&](const TrainSummary&) {
    if (std::exchange(has_other_run, true)) return;
    EXPECT_TRUE(TrainText(FormatExport(497, "tuesday")).ok());
  };
  EXPECT_THAT(TrainText(FormatExport(0, "monday", 500),
                        {.max_rows_in_flight = 100, .on_progress = start_other_run})
                  .status(),
              api::IsError(kAlreadyExists, "differ from lines 498 to 500 only within JSON"));
}

TEST_F(TrainIdentityTest, NestedMetadataDoesNotHideRepeatedIds) {
  ASSERT_TRUE(TrainText(FormatExport(0, "monday")).ok());
  EXPECT_THAT(TrainText(FormatExport(95, "tuesday")).status(),
              api::IsError(kAlreadyExists, "lines 1 to 5 cannot be classified"));
  EXPECT_THAT(TrainText(FormatExport(95, "tuesday")).status(),
              api::IsError(kAlreadyExists,
                           "Delete all those lines from this file, and train any others again"));
  EXPECT_THAT(TrainText("id,customer,y\n7,7,0\n900,900,0\n").status(),
              api::IsError(kAlreadyExists, "line 2 cannot be classified"));
  EXPECT_THAT(TrainText(FormatExport(0, "monday") + FormatExport(97, "tuesday")).status(),
              api::IsError(kAlreadyExists, "lines 101 to 103 cannot be classified"));
  EXPECT_TRUE(TrainText(FormatExport(100, "tuesday")).ok());
  EXPECT_EQ(CountAppliedRows(), 200);
  // The advice for lines that are new events.
  EXPECT_TRUE(TrainText(FormatExport(95, "tuesday"), {.producer_id = "new"}).ok());
}

TEST_F(TrainIdentityTest, NestedIdsDistinguishRowsWithEqualTopLevelColumns) {
  const auto format_events = [](int first_id, int row_count) {
    std::string text;
    for (int index = 0; index < row_count; ++index) {
      text += fmt::format(R"({{"_id":{{"oid":{}}},"status":"paid","customer":{},"y":0}}{})",
                          first_id + index, index, '\n');
    }
    return text;
  };
  // The constant column "status" distinguishes the rows of a file with one row.
  ASSERT_TRUE(TrainText(format_events(0, 1)).ok());
  ASSERT_TRUE(TrainText("status,customer,y\npaid,7,0\npaid,1000,0\npaid,1001,0\n").ok());
  EXPECT_TRUE(TrainText(R"({"_id":{"oid":500},"status":"paid","customer":500,"y":0})"
                        "\n" +
                        format_events(1, 20))
                  .ok());
  EXPECT_EQ(CountAppliedRows(), 25);
}

constexpr char kDatedHeader[] = "id,customer,day,y\n";

// Without a header, and in descending order if `step` is -1.
std::string FormatDatedRows(int first_id, int row_count, int day, int step = 1) {
  std::string text;
  for (int index = 0; index < row_count; ++index) {
    text += fmt::format("{0},c{0},{1},0\n", first_id + step * index, day);
  }
  return text;
}

TEST_F(TrainIdentityTest, ChangedColumnDoesNotHideRepeatedIds) {
  const std::string text = kDatedHeader + FormatDatedRows(0, 100, 1);
  ASSERT_TRUE(TrainText(text).ok());
  EXPECT_THAT(TrainText(kDatedHeader + FormatDatedRows(149, 58, 2, -1)).status(),
              api::IsError(kAlreadyExists, "lines 52 to 59 cannot be classified"));
  EXPECT_THAT(TrainText(text + FormatDatedRows(149, 58, 2, -1)).status(),
              api::IsError(kAlreadyExists, "lines 152 to 159 cannot be classified"));
  EXPECT_TRUE(TrainText(text + FormatDatedRows(149, 50, 2, -1)).ok());
  EXPECT_EQ(CountAppliedRows(), 150);
}

TEST_F(TrainIdentityTest, AddedOrRemovedColumnsDoNotHideRepeatedIds) {
  const auto format_events = [](int first_id, int step, std::string_view members) {
    std::string text;
    for (int index = 0; index < 100; ++index) {
      text += fmt::format(R"({{"id":{0},{1}"customer":{0},"y":0}}{2})", first_id + step * index,
                          members, '\n');
    }
    return text;
  };
  // A row with these has all five keys.
  constexpr std::string_view kMembers = R"("day":1,"_meta":{"source":"a"},)";
  ASSERT_TRUE(TrainText(format_events(0, 1, kMembers), {.batch_rows = 10}).ok());
  ASSERT_TRUE(TrainText(format_events(1000, 1, "")).ok());
  for (const std::string& text : {format_events(189, -1, ""), format_events(1189, -1, kMembers)}) {
    EXPECT_THAT(TrainText(text).status(),
                api::IsError(kAlreadyExists, "lines 91 to 100 cannot be classified"));
  }
}

TEST_F(TrainIdentityTest, DatedFilesThatEachNumberTheirRowsAreApplied) {
  Random random(1);
  for (const uint64_t customer_count : {20, 200, 2000}) {
    for (uint64_t day = 0; day < 15; ++day) {
      std::string text = kDatedHeader;
      for (int number = 1; number <= 300; ++number) {
        text += fmt::format("{},c{},{},{:d}\n", number,
                            customer_count + random.DrawBelow(customer_count), day,
                            random.DrawBool(0.1));
      }
      ASSERT_EQ(TrainText(text).status(), OkStatus());
    }
  }
}

TEST_F(TrainIdentityTest, NewIdsThatExtendARunOfEqualFieldsAreNotCalledRepeats) {
  const std::string text = kDatedHeader + FormatDatedRows(0, 100, 1);
  ASSERT_TRUE(TrainText(text).ok());
  const std::string new_rows = FormatDatedRows(100, 50, 2) + "900,c78,2,0\n901,c79,2,0\n";
  for (const int day : {1, 2}) {
    const std::string rows = new_rows + FormatDatedRows(80, 20, day);
    EXPECT_THAT(TrainText(kDatedHeader + rows).status(),
                api::IsError(kAlreadyExists,
                             "lines 2 to 51 as a separate file, with those of lines 52 to 53"));
    EXPECT_THAT(
        TrainText(text + rows).status(),
        api::IsError(kAlreadyExists,
                     "lines 102 to 151 as a separate file, with those of lines 152 to 153"));
  }
  EXPECT_EQ(TrainText(kDatedHeader + new_rows).value().applied_row_count, 52);
}

TEST_F(TrainIdentityTest, OutdatedAdviceAfterABatchOverALimitLearnsEachRowOnce) {
  service.SetOutcomes({kOk, kOutOfRange});
  EXPECT_THAT(
      TrainText(kDatedHeader + FormatDatedRows(0, 300, 1), {.max_rows_in_flight = 100}).status(),
      api::IsError(kOutOfRange, R"(Start the id with "remainder:")"));
  ASSERT_TRUE(TrainText(kDatedHeader + FormatDatedRows(100, 5, 1)).ok());
  EXPECT_THAT(TrainText(kDatedHeader + FormatDatedRows(100, 100, 1), {.producer_id = "remainder:1"})
                  .status(),
              api::IsError(kAlreadyExists, "train lines 7 to 101 as a separate file"));
  EXPECT_TRUE(
      TrainText(kDatedHeader + FormatDatedRows(105, 95, 1), {.producer_id = "remainder:2"}).ok());
  EXPECT_EQ(CountAppliedRows(), 300);
}

TEST_F(TrainIdentityTest, LargeIdsKeepTheirDigitsAfterAPoint) {
  ASSERT_TRUE(TrainText("id,customer,y\n1711930000.101,c,0\n").ok());
  EXPECT_THAT(TrainText("id,customer,y\n1711930000.102,c,0\n").status(),
              api::IsError(kAlreadyExists, "columns that are not fields"));
  // As pandas writes the first id to JSON.
  EXPECT_EQ(
      TrainText(R"({"id":1711930000.1010000706,"customer":"c","y":0})").value().skipped_row_count,
      1);
}

TEST_F(TrainIdentityTest, TextInAColumnWithoutANameIsAnId) {
  ASSERT_TRUE(TrainText(",customer,y\ntx-1,a,0\ntx-2,b,0\n").ok());
  EXPECT_THAT(TrainText(",customer,y\ntx-3,c,0\ntx-2,b,0\n").status(),
              api::IsError(kAlreadyExists, "line 3 repeat rows"));
}

TEST_F(TrainIdentityTest, RowWithAnEmptyIdIsNoCertainRepeat) {
  for (const auto& [first_id, day] : {std::pair(0, ""), std::pair(1000, "1")}) {
    const std::string row = fmt::format(",c{},{},0\n", first_id + 7, day);
    const std::string text = kDatedHeader + FormatDatedRows(first_id, 200, 1) + row;
    ASSERT_TRUE(TrainText(text).ok());
    EXPECT_THAT(TrainText(kDatedHeader + FormatDatedRows(first_id + 199, 200, 1) + row).status(),
                api::IsError(kAlreadyExists, "with those of line 202 that"));
    EXPECT_TRUE(TrainText(kDatedHeader + FormatDatedRows(first_id + 200, 200, 1) + row).ok());
    EXPECT_TRUE(TrainText(text + FormatDatedRows(first_id + 400, 200, 1).append(row)).ok());
  }
}

TEST_F(TrainIdentityTest, AppendedCopiesOfAllRowsDoNotHideTheIds) {
  std::string text = kDatedHeader + FormatDatedRows(0, 100, 1);
  ASSERT_TRUE(TrainText(text).ok());
  for (int copy_count = 1; copy_count <= 3; ++copy_count) {
    text += FormatDatedRows(99, 100, 1, -1);
    ASSERT_THAT(TrainText(text).status(), api::IsError(kAlreadyExists, "repeat rows"));
  }
}

TEST_F(TrainIdentityTest, SpellingOfATimestampDoesNotDistinguishRows) {
  const TemporaryFile file(
      "time,y\n2025-01-04T14:13:20.04Z,0\n2025-01-04 14:13:20.040+00:00,0\n"
      "1736000000040,0\n1736000000.04,0\n1736000000.08,0\n");
  BlockingClient client({GetEndpoint()});
  ModelDescription model = FetchModelDescription(client).value();
  model.features = model::FeatureSettings{.categorical = {"time"}, .timestamp_count = 1};
  auto reader = RequestRowReader::Open(file.path(), model, {.label_column = "y"});
  const RowSpool spool = RowSpool::Create(reader.value()).value();
  EXPECT_EQ(std::ranges::count(spool.row_keys(), spool.row_keys()[0].timestamps,
                               &RowSpool::RowKeys::timestamps),
            4);
}

TEST_F(TrainIdentityTest, ShareOfAnInterruptedRunWithoutIdsCountsItsAppliedRows) {
  service.SetOutcomes({kOk, kOk, kPermissionDenied});
  ASSERT_FALSE(TrainText(FormatRows(2000), {.max_rows_in_flight = 100}).ok());
  std::string text(kHeader);
  for (int index = 3999; index >= 0; --index) text += FormatMoreRows(1, index);
  EXPECT_THAT(TrainText(text).status(),
              api::IsError(kAlreadyExists, "train lines 2 to 3801 as a separate file."));
}

TEST_F(TrainIdentityTest, AdviceForOtherColumnValuesKeepsTheIdsOfLaterLines) {
  ASSERT_TRUE(TrainText(kDatedHeader + FormatDatedRows(0, 2, 1)).ok());
  ASSERT_TRUE(TrainText(kDatedHeader + FormatDatedRows(50, 2, 2)).ok());
  EXPECT_THAT(TrainText(kDatedHeader + FormatDatedRows(0, 51, 2)).status(),
              api::IsError(kAlreadyExists, "train lines 2 to 3 as a separate file without any"));
  EXPECT_TRUE(TrainText("customer,y\nc0,0\nc1,0\n").ok());
  EXPECT_THAT(TrainText(kDatedHeader + FormatDatedRows(2, 49, 2)).status(),
              api::IsError(kAlreadyExists, "train lines 2 to 49 as a separate file."));
  EXPECT_EQ(CountAppliedRows(), 4);
}

TEST_F(TrainIdentityTest, ConcurrentRunsWithoutIdsReportAnOverlapThatEachSentHalfOfFirst) {
  // The other run starts after this one has sent 200 of the 400 shared rows.
  std::string other_text = FormatRows(600, 5000);
  for (int index = 699; index >= 300; --index) other_text += FormatMoreRows(1, index);
  bool has_other_run = false;
  const auto start_other_run = [&](const TrainSummary& summary) {
    if (summary.applied_row_count < 500 || std::exchange(has_other_run, true)) return;
    EXPECT_TRUE(TrainText(other_text, {.producer_id = "other"}).ok());
  };
  EXPECT_THAT(
      TrainText(FormatRows(1000), {.max_rows_in_flight = 100, .on_progress = start_other_run})
          .status(),
      api::IsError(kAlreadyExists, "sent lines 302 to 701, so the model has those twice"));
}

TEST_F(TrainIdentityTest, ManyNewIdsWithRecurringFieldsAreNotCalledRepeats) {
  ASSERT_TRUE(TrainText(kDatedHeader + FormatDatedRows(0, 100, 1)).ok());
  std::string text = kDatedHeader + FormatDatedRows(80, 20, 2);
  for (int index = 0; index < 80; ++index)
    text += fmt::format("new-{},c{},2,0\n", index, 79 - index);
  EXPECT_THAT(TrainText(text).status(),
              api::IsError(kAlreadyExists, "those of lines 22 to 101 that"));
}

TEST_F(TrainIdentityTest, SortedFilesThatEachNumberTheirRowsAreApplied) {
  Random random(1);
  std::string text;
  for (int day = 0; day < 3; ++day) {
    if (day < 2) text = kDatedHeader;  // The last day is appended.
    for (int index = 0; index < 1000; ++index) {
      text += fmt::format("{},c{}-{},{},0\n", index + 1, index / 50, random.DrawBelow(20), day);
    }
    ASSERT_EQ(TrainText(text).status(), OkStatus());
  }
}

TEST_F(TrainIdentityTest, ColumnThatIsUniqueOnlyInASmallFileDoesNotHideRepeatedIds) {
  const auto format_export = [](int first_id, int row_count, int day, int step) {
    std::string text = "id,email,customer,day,y\n";
    for (int index = 0; index < row_count; ++index) {
      const int id = first_id + step * index;
      text += fmt::format("t{0},e{1},c{0},{2},0\n", id, id % 300, day);
    }
    return text;
  };
  ASSERT_TRUE(TrainText(format_export(0, 400, 1, 1)).ok());
  EXPECT_THAT(TrainText(format_export(489, 100, 2, -1)).status(),
              api::IsError(kAlreadyExists, "lines 92 to 101 cannot be classified"));
  ASSERT_TRUE(TrainText(format_export(400, 90, 2, 1)).ok());
  EXPECT_THAT(TrainText(format_export(879, 400, 3, -1)).status(),
              api::IsError(kAlreadyExists, "lines 392 to 401 cannot be classified"));
}

// An expected failure: the row should be skipped. The numbers differ in their last bit.
TEST_F(TrainIdentityTest, KnownIssueLargeFloatThatWasParsedInexactlyIsRefused) {
  ASSERT_TRUE(TrainText("received,customer,y\n1711930000.1343641,c,0\n").ok());
  EXPECT_THAT(TrainText("received,customer,y\n1711930000.1343644,c,0\n").status(),
              api::IsError(kAlreadyExists, "columns that are not fields"));
}

TEST_F(TrainIdentityTest, UnnamedIndexDoesNotChangeOtherIds) {
  ASSERT_TRUE(TrainText(",id,customer,y\n2025-01-01,1,a,0\n").ok());
  EXPECT_EQ(TrainText(R"({"id":1,"customer":"a","y":0})").status(), OkStatus());
  EXPECT_EQ(CountAppliedRows(), 1);
}

TEST_F(TrainIdentityTest, CompositeIdCountsDespiteAnEmptyIdColumn) {
  const auto format_receipts = [](int first_index, int step) {
    std::string text = "terminal_number,receipt,code,customer,y\n";
    for (int count = 0, index = first_index; count < 2000; ++count, index += step) {
      text += fmt::format("{},{},{},c{},0\n", index % 50, index / 50,
                          index % 200 == 0 ? "" : fmt::format("a{}", index), index);
    }
    return text;
  };
  ASSERT_TRUE(TrainText(format_receipts(1, 1)).ok());
  EXPECT_THAT(TrainText(format_receipts(3999, -1)).status(),
              api::IsError(kAlreadyExists, "line 2001 repeat rows"));
}

TEST_F(TrainIdentityTest, AppendedCopyWithAnotherDateKeepsItsIdColumn) {
  const std::string text = kDatedHeader + FormatDatedRows(0, 100, 1);
  ASSERT_TRUE(TrainText(text).ok());
  EXPECT_THAT(TrainText(text + FormatDatedRows(99, 100, 2, -1)).status(),
              api::IsError(kAlreadyExists, "lines 102 to 201 cannot be classified"));
}

TEST_F(TrainIdentityTest, InterruptedRunWithoutIdsIsFoundDespiteAnotherDate) {
  std::array<std::string, 2> texts = {kDatedHeader, kDatedHeader};
  for (int index = 0; index < 2000; ++index) {
    if (index < 1000) texts[0] += fmt::format(",c{},1,0\n", index);
    texts[1] += fmt::format(",c{},2,0\n", 1999 - index);
  }
  service.SetOutcomes({kOk, kOk, kOk, kPermissionDenied});
  ASSERT_FALSE(TrainText(texts[0], {.max_rows_in_flight = 100}).ok());
  EXPECT_THAT(TrainText(texts[1]).status(),
              api::IsError(kAlreadyExists, "lines 1702 to 2001 cannot be classified"));
}

TEST_F(TrainIdentityTest, LaterPartOfTheSameFileIsNoConcurrentOverlap) {
  const TemporaryFile file(FormatRows(1000));
  bool has_other_run = false;
  const auto start_other_run = [&](const TrainSummary& summary) {
    if (summary.applied_row_count == 0 || std::exchange(has_other_run, true)) return;
    std::string renewals;
    for (int index = 99; index >= 0; --index) renewals += FormatMoreRows(1, index);
    std::ofstream(file.path(), std::ios::app) << renewals;
    EXPECT_TRUE(TrainText(FormatRows(1000) + renewals).ok());
  };
  BlockingClient client({GetEndpoint()}, {.retry_timeout = 60s});
  const TrainFileOptions train = {
      .path = file.path(), .table = {.label_column = "y"}, .on_progress = start_other_run};
  EXPECT_EQ(TrainFile(client, FetchModelDescription(client).value(), train).status(), OkStatus());
  EXPECT_EQ(CountAppliedRows(), 1100);
}

TEST_F(TrainIdentityTest, UnnamedIndexOfTimesIsNoId) {
  ASSERT_TRUE(TrainText(FormatRows(200)).ok());
  std::string text = fmt::format(",{}", kHeader);
  for (int index = 299; index >= 100; --index) {
    text += fmt::format("2025-01-01 00:00:00.{},{}", index, FormatMoreRows(1, index));
  }
  EXPECT_THAT(TrainText(text).status(), api::IsError(kAlreadyExists, "lines 102 to 201 repeat"));
}

TEST_F(TrainIdentityTest, EqualFieldsWithAnotherUnnamedIndexAreRefused) {
  for (int customer = 0; const char* status : {"", "paid"}) {
    for (const char* index_prefix : {"2025-01-0", "100"}) {
      const auto format_table = [&](int first_index) {
        return fmt::format(",status,customer,y\n{0}{1},{2},{3},0\n{0}{4},{2},{3},1\n", index_prefix,
                           first_index, status, customer, first_index + 1);
      };
      ASSERT_TRUE(TrainText(format_table(1)).ok());
      EXPECT_EQ(TrainText(format_table(1)).value().skipped_row_count, 2);
      EXPECT_THAT(TrainText(format_table(3)).status(),
                  api::IsError(kAlreadyExists, "columns that are not fields"));
      ++customer;
    }
  }
}

TEST_F(TrainIdentityTest, RunOfAGrowingFileReportsAConcurrentOverlap) {
  const TemporaryFile file(FormatRows(1000));
  bool has_other_run = false;
  const auto start_other_run = [&](const TrainSummary& summary) {
    if (summary.applied_row_count < 500 || std::exchange(has_other_run, true)) return;
    std::ofstream(file.path(), std::ios::app) << FormatMoreRows(1, 1000);
    std::string text = FormatRows(600, 5000);
    for (int index = 699; index >= 300; --index) text += FormatMoreRows(1, index);
    EXPECT_TRUE(TrainText(text, {.producer_id = "other"}).ok());
  };
  BlockingClient client({GetEndpoint()}, {.retry_timeout = 60s});
  const TrainFileOptions train = {.path = file.path(),
                                  .table = {.label_column = "y"},
                                  .max_rows_in_flight = 100,
                                  .on_progress = start_other_run};
  EXPECT_THAT(TrainFile(client, FetchModelDescription(client).value(), train).status(),
              api::IsError(kAlreadyExists, "sent lines 302 to 701, so the model has those twice"));
  EXPECT_EQ(CountAppliedRows(), 2000);
}

TEST_F(TrainIdentityTest, LaterPartsOfALongerCopyAreNoConcurrentOverlap) {
  bool has_other_run = false;
  const auto start_other_runs = [&](const TrainSummary& summary) {
    if (summary.applied_row_count == 0 || std::exchange(has_other_run, true)) return;
    EXPECT_TRUE(TrainText(FormatRows(1001)).ok());
    EXPECT_TRUE(TrainText(FormatRows(1001) + FormatReversedRows(100, 0)).ok());
  };
  EXPECT_EQ(TrainText(FormatRows(1000), {.on_progress = start_other_runs}).status(), OkStatus());
  EXPECT_EQ(CountAppliedRows(), 1101);
}

TEST_F(TrainIdentityTest, RerunReportsTheConcurrentOverlapOfAKilledRun) {
  // The run ends within the overlap, after it, or after its last batch.
  for (const uint64_t batch_count : {4, 7, 10}) {
    const std::string text = InterruptOverlappingRun(batch_count);
    EXPECT_THAT(GetMessage(TrainText(text).status()),
                HasSubstr(fmt::format("sent lines 202 to {}, so the model has those twice",
                                      batch_count == 4 ? 401 : 501)));
  }
}

TEST_F(TrainIdentityTest, GrownFileReportsTheOverlapOfARunKilledAtItsEnd) {
  const std::string text = InterruptOverlappingRun(/*batch_count=*/10);
  EXPECT_THAT(TrainText(text + FormatMoreRows(1, 0)).status(),
              api::IsError(kAlreadyExists, "sent lines 202 to 501, so the model has those twice"));
  EXPECT_EQ(CountAppliedRows(), 1301);
  EXPECT_EQ(TrainText(text + FormatMoreRows(2, 0)).status(), OkStatus());
}

// An expected failure: the third run should report 300 rows.
TEST_F(TrainIdentityTest, KnownIssueGrownFileOmitsTheOverlapAfterTwoKilledRuns) {
  const std::string text = InterruptOverlappingRun(/*batch_count=*/10) + FormatMoreRows(200, 0);
  service.SetOutcomes({kOk, kPermissionDenied});
  ASSERT_FALSE(TrainText(text, {.max_rows_in_flight = 100}).ok());
  ASSERT_EQ(CountAppliedRows(), 1400);
  EXPECT_EQ(TrainText(text).status(), OkStatus());
}

TEST_F(TrainIdentityTest, NewFileWithIdsQueriesUnderThreeKeysPerRow) {
  constexpr uint64_t kRowCount = 1000;
  std::string text = fmt::format("receipt,{}", kHeader);
  for (uint64_t index = 0; index < kRowCount; ++index) {
    text += fmt::format("r{},{}", index, FormatMoreRows(1, index));
  }
  ASSERT_TRUE(TrainText(text).ok());
  EXPECT_LT(service.GetQueriedKeyCount(), 3 * kRowCount);
}

// Open bug: journal/bug-final-search-queries-own-rows.md. Invert the test once it is fixed.
TEST_F(TrainIdentityTest, KnownIssueFileWithRecurringFieldsQueriesManyKeysPerRow) {
  constexpr uint64_t kRowCount = 1000;
  for (const uint64_t seed : {1, 2}) {
    std::string text = fmt::format("receipt,{}", kHeader);
    for (uint64_t index = 0; index < kRowCount; ++index) {
      text += fmt::format("r{}-{},{}", seed, index,
                          FormatMoreRows(1, HashBytes(fmt::to_string(index), seed) % 300));
    }
    ASSERT_EQ(TrainText(text).status(), OkStatus());
  }
  EXPECT_GT(service.GetQueriedKeyCount(), 2 * (3 * kRowCount));
}

TEST_F(TrainIdentityTest, AppendedRowsDoNotLowerTheLimitsForAnEarlierPart) {
  ASSERT_TRUE(TrainText(FormatRows(1000)).ok());
  const std::string text = FormatRows(0) + FormatReversedRows(100, 0);
  ASSERT_TRUE(TrainText(text).ok());
  EXPECT_EQ(TrainText(text + FormatMoreRows(1000, 5000)).status(), OkStatus());
}

TEST_F(TrainIdentityTest, OverlapOfUnsentRowsIsNotReportedAsLearnedTwice) {
  const std::string text = FormatRows(1000) + FormatMoreRows(1, 5);
  service.SetOutcomes({kOk, kOk, kPermissionDenied});
  ASSERT_FALSE(TrainText(text, {.max_rows_in_flight = 100}).ok());
  ASSERT_TRUE(TrainText(FormatRows(1, 5) + FormatReversedRows(500, 500)).ok());
  const Status status = TrainText(text).status();
  EXPECT_THAT(status, api::IsError(kAlreadyExists, "cannot be completed"));
  EXPECT_THAT(GetMessage(status), testing::Not(HasSubstr("roll back")));
}

TEST_F(TrainIdentityTest, RerunReportsTheAppliedStartOfALargeOverlap) {
  bool has_other_run = false;
  const auto start_other_run = [&](const TrainSummary&) {
    if (std::exchange(has_other_run, true)) return;
    EXPECT_TRUE(TrainText(FormatRows(0) + FormatReversedRows(500, 180)).ok());
    service.SetOutcomes({kOk, kOk, kPermissionDenied});
  };
  const std::string text = FormatRows(1000);
  ASSERT_FALSE(TrainText(text, {.max_rows_in_flight = 100, .on_progress = start_other_run}).ok());
  EXPECT_THAT(GetMessage(TrainText(text).status()),
              HasSubstr("sent lines 182 to 201, so the model has those twice"));
}

TEST_F(TrainIdentityTest, RerunIgnoresThePartialKeysOfALaterRun) {
  const auto format_month = [](int month, std::string_view export_day) {
    std::string text = kDatedHeader;
    for (int index = 0; index < 100; ++index) {
      text += fmt::format("{0}-{1},c{2}-{1},{3},0\n", month, index, index % 5 == 0 ? 0 : month,
                          export_day);
    }
    return text;
  };
  ASSERT_TRUE(TrainText(format_month(1, "")).ok());
  ASSERT_TRUE(TrainText(format_month(2, "")).ok());
  ASSERT_TRUE(TrainText(format_month(2, "monday"), {.producer_id = "second pass"}).ok());
  EXPECT_EQ(TrainText(format_month(2, "")).status(), OkStatus());
}

TEST_F(TrainIdentityTest, EqualFieldsAreRefusedIfTheIndexHasLostItsName) {
  ASSERT_TRUE(TrainText("time,customer,y\n2025-04-01,a,0\n").ok());
  EXPECT_THAT(TrainText(",customer,y\n2025-05-01,a,0\n").status(),
              api::IsError(kAlreadyExists, "columns that are not fields"));
  ASSERT_TRUE(TrainText("customer,y\nb,0\n").ok());
  EXPECT_EQ(TrainText(",customer,y\n0,b,0\n").value().skipped_row_count, 1);
}

TEST_F(TrainIdentityTest, RerunDoesNotReportALaterRunAsConcurrent) {
  const std::string text = kDatedHeader + FormatDatedRows(0, 300, 1);
  ASSERT_TRUE(TrainText(text).ok());
  std::string undated_text = "id,customer,y\n";
  for (int id = 0; id < 300; ++id) undated_text += fmt::format("{0},c{0},0\n", id);
  for (const char* producer_id : {"second pass", "after expiry"}) {
    ASSERT_TRUE(TrainText(undated_text, {.producer_id = producer_id}).ok());
    EXPECT_EQ(TrainText(text).status(), OkStatus());
    service.ExpireRowKeys();
  }
}

TEST_F(TrainIdentityTest, RerunWithoutIdsDoesNotReportRecurringFieldsAsConcurrent) {
  ASSERT_TRUE(TrainText(kDatedHeader + FormatDatedRows(0, 200, 1)).ok());
  std::array<std::string, 2> texts = {kDatedHeader, "customer,y\n"};
  for (int index = 299; index >= 100; --index) {
    texts[0] += fmt::format("new-{0},c{0},2,0\n", index);
    texts[1] += fmt::format("c{},0\n", index);
  }
  for (const std::string& text : texts) EXPECT_EQ(TrainText(text).status(), OkStatus());
}

TEST_F(TrainIdentityTest, ShareOfARunWithoutIdsOmitsItsUndoneRows) {
  ASSERT_TRUE(TrainText(FormatRows(10, 9000)).ok());
  const Version version = service.GetVersion();
  const auto undo_batches = [&](const TrainSummary& summary) {
    if (summary.applied_row_count == 1700) service.RollBack(version);
  };
  ASSERT_FALSE(
      TrainText(FormatRows(2000), {.max_rows_in_flight = 100, .on_progress = undo_batches}).ok());
  EXPECT_THAT(TrainText(FormatRows(0) + FormatReversedRows(4000, 0)).status(),
              api::IsError(kAlreadyExists, "lines 2002 to 2301 repeat rows"));
}

TEST_F(TrainIdentityTest, ShareOfARunWithoutIdsOmitsItsExpiredRows) {
  const auto expire_keys = [this](const TrainSummary& summary) {
    if (summary.applied_row_count == 1700) service.ExpireRowKeys();
  };
  ASSERT_TRUE(
      TrainText(FormatRows(2000), {.max_rows_in_flight = 100, .on_progress = expire_keys}).ok());
  EXPECT_THAT(TrainText(FormatRows(0) + FormatReversedRows(4000, 1700)).status(),
              api::IsError(kAlreadyExists, "lines 3702 to 4001 repeat rows"));
}

TEST_F(TrainIdentityTest, AppendedBatchOfOneRowWithoutIdsKeepsTheLimitOfRowKeys) {
  std::string text = kDatedHeader;
  for (int index = 0; index < 20; ++index) text += fmt::format(",c{},1,0\n", index);
  ASSERT_TRUE(TrainText(text).ok());
  EXPECT_EQ(TrainText(text + ",a,1,0\n,b,1,0\n", {.batch_rows = 1}).status(), OkStatus());
}

TEST_F(TrainIdentityTest, RecurringFieldsAreUnclassifiedInAppendedResumedAndExpiredRuns) {
  const auto format_month = [](int month) {
    std::string text;
    for (int index = month; index < 200; ++index) {
      text += fmt::format("{0}-{1},c{1},{0},0\n", month, index);
    }
    return text;
  };
  const std::string february = kDatedHeader + format_month(2);
  ASSERT_TRUE(TrainText(kDatedHeader + format_month(1)).ok());
  EXPECT_THAT(TrainText(kDatedHeader + format_month(1) + format_month(2)).status(),
              api::IsError(kAlreadyExists, "lines 201 to 398 cannot be classified"));
  const auto is_unclassified = api::IsError(kAlreadyExists, "lines 2 to 199 cannot be classified");
  EXPECT_THAT(TrainText(february, {.producer_id = "remainder:1"}).status(), is_unclassified);
  service.ExpireRowKeys();
  EXPECT_THAT(TrainText(february).status(), is_unclassified);
}

TEST_F(TrainIdentityTest, RemainderRefusesAppendedRepeatsOfItsOwnRows) {
  const TrainFileOptions options = {.producer_id = "remainder:1"};
  ASSERT_TRUE(TrainText(FormatRows(100), options).ok());
  EXPECT_THAT(TrainText(FormatRows(100) + FormatMoreRows(70, 80), options).status(),
              api::IsError(kAlreadyExists, "lines 102 to 121 repeat rows"));
  EXPECT_TRUE(TrainText(FormatRows(150), options).ok());
  EXPECT_EQ(CountAppliedRows(), 150);
}

TEST_F(TrainIdentityTest, NestedIdsAreMatchedIfOnlyOneFileHasTopLevelIds) {
  // The column "day" distinguishes the rows of up to 10 consecutive ids.
  const auto format_events = [](int first_id, int row_count) {
    std::string text;
    for (int id = first_id; id < first_id + row_count; ++id) {
      text += fmt::format(R"({{"_id":{{"oid":{0}}},"day":{1},"customer":{0},"y":0}}{2})", id,
                          id % 10, '\n');
    }
    return text;
  };
  ASSERT_TRUE(TrainText(format_events(0, 10)).ok());
  EXPECT_THAT(TrainText(format_events(8, 100)).status(),
              api::IsError(kAlreadyExists, "train lines 3 to 100 as a separate file."));
  ASSERT_TRUE(TrainText(format_events(10, 98)).ok());
  EXPECT_THAT(TrainText(format_events(106, 10)).status(),
              api::IsError(kAlreadyExists, "train lines 3 to 10 as a separate file."));
}

TEST_F(TrainIdentityTest, RecurringFieldsOfAnOlderFileDoNotHideACopyWithOtherIds) {
  // Each month has the customers below 300, at every third row.
  const auto format_month = [](int month, std::string_view export_name, int row_count, int step) {
    std::string text = "id,customer,y\n";
    for (int count = 0; count < row_count; ++count) {
      const int index = count * step % row_count;
      const int customer = index % 3 == 0 && index < 900 ? index / 3 : 10'000 * month + index;
      text += fmt::format("{}-{},{},{}\n", export_name, index, customer, index % 2);
    }
    return text;
  };
  ASSERT_TRUE(TrainText(format_month(1, "january", 1000, 1)).ok());
  ASSERT_TRUE(TrainText(format_month(2, "february", 1000, 1)).ok());
  EXPECT_EQ(TrainText(format_month(2, "final", 1900, 7)).status().code(), kAlreadyExists);
  EXPECT_TRUE(TrainText(format_month(3, "march", 1000, 1)).ok());
}

TEST_F(TrainIdentityTest, AppendedRowsThatRepeatTheirOwnFileAreRefusedWithoutIdsOrKeys) {
  ASSERT_TRUE(TrainText(FormatRows(500)).ok());
  service.ExpireRowKeys();
  EXPECT_THAT(TrainText(FormatRows(500) + FormatMoreRows(100, 490)).status(),
              api::IsError(kAlreadyExists, "train lines 512 to 601 as a separate file."));
  EXPECT_EQ(TrainText(FormatRows(500) + FormatMoreRows(3, 7)).value().applied_row_count, 3);
}

TEST_F(TrainIdentityTest, AdviceForAppendedRowsOfAnUndoneFileOmitsTheAppliedRows) {
  ASSERT_TRUE(TrainText(FormatRows(300)).ok());
  const Version version = service.GetVersion();
  ASSERT_TRUE(TrainText(FormatRows(100, 1000)).ok());
  service.RollBack(version);
  EXPECT_THAT(TrainText(FormatRows(300) + FormatMoreRows(150, 1000)).status(),
              api::IsError(kAlreadyExists,
                           "train lines 302 to 451 as a separate file. Give that file a new "
                           "--producer-id, because a rollback has undone lines 302 to 401."));
}

TEST_F(TrainIdentityTest, NewRowsNextToAnOverlapAreNotCalledRepeats) {
  ASSERT_TRUE(TrainText(FormatRows(300)).ok());
  ASSERT_TRUE(TrainText(FormatRows(600)).ok());
  const std::string surrounded_text =
      FormatRows(100, 5000) + FormatMoreRows(300, 300) + FormatMoreRows(50, 6000);
  const auto has_surrounding_lines =
      api::IsError(kAlreadyExists, "train lines 2 to 101, 402 to 451 as a separate file.");
  const std::string replaced_text = FormatRows(100) + FormatMoreRows(300, 7000);
  EXPECT_THAT(TrainText(surrounded_text).status(), has_surrounding_lines);
  EXPECT_THAT(TrainText(replaced_text).status(),
              api::IsError(kAlreadyExists, "train lines 102 to 401 as a separate file."));
  EXPECT_THAT(
      TrainText(FormatRows(100) + FormatMoreRows(5, 7000) + FormatMoreRows(195, 105)).status(),
      api::IsError(kAlreadyExists, "train lines 102 to 106 as a separate file."));

  service.ExpireRowKeys();
  EXPECT_THAT(TrainText(surrounded_text).status(), has_surrounding_lines);
  EXPECT_THAT(GetMessage(TrainText(replaced_text).status()),
              testing::ContainsRegex("train lines 302 to 401 as a separate file, with those of "
                                     "lines [0-9]+ to 301 that the earlier file lacked"));
}

TEST_F(TrainIdentityTest, ShortRunAfterAnEditIsNotCalledNew) {
  ASSERT_TRUE(TrainText(FormatRows(500)).ok());
  ASSERT_TRUE(TrainText(FormatRows(505)).ok());
  EXPECT_THAT(TrainText(FormatRows(499) + "c499,t,1,0\n" + FormatMoreRows(10, 500)).status(),
              api::IsError(kAlreadyExists,
                           "lines 507 to 511 as a separate file, with those of lines 502 to 506"));
}

TEST_F(TrainIdentityTest, RowsWhoseKeysExpiredAreNotCalledNew) {
  const auto expire_keys = [this](const TrainSummary& summary) {
    if (summary.applied_row_count <= 300) service.ExpireRowKeys();
  };
  ASSERT_TRUE(
      TrainText(FormatRows(600), {.max_rows_in_flight = 100, .on_progress = expire_keys}).ok());
  EXPECT_THAT(TrainText(FormatRows(600, 100)).status(),
              api::IsError(kAlreadyExists, "train lines 502 to 601 as a separate file."));
}

// An expected failure: 0 rows would be right.
TEST_F(TrainIdentityTest, KnownIssueExtractIsLearnedTwiceAfterItsRowKeysExpire) {
  ASSERT_TRUE(TrainText(FormatRows(1000)).ok());
  service.ExpireRowKeys();
  EXPECT_EQ(TrainText(FormatRows(10, 500)).value().applied_row_count, 10);
}

TEST_F(TrainIdentityTest, ExtractAndReorderedWindowWithoutIdsAreRefused) {
  ASSERT_TRUE(TrainText(FormatRows(1000)).ok());
  EXPECT_THAT(TrainText(FormatRows(10, 500)).status(),
              api::IsError(kAlreadyExists, "lines 2 to 11 repeat rows"));
  std::string text(kHeader);
  for (int index = 1699; index >= 700; --index) text += FormatMoreRows(1, index);
  EXPECT_THAT(TrainText(text).status(),
              api::IsError(kAlreadyExists, "train lines 2 to 701 as a separate file."));
}

TEST_F(TrainIdentityTest, ConcurrentRunsLearnASharedRowOnce) {
  const auto format_events = [](int first_id, int row_count) {
    std::string text = "id,customer,y\n";
    for (int id = first_id; id < first_id + row_count; ++id) {
      text += fmt::format("{0},c{0},{1}\n", id, id % 2);
    }
    return text;
  };
  int other_first_id = 199;
  const auto start_other_run = [&](const TrainSummary&) {
    if (other_first_id == 0) return;
    EXPECT_TRUE(TrainText(format_events(std::exchange(other_first_id, 0), 200)).ok());
  };
  EXPECT_THAT(TrainText(format_events(0, 200), {.on_progress = start_other_run}).status(),
              api::IsError(kAlreadyExists, "run this command again for advice"));
  EXPECT_THAT(TrainText(format_events(0, 200)).status(),
              api::IsError(kAlreadyExists, "train lines 102 to 200 as a separate file"));
  ASSERT_TRUE(TrainText(format_events(100, 99), {.producer_id = "rest"}).ok());
  EXPECT_EQ(CountAppliedRows(), 399);

  // The shared row is in the first batch.
  other_first_id = 1000;
  EXPECT_THAT(TrainText(format_events(1199, 200), {.on_progress = start_other_run}).status(),
              api::IsError(kAlreadyExists, "train lines 3 to 201 as a separate file"));
  EXPECT_EQ(CountAppliedRows(), 599);
}

TEST_F(TrainIdentityTest, OutdatedAdviceForTwoInterruptedRunsLearnsEachRowOnce) {
  const auto format_events = [](std::initializer_list<RowInterval> intervals) {
    std::string text = "id,customer,y\n";
    for (const RowInterval& ids : intervals) {
      for (uint64_t id = ids.begin; id < ids.end; ++id) {
        text += fmt::format("{0},c{0},{1}\n", id, id % 2);
      }
    }
    return text;
  };
  // The second file sends id 120 first, which stops the other run. Neither reaches id 150.
  const std::array files = {format_events({{0, 200}}),
                            format_events({{120, 121}, {1000, 1120}, {150, 151}})};
  bool has_other_run = false;
  const auto start_other_run = [&](const TrainSummary&) {
    if (std::exchange(has_other_run, true)) return;
    service.SetOutcomes({kOk, kPermissionDenied});
    EXPECT_FALSE(TrainText(files[1], {.producer_id = "other", .max_rows_in_flight = 100}).ok());
  };
  ASSERT_FALSE(TrainText(files[0], {.on_progress = start_other_run}).ok());
  EXPECT_THAT(TrainText(files[0]).status(),
              api::IsError(kAlreadyExists, R"(Start the id with "remainder:")"));
  ASSERT_TRUE(
      TrainText(format_events({{1099, 1120}, {150, 151}}), {.producer_id = "remainder:0"}).ok());
  const Status status =
      TrainText(format_events({{100, 120}, {121, 200}}), {.producer_id = "remainder:1"}).status();
  EXPECT_THAT(status, api::IsError(kAlreadyExists, "train lines 2 to 50, 52 to 100 as a separate"));
  const std::string remainder = format_events({{100, 120}, {121, 150}, {151, 200}});
  EXPECT_EQ(TrainText(remainder, {.producer_id = "remainder:2"}).value().applied_row_count, 98);
  EXPECT_EQ(TrainText(remainder, {.producer_id = "remainder:2"}).value().applied_row_count, 0);
  EXPECT_EQ(CountAppliedRows(), 320);
}

TEST_F(TrainIdentityTest, OutdatedAdviceAfterARollbackLearnsEachRowOnce) {
  ASSERT_TRUE(TrainText(FormatRows(10, 5000)).ok());
  const Version version = service.GetVersion();
  ASSERT_TRUE(TrainText(FormatRows(300)).ok());
  service.RollBack(version);
  for (const std::string& text : {FormatRows(300), FormatRows(300, 200)}) {
    EXPECT_THAT(TrainText(text).status(),
                api::IsError(kAlreadyExists, R"(Start the id with "remainder:")"));
  }
  ASSERT_TRUE(TrainText(FormatRows(300), {.producer_id = "remainder:1"}).ok());
  EXPECT_THAT(TrainText(FormatRows(300, 200), {.producer_id = "remainder:2"}).status(),
              api::IsError(kAlreadyExists, "train lines 102 to 301 as a separate file"));
  EXPECT_TRUE(TrainText(FormatRows(200, 300), {.producer_id = "remainder:2"}).ok());
}

// An expected failure: 1,000 rows would be right.
TEST_F(TrainIdentityTest, KnownIssueConcurrentRunsWithoutIdsLearnAnExtractTwice) {
  bool has_other_run = false;
  const auto start_other_run = [&](const TrainSummary&) {
    if (std::exchange(has_other_run, true)) return;
    EXPECT_TRUE(TrainText(FormatRows(10, 500)).ok());
  };
  EXPECT_THAT(TrainText(FormatRows(1000), {.on_progress = start_other_run}).status(),
              api::IsError(kAlreadyExists, "sent lines 502 to 511, so the model has those twice"));
  EXPECT_EQ(CountAppliedRows(), 1010);
}

TEST_F(TrainIdentityTest, InterruptedRunIsNotCompletedWithRowsOfAnotherFile) {
  service.SetOutcomes({kOk, kPermissionDenied});
  ASSERT_FALSE(TrainText(FormatRows(1000), {.max_rows_in_flight = 100}).ok());
  ASSERT_TRUE(TrainText(FormatRows(10, 500)).ok());
  EXPECT_THAT(TrainText(FormatRows(1000)).status(),
              api::IsError(kAlreadyExists, "train lines 102 to 501, 512 to 1001 as a separate"));
  ASSERT_TRUE(
      TrainText(FormatRows(400, 100) + FormatMoreRows(490, 510), {.producer_id = "rest"}).ok());
  EXPECT_EQ(CountAppliedRows(), 1000);
  EXPECT_THAT(TrainText(FormatRows(500, 700)).status(),
              api::IsError(kAlreadyExists, "train lines 302 to 501 as a separate file."));
}

TEST_F(TrainIdentityTest, LaterPartOfAReleaseDoesNotConfirmAnUnrecordedOne) {
  const TemporaryFile file(FormatRows(20));
  BlockingClient client({GetEndpoint()});
  auto reader = RequestRowReader::Open(file.path(), FetchModelDescription(client).value(),
                                       {.label_column = "y"});
  RowSpool spool = RowSpool::Create(reader.value()).value();
  KnownParts known;
  known.parts.resize(2);
  known.parts[0].rows = {0, 10};
  known.parts[0].producer.may_have_unrecorded_rollback = true;
  known.parts[1].rows = {10, 20};
  EXPECT_THAT(CheckRollbacksAreRecorded(spool, known),
              api::IsError(kAlreadyExists, "lines 2 to 11"));
}

TEST_F(TrainIdentityTest, ShortFileInsideALongOneIsRefused) {
  ASSERT_TRUE(TrainText(FormatRows(8, 20'000)).ok());
  EXPECT_THAT(TrainText(FormatRows(10'000, 15'000)).status(),
              api::IsError(kAlreadyExists, "lines 5002 to 5009 repeat rows"));
}

TEST_F(TrainIdentityTest, ReorderedCopyWithSomeEqualRowsIsRefused) {
  const std::string repeated_rows = FormatRows(40).substr(kHeader.size());
  ASSERT_TRUE(TrainText(FormatRows(1000) + repeated_rows).ok());
  std::string text(kHeader);
  for (int index = 1000; index >= 0; --index) {
    for (int copy = index < 40 ? 2 : 1; copy > 0; --copy) {
      text += FormatRows(1, index).substr(kHeader.size());
    }
  }
  EXPECT_THAT(TrainText(text).status(),
              api::IsError(kAlreadyExists, "train line 2 as a separate file."));
  service.ExpireRowKeys();
  EXPECT_THAT(TrainText(text).status(), api::IsError(kAlreadyExists, "in another order"));
}

TEST_F(TrainIdentityTest, OtherIdsAreRefusedDespiteAColumnThatWasEmpty) {
  const std::string header = "id,customer,y,note\n";
  ASSERT_TRUE(TrainText(header + "1,a,0,\n2,b,1,\n").ok());
  EXPECT_THAT(TrainText(header + "3,a,0,\n4,b,1,called\n").status(),
              api::IsError(kAlreadyExists, "columns that are not fields"));
}

TEST_F(TrainIdentityTest, DurationsAndInfinitiesInOtherColumnsAreTheSameInJsonLines) {
  ASSERT_TRUE(
      TrainText("customer,y,age,ratio\na,0,2 days 00:00:01.500000,inf\nb,1,-1 days +23:00:00,1\n")
          .ok());
  EXPECT_TRUE(TrainText(R"({"customer":"a","y":0,"age":172801500,"ratio":null}
                           {"customer":"b","y":1,"age":-3600000,"ratio":1.0})")
                  .ok());
}

TEST_F(TrainIdentityTest, RowsThatWereLearnedAgainAfterARollbackAreNotCalledUndone) {
  for (const char* producer_id : {"", "second"}) {
    const Version version = service.GetVersion();
    TrainFileOptions train;
    if (*producer_id != '\0') train.producer_id = producer_id;
    ASSERT_TRUE(TrainText(FormatRows(300), train).ok());
    service.RollBack(version);
  }
  ASSERT_TRUE(TrainText(FormatRows(300), {.producer_id = "third"}).ok());
  EXPECT_THAT(TrainText(FormatRows(300)).status(),
              api::IsError(kAlreadyExists, "lines 2 to 301 repeat rows"));
  EXPECT_THAT(TrainText(FormatRows(300, 100)).status(),
              api::IsError(kAlreadyExists, "train lines 202 to 301 as a separate file."));
}

TEST_F(TrainIdentityTest, LongExtractAndConcatenationAreRefused) {
  ASSERT_TRUE(TrainText(FormatRows(5000), {.batch_rows = 5000}).ok());
  EXPECT_EQ(TrainText(FormatRows(1007, 2000)).status().code(), kAlreadyExists);
  ASSERT_TRUE(TrainText(FormatRows(71, 30'000)).ok());
  EXPECT_THAT(TrainText(FormatRows(40'000, 10'000)).status(),
              api::IsError(kAlreadyExists, "lines 20002 to 20072 repeat rows"));
}

TEST_F(TrainIdentityTest, IndependentFilesOfFewDistinctRowsAreApplied) {
  Random random(1);
  for (int file_index = 0; file_index < 40; ++file_index) {
    std::string text(kHeader);
    for (int index = 0; index < 200; ++index) {
      text += fmt::format("c{},t,1,{:d}\n", random.DrawBelow(20), random.DrawBool(0.1));
    }
    ASSERT_EQ(TrainText(text).value().applied_row_count, 200);
  }
}

TEST_F(TrainIdentityTest, PartIdAndMetadataAreStable) {
  const std::string producer_id = TrainText(kFrameCsv).value().producer_id;
  EXPECT_EQ(producer_id, "file-49e9e1b227d72c2feca05eae8b78dee0");
  EXPECT_THAT(BlockingClient({GetEndpoint()}).Get("/v1/producers/" + producer_id).value(),
              HasSubstr("00000000000000000300000000000000cceeb65761242d11cceeb65761242d11"
                        "000000000000000040f1e68c0dc6a945bbd48b410000000005af7fb7c39176a5"));
}

TEST_F(TrainIdentityTest, AnchorsAreStable) {
  std::vector<uint64_t> row_hashes(100);
  std::iota(row_hashes.begin(), row_hashes.end(), 0);
  BlockingClient client({GetEndpoint()});
  std::string bytes;
  const auto anchors = FileAnchors(row_hashes).ListUnusedAnchors(client, "part", {10, 100});
  for (const Anchor& anchor : anchors.value()) bytes += anchor.producer_id + anchor.metadata;
  EXPECT_EQ(HashBytes(bytes), 10699408731673169054U);
}

TEST_F(TrainIdentityTest, PartOfTheSecondReleaseIsRecognized) {
  ASSERT_TRUE(BlockingClient({GetEndpoint()})
                  .Post("/v1/train", R"({"producer_id":"file-2be771ba094eab35b7d1bb12a80b9c8f",
                        "producer_metadata":"00000000000000038b205312c0065a08",
                        "sequence":0,"transactions":[{}],"labels":[0]})")
                  .ok());
  EXPECT_EQ(TrainText(kFrameJsonLines).value().skipped_row_count, 3);
}

TEST_F(TrainIdentityTest, MalformedProducerMetadataIsRefused) {
  for (const std::string& metadata :
       {std::string(31, '1'), std::string(32, 'g'), std::string(32, '0')}) {
    const std::string body = fmt::format(R"({{"producer_metadata":"{}"}})", metadata);
    EXPECT_THAT(BlockingClient({GetEndpoint()}).Post("/v1/train", body).status(),
                api::IsError(kInvalidArgument, "32 lower-case hexadecimal digits"));
  }
}

}  // namespace
}  // namespace neurocut::tools
