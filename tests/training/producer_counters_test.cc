#include "training/producer_counters.h"

#include <gmock/gmock.h>

#include "base/random.h"

namespace neurocut::training {
namespace {

LabelCountsByProducer MakeStep(const std::string& producer_id, uint64_t row_count) {
  LabelCountsByProducer step;
  step[producer_id].set_row_count(row_count);
  return step;
}

std::map<std::string, wire::ProducerReport> GetReports(const ProducerCounters& counters,
                                                       TimePoint now) {
  wire::ClusterReport report;
  counters.FillReport(replication::AppliedBatchTable(Version()), now, report);
  std::map<std::string, wire::ProducerReport> producers;
  for (const auto& producer : report.active_producers())
    producers[producer.producer_id()] = producer;
  return producers;
}

TEST(WindowedCountsTest, RecentCountsCoverBetweenAHalfAndAWholeWindow) {
  Random random(1);
  TimePoint now(1s);
  runtime::WindowedCounts<int64_t> counts(now);
  std::vector<TimePoint> times;
  for (int index = 0; index < 2000; ++index) {
    now += random.DrawBelow(index % 50 == 0 ? 100'000 : 3000) * 1ms;
    if (random.DrawBool(0.7)) {
      ++counts.GetMutableTotal(now);
      times.push_back(now);
    }
    const auto count_since = [&](Duration age) {
      return times.end() - std::ranges::upper_bound(times, now - age);
    };
    ASSERT_GE(counts.total() - counts.GetEarlier(now), count_since(runtime::kRecentWindow / 2));
    ASSERT_LE(counts.total() - counts.GetEarlier(now), count_since(runtime::kRecentWindow));
  }
}

TEST(ProducerCountersTest, ManyNewProducersDisplaceNoActiveOneAndLoseNoRow) {
  ProducerCounters counters;
  const TimePoint now(1s);
  counters.AddStep(MakeStep("ledger", 7), now);
  for (int index = 0; index < 10'000; ++index) {
    counters.AddStep(MakeStep(std::to_string(index), 1), now);
  }
  const auto reports = GetReports(counters, now);
  EXPECT_EQ(reports.size(), ProducerCounters::kMaxProducerCount + 1);
  EXPECT_EQ(reports.at("ledger").total().row_count(), 7);
  EXPECT_EQ(reports.at("").kind(), wire::ProducerReport::OTHER);
  EXPECT_EQ(reports.at("").total().row_count(), 10'001 - ProducerCounters::kMaxProducerCount);
}

TEST(ProducerCountersTest, IdleProducersAreEvictedAndExpire) {
  ProducerCounters counters;
  TimePoint now(1s);
  for (size_t index = 0; index < ProducerCounters::kMaxProducerCount; ++index) {
    counters.AddStep(MakeStep(std::to_string(index), 1), now += 1s);
  }
  counters.AddStep(MakeStep("0", 1), now);
  counters.AddStep(MakeStep("bench-1", 1), now);
  const auto reports = GetReports(counters, now);
  EXPECT_EQ(reports.at("bench-1").kind(), wire::ProducerReport::BENCH);
  EXPECT_EQ(reports.at("0").total().row_count(), 2);
  EXPECT_EQ(reports.at("0").earlier().row_count(), 1);
  EXPECT_FALSE(reports.contains("1"));
  EXPECT_TRUE(GetReports(counters, now + ProducerCounters::kMaxIdleDuration + 1s).empty());
}

}  // namespace
}  // namespace neurocut::training
