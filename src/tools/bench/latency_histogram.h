#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "base/time.h"
#include "tools/history/history.pb.h"

namespace neurocut::tools {

// Counts latencies in 32 buckets for each power of two of microseconds. Not thread-safe.
class LatencyHistogram {
 public:
  void Add(Duration latency);
  void Merge(const LatencyHistogram& other);
  void Merge(const history::Histogram& other);
  history::Histogram Encode() const;

  uint64_t count() const { return count_; }

  // Returns an upper bound that is at most about 3% too high. `infinite_count` more samples count
  // as infinitely slow. Returns nullopt if the quantile is among those, or if there is no sample.
  std::optional<Duration> GetQuantile(double fraction, uint64_t infinite_count = 0) const;

 private:
  void AddToBucket(size_t bucket_index, uint64_t count);

  std::vector<uint64_t> buckets_;
  uint64_t count_ = 0;
};

}  // namespace neurocut::tools
