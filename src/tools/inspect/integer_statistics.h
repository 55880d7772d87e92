// Evidence on whether a column's integers are ids or quantities. See journal/model-draft.md.
#pragma once

#include <cstdint>
#include <optional>
#include <utility>
#include <vector>

namespace neurocut::tools {

struct LabelCounts {
  uint32_t row_count = 0;
  uint32_t positive_count = 0;
};

// Sorted by value, and without repeated values.
using CountsByValue = std::vector<std::pair<double, LabelCounts>>;

// Two values are adjacent if no other value of the column lies between them.
struct IntegerStatistics {
  // The covariance of the labels of rows with adjacent values, divided by that of rows with equal
  // values: near 0 for ids, and near 1 for a quantity. Absent unless the divisor is significant.
  std::optional<double> label_continuity;
  // Between the logarithms of adjacent values' row counts. High for a smooth density.
  double count_correlation = 0;
  // Of multiples of 5, with each value weighted by the logarithm of its row count. 0.2 for ids.
  double round_share = 0;
  // The interquartile range of the distinct values, divided by their range. It is 0.5 for evenly
  // spaced ids, and lower for a quantity, whose values are sparse in the tails.
  double interquartile_share = 0.5;
  bool has_label_trend = false;  // The label rate differs significantly between ranges of values.
};

IntegerStatistics ComputeIntegerStatistics(const CountsByValue& counts_by_value);

}  // namespace neurocut::tools
