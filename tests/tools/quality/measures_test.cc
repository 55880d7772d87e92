#include "tools/quality/measures.h"

#include <gtest/gtest.h>

#include <cmath>
#include <random>

#include "tools/quality/score_history.h"

namespace neurocut::tools {
namespace {

Measures MeasureExactly(const std::vector<ScoredRow>& rows, double max_false_positive_rate) {
  ScoreTotals totals;
  for (const ScoredRow& row : rows) totals.AddRow(row.score, row.label, row.weight);
  return ComputeMeasures(totals, Ranking::Create(GroupEqualScores(rows)), max_false_positive_rate);
}

std::vector<ScoredRow> GenerateRows(uint32_t seed, size_t row_count) {
  std::mt19937 random(seed);
  std::vector<ScoredRow> rows(row_count);
  for (ScoredRow& row : rows) {
    row.score = 1 / (1 + std::exp(std::normal_distribution<float>(4, 2.5)(random)));
    row.label = std::bernoulli_distribution(row.score)(random);
  }
  return rows;
}

void ExpectNearMeasures(const Measures& actual, const Measures& expected, double tolerance) {
  for (const MeasureName& name : kMeasureNames) {
    EXPECT_NEAR((actual.*name.member).value_or(-1), (expected.*name.member).value_or(-1), tolerance)
        << name.key;
  }
}

TEST(MeasuresTest, MatchValuesComputedFromTheDefinitions) {
  const std::vector<ScoredRow> rows = {{0.5, 1, true},   {0.875, 1, true}, {0.5, 1, false},
                                       {0.25, 1, false}, {0.75, 1, false}, {0.25, 1, false}};
  ExpectNearMeasures(MeasureExactly(rows, 0.25),
                     {.log_loss = -std::log(0.5 * 0.875 * 0.5 * 0.75 * 0.25 * 0.75) / 6,
                      .auc = (4 + 2.5) / 8,
                      .average_precision = (1 + 0.5) / 2,
                      .recall = 0.5,
                      .threshold = 0.875,
                      .mean_score = 3.125 / 6,
                      .positive_rate = 2.0 / 6,
                      .calibration_error = (0.5 + 0 + 0.625) / 6},
                     1e-12);
  EXPECT_EQ(MeasureExactly(rows, 0.5).recall, 1);
  EXPECT_EQ(MeasureExactly(rows, 0.5).threshold, 0.5);
}

TEST(MeasuresTest, UndefinedMeasuresAreAbsent) {
  ExpectNearMeasures(MeasureExactly({}, 0.01), {}, 0);
  ExpectNearMeasures(MeasureExactly({{0.5, 0, true}}, 0.01), {}, 0);
  ExpectNearMeasures(
      MeasureExactly({{1, 1, false}}, 0.01),
      {.log_loss = -std::log(1e-7), .mean_score = 1, .positive_rate = 0, .calibration_error = 1},
      1e-12);
  const Measures tied = MeasureExactly({{0.5, 1, true}, {0.5, 1, false}}, 0.01);
  EXPECT_EQ(tied.recall, 0);
  EXPECT_EQ(tied.threshold, std::nullopt);
}

TEST(MeasuresTest, WeightEqualsRepetition) {
  for (uint32_t seed = 0; seed < 20; ++seed) {
    std::vector<ScoredRow> weighted = GenerateRows(seed, 300);
    std::vector<ScoredRow> repeated;
    for (size_t index = 0; index < weighted.size(); ++index) {
      repeated.insert(repeated.end(), index % 4, weighted[index]);
      weighted[index].weight = static_cast<float>(index % 4);
    }
    ExpectNearMeasures(MeasureExactly(weighted, 0.05), MeasureExactly(repeated, 0.05), 1e-12);
  }
}

TEST(ScoreHistoryTest, HistogramIsCloseToTheExactMeasures) {
  for (uint32_t seed = 0; seed < 3; ++seed) {
    std::vector<ScoredRow> rows = GenerateRows(seed, 50'000);
    rows.insert(rows.end(), {{0, 1, false}, {1, 1, true}});
    ScoreHistogram histogram;
    for (const ScoredRow& row : rows) histogram.AddRow(row.score, row.label, row.weight);
    const Measures expected = MeasureExactly(rows, 0.01);
    ExpectNearMeasures(histogram.Measure(0.01), expected, 3e-3);
    EXPECT_NEAR(histogram.Measure(0.01).auc.value_or(-1), expected.auc.value_or(1), 2e-5);
  }
}

TEST(ScoreHistoryTest, RecentRowsAreThoseOfTheLatest24Hours) {
  ScoreHistory history;
  for (const int64_t hour : {100, 101, 124, 100, 102}) history.AddRow(hour * 3600, 0.5, true, 1);
  EXPECT_EQ(history.all_rows().Measure(0.01).totals.SumBins().row_count, 5);
  EXPECT_EQ(history.SumRecentRows().Measure(0.01).totals.SumBins().row_count, 3);
}

}  // namespace
}  // namespace neurocut::tools
