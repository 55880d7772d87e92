#include "base/integer_column.h"

#include <absl/container/fixed_array.h>

#include <algorithm>
#include <array>
#include <bit>

#include "base/bit_string.h"

// Highway compiles this file once for each instruction set.
#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "base/integer_column.cc"
#include <hwy/foreach_target.h>
// This must follow foreach_target.h.
#include <hwy/highway.h>

#include "base/store_selected-inl.h"

HWY_BEFORE_NAMESPACE();
namespace neurocut::HWY_NAMESPACE {

namespace hn = hwy::HWY_NAMESPACE;
using bit_string::BitWriter;
using simd::HWY_NAMESPACE::ListSetBits;

constexpr uint32_t kMaxOrder = 48;
// A group of values is coded in one vector if they are narrow enough, and otherwise one by one.
constexpr size_t kGroupSize = 8;
using GroupTag = hn::CappedTag<uint32_t, kGroupSize>;
using SignedTag = hn::RebindToSigned<GroupTag>;

// The order that is best for a sample of `values`.
uint32_t ChooseOrder(std::span<const uint64_t> values) {
  // A prime stride does not follow the short periods that a neuron's fields give to a column.
  const size_t stride = values.size() < 32 ? 1 : values.size() < 256 ? 5 : 17;
  std::array<uint32_t, 65> width_counts{};
  size_t sample_size = 0;
  for (size_t index = 0; index < values.size(); index += stride, ++sample_size) {
    ++width_counts[std::bit_width(values[index])];
  }
  // The next order adds a bit to each value of at most `order` bits, and takes one from each value
  // of over `order` + 1 bits.
  uint32_t order = 0;
  for (size_t narrow_count = width_counts[0];
       order < kMaxOrder && 2 * narrow_count + width_counts[order + 1] < sample_size;) {
    narrow_count += width_counts[++order];
  }
  return order;
}

struct ColumnWriter {
  HWY_INLINE void WriteValue(uint64_t value) {
    const uint64_t order_bit = uint64_t{1} << order;
    const uint32_t width = std::bit_width(value | order_bit) - 1;
    uint32_t zero_count = width - order + (value < order_bit ? 0 : 1);
    if (zero_count == 64) [[unlikely]] {
      prefixes.WriteBits(0, 1);
      --zero_count;
    }
    prefixes.WriteBits(uint64_t{1} << zero_count, zero_count + 1);
    suffixes.WriteBits(bit_string::KeepLowBits(value, width), width);
  }

  uint32_t order;
  BitWriter prefixes;
  BitWriter suffixes;
};

struct SuffixReader {
  // Returns false if the value has over 64 bits.
  HWY_INLINE bool ReadValue(uint32_t prefix_length, uint64_t& value) {
    const uint64_t high_bit = prefix_length > 1 ? 1 : 0;
    const uint64_t width = uint64_t{order} + prefix_length - 1 - high_bit;
    if (width >= 64) return false;
    value = bit_string::LoadBits(bytes, bit_offset, width) | high_bit << width;
    bit_offset += width;
    return true;
  }

