// How often a gateway has seen the values of categorical fields in ordinary training rows.
#pragma once

#include <array>
#include <cstdint>
#include <mutex>
#include <span>
#include <vector>

namespace neurocut::runtime {

// Values are hashes, and share 256 buckets for each field, so a rare value may count as frequent,
// but no frequent one as rare. Thread-safe.
class ValueFrequencies {
 public:
  // Each row has one value for each field. Later calls may have more fields. Unless the rows
  // `are_ordinary`, they may be those of an attacked key, and only count while few others have.
  void AddRows(std::span<const std::span<const uint32_t>> rows, bool are_ordinary);
  // Whether `value` is rare both in a long history and in the latest rows. It is false until a few
  // rows have had the field.
  bool IsRare(size_t field_index, uint32_t value) const;

 private:
  struct Histogram {
    // Halves all counts once they add up to `max_row_count`.
    void AddValue(uint32_t value, uint32_t max_row_count);
    bool HasShareUpTo(uint32_t value, double max_share) const;

    std::array<uint32_t, 256> bucket_row_counts{};
    uint32_t row_count = 0;
  };

  struct Field {
    Histogram history;
    Histogram latest;
  };

  mutable std::mutex mutex_;
  std::vector<Field> fields_;
};

}  // namespace neurocut::runtime
