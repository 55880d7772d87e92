#include "engine/change_set.h"

#include <array>
#include <bit>
#include <numeric>
#include <utility>

namespace neurocut {
namespace {

// Least significant digit radix sort. Every index is below 2^index_bit_count.
void SortByIndex(std::vector<Change>& changes, uint32_t index_bit_count) {
  constexpr uint32_t kDigitBits = 10;
  constexpr uint32_t kDigitMask = (1 << kDigitBits) - 1;
  std::vector<Change> sorted(changes.size());
  for (uint32_t shift = 0; shift < index_bit_count; shift += kDigitBits) {
    std::array<uint32_t, kDigitMask + 1> offsets{};
    for (const Change& change : changes) ++offsets[change.index >> shift & kDigitMask];
    std::exclusive_scan(offsets.begin(), offsets.end(), offsets.begin(), uint32_t{0});
    for (const Change& change : changes) {
      sorted[offsets[change.index >> shift & kDigitMask]++] = change;
    }
    changes.swap(sorted);
  }
}

}  // namespace

ChangeSet::ChangeSet(Version previous_version, Version version, std::vector<Change> changes,
                     std::vector<Change> old_values, uint32_t cell_count, float max_weight_change)
    : previous_version_(previous_version),
      version_(version),
      max_weight_change_(max_weight_change),
      changes_(std::move(changes)),
      // One to two buckets for each change.
      bucket_shift_(std::bit_width(cell_count / (changes_.size() + 1) / 2)),
      bucket_count_((cell_count >> bucket_shift_) + 1),
      old_values_(std::move(old_values)) {}

uint64_t ChangeSet::GetMemoryBytes() const {
  return 2 * changes_.size() * sizeof(Change) + uint64_t{bucket_count_} * sizeof(uint32_t);
}

void ChangeSet::BuildIndex() const {
  std::call_once(index_flag_, [this] {
    SortByIndex(old_values_, std::bit_width(bucket_count_ - 1) + bucket_shift_);
    bucket_offsets_.resize(size_t{bucket_count_} + 1);
    for (const Change& change : old_values_) ++bucket_offsets_[(change.index >> bucket_shift_) + 1];
    std::partial_sum(bucket_offsets_.begin(), bucket_offsets_.end(), bucket_offsets_.begin());
  });
}

ParameterReader::ParameterReader(const CellStore& store,
                                 std::span<const std::unique_ptr<const ChangeSet>> later_steps)
    : store_(store), later_steps_(later_steps) {
  for (const auto& step : later_steps_) step->BuildIndex();
}

float ParameterReader::GetMaxWeightChange() const {
  // Covers the rounding of each difference and of the result.
  constexpr double kMargin = 1 + 0x1p-20;
  double sum = 0;
  for (const auto& step : later_steps_) sum += step->max_weight_change();
  return static_cast<float>(sum * kMargin);
}

}  // namespace neurocut
