// Bit strings that start at the lowest bit of a byte.
#pragma once

#include <cstdint>
#include <cstring>
#include <string_view>

namespace neurocut::bit_string {

// This many bits fit in one 64-bit word at any bit offset within a byte.
constexpr uint32_t kMaxWordWidth = 56;

// `width` is below 64.
constexpr uint64_t KeepLowBits(uint64_t bits, uint64_t width) {
  return bits & ((uint64_t{1} << width) - 1);
}

// Overwrites up to 8 bytes after the last bit.
class BitWriter {
 public:
  explicit BitWriter(char* output) : output_(output) {}

  char* GetEnd() const { return output_ + (pending_width_ + 7) / 8; }

  // `bits` must be below 2^width, and `width` at most 32 + kMaxWordWidth.
  [[gnu::always_inline]] void WriteBits(uint64_t bits, uint32_t width) {
    if (width > kMaxWordWidth) [[unlikely]] {
      WriteWord(KeepLowBits(bits, 32), 32);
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
inline uint64_t LoadWord(std::string_view bytes, size_t offset) {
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

// Returns 64 bits.
[[gnu::noinline]] inline uint64_t LoadUnalignedWord(std::string_view bytes, size_t bit_offset) {
  const __uint128_t high_word = LoadWord(bytes, bit_offset / 8 + 8);
  return static_cast<uint64_t>((high_word << 64 | LoadWord(bytes, bit_offset / 8)) >>
                               bit_offset % 8);
}

// `width` is below 64. The bits past the end of `bytes` are zeros.
[[gnu::always_inline]] inline uint64_t LoadBits(std::string_view bytes, size_t bit_offset,
                                                size_t width) {
  uint64_t word = 0;
  if (width > kMaxWordWidth || bit_offset / 8 + sizeof(word) > bytes.size()) [[unlikely]] {
    return KeepLowBits(LoadUnalignedWord(bytes, bit_offset), width);
  }
  std::memcpy(&word, bytes.data() + bit_offset / 8, sizeof(word));
  return KeepLowBits(word >> bit_offset % 8, width);
}

}  // namespace neurocut::bit_string
