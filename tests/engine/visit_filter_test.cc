#include "engine/visit_filter.h"

#include <absl/cleanup/cleanup.h>
#include <gtest/gtest.h>
#include <hwy/targets.h>

#include <algorithm>
#include <cmath>
#include <map>
#include <random>
#include <vector>

namespace neurocut::engine {
namespace {

constexpr LocalIndex kTargetEnd = 1'000'000;

// Random lines in which many targets have a sum within rounding error of `threshold`, or far above.
class RandomTile {
 public:
  RandomTile(uint32_t row_count, uint32_t line_count, float threshold)
      : lines_(line_count), cell_masks_(line_count + kMaxLaneCount, kFullLineMask) {
    std::mt19937 random(line_count);
    std::vector<std::vector<uint32_t>> row_visits(row_count);
    for (uint32_t line = 0; line < line_count; ++line) {
      const uint32_t row = random() % row_count;
      sources_.push_back({.activation = random() % 2 == 0 ? 0.3F : -1.7F, .row = row});
      source_positions_.push_back(line);
      addresses_.push_back(&lines_[line]);
      cell_masks_[line] = 1 + random() % kFullLineMask;
      for (uint32_t offset = 0; offset < kCellsPerLine; ++offset) {
        lines_[line][offset] = {offset, model::kMaxSquareSum};
        if (IsInMask(line, offset)) row_visits[row].push_back(line * kCellsPerLine + offset);
      }
    }
    for (std::vector<uint32_t>& visits : row_visits) {
      std::ranges::shuffle(visits, random);
      while (!visits.empty()) {
        const size_t max_term_count = random() % 64 == 0 ? 300 : 3;
        const size_t term_count = std::min<size_t>(1 + random() % max_term_count, visits.size());
        const LocalIndex target = random() % (kTargetEnd + kTargetEnd / 10);
        constexpr std::array kSumFactors = {-1.0F, 0.01F, 0.1F, 0.2F, 1.0F, 1.000001F, 1000.0F};
        const float term =
            threshold * kSumFactors[random() % kSumFactors.size()] / static_cast<float>(term_count);
        for (size_t index = 0; index < term_count; ++index, visits.pop_back()) {
          const uint32_t line = visits.back() / kCellsPerLine;
          lines_[line][visits.back() % kCellsPerLine] = {target, term / sources_[line].activation};
        }
      }
    }
    addresses_.resize(line_count + kPrefetchDistance);
    tile_ = {.row_end = row_count,
             .target_end = kTargetEnd,
             .sum_bound = model::ToFixed(threshold),
             .sources = sources_.data(),
             .line_count = line_count,
             .lines = addresses_.data(),
             .cell_masks = cell_masks_.data(),
             .source_positions = source_positions_.data()};
  }

  // Makes the first `term_count` cells visits to one target with the same large term, and masks
  // out all others.
  void ConcentrateTerms(uint32_t term_count) {
    std::ranges::fill(cell_masks_, 0);
    for (uint32_t visit = 0; visit < term_count; ++visit) {
      const uint32_t line = visit / kCellsPerLine;
      cell_masks_[line] |= 1U << visit % kCellsPerLine;
      lines_[line][visit % kCellsPerLine] = {7, 30 / sources_[line].activation};
    }
  }

  const Tile& tile() const { return tile_; }
  bool IsInMask(uint32_t line, uint32_t offset) const {
    return (cell_masks_[line] >> offset & 1) != 0;
  }

 private:
  std::vector<CellLine> lines_;
  std::vector<const CellLine*> addresses_;
  std::vector<uint8_t> cell_masks_;
  std::vector<Source> sources_;
  std::vector<uint32_t> source_positions_;
  Tile tile_{};
};

void CheckFilter(const RandomTile& input, VisitFilter& filter) {
  struct TargetTotals {
    model::Fixed sum = 0;
    size_t visit_count = 0;
    size_t selected_count = 0;
  };
  const Tile& tile = input.tile();
  FilterVisits(tile, filter);
  ASSERT_TRUE(std::ranges::is_sorted(filter.selected_visits));

  std::map<std::pair<uint32_t, LocalIndex>, TargetTotals> targets;
  std::vector<uint32_t> unfinished_lines;
  for (uint32_t visit = 0; visit < tile.line_count * kCellsPerLine; ++visit) {
    const uint32_t line = visit / kCellsPerLine;
    if (!input.IsInMask(line, visit % kCellsPerLine)) continue;
    const auto [target, weight] = tile.GetCell(visit);
    if (target < kTargetEnd) {
      TargetTotals& totals = targets[{tile.GetSource(visit).row, target}];
      totals.sum += model::ComputeTerm(weight, tile.GetSource(visit).activation);
      ++totals.visit_count;
      totals.selected_count += std::ranges::binary_search(filter.selected_visits, visit) ? 1 : 0;
    } else if (unfinished_lines.empty() || unfinished_lines.back() != line) {
      unfinished_lines.push_back(line);
    }
  }
  EXPECT_TRUE(std::ranges::equal(filter.unfinished_lines, unfinished_lines));

  size_t visit_count = 0;
  size_t selected_count = 0;
  for (const auto& [key, totals] : targets) {
    if (totals.sum > tile.sum_bound || totals.selected_count != 0) {
      ASSERT_EQ(totals.selected_count, totals.visit_count) << "target " << key.second;
    }
    visit_count += totals.visit_count;
    selected_count += totals.selected_count;
  }
  EXPECT_EQ(filter.visit_count, visit_count);
  EXPECT_EQ(filter.selected_visits.size(), selected_count);
}

TEST(VisitFilterTest, SelectsEveryVisitToATargetOverTheBoundOnEveryInstructionSet) {
  const absl::Cleanup restore_targets = [] { hwy::SetSupportedTargetsForTest(0); };
  VisitFilter filter;
  for (const int64_t target : hwy::SupportedAndGeneratedTargets()) {
    hwy::SetSupportedTargetsForTest(target);
    for (const uint32_t line_count : {3001, 4003, 0, 1, 2, 17, 64, 401}) {
      for (const float threshold : {-0.5F, 0x1p-30F, 0x1p-19F, 0.7F, 100.0F}) {
        SCOPED_TRACE(testing::Message() << hwy::TargetName(target) << ", line_count " << line_count
                                        << ", threshold " << threshold);
        CheckFilter(RandomTile(1, line_count, threshold), filter);
        CheckFilter(RandomTile(3, line_count, threshold), filter);
      }
    }
    // 512 such terms wrap a 16-bit bound around to 0.
    for (const uint32_t term_count : {511, 512, 513, 1024}) {
      SCOPED_TRACE(testing::Message() << hwy::TargetName(target) << ", term_count " << term_count);
      RandomTile input(1, 128, 0.7F);
      input.ConcentrateTerms(term_count);
      CheckFilter(input, filter);
    }
  }
}

}  // namespace
}  // namespace neurocut::engine
