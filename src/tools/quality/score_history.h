// The measures of an unbounded stream of scores, in bounded memory. See journal/backtests.md.
#pragma once

#include <array>
#include <cstdint>
#include <map>
#include <vector>

#include "tools/quality/measures.h"

namespace neurocut::tools {

// Scores whose odds are within about 1% may count as tied. Log loss and calibration are exact.
// Not thread-safe.
class ScoreHistogram {
 public:
  ScoreHistogram();

  // `score` must be in [0, 1].
  void AddRow(double score, bool label, double weight);
  void AddHistogram(const ScoreHistogram& other);
  Measures Measure(double max_false_positive_rate) const;

 private:
  ScoreTotals totals_;
  std::vector<ScoreGroup> groups_;  // In descending order.
};

// Not thread-safe.
class ScoreHistory {
 public:
  static constexpr int64_t kRecentHourCount = 24;

  // `time` is a Unix time. Rows may arrive in any order.
  void AddRow(int64_t time, double score, bool label, double weight);
  const ScoreHistogram& all_rows() const { return all_rows_; }
  // The rows of the latest row's clock hour, and of the kRecentHourCount - 1 before it.
  ScoreHistogram SumRecentRows() const;

 private:
  ScoreHistogram all_rows_;
  std::map<int64_t, ScoreHistogram> recent_hours_;
};

}  // namespace neurocut::tools
