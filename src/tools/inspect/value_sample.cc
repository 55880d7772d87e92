#include "tools/inspect/value_sample.h"

namespace neurocut::tools {
namespace {

// Just fits a table of 2,048 slots, so that 4,096 columns take 140 MB.
constexpr size_t kMaxValueCount = 1790;

}  // namespace

void ValueSample::AddValue(uint64_t hash, std::string_view text) {
  if (majority_margin_ == 0) {
    majority_hash_ = hash;
    majority_text_ = text;
  }
  majority_margin_ = hash == majority_hash_ ? majority_margin_ + 1 : majority_margin_ - 1;
  if (!IsSampled(hash)) return;
  ++row_counts_[hash];
  while (row_counts_.size() > kMaxValueCount) {
    ++shift_;
    absl::erase_if(row_counts_, [this](const auto& entry) { return !IsSampled(entry.first); });
  }
}

double ValueSample::EstimateRowsPerValue() const {
  if (row_counts_.empty()) return 1;
  double row_count = 0;
  for (const auto& [hash, count] : row_counts_) row_count += count;
  return row_count / row_counts_.size();
}

}  // namespace neurocut::tools
