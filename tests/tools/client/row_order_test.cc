#include <gmock/gmock.h>

#include <algorithm>

#include "base/random.h"
#include "tools/tables/label_order.h"

namespace neurocut::tools {
namespace {

std::vector<int> DrawLabels(Random& random, size_t row_count, double positive_share) {
  std::vector<int> labels(row_count);
  for (int& label : labels) label = random.DrawBool(positive_share) ? 1 : 0;
  return labels;
}

bool IsAccepted(const std::vector<int>& labels) {
  LabelOrderChecker checker;
  for (size_t index = 0; index < labels.size(); ++index)
    checker.AddRow(labels[index] != 0, index + 1);
  return checker.CheckOrder().ok();
}

TEST(LabelOrderTest, AcceptsRandomOrdersWithABurst) {
  Random random(1);
  for (int trial = 0; trial < 500; ++trial) {
    std::vector<int> labels = DrawLabels(random, random.DrawBelow(5000), trial % 101 / 100.0);
    EXPECT_TRUE(IsAccepted(labels)) << trial;
    labels.insert(labels.end(), 10, 1);
    EXPECT_TRUE(IsAccepted(labels)) << trial;
  }
}

TEST(LabelOrderTest, AcceptsAnAttackWaveThatMixedRowsFollow) {
  Random random(1);
  const std::vector<int> mixed_labels = DrawLabels(random, 40'000, 0.03);
  const auto insert_wave = [&](ptrdiff_t index, size_t row_count) {
    std::vector<int> labels = mixed_labels;
    labels.insert(labels.begin() + index, row_count, 1);
    return labels;
  };
  for (const ptrdiff_t index : {0, 20'000, 36'000}) {
    EXPECT_TRUE(IsAccepted(insert_wave(index, 300))) << index;
  }
  for (const ptrdiff_t index : {38'000, 39'999, 40'000}) {
    EXPECT_FALSE(IsAccepted(insert_wave(index, 300))) << index;
  }
  // These have half of the positive rows.
  EXPECT_TRUE(IsAccepted(insert_wave(20'000, 1200)));
  EXPECT_FALSE(IsAccepted(insert_wave(30'000, 1200)));
  std::vector<int> grouped_labels = insert_wave(20'000, 1200);
  grouped_labels.insert(grouped_labels.begin() + 10'000, 1200, 1);
  EXPECT_FALSE(IsAccepted(grouped_labels));
  std::vector<int> labels = insert_wave(20'000, 200);
  labels.insert(labels.end(), 100, 1);
  EXPECT_FALSE(IsAccepted(labels));
  // Rows of only the other label are no recovery.
  labels = insert_wave(40'000, 300);
  labels.insert(labels.end(), 5000, 0);
  EXPECT_FALSE(IsAccepted(labels));
}

TEST(LabelOrderTest, RejectsSortedAndPartlySortedLabels) {
  Random random(1);
  for (const double positive_share : {0.02, 0.05, 0.4}) {
    std::vector<int> labels = DrawLabels(random, 20'000, positive_share);
    labels.insert(labels.end(), 100, 1);
    EXPECT_FALSE(IsAccepted(labels));
    std::ranges::sort(labels);
    EXPECT_FALSE(IsAccepted(labels));
    std::ranges::reverse(labels);
    EXPECT_FALSE(IsAccepted(labels));
    labels = DrawLabels(random, 20'000, positive_share);
    labels.insert(labels.end(), 10'000, 0);
    EXPECT_FALSE(IsAccepted(labels));
  }
}

}  // namespace
}  // namespace neurocut::tools
