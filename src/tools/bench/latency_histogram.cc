#include "tools/bench/latency_histogram.h"

#include <algorithm>
#include <bit>
#include <cmath>

namespace neurocut::tools {
namespace {

constexpr int kMantissaBits = 5;
constexpr size_t kMaxBucketIndex = (40 << kMantissaBits) - 1;

size_t GetBucketIndex(uint64_t microseconds) {
  const int shift = std::max(static_cast<int>(std::bit_width(microseconds)) - kMantissaBits - 1, 0);
  return (shift << kMantissaBits) + (microseconds >> shift);
}

Duration GetBucketEnd(size_t bucket_index) {
  const int shift = std::max(static_cast<int>(bucket_index >> kMantissaBits) - 1, 0);
  return std::chrono::microseconds((bucket_index - (shift << kMantissaBits) + 1) << shift);
}

}  // namespace

void LatencyHistogram::AddToBucket(size_t bucket_index, uint64_t count) {
  bucket_index = std::min(bucket_index, kMaxBucketIndex);
  if (bucket_index >= buckets_.size()) buckets_.resize(bucket_index + 1);
  buckets_[bucket_index] += count;
  count_ += count;
}

void LatencyHistogram::Add(Duration latency) {
  AddToBucket(GetBucketIndex(std::max(latency, Duration::zero()) / 1us), 1);
}

void LatencyHistogram::Merge(const LatencyHistogram& other) {
  for (size_t index = 0; index < other.buckets_.size(); ++index) {
    AddToBucket(index, other.buckets_[index]);
  }
}

void LatencyHistogram::Merge(const history::Histogram& other) {
  for (int index = 0; index < std::min(other.bucket_indices_size(), other.counts_size()); ++index) {
    AddToBucket(other.bucket_indices(index), other.counts(index));
  }
}

history::Histogram LatencyHistogram::Encode() const {
  history::Histogram encoded;
  for (size_t index = 0; index < buckets_.size(); ++index) {
    if (buckets_[index] == 0) continue;
    encoded.add_bucket_indices(index);
    encoded.add_counts(buckets_[index]);
  }
  return encoded;
}

std::optional<Duration> LatencyHistogram::GetQuantile(double fraction,
                                                      uint64_t infinite_count) const {
  const double rank =
      std::max(std::ceil(fraction * static_cast<double>(count_ + infinite_count)), 1.0);
  uint64_t cumulative_count = 0;
  for (size_t index = 0; index < buckets_.size(); ++index) {
    cumulative_count += buckets_[index];
    if (static_cast<double>(cumulative_count) >= rank) return GetBucketEnd(index);
  }
  return std::nullopt;
}

}  // namespace neurocut::tools
