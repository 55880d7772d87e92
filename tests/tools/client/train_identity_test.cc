// Which rows `neurocut train` recognizes as applied.
#include "base/random.h"
#include "tests/api/fake_service.h"
#include "tests/tools/client/temporary_file.h"
#include "tools/client/train_file.h"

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

  size_t CountAppliedRows() { return service.GetAppliedLogits().size(); }

  std::string notes;
};

TEST_F(TrainIdentityTest, GrowingFileAppliesEachRowOnceDespiteInterruptions) {
  Random random(1);
  uint64_t row_count = 0;
  for (int run = 0; run < 60; ++run) {
    row_count += random.DrawBool(0.3) ? 1 : 1 + random.DrawBelow(150);
    std::deque<StatusCode> outcomes(random.DrawBelow(6), kOk);
    outcomes.push_back(kOutOfRange);
    service.SetOutcomes(outcomes);
    TrainFileOptions train = {.batch_rows = 10 + random.DrawBelow(90), .max_rows_in_flight = 200};
    if (random.DrawBool(0.5)) train.table.row_order = RowOrder::kShuffled;
    const Status status = TrainText(FormatRows(row_count), train).status();
    ASSERT_TRUE(status.ok() || status.code() == kOutOfRange) << status;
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

TEST_F(TrainIdentityTest, FilesThatOnlyStartAlikeAreAppliedOnceWithAWarning) {
  ASSERT_TRUE(TrainText(FormatRows(300)).ok());
  for (const std::string& text :
       {FormatRows(299) + "other,t,1,0\n", FormatRows(1) + "other,t,1,0\n", FormatRows(150),
        FormatRows(1)}) {
    notes.clear();
    EXPECT_EQ(TrainText(text).value().skipped_row_count, 0);
    EXPECT_THAT(std::exchange(notes, ""), HasSubstr("are applied as new"));
    EXPECT_EQ(TrainText(text).value().applied_row_count, 0);
    EXPECT_THAT(notes, Not(HasSubstr("Warning")));
  }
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
  for (const std::string& text : {FormatRows(200, 1000), FormatRows(100), FormatRows(300),
                                  FormatRows(199) + "other,t,1,0\n"}) {
    EXPECT_THAT(TrainText(text, train).status(), api::IsError(kAlreadyExists, "was used for"));
  }
  EXPECT_EQ(TrainText(FormatRows(200), train).value().skipped_row_count, 200);
  EXPECT_EQ(CountAppliedRows(), 200);
}

TEST_F(TrainIdentityTest, ProducerWithoutMetadataIsTrustedOnlyWhileItHasIdempotencyRecords) {
  const TrainFileOptions train = {
      .producer_id = "daily", .batch_rows = 100, .max_rows_in_flight = 500};
  ApplyBatch("daily", R"({"customer":"c0","terminal":"t","amount":1})");
  EXPECT_EQ(TrainText(FormatRows(1), train).value().skipped_row_count, 1);
  service.ExpireIdempotencyRecords();
  EXPECT_THAT(TrainText(FormatRows(500, 1000), train).status(),
              api::IsError(kAlreadyExists, "no longer known"));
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

TEST_F(TrainIdentityTest, AmbiguousOverlapsAreReported) {
  ASSERT_TRUE(TrainText(FormatRows(2)).ok());
  notes.clear();
  EXPECT_EQ(TrainText(FormatRows(10)).value().skipped_row_count, 2);
  EXPECT_THAT(notes, HasSubstr("Rows 1 to 2 equal an earlier file"));
  EXPECT_THAT(notes, Not(HasSubstr("sliding window")));
  EXPECT_EQ(TrainText(FormatRows(10, 5)).value().applied_row_count, 10);
  EXPECT_THAT(notes, HasSubstr("sliding window"));
}

TEST_F(TrainIdentityTest, PartIdAndMetadataAreStable) {
  const std::string producer_id = TrainText(kFrameCsv).value().producer_id;
  EXPECT_EQ(producer_id, "file-2be771ba094eab35b7d1bb12a80b9c8f");
  EXPECT_THAT(BlockingClient({GetEndpoint()}).Get("/v1/producers/" + producer_id).value(),
              HasSubstr(R"("metadata":"00000000000000038b205312c0065a08")"));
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
