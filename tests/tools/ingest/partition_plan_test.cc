#include "tools/ingest/partition_plan.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include <map>
#include <set>
#include <vector>

namespace neurocut::tools::ingest {
namespace {

constexpr int64_t kOffsetCount = 24;

// A generation and an offset.
using Claim = std::pair<uint32_t, int64_t>;

std::vector<ProducerDescription> DescribeGenerations(const std::set<Claim>& applied,
                                                     const std::set<Claim>& held) {
  std::vector<ProducerDescription> generations(applied.empty() ? 1 : applied.rbegin()->first + 2);
  for (const Claim& claim : applied) {
    const auto sequence = static_cast<uint64_t>(claim.second);
    generations[claim.first].ranges.push_back({sequence, sequence});
    if (!held.contains(claim))
      generations[claim.first].undone_ranges.push_back({sequence, sequence});
  }
  return generations;
}

RC_GTEST_PROP(PartitionPlanTest, EachOffsetIsHeldOrPlannedOnceThroughRollbacks, ()) {
  const int64_t start_offset = *rc::gen::inRange<int64_t>(0, 4);
  std::set<Claim> applied;
  std::set<Claim> held;
  std::vector<std::set<Claim>> snapshots = {held};
  for (int round = 0; round < 30; ++round) {
    const PartitionPlan plan = PlanPartition(start_offset, DescribeGenerations(applied, held));
    RC_ASSERT(plan.segments.back().offsets.end == kUnboundedOffset);
    std::map<int64_t, int> counts;
    for (const Claim& claim : held) ++counts[claim.second];
    for (const Segment& segment : plan.segments) {
      const int64_t end = std::min(segment.offsets.end, kOffsetCount);
      for (int64_t offset = segment.offsets.begin; offset < end; ++offset) {
        ++counts[offset];
        const Claim claim(segment.generation, offset);
        RC_ASSERT(!applied.contains(claim));
        if (*rc::gen::resize(100, rc::gen::inRange(0, 4)) != 0) continue;
        applied.insert(claim);
        held.insert(claim);
      }
    }
    for (int64_t offset = 0; offset < kOffsetCount; ++offset) {
      RC_ASSERT(counts[offset] == (offset < start_offset ? 0 : 1));
    }
    snapshots.push_back(held);
    if (*rc::gen::arbitrary<bool>()) held = *rc::gen::elementOf(snapshots);
  }
}

TEST(PartitionPlanTest, PossiblyUndoneOffsetsAreUndoneAndUncertain) {
  const PartitionPlan plan =
      PlanPartition(0, {{.ranges = {{0, 99}}, .possibly_undone_ranges = {{10, 19}}}, {}});
  EXPECT_EQ(plan.segments, (std::vector<Segment>{{{10, 20}, 1}, {{100, kUnboundedOffset}, 0}}));
  EXPECT_EQ(plan.uncertain_offsets, (OffsetRanges{{10, 20}}));
}

TEST(PartitionPlanTest, OverlappingSkippedRangesSplitSegments) {
  IngestOptions options{.topic = "payments"};
  for (const char* text : {"payments:0:14-24", "payments:0:12-15", "payments:1:0-99"}) {
    ASSERT_TRUE(AddSkippedOffsets(text, options).ok());
  }
  const PartitionPlan plan{.segments = {{{10, 20}, 1}, {{22, kUnboundedOffset}, 0}}};
  const std::deque<Segment> expected = {
      {{10, 12}, 1}, {{12, 20}, 1, true}, {{22, 25}, 0, true}, {{25, kUnboundedOffset}, 0}};
  EXPECT_EQ(MarkSkippedSegments(plan, 0, options), expected);
}

}  // namespace
}  // namespace neurocut::tools::ingest
