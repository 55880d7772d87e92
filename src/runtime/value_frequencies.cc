#include "runtime/value_frequencies.h"

#include <algorithm>

namespace neurocut::runtime {
namespace {

constexpr uint32_t kMinRowCount = 3;
constexpr uint32_t kMaxUnusualRowCount = 48;
// One unusual feed does not displace this many rows.
constexpr uint32_t kMaxHistoryRowCount = 65'536;
constexpr double kMaxHistoryShare = 0.1;
// A value may have become the usual one a moment ago, as a date does.
constexpr uint32_t kMaxLatestRowCount = 256;
constexpr double kMaxLatestShare = 0.5;

}  // namespace

void ValueFrequencies::Histogram::AddValue(uint32_t value, uint32_t max_row_count) {
  ++bucket_row_counts[value % bucket_row_counts.size()];
  if (++row_count < max_row_count) return;
  for (uint32_t& count : bucket_row_counts) count /= 2;
  row_count /= 2;
}

bool ValueFrequencies::Histogram::HasShareUpTo(uint32_t value, double max_share) const {
  return row_count >= kMinRowCount &&
         bucket_row_counts[value % bucket_row_counts.size()] <= max_share * row_count;
}

void ValueFrequencies::AddRows(std::span<const std::span<const uint32_t>> rows, bool are_ordinary) {
  const std::lock_guard lock(mutex_);
  for (const std::span<const uint32_t> row : rows) {
    fields_.resize(std::max(fields_.size(), row.size()));
    for (size_t index = 0; index < row.size(); ++index) {
      if (!are_ordinary && fields_[index].history.row_count >= kMaxUnusualRowCount) continue;
      fields_[index].history.AddValue(row[index], kMaxHistoryRowCount);
      fields_[index].latest.AddValue(row[index], kMaxLatestRowCount);
    }
  }
}

bool ValueFrequencies::IsRare(size_t field_index, uint32_t value) const {
  const std::lock_guard lock(mutex_);
  return field_index < fields_.size() &&
         fields_[field_index].history.HasShareUpTo(value, kMaxHistoryShare) &&
         fields_[field_index].latest.HasShareUpTo(value, kMaxLatestShare);
}

}  // namespace neurocut::runtime
