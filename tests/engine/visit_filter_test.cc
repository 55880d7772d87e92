#include "engine/visit_filter.h"

#include <absl/cleanup/cleanup.h>
#include <gtest/gtest.h>
#include <hwy/targets.h>

#include <algorithm>
#include <cmath>
#include <map>
#include <random>
#include <vector>

#include "engine/dense_sums.h"

namespace neurocut::engine {
namespace {

constexpr LocalIndex kTargetCount = 1'000'000;

// Random lines in which many targets have a sum within rounding error of `threshold`, or far above.
class RandomTile {
 public:
  RandomTile(uint32_t row_count, uint32_t line_count, float threshold)
      : lines_(line_count), write_counts_(line_count), cell_masks_(line_count, kFullLineMask) {
    std::mt19937 random(line_count);
    std::vector<std::vector<uint32_t>> row_visits(row_count);
    for (uint32_t line = 0; line < line_count; ++line) {
      const uint32_t row = random() % row_count;
      sources_.push_back({.value = random() % 2 == 0 ? 0.3F : -1.7F});
      key_offsets_.push_back(row * kTargetCount);
      source_positions_.push_back(line);
      addresses_.push_back(&lines_[line]);
      cell_masks_[line] = 1 + random() % kFullLineMask;
      for (uint32_t offset = 0; offset < kCellsPerLine; ++offset) {
        SetCell(line * kCellsPerLine + offset, offset, model::kMaxSquareSum);
        if (IsInMask(line, offset)) row_visits[row].push_back(line * kCellsPerLine + offset);
      }
    }
    for (std::vector<uint32_t>& visits : row_visits) {
      std::ranges::shuffle(visits, random);
      while (!visits.empty()) {
        const size_t max_term_count = random() % 64 == 0 ? 300 : 3;
        const size_t term_count = std::min<size_t>(1 + random() % max_term_count, visits.size());
        const LocalIndex target = random() % kTargetCount;
        constexpr std::array kSumFactors = {-1.0F, 0.01F, 0.1F, 0.2F, 1.0F, 1.000001F, 1000.0F};
        const float term =
            threshold * kSumFactors[random() % kSumFactors.size()] / static_cast<float>(term_count);
        for (size_t index = 0; index < term_count; ++index, visits.pop_back()) {
          const uint32_t line = visits.back() / kCellsPerLine;
          SetCell(visits.back(), target, term / sources_[line].value);
        }
      }
    }
    tile_ = {.row_end = row_count,
             .target_count = kTargetCount,
             .sum_bound = model::ToFixed(threshold),
             .sources = sources_.data(),
             .key_offsets = key_offsets_.data(),
             .line_count = line_count,
             .lines = addresses_.data(),
             .line_indices = source_positions_.data(),
             .write_counts = write_counts_.data(),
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
      SetCell(visit, 7, 30 / sources_[line].value);
    }
  }

  // Gives each row `target_count` targets, and one source `activation` and the largest weights.
  void MakeDense(uint32_t target_count, size_t source_position, float activation) {
    tile_.target_count = target_count;
    sources_[source_position].value = activation;
    for (uint32_t line = 0; line < lines_.size(); ++line) {
      key_offsets_[line] = key_offsets_[line] / kTargetCount * target_count;
      for (uint32_t offset = 0; offset < kCellsPerLine; ++offset) {
        if (!IsInMask(line, offset)) continue;
        SetCell(line * kCellsPerLine + offset, lines_[line].GetKey(offset) % target_count,
                line == source_position ? model::kMaxParameter
                                        : std::clamp(lines_[line].values[offset], -9.0F, 9.0F));
      }
    }
  }

  Tile GetTile() const {
    Tile tile = tile_;
    tile.own_sources = sources_;
    for (const uint8_t mask : cell_masks_) tile.visit_count += std::popcount(mask);
    return tile;
  }
  bool IsInMask(uint32_t line, uint32_t offset) const {
    return (cell_masks_[line] >> offset & 1) != 0;
  }

 private:
  void SetCell(uint32_t visit, uint32_t key, float value) {
    CellLine& line = lines_[visit / kCellsPerLine];
    line.key_words[visit % kCellsPerLine] = key;
    line.values[visit % kCellsPerLine] = value;
    line.SetChecksum(visit / kCellsPerLine);
  }

