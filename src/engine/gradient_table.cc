#include "engine/gradient_table.h"

#include <algorithm>
#include <bit>
#include <numeric>
#include <utility>

namespace neurocut {
namespace {

constexpr size_t kBlockSize = 256;
constexpr size_t kSlotsPerSlice = 1 << 15;

// Moves the used ones of `slots` to `output`, which is not after them, and returns them.
std::span<const Gradient> MoveUsedSlots(std::span<const Gradient> slots, Gradient* output) {
  size_t count = 0;
  for (const Gradient slot : slots) {
    output[count] = slot;
    count += slot.index != kNoParameterIndex ? 1 : 0;
  }
  return {output, count};
}

}  // namespace

void Gradient::AppendFields(std::string& output, std::span<const Gradient> block) {
  BlockColumn source_gaps;
  BlockColumn sums;
  NeuronId source = 0;
  for (size_t position = 0; position < block.size(); ++position) {
    source_gaps[position] = block[position].source - source;
    source = block[position].source;
    sums[position] = EncodeZigzag(block[position].sum);
  }
  AppendColumn(output, std::span(source_gaps).first(block.size()));
  AppendColumn(output, std::span(sums).first(block.size()));
}

bool Gradient::ReadFields(ByteReader& reader, std::span<Gradient> block) {
  BlockColumn source_gaps;
  BlockColumn sums;
  if (!ReadColumn(reader, std::span(source_gaps).first(block.size())) ||
      !ReadColumn(reader, std::span(sums).first(block.size()))) {
    return false;
  }
  NeuronId source = 0;
  for (size_t position = 0; position < block.size(); ++position) {
    source += static_cast<NeuronId>(source_gaps[position]);
    block[position].source = source;
    block[position].sum = DecodeZigzag(sums[position]);
  }
  return true;
}

void GradientTable::AddGradients(std::span<const Gradient> gradients) {
  NEUROCUT_CHECK(pass_ == 0 && read_count_ == 0);
  for (size_t first = 0; first < gradients.size(); first += kBlockSize) {
    const size_t count = std::min(kBlockSize, gradients.size() - first);
    Reserve(std::max(expected_count_, gradient_count_ + count));
    InsertBlock(gradients.subspan(first, count));
  }
}

// Each round tries one slot for every remaining gradient. Whether that slot is its own, empty or
// another's cannot be predicted, so all three cases run the same instructions.
void GradientTable::InsertBlock(std::span<const Gradient> gradients) {
  struct Probe {
    const Gradient* gradient;
    size_t position;
  };
  Gradient* const slots = slots_.data();
  const size_t mask = slots_.size() - 1;
  const int hash_shift = std::countl_zero(mask);
  Probe probes[kBlockSize];
  size_t probe_count = 0;
  for (const Gradient& gradient : gradients) {
    const size_t position = gradient.index * kGoldenRatio64 >> hash_shift;
    PrefetchLine(slots + position);
    probes[probe_count++] = {&gradient, position};
  }
  size_t new_count = 0;
  Gradient discarded_slot;
  std::array<Gradient*, 2> destinations = {nullptr, &discarded_slot};
  while (probe_count > 0) {
    for (const auto [gradient, position] : std::span(probes, std::exchange(probe_count, 0))) {
      const Gradient& slot = slots[position];
      const size_t is_empty = slot.index == kNoParameterIndex ? 1 : 0;
      const size_t is_collision = (slot.index != gradient->index ? 1 : 0) - is_empty;
      destinations[0] = slots + position;
      *destinations[is_collision] = {gradient->index, gradient->source,
                                     AddFixed(slot.sum, gradient->sum)};
      new_count += is_empty;
      probes[probe_count] = {gradient, (position + 1) & mask};
      probe_count += is_collision;
    }
    for (const Probe& probe : std::span(probes, probe_count)) PrefetchLine(slots + probe.position);
  }
  gradient_count_ += new_count;
}

void GradientTable::Reserve(size_t gradient_count) {
  if (2 * gradient_count <= slots_.size()) return;
  std::vector<Gradient> old_slots = std::exchange(
      slots_, std::vector(std::bit_ceil(2 * gradient_count), Gradient{kNoParameterIndex, 0, 0}));
  gradient_count_ = 0;
  // Home slots come from the high bits of the hash, so this writes nearly sequentially.
  const std::span<const Gradient> gradients = MoveUsedSlots(old_slots, old_slots.data());
  for (size_t first = 0; first < gradients.size(); first += kBlockSize) {
    InsertBlock(gradients.subspan(first, std::min(kBlockSize, gradients.size() - first)));
  }
}

bool GradientTable::ComputeSortingSlice() {
  if (pass_ > kDigitCount) return true;
  // A small table takes all its passes in one slice.
  do {
    pass_ == 0 ? CompactSlots() : SortByDigit();
  } while (pass_ <= kDigitCount && slots_.size() < kSlotsPerSlice);
  return pass_ > kDigitCount;
}

void GradientTable::CompactSlots() {
  bucket_offsets_.resize(kDigitCount << kDigitBits);
  const size_t count = std::min(kSlotsPerSlice, slots_.size() - read_count_);
  const std::span<const Gradient> gradients = MoveUsedSlots(
      std::span(slots_).subspan(read_count_, count), slots_.data() + compacted_count_);
  for (const Gradient gradient : gradients) {
#pragma GCC unroll kDigitCount
    for (uint32_t digit = 0; digit < kDigitCount; ++digit) {
      ++bucket_offsets_[GetBucket(gradient.index, digit)];
    }
  }
  compacted_count_ += gradients.size();
  read_count_ += count;
  if (read_count_ < slots_.size()) return;
  read_count_ = 0;
  ++pass_;
}

void GradientTable::SortByDigit() {
  const uint32_t digit = pass_ - 1;
  if (read_count_ == 0) {
    const auto sizes = std::span(bucket_offsets_).subspan(GetBucket(0, digit), 1U << kDigitBits);
    std::exclusive_scan(sizes.begin(), sizes.end(), sizes.begin(), 0U);
  }
  const size_t count = std::min(kSlotsPerSlice, gradient_count_ - read_count_);
  Gradient* const output = slots_.data() + GetPassOffset(pass_);
  uint32_t* const offsets = bucket_offsets_.data();
  for (const Gradient& gradient :
       std::span(slots_).subspan(GetPassOffset(pass_ - 1) + read_count_, count)) {
    output[offsets[GetBucket(gradient.index, digit)]++] = gradient;
  }
  read_count_ += count;
  if (read_count_ < gradient_count_) return;
  read_count_ = 0;
  ++pass_;
}

}  // namespace neurocut
