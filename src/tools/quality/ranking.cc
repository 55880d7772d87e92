#include "tools/quality/ranking.h"

#include <algorithm>
#include <limits>

namespace neurocut::tools {

std::vector<ScoreGroup> GroupEqualScores(std::vector<ScoredRow> rows) {
  std::ranges::sort(rows, std::greater(), &ScoredRow::score);
  std::vector<ScoreGroup> groups;
  for (const ScoredRow& row : rows) {
    if (groups.empty() || groups.back().min_score != row.score) groups.push_back({row.score});
    groups.back().weights[row.label] += row.weight;
  }
  return groups;
}

std::optional<Ranking> Ranking::Create(std::span<const ScoreGroup> groups) {
  std::array<double, 2> totals{};
  for (const ScoreGroup& group : groups) {
    for (const bool label : {false, true}) totals[label] += group.weights[label];
  }
  if (totals[0] == 0 || totals[1] == 0) return std::nullopt;
  Ranking ranking;
  ranking.points_.reserve(groups.size());
  std::array<double, 2> flagged{};
  for (const ScoreGroup& group : groups) {
    if (group.weights[0] + group.weights[1] == 0) continue;
    for (const bool label : {false, true}) flagged[label] += group.weights[label];
    ranking.points_.push_back({.threshold = group.min_score,
                               .false_positive_rate = flagged[0] / totals[0],
                               .recall = flagged[1] / totals[1],
                               .precision = flagged[1] / (flagged[0] + flagged[1])});
  }
  return ranking;
}

double Ranking::ComputeAuc() const {
  double area = 0;
  OperatingPoint previous;
  for (const OperatingPoint& point : points_) {
    area += (point.false_positive_rate - previous.false_positive_rate) *
            (point.recall + previous.recall) / 2;
    previous = point;
  }
  return area;
}

double Ranking::ComputeAveragePrecision() const {
  double sum = 0;
  double previous_recall = 0;
  for (const OperatingPoint& point : points_) {
    sum += (point.recall - previous_recall) * point.precision;
    previous_recall = point.recall;
  }
  return sum;
}

OperatingPoint Ranking::FindOperatingPoint(double max_false_positive_rate) const {
  OperatingPoint best{.threshold = std::numeric_limits<double>::infinity()};
  for (const OperatingPoint& point : points_) {
    if (point.false_positive_rate > max_false_positive_rate) break;
    if (point.recall > best.recall) best = point;
  }
  return best;
}

}  // namespace neurocut::tools
