#include "training/pass_plan.h"

#include <gtest/gtest.h>

#include <ranges>

#include "base/random.h"

namespace neurocut::training {
namespace {

// Splits each pass again, as if it were over its budget, until it has one row.
void AppendSingleRows(const PassPlan& slices, size_t pass_count, PassPlan& rows) {
  if (slices.size() == 1 && slices[0].row_count == 1) return rows.push_back(slices[0]);
  const std::vector<PassPlan> passes = PlanPasses(slices, pass_count);
  ASSERT_GE(passes.size(), 2);
  ASSERT_LE(passes.size(), pass_count);
  for (const PassPlan& pass : passes) AppendSingleRows(pass, pass_count, rows);
}

TEST(PassPlanTest, RepeatedSplittingEndsAndKeepsEveryRowOnceAndInOrder) {
  for (uint64_t seed = 1; seed <= 300; ++seed) {
    SCOPED_TRACE(seed);
    Random random(seed);
    PassPlan batches(1 + random.DrawBelow(12));
    for (size_t index = 0; BatchSlice & batch : batches) {
      batch.batch_index = index++;
      batch.row_count = 1 + random.DrawBelow(1 << random.DrawBelow(8));
      batch.size = batch.row_count + random.DrawBelow(1 << random.DrawBelow(24));
    }
    PassPlan rows;
    AppendSingleRows(batches, 2 + random.DrawBelow(8), rows);
    size_t position = 0;
    for (const BatchSlice& batch : batches) {
      uint64_t size = 0;
      for (uint32_t row_index = 0; row_index < batch.row_count; ++row_index) {
        const BatchSlice& row = rows.at(position++);
        ASSERT_EQ(std::pair(row.batch_index, row.row_begin),
                  std::pair(batch.batch_index, row_index));
        size += row.size;
      }
      EXPECT_EQ(size, batch.size);
    }
    EXPECT_EQ(position, rows.size());
  }
}

TEST(PassPlanTest, RoutersOfALargeStepGetEquallyManyPasses) {
  for (uint64_t size = 100'000; size < 250'000; size += 10'000) {
    EXPECT_EQ(ChoosePassCount({}, size, /*router_count=*/250, /*partition_count=*/40) % 250, 0);
  }
}

TEST(PassPlanTest, SmallBatchesStayWholeInPassesOfAboutEqualSize) {
  PassPlan batches;
  for (size_t index = 0; index < 100; ++index) batches.push_back({index, 0, 10, 10});
  const std::vector<PassPlan> passes = PlanPasses(batches, 7);
  ASSERT_EQ(passes.size(), 7);
  for (const PassPlan& pass : passes) EXPECT_NEAR(pass.size(), 100.0 / 7, 1);
  for (const BatchSlice& slice : std::views::join(passes)) EXPECT_EQ(slice.row_count, 10);
}

TEST(PassPlanTest, PositionsAreEvenlySpacedInTheOrderOfTheRouters) {
  EXPECT_EQ(AssignPositions(std::array{0.5, 0.9, 0.1}, 4),
            (std::vector{0.375F, 0.875F, 0.125F, 0.625F}));
}

TEST(PassPlanTest, StepWithoutRowsHasNoPass) {
  EXPECT_TRUE(PlanPasses({}, ChoosePassCount({}, 0, 4, 1)).empty());
}

TEST(PassPlanTest, SmallStepIsSharedOnlyWherePassesTakeFewRequests) {
  EXPECT_EQ(ChoosePassCount({}, 100, /*router_count=*/3, /*partition_count=*/1), 3);
  EXPECT_EQ(ChoosePassCount({}, 20, /*router_count=*/3, /*partition_count=*/1), 1);
  EXPECT_EQ(ChoosePassCount({}, 100, /*router_count=*/1, /*partition_count=*/1), 1);
  EXPECT_EQ(ChoosePassCount({}, 100, /*router_count=*/120, /*partition_count=*/40), 1);
}

TEST(PassPlanTest, PassesAreNeitherOverTheirSizeLimitNorFarBelowIt) {
  const runtime::Tuning tuning;
  for (const size_t router_count : {1, 5, 64}) {
    for (uint64_t size = 1; size < 200'000; size += 1 + size / 10) {
      const size_t count = ChoosePassCount(tuning, size, router_count, /*partition_count=*/40);
      EXPECT_LE(size, count * tuning.steps.max_training_pass_size);
      EXPECT_TRUE(count == 1 || size / count >= tuning.steps.max_training_pass_size / 16) << size;
    }
  }
}

}  // namespace
}  // namespace neurocut::training
