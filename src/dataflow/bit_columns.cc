#include "dataflow/bit_columns.h"

#include <algorithm>
#include <bit>
#include <cstring>

#include "base/bit_string.h"
#include "engine/scratch_array.h"

// Highway compiles this file once for each instruction set.
#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "dataflow/bit_columns.cc"
#include <hwy/foreach_target.h>
// This must follow foreach_target.h.
#include <hwy/highway.h>

#include "base/store_selected-inl.h"

HWY_BEFORE_NAMESPACE();
namespace neurocut::dataflow::HWY_NAMESPACE {

namespace hn = hwy::HWY_NAMESPACE;
using engine::ScratchArray;

// PackGroups and UnpackGroups code the leading groups of an array, and return their number of
// values. A group takes `width` whole bytes, so every group has the same shifts.
constexpr size_t kGroupSize = 8;

#if HWY_ARCH_X86 && HWY_TARGET <= HWY_AVX2
using GroupTag = hn::FixedTag<uint32_t, kGroupSize>;

HWY_INLINE size_t PackGroups(std::span<const uint32_t> values, uint32_t width, char* output) {
  // A pair of values is stored as one word, together with up to 6 bits of the previous pair.
  const size_t pair_width = size_t{2} * width;
  if (pair_width < 6 || pair_width + 6 > 64) return 0;
  const GroupTag tag;
  const hn::Repartition<uint64_t, GroupTag> pair_tag;
  const auto masks = hn::Set(pair_tag, (1U << width) - 1);
  const auto widths = hn::Set(pair_tag, width);
  const auto shifts =
      hn::And(hn::MulEven(hn::Iota(tag, 0), hn::Set(tag, width)), hn::Set(pair_tag, 7));
  const auto carry_shifts = hn::Sub(hn::Set(pair_tag, pair_width), shifts);
  constexpr int32_t kPreviousLanes[kGroupSize] = {0, 1, 0, 1, 2, 3, 4, 5};
  const auto previous_lanes = hn::SetTableIndices(tag, kPreviousLanes);
  const size_t count = values.size() / kGroupSize * kGroupSize;
  for (size_t first = 0; first < count; first += kGroupSize, output += width) {
    const auto group = hn::BitCast(pair_tag, hn::LoadU(tag, &values[first]));
    const auto pairs =
        hn::OrAnd(hn::Shl(hn::And(hn::ShiftRight<32>(group), masks), widths), group, masks);
    const auto previous_pairs =
        hn::BitCast(pair_tag, hn::TableLookupLanes(hn::BitCast(tag, pairs), previous_lanes));
    uint64_t words[kGroupSize / 2];
    hn::StoreU(hn::Or(hn::Shl(pairs, shifts), hn::Shr(previous_pairs, carry_shifts)), pair_tag,
               words);
#pragma GCC unroll 4
    for (size_t pair = 0; pair < kGroupSize / 2; ++pair) {
      std::memcpy(output + pair * pair_width / 8, &words[pair], sizeof(uint64_t));
    }
  }
  return count;
}

HWY_INLINE size_t UnpackGroups(std::string_view bytes, uint32_t width, std::span<uint32_t> values) {
  const GroupTag tag;
  const hn::Repartition<uint8_t, GroupTag> byte_tag;
  const auto offsets = hn::Mul(hn::Iota(tag, 0), hn::Set(tag, width));
  const auto lanes = hn::ShiftRight<5>(offsets);
  const auto low_lanes = hn::IndicesFromVec(tag, lanes);
  // The last lane has no successor, and then none is needed.
  const auto high_lanes = hn::IndicesFromVec(
      tag, hn::Min(hn::Add(lanes, hn::Set(tag, 1)), hn::Set(tag, kGroupSize - 1)));
  const auto low_shifts = hn::And(offsets, hn::Set(tag, 31));
  const auto high_shifts = hn::AndNot(offsets, hn::Set(tag, 31));
  const auto masks = hn::Set(tag, bit_string::KeepLowBits(UINT64_MAX, width));
  size_t count = 0;
  for (size_t offset = 0;
       count + kGroupSize <= values.size() && offset + hn::Lanes(byte_tag) <= bytes.size();
       count += kGroupSize, offset += width) {
    const auto words =
        hn::BitCast(tag, hn::LoadU(byte_tag, reinterpret_cast<const uint8_t*>(&bytes[offset])));
    const auto low = hn::Shr(hn::TableLookupLanes(words, low_lanes), low_shifts);
    const auto high = hn::Shl(hn::TableLookupLanes(hn::Add(words, words), high_lanes), high_shifts);
    hn::StoreU(hn::And(hn::Or(low, high), masks), tag, &values[count]);
  }
  return count;
}
#else
// A vector of these targets does not hold a group.
HWY_INLINE size_t PackGroups(std::span<const uint32_t> /*values*/, uint32_t /*width*/,
                             char* /*output*/) {
  return 0;
}
HWY_INLINE size_t UnpackGroups(std::string_view /*bytes*/, uint32_t /*width*/,
                               std::span<uint32_t> /*values*/) {
  return 0;
}
#endif

// Returns the end of the bits, after which it overwrites up to 8 bytes.
HWY_INLINE char* WriteBits(char* output, std::span<const uint32_t> values, uint32_t width) {
  const size_t count = PackGroups(values, width, output);
  bit_string::BitWriter writer(output + count / kGroupSize * width);
  for (const uint32_t value : values.subspan(count)) {
    writer.WriteBits(bit_string::KeepLowBits(value, width), width);
  }
  return writer.GetEnd();
}

void AppendBits(std::string& output, std::span<const uint32_t> values, uint32_t width) {
  const size_t offset = output.size();
  output.resize_and_overwrite(offset + values.size() * width / 8 + sizeof(uint64_t),
                              [&](char* bytes, size_t /*size*/) HWY_ATTR {
                                return WriteBits(bytes + offset, values, width) - bytes;
                              });
}

bool ReadBits(ByteReader& reader, std::span<uint32_t> values, uint32_t width) {
  const std::string_view bytes = reader.remaining();
  reader.ReadBytes((values.size() * width + 7) / 8);
  if (!reader.ok()) return false;
  for (size_t index = UnpackGroups(bytes, width, values); index < values.size(); ++index) {
    values[index] = bit_string::LoadBits(bytes, index * width, width);
  }
  return true;
}

void AppendRiceColumn(std::string& output, std::span<const uint32_t> values) {
  uint64_t sum = 0;
  for (const uint32_t value : values) sum += value;
  const uint32_t width = std::bit_width(sum / values.size() / 2);
  // A byte for each bit of the quotients, so that no value waits for the previous one's store.
  ScratchArray<uint64_t> flag_words((values.size() + (sum >> width)) / 8 + 1);
  std::ranges::fill(flag_words, 0);
  auto* const flags = reinterpret_cast<uint8_t*>(flag_words.data());
  size_t bit_count = 0;
#pragma GCC unroll 4
  for (const uint32_t value : values) {
    bit_count += (value >> width) + 1;
    flags[bit_count - 1] = 1;
  }
  flag_words.resize((bit_count + 7) / 8);
  output.push_back(static_cast<char>(width));
  AppendVarint(output, flag_words.size());
  AppendBits(output, values, width);
  const size_t offset = output.size();
  output.resize_and_overwrite(offset + flag_words.size(), [&](char* bytes, size_t /*size*/) {
    // The product has the lowest bit of each byte in its highest byte.
    constexpr uint64_t kMultiplier = 0x0102040810204080;
    return std::ranges::transform(
               flag_words, bytes + offset,
               [](uint64_t word) { return static_cast<char>(word * kMultiplier >> 56); })
               .out -
           bytes;
  });
}

bool ReadRiceColumn(ByteReader& reader, std::span<uint32_t> values) {
  const uint32_t width = reader.ReadValue<uint8_t>();
  const uint64_t quotient_bytes = reader.ReadVarint();
  if (width >= 32 || quotient_bytes > values.size() * 3 / 8 + 1 ||
      !ReadBits(reader, values, width)) {
    return false;
  }
  // The last bit of the previous quotient, and then of each one.
  ScratchArray<uint32_t> ends(1 + 8 * quotient_bytes);
  ends[0] = UINT32_MAX;
  if (simd::HWY_NAMESPACE::ListSetBits(reader.ReadBytes(quotient_bytes), ends.data() + 1) !=
      values.size()) {
    return false;
  }
  for (const uint32_t* end = ends.data(); uint32_t& value : values) {
    value |= (end[1] - end[0] - 1) << width;
    ++end;
  }
  return true;
}

}  // namespace neurocut::dataflow::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace neurocut::dataflow {

HWY_EXPORT(AppendBits);
HWY_EXPORT(ReadBits);
HWY_EXPORT(AppendRiceColumn);
HWY_EXPORT(ReadRiceColumn);

void AppendBits(std::string& output, std::span<const uint32_t> values, uint32_t width) {
  HWY_DYNAMIC_DISPATCH(AppendBits)(output, values, width);
}

bool ReadBits(ByteReader& reader, std::span<uint32_t> values, uint32_t width) {
  return HWY_DYNAMIC_DISPATCH(ReadBits)(reader, values, width);
}

void AppendRiceColumn(std::string& output, std::span<const uint32_t> values) {
  if (!values.empty()) HWY_DYNAMIC_DISPATCH(AppendRiceColumn)(output, values);
}

bool ReadRiceColumn(ByteReader& reader, std::span<uint32_t> values) {
  return values.empty() ? reader.ok() : HWY_DYNAMIC_DISPATCH(ReadRiceColumn)(reader, values);
}

}  // namespace neurocut::dataflow
#endif
