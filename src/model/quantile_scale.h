// Maps the values of a numeric field to a scale on which they are about normally distributed.
#pragma once

#include <cstddef>
#include <span>
#include <vector>

namespace neurocut::model {

// Quantile i is the value at the rank that a standard normal distribution has at (i - 14) / 4. So
// the quantiles are densest in the tails, where rare labels tend to be.
inline constexpr size_t kQuantileCount = 29;
inline constexpr double kMedianPosition = 14;
inline constexpr double kPositionsPerDeviation = 4;

// `values` must be finite and must not be empty.
std::vector<float> ComputeQuantiles(std::vector<double> values);

// Immutable, and so thread-safe.
class QuantileScale {
 public:
  struct Point {
    double position = 0;    // A fractional quantile index, from 0 to kQuantileCount - 1.
    double tied_share = 0;  // The share of rows with this value if quantiles repeat it, or else 0.
  };

  // `quantiles` has kQuantileCount finite values, none less than the one before it.
  explicit QuantileScale(std::span<const float> quantiles);

  // `value` must not be NaN. It is rounded to float32, so that a float32 and the float64 with the
  // same decimal text give the same result.
  Point FindPoint(double value) const;

 private:
  std::vector<float> values_;  // The distinct quantiles.
  std::vector<Point> points_;  // For each of them.
};

}  // namespace neurocut::model
