// The feed limit, as the admission of batches enforces it.
#include "model/feed_limit.h"

#include <gmock/gmock.h>

#include "base/random.h"
#include "training/label_runs.h"

namespace neurocut::training {
namespace {

// As drafted from a file with 0.1% positives, for which the bucket refills most slowly.
constexpr model::FeedLimit kLimit = {.label = true, .burst_rows = 20, .interval_rows = 333};

LoggedBatch MakeBatch(const std::string& producer_id, size_t negative_count,
                      size_t positive_count) {
  LoggedBatch batch{.label_runs =
                        SummarizeLabels(std::string(negative_count, 0).append(positive_count, 1))};
  batch.header.set_producer_id(producer_id);
  return batch;
}

class FeedLimitTest : public testing::Test {
 protected:
  bool AdmitBatch(const LoggedBatch& batch) {
    if (!admission_.CheckBatch(batch).ok()) return false;
    admission_.AddBatch(batch);
    return true;
  }

  // Returns the number of refused batches.
  int SendEvents(uint64_t row_count, double positive_share, uint64_t batch_rows,
                 uint64_t producer_count) {
    int refusal_count = 0;
    for (uint64_t row = 0; row < row_count; row += batch_rows) {
      size_t positive_count = 0;
      for (uint64_t index = 0; index < batch_rows; ++index)
        positive_count += random_.DrawBool(positive_share);
      refusal_count += !AdmitBatch(MakeBatch(std::to_string(random_.DrawBelow(producer_count)),
                                             batch_rows - positive_count, positive_count));
    }
    return refusal_count;
  }

  Random random_{1};
  LabelRunAdmission admission_{{}, {}, kLimit};
};

TEST_F(FeedLimitTest, MixedStreamsWithWavesAndBurstsAreNeverRefused) {
  for (const uint64_t batch_rows : {1, 3, 10, 100}) {
    for (const uint64_t producer_count : {1, 5}) {
      SCOPED_TRACE(fmt::format("batch_rows {}, producer_count {}", batch_rows, producer_count));
      for (const double positive_share : {0.001, 0.04}) {
        EXPECT_EQ(SendEvents(20'000, positive_share, batch_rows, producer_count), 0);
      }
      EXPECT_EQ(SendEvents(5000, 0.3, batch_rows, producer_count), 0);
      EXPECT_EQ(SendEvents(10'000, 0.01, batch_rows, producer_count), 0);
      if (batch_rows <= 20) {
        EXPECT_EQ(SendEvents(20, 1, batch_rows, producer_count), 0);
      }
    }
  }
  EXPECT_EQ(SendEvents(5000, 0.8, 100, 1), 0);
}

TEST_F(FeedLimitTest, FeedBesideLiveTrafficGetsItsRateAndNoMore) {
  for (const uint64_t batch_rows : {1, 10, 20}) {
    admission_ = LabelRunAdmission({}, {}, kLimit);
    uint64_t negative_count = 0;
    uint64_t positive_count = 0;
    while (negative_count < 100 * kLimit.interval_rows) {
      if (AdmitBatch(MakeBatch("chargebacks", 0, batch_rows))) positive_count += batch_rows;
      ASSERT_LT(positive_count,
                model::kMinFeedRunRows + kLimit.burst_rows + negative_count / kLimit.interval_rows);
      const uint64_t row_count = 1 + random_.DrawBelow(50);
      ASSERT_TRUE(AdmitBatch(MakeBatch("settled", row_count, 0)));
      negative_count += row_count;
    }
    EXPECT_GE(positive_count, 100) << batch_rows;
  }
}

TEST_F(FeedLimitTest, NeitherOneNegativeRowNorANewProducerIdAvoidsTheLimit) {
  EXPECT_TRUE(admission_.IsNeverAdmitted(MakeBatch("feed", 1, 99)));
  EXPECT_TRUE(AdmitBatch(MakeBatch("first", 0, 20)));
  EXPECT_TRUE(AdmitBatch(MakeBatch("first", 1, 0)));
  const LoggedBatch batch = MakeBatch("second", 0, 10);
  EXPECT_THAT(GetMessage(admission_.CheckBatch(batch)), testing::HasSubstr("now it takes 0"));
  EXPECT_FALSE(admission_.IsNeverAdmitted(batch));
}

TEST_F(FeedLimitTest, BatchesOfStreamsAndFilesAreCountedButNotRefused) {
  LoggedBatch stream_batch = MakeBatch("stream", 0, 100);
  stream_batch.header.set_last_sequence(99);
  LoggedBatch file_batch = MakeBatch("file", 0, 100);
  file_batch.header.mutable_file_rows();
  for (const LoggedBatch& batch : {stream_batch, file_batch}) {
    EXPECT_TRUE(AdmitBatch(batch));
    EXPECT_FALSE(AdmitBatch(MakeBatch("feed", 0, 10)));
    EXPECT_TRUE(AdmitBatch(MakeBatch("settled", 10 * kLimit.interval_rows, 0)));
    EXPECT_EQ(admission_.CheckBatch(MakeBatch("feed", 0, 10)), OkStatus());
  }
}

TEST_F(FeedLimitTest, BatchOverTheWorkLimitDoesNotRefillTheBucket) {
  LoggedBatch batch = MakeBatch("settled", 100, 0);
  batch.rejection = "x";
  EXPECT_EQ(ExtendFeedUsage(kLimit, {.deficit_rows = 500}, {&batch, 1}).deficit_rows, 500);
}

}  // namespace
}  // namespace neurocut::training
