#include "scoring/row_work_table.h"

#include <algorithm>
#include <cmath>

namespace neurocut::scoring {
namespace {

constexpr uint64_t kMinRowCount = 8;
// The weights of one row in the estimate.
constexpr double kRiseWeight = 0.5;
constexpr double kFallWeight = 1.0 / 16;

}  // namespace

size_t RowWorkTable::GetBucketIndex(float magnitude) {
  // A forwarded request's magnitude comes from the network, and may be NaN.
  if (!(magnitude > 1)) return 0;
  return static_cast<size_t>(
      std::min<float>(kBucketsPerOctave * std::log2(magnitude), kBucketCount - 1));
}

void RowWorkTable::AddRow(std::span<const model::Input> row, uint64_t visit_count) {
  if (row.empty()) return;  // As that of a readiness probe.
  double square_sum = 0;
  for (const model::Input& input : row) square_sum += double{input.value} * input.value;
  const double magnitude = std::sqrt(square_sum / static_cast<double>(row.size()));
  Bucket& bucket = buckets_[GetBucketIndex(static_cast<float>(magnitude))];
  const double difference = static_cast<double>(visit_count) - bucket.visit_count;
  bucket.visit_count += (difference > 0 ? kRiseWeight : kFallWeight) * difference;
  ++bucket.row_count;
}

std::optional<double> RowWorkTable::EstimateVisitCount(float magnitude) const {
  const Bucket& bucket = buckets_[GetBucketIndex(magnitude)];
  if (bucket.row_count < kMinRowCount) return std::nullopt;
  return bucket.visit_count;
}

}  // namespace neurocut::scoring
