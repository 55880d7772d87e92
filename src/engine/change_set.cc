#include "engine/change_set.h"

#include <atomic>
#include <bit>
#include <numeric>
#include <utility>

namespace neurocut::engine {
namespace {

WordChecksum ComputeChecksum(Change change) {
  return ComputeWordChecksum(std::bit_cast<uint64_t>(change));
}

}  // namespace

uint64_t ChangeSet::AllocateId() {
  static std::atomic<uint64_t> last_id = 0;
  return ++last_id;
}

uint64_t ChangeSet::GetMemoryBytes() const {
  uint64_t byte_count = old_values_.size() * sizeof(Change) +
                        checksums_.size() * sizeof(WordChecksum) +
                        bucket_offsets_.size() * sizeof(uint32_t);
  for (const std::string& delta : deltas_) byte_count += delta.capacity();
  return byte_count;
}

void ChangeSet::Reserve(size_t change_count, size_t cell_count) {
  // One bucket for every four to eight changes.
  bucket_shift_ = std::bit_width(4 * cell_count / (change_count + 1));
  old_values_.reserve(change_count);
  checksums_.reserve(change_count);
  bucket_offsets_.reserve(GetBucket(cell_count) + 2);
}

std::span<Change> ChangeSet::AppendOldValues(size_t count, ParameterIndex last_index) {
  old_values_.resize(old_values_.size() + count);
  checksums_.resize(old_values_.size());
  bucket_offsets_.resize(GetBucket(last_index) + 2);
  bucket_offsets_.end()[-1] = old_values_.size();
  return std::span(old_values_).last(count);
}

void ChangeSet::IndexOldValues(std::span<const Change> old_values, ParameterIndex previous_index) {
  uint32_t* const offsets = bucket_offsets_.data();
  const size_t begin = old_values.data() - old_values_.data();
  const size_t end = begin + old_values.size();
  std::ranges::transform(old_values, checksums_.data() + begin, ComputeChecksum);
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
  for (size_t position = 0; position < old_values_.size(); ++position) {
    if (!store.RecordCheck(IsIntact(position))) return;
    store.SetValue(old_values_[position].index, old_values_[position].value);
  }
}

bool ChangeSet::IsIntact(size_t position) const {
  return ComputeChecksum(old_values_[position]) == checksums_[position];
}

// The elements on both sides prove the result, whatever else the search has read.
bool ChangeSet::VerifyOldValues(std::span<const Change> old_values, ParameterIndex begin,
                                ParameterIndex end) const {
  const size_t first = old_values.data() - old_values_.data();
  const size_t last = first + old_values.size();
  for (size_t position = first; position < last; ++position) {
    if (!IsIntact(position) || old_values_[position].index - begin >= end - begin) return false;
  }
  return (first == 0 || (IsIntact(first - 1) && old_values_[first - 1].index < begin)) &&
         (last == old_values_.size() || (IsIntact(last) && old_values_[last].index >= end));
}

void ChangeSet::PrefetchOldValues(std::span<const ParameterIndex> indices) const {
  for (const ParameterIndex index : indices) PrefetchLine(&GetOffset(GetBucket(index)));
  for (const ParameterIndex index : indices) {
    const size_t bucket = GetBucket(index);
    PrefetchLine(old_values_.data() + std::midpoint(GetOffset(bucket), GetOffset(bucket + 1)));
  }
}

bool ParameterReader::VerifyOldValues(ParameterIndex begin, ParameterIndex end) const {
  return std::ranges::all_of(later_steps_, [=](const auto& step) {
    return step->VerifyOldValues(step->FindOldValues(begin, end), begin, end);
  });
}

bool ParameterReader::RestoreLine(LineIndex index, CellLine& line) const {
  const ParameterIndex begin = index * kCellsPerLine;
  const ParameterIndex end = std::min(size_t{begin} + kCellsPerLine, store_.cell_count());
  // The first step that changed a cell has its value, so a hot line needs only the first few steps.
  uint32_t remaining_mask = (1U << (end - begin)) - 1;
  CellLine::ValueFlips flips{};
  for (size_t step = 0; step < later_steps_.size() && remaining_mask != 0; ++step) {
    const std::span old_values = later_steps_[step]->FindOldValues(begin, end);
    if (!later_steps_[step]->VerifyOldValues(old_values, begin, end)) return false;
    for (const Change& change : old_values) {
      const size_t offset = change.index - begin;
      if ((remaining_mask >> offset & 1) == 0) continue;
      remaining_mask ^= 1U << offset;
      flips[offset] = line.WriteValue(offset, change.value);
    }
  }
  line.UpdateChecksum(flips, /*count_flips=*/0);
  return true;
}

}  // namespace neurocut::engine
