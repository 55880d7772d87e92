#include "engine/change_set.h"

#include <bit>
#include <numeric>
#include <ranges>
#include <utility>

namespace neurocut::engine {

uint64_t ChangeSet::GetMemoryBytes() const {
  uint64_t byte_count =
      old_values_.size() * sizeof(Change) + bucket_offsets_.size() * sizeof(uint32_t);
  for (const std::string& delta : deltas_) byte_count += delta.capacity();
  return byte_count;
}

void ChangeSet::Reserve(size_t change_count, size_t cell_count) {
  // One bucket for every four to eight changes.
  bucket_shift_ = std::bit_width(4 * cell_count / (change_count + 1));
  old_values_.reserve(change_count);
  bucket_offsets_.reserve(GetBucket(cell_count) + 2);
}

std::span<Change> ChangeSet::AppendOldValues(size_t count, ParameterIndex last_index) {
  old_values_.resize(old_values_.size() + count);
  bucket_offsets_.resize(GetBucket(last_index) + 2);
  bucket_offsets_.end()[-1] = old_values_.size();
  return std::span(old_values_).last(count);
}

void ChangeSet::IndexOldValues(std::span<const Change> old_values, ParameterIndex previous_index) {
  uint32_t* const offsets = bucket_offsets_.data();
  const size_t begin = old_values.data() - old_values_.data();
  const size_t end = begin + old_values.size();
  const size_t first_bucket = begin == 0 ? 0 : GetBucket(previous_index) + 1;
  const size_t end_bucket = GetBucket(old_values.back().index) + 1;
  std::fill(offsets + first_bucket, offsets + end_bucket, end);
  for (size_t position = end; position-- > begin;) {
    const size_t bucket = GetBucket(old_values[position - begin].index);
    if (bucket < first_bucket) break;
    offsets[bucket] = position;
  }
  // An empty bucket starts where the next one does.
  auto next_offset = static_cast<uint32_t>(end);
  for (size_t bucket = end_bucket; bucket-- > first_bucket;) {
    offsets[bucket] = next_offset = std::min(next_offset, offsets[bucket]);
  }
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

}  // namespace neurocut::engine
