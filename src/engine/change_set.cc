#include "engine/change_set.h"

#include <bit>
#include <cmath>
#include <numeric>
#include <ranges>
#include <utility>

#include "engine/delta.h"

namespace neurocut {

ChangeSet::ChangeSet(Version previous_version, Version version, std::vector<std::string> deltas,
                     uint32_t cell_count)
    : previous_version_(previous_version), version_(version), deltas_(std::move(deltas)) {
  const size_t change_count = ListMerger<CellDifference>(deltas_).record_count();
  // One bucket for every one to two changes.
  bucket_shift_ = std::bit_width(cell_count / (change_count + 1));
  old_values_.reserve(change_count);
  bucket_offsets_.reserve(GetBucket(cell_count) + 2);
}

uint64_t ChangeSet::GetMemoryBytes() const {
  uint64_t byte_count =
      old_values_.capacity() * sizeof(Change) + bucket_offsets_.capacity() * sizeof(uint32_t);
  for (const std::string& delta : deltas_) byte_count += delta.capacity();
  return byte_count;
}

void ChangeSet::WriteCells(std::span<const Change> changes, CellStore& store, bool only_records) {
  if (changes.empty()) return;
  Cell* const cells = store.cells.data();
  const size_t first_position = old_values_.size();
  old_values_.insert(old_values_.end(), changes.begin(), changes.end());
  // The last element ends the last bucket so far, which may gain more changes.
  const size_t last_offset = bucket_offsets_.size() - 1;
  bucket_offsets_.resize(GetBucket(changes.back().index) + 2);
  float max_weight_change = max_weight_change_;
  for (size_t position = first_position; position < old_values_.size(); ++position) {
    auto& [index, value] = old_values_[position];
    if (store.IsConnection(index)) {
      max_weight_change = std::max(max_weight_change, std::abs(value - cells[index].value));
    }
    value = only_records ? cells[index].value : std::exchange(cells[index].value, value);
    ++bucket_offsets_[GetBucket(index) + 1];
  }
  max_weight_change_ = max_weight_change;
  const std::span new_offsets = std::span(bucket_offsets_).subspan(last_offset);
  std::partial_sum(new_offsets.begin(), new_offsets.end(), new_offsets.begin());
}

void ChangeSet::RestoreCells(CellStore& store) const {
  for (const Change& change : std::views::reverse(old_values_)) {
    store.cells[change.index].value = change.value;
  }
}

void ChangeSet::PrefetchOldValues(std::span<const ParameterIndex> indices) const {
  for (const ParameterIndex index : indices) PrefetchLine(&GetOffset(GetBucket(index)));
  for (const ParameterIndex index : indices) {
    const size_t bucket = GetBucket(index);
    PrefetchLine(old_values_.data() + std::midpoint(GetOffset(bucket), GetOffset(bucket + 1)));
  }
}

float ParameterReader::GetMaxWeightChange() const {
  // Covers the rounding of each difference and of the result.
  constexpr double kMargin = 1 + 0x1p-20;
  double sum = 0;
  for (const auto& step : later_steps_) sum += step->max_weight_change();
  return static_cast<float>(sum * kMargin);
}

}  // namespace neurocut