  uint32_t order;
  std::string_view bytes;
  size_t bit_offset = 0;
};

#if HWY_ARCH_X86 && HWY_TARGET <= HWY_AVX2
HWY_INLINE hn::Vec<GroupTag> ComputeRunningSums(hn::Vec<GroupTag> terms) {
  const GroupTag tag;
  terms = hn::Add(terms, hn::ShiftLeftLanes<1>(tag, terms));
  terms = hn::Add(terms, hn::ShiftLeftLanes<2>(tag, terms));
  return hn::Add(terms, hn::ConcatLowerLower(tag, hn::Broadcast<3>(terms), hn::Zero(tag)));
}

HWY_INLINE uint32_t GetLastLane(hn::Vec<GroupTag> lanes) {
  return hn::GetLane(hn::Broadcast<3>(hn::UpperHalf(hn::Half<GroupTag>(), lanes)));
}

// Returns false, and writes nothing, if the group is too wide.
HWY_INLINE bool WriteGroup(const uint64_t* group, ColumnWriter& writer) {
  const GroupTag tag;
  const hn::Repartition<uint64_t, GroupTag> pair_tag;
  const auto first = hn::LoadU(pair_tag, group);
  const auto second = hn::LoadU(pair_tag, group + kGroupSize / 2);
  if (!hn::AllTrue(pair_tag,
                   hn::Eq(hn::ShiftRight<31>(hn::Or(first, second)), hn::Zero(pair_tag)))) {
    return false;
  }
  const auto values = hn::ConcatEven(tag, hn::BitCast(tag, second), hn::BitCast(tag, first));
  const auto one = hn::Set(tag, 1);
  const auto marked = hn::Or(values, hn::Set(tag, 1U << writer.order));
  // The exponent is the position of the highest bit. With the next bit clear, it is not rounded up.
  const auto reals =
      hn::ConvertTo(hn::RebindToFloat<GroupTag>(),
                    hn::BitCast(SignedTag(), hn::AndNot(hn::ShiftRight<1>(marked), marked)));
  const auto widths = hn::Sub(hn::ShiftRight<23>(hn::BitCast(tag, reals)), hn::Set(tag, 127));
  const auto high_bits = hn::Min(hn::Shr(values, hn::Set(tag, writer.order)), one);
  const auto prefix_ends =
      ComputeRunningSums(hn::Add(hn::Add(widths, hn::Set(tag, 1 - writer.order)), high_bits));
  const uint32_t prefix_width = GetLastLane(prefix_ends);
  if (prefix_width > bit_string::kMaxWordWidth) return false;

  const auto get_even = [&](hn::Vec<GroupTag> lanes) HWY_ATTR {
    return hn::And(hn::BitCast(pair_tag, lanes), hn::Set(pair_tag, UINT32_MAX));
  };
  const auto get_odd = [&](hn::Vec<GroupTag> lanes)
                           HWY_ATTR { return hn::ShiftRight<32>(hn::BitCast(pair_tag, lanes)); };
  const auto end_bits = hn::Or(hn::Shl(hn::Set(pair_tag, 1), get_even(prefix_ends)),
                               hn::Shl(hn::Set(pair_tag, 1), get_odd(prefix_ends)));
  writer.prefixes.WriteBits(hn::GetLane(hn::SumOfLanes(pair_tag, end_bits)) >> 1, prefix_width);

  const auto suffixes = hn::And(values, hn::Sub(hn::Shl(one, widths), one));
  uint64_t pairs[kGroupSize / 2];
  uint64_t pair_widths[kGroupSize / 2];
  hn::StoreU(hn::Or(get_even(suffixes), hn::Shl(get_odd(suffixes), get_even(widths))), pair_tag,
             pairs);
  hn::StoreU(hn::Add(get_even(widths), get_odd(widths)), pair_tag, pair_widths);
#pragma GCC unroll 4
  for (size_t pair = 0; pair < kGroupSize / 2; ++pair) {
    writer.suffixes.WriteBits(pairs[pair], pair_widths[pair]);
  }
  return true;
}

// Value i has the prefix [prefix_ends[i], prefix_ends[i + 1]). Returns false, and reads nothing, if
// the group is too wide or too near the end of the bytes.
HWY_INLINE bool ReadGroup(const int32_t* prefix_ends, SuffixReader& reader, uint64_t* group) {
  const GroupTag tag;
  const SignedTag signed_tag;
  if (reader.bit_offset / 8 + kGroupSize * sizeof(uint32_t) > reader.bytes.size()) return false;
  const auto one = hn::Set(tag, 1);
  const auto lengths =
      hn::Sub(hn::LoadU(signed_tag, prefix_ends + 1), hn::LoadU(signed_tag, prefix_ends));
  const auto zero_counts = hn::Sub(hn::BitCast(tag, lengths), one);
  const auto high_bits = hn::Min(zero_counts, one);
  const auto widths = hn::Add(hn::Sub(zero_counts, high_bits), hn::Set(tag, reader.order));
  if (!hn::AllFalse(signed_tag, hn::Gt(hn::BitCast(signed_tag, widths), hn::Set(signed_tag, 31)))) {
    return false;
  }
  const auto ends = ComputeRunningSums(widths);
  const auto offsets = hn::Add(hn::Sub(ends, widths), hn::Set(tag, reader.bit_offset % 8));
  const auto words = hn::BitCast(
      tag,
      hn::LoadU(hn::Repartition<uint8_t, GroupTag>(),
                reinterpret_cast<const uint8_t*>(reader.bytes.data()) + reader.bit_offset / 8));
  // An offset is at most 7 + 7 * 31. The last lane has no successor, and then none is needed.
  const auto lanes = hn::ShiftRight<5>(offsets);
  const auto next_lanes = hn::Min(hn::Add(lanes, one), hn::Set(tag, kGroupSize - 1));
  const auto low = hn::TableLookupLanes(words, hn::IndicesFromVec(tag, lanes));
  const auto high = hn::TableLookupLanes(words, hn::IndicesFromVec(tag, next_lanes));
  const auto bits = hn::Or(hn::Shr(low, hn::And(offsets, hn::Set(tag, 31))),
                           hn::Shl(hn::Add(high, high), hn::AndNot(offsets, hn::Set(tag, 31))));
  const auto values =
      hn::OrAnd(hn::Shl(high_bits, widths), bits, hn::Sub(hn::Shl(one, widths), one));
  const hn::Repartition<uint64_t, GroupTag> wide_tag;
  hn::StoreU(hn::PromoteTo(wide_tag, hn::LowerHalf(values)), wide_tag, group);
  hn::StoreU(hn::PromoteTo(wide_tag, hn::UpperHalf(hn::Half<GroupTag>(), values)), wide_tag,
             group + kGroupSize / 2);
  reader.bit_offset += GetLastLane(ends);
  return true;
}
#else
// A vector of these targets does not hold a group.
HWY_INLINE bool WriteGroup(const uint64_t* /*group*/, ColumnWriter& /*writer*/) { return false; }
HWY_INLINE bool ReadGroup(const int32_t* /*prefix_ends*/, SuffixReader& /*reader*/,
                          uint64_t* /*group*/) {
  return false;
}
#endif

void AppendColumn(std::string& output, std::span<const uint64_t> values) {
  // A prefix has at most 65 bits and a suffix 63, and both are written in whole words.
  const size_t max_size = sizeof(uint64_t) * (values.size() + values.size() / 64 + 2);
  constexpr size_t kMaxStackBytes = 17'000;
  absl::FixedArray<char, kMaxStackBytes> buffer(2 * max_size);
  char* const prefixes = buffer.data();
  char* const suffixes = prefixes + max_size;
  ColumnWriter writer = {ChooseOrder(values), BitWriter(prefixes), BitWriter(suffixes)};
  for (; values.size() >= kGroupSize && writer.order < 31; values = values.subspan(kGroupSize)) {
    if (WriteGroup(values.data(), writer)) [[likely]]
      continue;
    for (const uint64_t value : values.first(kGroupSize)) writer.WriteValue(value);
  }
  for (const uint64_t value : values) writer.WriteValue(value);

  const size_t prefix_size = writer.prefixes.GetEnd() - prefixes;
  AppendValue(output, static_cast<uint8_t>(writer.order));
  AppendVarint(output, prefix_size);
  output.append(prefixes, prefix_size);
  output.append(suffixes, writer.suffixes.GetEnd() - suffixes);
}

bool ReadColumn(ByteReader& reader, std::span<uint64_t> values) {
  const uint32_t order = reader.ReadValue<uint8_t>();
  const std::string_view prefixes = reader.ReadBytes(reader.ReadVarint());
  if (!reader.ok() || order > kMaxOrder) return false;

  SuffixReader suffixes = {order, reader.remaining()};
  constexpr int32_t kChunkBytes = 256;
  // The last bit of the previous prefix, and then of each one that ends in the chunk.
  int32_t prefix_ends[1 + 8 * kChunkBytes];
  prefix_ends[0] = -1;
  for (size_t offset = 0; offset < prefixes.size(); offset += kChunkBytes) {
    const size_t count = ListSetBits(prefixes.substr(offset, kChunkBytes),
                                     reinterpret_cast<uint32_t*>(prefix_ends + 1));
    if (count == 0 || count > values.size()) return false;
    for (size_t first = 0; first < count; first += kGroupSize) {
      if (first + kGroupSize <= count && ReadGroup(prefix_ends + first, suffixes, &values[first]))
          [[likely]] {
        continue;
      }
      for (size_t index = first; index < std::min(first + kGroupSize, count); ++index) {
        if (!suffixes.ReadValue(prefix_ends[index + 1] - prefix_ends[index], values[index]))
          return false;
      }
    }
    values = values.subspan(count);
    prefix_ends[0] = prefix_ends[count] - 8 * kChunkBytes;
  }
  reader.ReadBytes((suffixes.bit_offset + 7) / 8);
  return reader.ok() && values.empty();
}

}  // namespace neurocut::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace neurocut {

HWY_EXPORT(AppendColumn);
HWY_EXPORT(ReadColumn);

void AppendColumn(std::string& output, std::span<const uint64_t> values) {
  if (!values.empty()) HWY_DYNAMIC_DISPATCH(AppendColumn)(output, values);
}

bool ReadColumn(ByteReader& reader, std::span<uint64_t> values) {
  return values.empty() ? reader.ok() : HWY_DYNAMIC_DISPATCH(ReadColumn)(reader, values);
}

}  // namespace neurocut
#endif
