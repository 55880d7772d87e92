#include "training/step.h"

#include <gmock/gmock.h>

#include <map>

#include "base/random.h"
#include "tests/simulation/models.h"

namespace neurocut::training {
namespace {

TEST(StepTest, RecordNamesExactlyTheAppliedBatches) {
  constexpr uint32_t kBatchCount = 12;
  const auto network = simulation::MakeDenseModel(2, 2);
  const wire::Record base = MakeFirstRecord(network->settings(), 0);
  AttemptResult result;
  result.summary.totals.active_counts.resize(2);
  for (uint64_t seed = 1; seed <= 300; ++seed) {
    Random random(seed);
    std::vector<LoggedBatch> batches;
    std::map<runtime::SegmentKey, std::vector<uint32_t>> expected;
    for (const runtime::SegmentKey& key : {runtime::SegmentKey(1, 0), {1, 1}, {2, 0}}) {
      const double probability = random.DrawFraction();
      for (uint32_t position = 0; position < kBatchCount; ++position) {
        if (!random.DrawBool(probability)) continue;
        const bool is_rejected = random.DrawBool(0.2);
        batches.insert(batches.begin() + random.DrawBelow(batches.size() + 1),
                       {.segment = key, .position = position, .rejection = is_rejected ? "x" : ""});
        std::vector<uint32_t>& positions = expected[key];
        if (!is_rejected) positions.push_back(position);
      }
    }
    wire::Record record;
    ASSERT_TRUE(FillRecord(network->settings(), base, batches, result, record).ok());
    std::map<runtime::SegmentKey, std::vector<uint32_t>> actual;
    for (const wire::SegmentReference& reference : record.segments()) {
      actual[runtime::GetSegmentKey(reference)] =
          runtime::ListAppliedPositions(reference, kBatchCount);
    }
    EXPECT_EQ(actual, expected) << seed;
    EXPECT_EQ(record.segments_size(), expected.size()) << seed;
  }
}

TEST(StepTest, ReferenceOfFormat1NamesTheWholeSegment) {
  wire::SegmentReference reference;
  reference.add_rejected_batches(1);
  EXPECT_THAT(runtime::ListAppliedPositions(reference, 4), testing::ElementsAre(0, 2, 3));
}

}  // namespace
}  // namespace neurocut::training
