// The measures that depend only on the order of the scores. They equal those of scikit-learn.
#pragma once

#include <array>
#include <optional>
#include <span>
#include <vector>

namespace neurocut::tools {

struct ScoredRow {
  float score = 0;
  float weight = 1;  // Finite, and not negative.
  bool label = false;
};

// Rows that no threshold separates.
struct ScoreGroup {
  double min_score = 0;
  std::array<double, 2> weights{};  // By label.
};

// The result of flagging each row whose score is at least `threshold`.
struct OperatingPoint {
  double threshold = 0;
  double false_positive_rate = 0;
  double recall = 0;
  double precision = 0;
};

// Returns one group for each distinct score, in descending order.
std::vector<ScoreGroup> GroupEqualScores(std::vector<ScoredRow> rows);

// Immutable, and so thread-safe.
class Ranking {
 public:
  // `groups` must be in descending order. Returns nullopt unless both labels have a weight.
  static std::optional<Ranking> Create(std::span<const ScoreGroup> groups);

  // The area under the ROC curve; a tie counts as half.
  double ComputeAuc() const;
  // The mean precision over the positive rows, without interpolation.
  double ComputeAveragePrecision() const;
  // Returns the highest recall within `max_false_positive_rate`, at its highest threshold. The
  // threshold is infinite if that recall is 0.
  OperatingPoint FindOperatingPoint(double max_false_positive_rate) const;
  // By descending threshold. Not empty.
  std::span<const OperatingPoint> points() const { return points_; }

 private:
  std::vector<OperatingPoint> points_;
};

}  // namespace neurocut::tools
