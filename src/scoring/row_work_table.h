#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <span>

#include "model/rows.h"

namespace neurocut::scoring {

// The measured work of a row, by the magnitude of its input values (RowBatch::GetMaxMagnitude).
// An estimate follows a rise at once, and a fall slowly.
class RowWorkTable {
 public:
  void AddRow(std::span<const model::Input> row, uint64_t visit_count);
  // Absent until some rows of about that magnitude have been scored.
  std::optional<double> EstimateVisitCount(float magnitude) const;

 private:
  struct Bucket {
    double visit_count = 0;
    uint64_t row_count = 0;
  };

  // Magnitudes from 1 to 2^22, which is the limit of a row.
  static constexpr int kBucketsPerOctave = 4;
  static constexpr int kBucketCount = 22 * kBucketsPerOctave + 1;

  static size_t GetBucketIndex(float magnitude);

  std::array<Bucket, kBucketCount> buckets_;
};

}  // namespace neurocut::scoring