  std::vector<CellLine> lines_;
  std::vector<uint32_t> write_counts_;
  std::vector<const CellLine*> addresses_;
  std::vector<uint8_t> cell_masks_;
  std::vector<Activation> sources_;
  std::vector<uint32_t> key_offsets_;
  std::vector<uint32_t> source_positions_;
  Tile tile_{};
};

void CheckFilter(const RandomTile& input, VisitFilter& filter) {
  struct TargetTotals {
    model::Fixed sum = 0;
    size_t visit_count = 0;
    size_t selected_count = 0;
  };
  const Tile tile = input.GetTile();
  ASSERT_TRUE(FilterVisits(tile, filter));
  ASSERT_TRUE(std::ranges::is_sorted(filter.selected_visits));

  std::map<uint32_t, TargetTotals> targets;
  for (uint32_t visit = 0; visit < tile.line_count * kCellsPerLine; ++visit) {
    if (!input.IsInMask(visit / kCellsPerLine, visit % kCellsPerLine)) continue;
    const auto [target, weight] = tile.GetCell(visit);
    const uint32_t source_position = tile.GetSourcePosition(visit);
    TargetTotals& totals = targets[target + tile.key_offsets[source_position]];
    totals.sum += model::ComputeTerm(weight, tile.sources[source_position].value);
    ++totals.visit_count;
    totals.selected_count += std::ranges::binary_search(filter.selected_visits, visit) ? 1 : 0;
  }

  size_t selected_count = 0;
  for (const auto& [key, totals] : targets) {
    if (totals.sum > tile.sum_bound || totals.selected_count != 0) {
      ASSERT_EQ(totals.selected_count, totals.visit_count) << "key " << key;
    }
    selected_count += totals.selected_count;
  }
  EXPECT_EQ(filter.selected_visits.size(), selected_count);
}

TEST(VisitFilterTest, SelectsEveryVisitToATargetOverTheBoundOnEveryInstructionSet) {
  const absl::Cleanup restore_targets = [] { hwy::SetSupportedTargetsForTest(0); };
  VisitFilter filter;
  for (const int64_t target : hwy::SupportedAndGeneratedTargets()) {
    hwy::SetSupportedTargetsForTest(target);
    for (const uint32_t line_count : {3004, 0, 4, 20, 64, 404}) {
      for (const float threshold : {-0.5F, 0x1p-30F, 0x1p-22F, 0.7F, 0.999F, 1.0F, 100.0F}) {
        SCOPED_TRACE(testing::Message() << hwy::TargetName(target) << ", line_count " << line_count
                                        << ", threshold " << threshold);
        CheckFilter(RandomTile(1, line_count, threshold), filter);
        CheckFilter(RandomTile(3, line_count, threshold), filter);
      }
    }
    // This has more buckets than 16 bits can number.
    CheckFilter(RandomTile(1, 16'000, 0.7F), filter);
    // 129 such terms set the highest bit of a 16-bit bound, and 514 wrap it around to -2.
    for (const uint32_t term_count : {128, 129, 257, 258, 514, 515, 1024}) {
      SCOPED_TRACE(testing::Message() << hwy::TargetName(target) << ", term_count " << term_count);
      RandomTile input(1, 128, 0.7F);
      input.ConcentrateTerms(term_count);
      CheckFilter(input, filter);
    }
  }
}

void CheckDenseSums(const RandomTile& input) {
  const Tile tile = input.GetTile();
  std::vector<model::Fixed> expected_sums(tile.key_count());
  for (uint32_t visit = 0; visit < tile.line_count * kCellsPerLine; ++visit) {
    if (!input.IsInMask(visit / kCellsPerLine, visit % kCellsPerLine)) continue;
    model::Fixed& sum = expected_sums[tile.GetKey(visit)];
    sum = model::AddFixed(sum, tile.ComputeTerm(visit));
  }
  std::vector<uint32_t> expected_keys;
  for (uint32_t key = 0; key < tile.key_count(); ++key) {
    if (expected_sums[key] > tile.sum_bound) expected_keys.push_back(key);
  }
  ScratchArray<model::Fixed> sums;
  ScratchArray<uint32_t> keys;
  ASSERT_TRUE(SumAllVisits(tile, sums, keys));
  EXPECT_EQ(std::vector(sums.begin(), sums.end()), expected_sums);
  EXPECT_EQ(std::vector(keys.begin(), keys.end()), expected_keys);
}

TEST(DenseSumsTest, AreExactWithALargeInputAtAnyPositionOnEveryInstructionSet) {
  constexpr uint32_t kLineCount = 68;
  const absl::Cleanup restore_targets = [] { hwy::SetSupportedTargetsForTest(0); };
  for (const int64_t target : hwy::SupportedAndGeneratedTargets()) {
    hwy::SetSupportedTargetsForTest(target);
    for (uint32_t position = 0; position < kLineCount; ++position) {
      for (const float activation : {2048.0F, 9000.5F, -4e6F}) {
        SCOPED_TRACE(testing::Message() << hwy::TargetName(target) << ", position " << position
                                        << ", activation " << activation);
        RandomTile input(3, kLineCount, 0.7F);
        input.MakeDense(1 + position, position, activation);
        CheckDenseSums(input);
      }
    }
  }
}

}  // namespace
}  // namespace neurocut::engine
