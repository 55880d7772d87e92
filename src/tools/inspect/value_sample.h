// Statistics of the values in all rows of one column, in bounded memory.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <string>
#include <string_view>

namespace neurocut::tools {

// A sample of rows sees few repeats in a column with millions of ids. This samples by value
// instead: it counts every row of the values whose hash is below a limit. Not thread-safe.
class ValueSample {
 public:
  // `hash` must be uniform, and equal for the spellings of one value.
  void AddValue(uint64_t hash, std::string_view text);

  // Exact up to about 1,800 values. Beyond that, its standard error is at most 3.4%.
  uint64_t EstimateDistinctCount() const { return row_counts_.size() << shift_; }
  // Exactly 1 if no value repeats. It can miss a few very frequent values among many rare ones.
  double EstimateRowsPerValue() const;
  // A spelling of the value that more than half of the rows have. Arbitrary if there is none.
  const std::string& majority_text() const { return majority_text_; }

 private:
  bool IsSampled(uint64_t hash) const { return hash <= UINT64_MAX >> shift_; }

  absl::flat_hash_map<uint64_t, uint64_t> row_counts_;  // By hash.
  uint32_t shift_ = 0;                                  // One in 2^shift_ values is sampled.
  // The state of the Boyer-Moore majority vote.
  uint64_t majority_hash_ = 0;
  uint64_t majority_margin_ = 0;
  std::string majority_text_;
};

}  // namespace neurocut::tools
