#include "tools/history/history.h"

#include <gmock/gmock.h>
#include <rapidcheck/gtest.h>
#include <unistd.h>

#include <fstream>
#include <sstream>

namespace neurocut::tools {
namespace {

// Batches as one load thread records them: 600 a second, acknowledged ten times a second.
history::History MakeHistory(int batch_count) {
  history::History history;
  history.set_model_toml("model text");
  history.add_streams()->set_drift_period(1);
  for (int index = 0; index < 3; ++index) history.add_producer_ids(std::to_string(index));
  Random random(1);
  int64_t time_us = 900'000'000'000;
  for (int index = 0; index < batch_count; ++index) {
    history::TrainingBatch& batch = *history.add_batches();
    batch.set_producer_index(index % 3);
    batch.set_sequence(index / 3);
    batch.set_first_row(index * 100);
    batch.set_row_count(100);
    batch.set_scheduled_time_us(time_us += random.DrawBelow(3333));
    const int attempt_count = random.DrawBool(0.01) ? random.DrawBelow(4) : 1;
    for (int remaining = attempt_count; remaining > 0; --remaining) {
      history::TrainingAttempt& attempt = *batch.add_attempts();
      attempt.set_send_time_us(time_us + random.DrawBelow(1000));
      attempt.set_reply_time_us((time_us / 100'000 + 2) * 100'000 + random.DrawBelow(5000));
      attempt.set_http_status(remaining > 1 ? 504 : 200);
      if (remaining > 1) continue;
      attempt.set_version(time_us / 100'000);
      attempt.set_applied_version(attempt.version() - (attempt_count - 1));
      if (index % 12 == 0) attempt.set_score_checksum(random.DrawBits());
    }
  }
  return history;
}

class HistoryFileTest : public testing::Test {
 protected:
  ~HistoryFileTest() override { std::remove(path_.c_str()); }

  std::string ReadBytes() const {
    std::ostringstream bytes;
    bytes << std::ifstream(path_).rdbuf();
    return bytes.str();
  }

  StatusOr<history::History> ReadFromBytes(const std::string& bytes) const {
    std::ofstream(path_) << bytes;
    return ReadHistory(path_);
  }

  const std::string path_ = fmt::format("{}history-{}", testing::TempDir(), getpid());
};

TEST_F(HistoryFileTest, RoundTripsInFewBytesForEachBatch) {
  constexpr int kBatchCount = 50'000;
  const history::History history = MakeHistory(kBatchCount);
  ASSERT_TRUE(WriteHistory(path_, history).ok());
  EXPECT_TRUE(ReadHistory(path_).value().SerializeAsString() == history.SerializeAsString());
  EXPECT_LT(ReadBytes().size(), 14 * kBatchCount);
}

TEST_F(HistoryFileTest, NoDamageGivesOtherContent) {
  const history::History history = MakeHistory(20);
  ASSERT_TRUE(WriteHistory(path_, history).ok());
  const std::string bytes = ReadBytes();
  EXPECT_EQ(ReadFromBytes(bytes + "x").status().code(), StatusCode::kDataLoss);
  for (size_t index = 0; index < bytes.size(); ++index) {
    EXPECT_EQ(ReadFromBytes(bytes.substr(0, index)).status().code(), StatusCode::kDataLoss);
    std::string damaged = bytes;
    damaged[index] ^= 1;
    const StatusOr<history::History> result = ReadFromBytes(damaged);
    EXPECT_TRUE(!result.ok() || result->SerializeAsString() == history.SerializeAsString());
  }
}

TEST_F(HistoryFileTest, ErrorsNameTheCause) {
  EXPECT_THAT(ReadHistory(path_).status().ToString(), testing::HasSubstr(path_));
  EXPECT_THAT(ReadFromBytes(std::string("NCUTHIST\7\0\0\0", 12)).status().ToString(),
              testing::HasSubstr("format version is 7"));
  EXPECT_THAT(WriteHistory(path_ + "/child", {}).ToString(), testing::HasSubstr("cannot create"));
  history::History history = MakeHistory(1);
  history.clear_streams();
  EXPECT_THAT(WriteHistory(path_, history).ToString(), testing::HasSubstr("out of range"));
}

RC_GTEST_PROP(RowRangesTest, RoundTripMergesAdjacentRanges, (const std::set<uint8_t>& rows)) {
  std::vector<RowRange> ranges;
  ranges.reserve(rows.size());
  for (const uint8_t row : rows) ranges.insert(ranges.begin(), {row, 1});
  history::ScoredVersion scored;
  EncodeRowRanges(ranges, scored);
  std::set<uint8_t> decoded_rows;
  for (const auto [first_row, row_count] : DecodeRowRanges(scored)) {
    RC_ASSERT(first_row == 0 || !decoded_rows.contains(first_row - 1));
    for (uint64_t offset = 0; offset < row_count; ++offset) decoded_rows.insert(first_row + offset);
  }
  RC_ASSERT(decoded_rows == rows);
}

TEST(ListHistoryFilesTest, ExpandsDirectoriesAndRefusesOneWithoutHistories) {
  const std::string directory = fmt::format("{}histories-{}", testing::TempDir(), getpid());
  std::filesystem::create_directories(directory + "/a");
  std::ofstream(directory + "/report.json").close();
  const std::vector<std::string> paths = {"file", directory};
  EXPECT_THAT(GetMessage(ListHistoryFiles(paths).status()), testing::HasSubstr("no *.history"));
  std::ofstream(directory + "/b.history").close();
  std::ofstream(directory + "/a/c.history").close();
  EXPECT_THAT(ListHistoryFiles(paths).value(),
              testing::ElementsAre("file", directory + "/a/c.history", directory + "/b.history"));
  std::filesystem::remove_all(directory);
}

TEST(HistoryRowsTest, RefusesAnotherTrafficVersionAndInconsistentFileRows) {
  const model::ModelSettings settings = {.features = model::FeatureSettings{{"customer"}, {}},
                                         .layers = {{.begin = 0, .end = 10}}};
  history::History history;
  history.mutable_generated()->set_traffic_version(kTrafficVersion);
  EXPECT_TRUE(HistoryRows::Create(history, settings).ok());
  history.mutable_generated()->set_traffic_version(kTrafficVersion + 1);
  EXPECT_FALSE(HistoryRows::Create(history, settings).ok());
  history.mutable_file()->set_labels("\1");
  EXPECT_EQ(HistoryRows::Create(history, settings).status().code(), StatusCode::kDataLoss);
}

}  // namespace
}  // namespace neurocut::tools
