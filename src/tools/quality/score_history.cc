#include "tools/quality/score_history.h"

#include <algorithm>
#include <cmath>

namespace neurocut::tools {
namespace {

constexpr double kMaxLogit = 17;  // A float32 score is 1 beyond about this.
constexpr double kMinLogit = -23;
constexpr double kGroupsPerLogit = 100;
constexpr auto kGroupCount = static_cast<size_t>((kMaxLogit - kMinLogit) * kGroupsPerLogit) + 1;
constexpr int64_t kSecondsPerHour = 3600;

}  // namespace

ScoreHistogram::ScoreHistogram() : groups_(kGroupCount, {.min_score = 1}) {}

void ScoreHistogram::AddRow(double score, bool label, double weight) {
  totals_.AddRow(score, label, weight);
  const double logit = std::clamp(std::log(score) - std::log(1 - score), kMinLogit, kMaxLogit);
  ScoreGroup& group = groups_[static_cast<size_t>((kMaxLogit - logit) * kGroupsPerLogit)];
  group.min_score = std::min(group.min_score, score);
  group.weights[label] += weight;
}

void ScoreHistogram::AddHistogram(const ScoreHistogram& other) {
  totals_.AddTotals(other.totals_);
  for (size_t index = 0; index < kGroupCount; ++index) {
    ScoreGroup& group = groups_[index];
    group.min_score = std::min(group.min_score, other.groups_[index].min_score);
    for (const bool label : {false, true}) {
      group.weights[label] += other.groups_[index].weights[label];
    }
  }
}

Measures ScoreHistogram::Measure(double max_false_positive_rate) const {
  return ComputeMeasures(totals_, Ranking::Create(groups_), max_false_positive_rate);
}

void ScoreHistory::AddRow(int64_t time, double score, bool label, double weight) {
  all_rows_.AddRow(score, label, weight);
  const int64_t hour = time / kSecondsPerHour;
  if (!recent_hours_.empty() && hour <= recent_hours_.rbegin()->first - kRecentHourCount) return;
  recent_hours_[hour].AddRow(score, label, weight);
  while (recent_hours_.begin()->first <= hour - kRecentHourCount) {
    recent_hours_.erase(recent_hours_.begin());
  }
}

ScoreHistogram ScoreHistory::SumRecentRows() const {
  ScoreHistogram sum;
  for (const auto& [hour, histogram] : recent_hours_) sum.AddHistogram(histogram);
  return sum;
}

}  // namespace neurocut::tools
