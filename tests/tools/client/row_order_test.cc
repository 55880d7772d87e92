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
