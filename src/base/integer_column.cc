#include "base/integer_column.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>
#include <memory>
#include <utility>

namespace neurocut {
namespace {

constexpr uint32_t kMaxOrder = 48;
// This many bits fit in one 64-bit word at any bit offset within a byte.
constexpr uint32_t kMaxWordWidth = 56;

// Element n has the lowest n bits set.
constexpr std::array<uint64_t, 64> kMasks = [] {
  std::array<uint64_t, 64> masks{};
  for (size_t width = 0; width < masks.size(); ++width) masks[width] = (uint64_t{1} << width) - 1;
  return masks;
}();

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

// Overwrites up to 8 bytes after the last bit.
class BitWriter {
 public:
  explicit BitWriter(char* output) : output_(output) {}

  char* GetEnd() const { return output_ + (pending_width_ + 7) / 8; }

  // `bits` must be below 2^width, and `width` at most 32 + kMaxWordWidth.
  [[gnu::always_inline]] void WriteBits(uint64_t bits, uint32_t width) {
    if (width > kMaxWordWidth) [[unlikely]] {
      WriteWord(bits & kMasks[32], 32);
      bits >>= 32;
      width -= 32;
    }
    WriteWord(bits, width);
  }

 private:
  [[gnu::always_inline]] void WriteWord(uint64_t bits, uint32_t width) {
    pending_bits_ |= bits << pending_width_;
    pending_width_ += width;
    std::memcpy(output_, &pending_bits_, sizeof(pending_bits_));
    output_ += pending_width_ / 8;
    pending_bits_ >>= pending_width_ & ~7U;
    pending_width_ %= 8;
  }

  char* output_;
  uint64_t pending_bits_ = 0;
  uint32_t pending_width_ = 0;
};

// The bytes past the end of `bytes` are zeros.
uint64_t LoadWord(std::string_view bytes, size_t offset) {
  uint64_t word = 0;
  if (offset + sizeof(word) <= bytes.size()) {
    std::memcpy(&word, bytes.data() + offset, sizeof(word));
  } else {
    for (size_t index = bytes.size(); index > offset; --index) {
      word = word << 8 | static_cast<uint8_t>(bytes[index - 1]);
    }
  }
  return word;
}

[[gnu::cold, gnu::noinline]] uint64_t LoadBits(std::string_view bytes, size_t bit_offset) {
  const __uint128_t high_word = LoadWord(bytes, bit_offset / 8 + 8);
  return static_cast<uint64_t>((high_word << 64 | LoadWord(bytes, bit_offset / 8)) >>
                               bit_offset % 8);
}

// What a prefix says about its value, by the prefix's length in bits.
struct PrefixTable {
  static constexpr size_t kSize = 66;

  std::array<uint64_t, kSize> suffix_widths;
  std::array<uint64_t, kSize> suffix_masks;
  std::array<uint64_t, kSize> high_bits;
};

// By order.
constexpr std::array<PrefixTable, kMaxOrder + 1> kPrefixTables = [] {
  std::array<PrefixTable, kMaxOrder + 1> tables{};
  for (size_t order = 0; order <= kMaxOrder; ++order) {
    for (size_t length = 1; order + length < PrefixTable::kSize; ++length) {
      const size_t width = length == 1 ? order : order + length - 2;
      tables[order].suffix_widths[length] = width;
      tables[order].suffix_masks[length] = kMasks[width];
      tables[order].high_bits[length] = length == 1 ? 0 : kMasks[width] + 1;
    }
  }
  return tables;
}();

}  // namespace

void AppendColumn(std::string& output, std::span<const uint64_t> values) {
  if (values.empty()) return;
  const uint32_t order = ChooseOrder(values);
  // A prefix has at most 65 bits and a suffix 63, and both are written in whole words.
  const size_t max_word_count = values.size() + values.size() / 64 + 2;
  const auto buffer = std::make_unique_for_overwrite<uint64_t[]>(2 * max_word_count);
  char* const suffix_begin = reinterpret_cast<char*>(&buffer[max_word_count]);
  BitWriter suffixes(suffix_begin);
  uint64_t* prefix_output = buffer.get();
  uint64_t prefix_word = 0;
  int64_t position = -1;  // Of the last bit of the last prefix, in prefix_word.
  const uint64_t order_bit = uint64_t{1} << order;
  for (const uint64_t value : values) {
    const uint32_t width = 63 ^ __builtin_clzll(value | order_bit);
    position += width - order + (value < order_bit ? 1 : 2);
    for (; position >= 64; position -= 64) *prefix_output++ = std::exchange(prefix_word, 0);
    prefix_word |= uint64_t{1} << position;
    suffixes.WriteBits(value & kMasks[width], width);
  }
  *prefix_output = prefix_word;

  const size_t prefix_size = (prefix_output - buffer.get()) * sizeof(uint64_t) + position / 8 + 1;
  AppendValue(output, static_cast<uint8_t>(order));
  AppendVarint(output, prefix_size);
  output.append(reinterpret_cast<const char*>(buffer.get()), prefix_size);
  output.append(suffix_begin, suffixes.GetEnd() - suffix_begin);
}

bool ReadColumn(ByteReader& reader, std::span<uint64_t> values) {
  if (values.empty()) return reader.ok();
  const uint64_t order = reader.ReadValue<uint8_t>();
  const uint64_t prefix_size = reader.ReadVarint();
  const std::string_view prefixes = reader.remaining();
  reader.ReadBytes(prefix_size);
  if (!reader.ok() || order > kMaxOrder) return false;

  const PrefixTable& table = kPrefixTables[order];
  const std::string_view suffixes = reader.remaining();
  const size_t word_load_end = suffixes.size() < 8 ? 0 : (suffixes.size() - 7) * 8;
  const size_t max_word_prefix_length = kMaxWordWidth + 2 - order;
  uint64_t* value = values.data();
  const uint64_t* const values_end = value + values.size();
  size_t suffix_offset = 0;
  // Of the last bit of the previous prefix, relative to `word`.
  int64_t previous_position = -1;
  for (size_t offset = 0; offset < prefix_size; offset += 8, previous_position -= 64) {
    uint64_t word = LoadWord(prefixes, offset);
    if (prefix_size - offset < 8) word &= kMasks[(prefix_size - offset) * 8];
    for (; word != 0; word &= word - 1) {
      const int64_t position = std::countr_zero(word);
      const size_t length = position - std::exchange(previous_position, position);
      if (value == values_end) return false;
      uint64_t bits = 0;
      if (length <= max_word_prefix_length && suffix_offset < word_load_end) [[likely]] {
        std::memcpy(&bits, suffixes.data() + suffix_offset / 8, sizeof(bits));
        bits >>= suffix_offset % 8;
      } else {
        if (order + length >= PrefixTable::kSize) return false;
        bits = LoadBits(suffixes, suffix_offset);
      }
      *value++ = (bits & table.suffix_masks[length]) | table.high_bits[length];
      suffix_offset += table.suffix_widths[length];
    }
  }
  reader.ReadBytes((suffix_offset + 7) / 8);
  return reader.ok() && value == values_end;
}

}  // namespace neurocut
