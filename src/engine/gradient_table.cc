#include "engine/gradient_table.h"

#include <algorithm>
#include <numeric>
#include <utility>

namespace neurocut::engine {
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
  model::NeuronId source = 0;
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
  model::NeuronId source = 0;
  for (size_t position = 0; position < block.size(); ++position) {
    source += static_cast<model::NeuronId>(source_gaps[position]);
    block[position].source = source;
    block[position].sum = DecodeZigzag(sums[position]);
  }
  return true;
}

std::span<Gradient> SumByIndex(std::span<Gradient> gradients) {
  if (gradients.empty()) return gradients;
  size_t last = 0;
  Gradient total = gradients.front();
  for (const Gradient gradient : gradients.subspan(1)) {
    const bool is_same = gradient.index == total.index;
    last += is_same ? 0 : 1;
    total = {gradient.index, gradient.source,
             model::AddFixed(gradient.sum, total.sum & -model::Fixed{is_same})};
    gradients[last] = total;
  }
  return gradients.first(last + 1);
}

void GradientTable::AddGradients(std::span<const Gradient> gradients) {
  NEUROCUT_CHECK(pass_ == 0 && read_count_ == 0);
  for (size_t first = 0; first < gradients.size(); first += kBlockSize) {
    const size_t count = std::min(kBlockSize, gradients.size() - first);
    if (const size_t max_size = gradient_count_ + count; 3 * max_size > 2 * slots_.size()) {
      Rehash(std::max(expected_count_ * 9 / 4, 4 * max_size));
    }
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
  const size_t slot_count = slots_.size();
  Probe probes[kBlockSize];
  size_t probe_count = 0;
  for (const Gradient& gradient : gradients) {
    const size_t position = ScaleToRange(gradient.index * kGoldenRatio64, slot_count);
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
                                     model::AddFixed(slot.sum, gradient->sum)};
      new_count += is_empty;
      probes[probe_count] = {gradient, position};
      probe_count += is_collision;
    }
    for (Probe& probe : std::span(probes, probe_count)) {
      if (++probe.position == slot_count) probe.position = 0;
      PrefetchLine(slots + probe.position);
    }
  }
  gradient_count_ += new_count;
}

void GradientTable::Rehash(size_t slot_count) {
  ScratchArray<Gradient> old_slots = std::exchange(slots_, ScratchArray<Gradient>(slot_count));
  std::ranges::fill(slots_, Gradient{kNoParameterIndex, 0, 0});
  gradient_count_ = 0;
  // Home slots come from the high bits of the hash, so this writes nearly sequentially.
  const std::span<const Gradient> gradients = MoveUsedSlots(old_slots, old_slots.data());
  for (size_t first = 0; first < gradients.size(); first += kBlockSize) {
    InsertBlock(gradients.subspan(first, std::min(kBlockSize, gradients.size() - first)));
  }
}

void GradientTable::ComputeSortingSlice() {
  if (is_sorted()) return;
  // A small table takes all its passes in one slice.
  do {
    pass_ == 0 ? CompactSlots() : SortByDigit();
  } while (!is_sorted() && read_count_ == 0 && gradient_count_ < kSlotsPerSlice / 4);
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
    pass_output_.resize(gradient_count_);
  }
  const size_t count = std::min(kSlotsPerSlice, gradient_count_ - read_count_);
  Gradient* const output = pass_output_.data();
  uint32_t* const offsets = bucket_offsets_.data();
  for (const Gradient& gradient : std::span(slots_).subspan(read_count_, count)) {
    Gradient* const slot = output + offsets[GetBucket(gradient.index, digit)]++;
    *slot = gradient;
    // The hardware cannot follow so many streams.
    PrefetchAhead(slot, kCacheLineBytes);
  }
  read_count_ += count;
  if (read_count_ < gradient_count_) return;
  std::swap(slots_, pass_output_);
  read_count_ = 0;
  ++pass_;
}

}  // namespace neurocut::engine
