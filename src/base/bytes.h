// Conversions between byte strings and flat little-endian data.
#pragma once

#include <bit>
#include <cstdint>
#include <cstring>
#include <iterator>
#include <optional>
#include <ranges>
#include <span>
#include <string>
#include <string_view>
#include <type_traits>
#include <vector>

namespace neurocut {

static_assert(std::endian::native == std::endian::little);

template <typename T>
concept FlatValue = std::is_trivially_copyable_v<T>;

// The result points into `values`.
template <std::ranges::contiguous_range Range>
  requires FlatValue<std::ranges::range_value_t<Range>>
std::string_view ViewBytes(const Range& values) {
  return {reinterpret_cast<const char*>(std::ranges::data(values)),
          std::ranges::size(values) * sizeof(std::ranges::range_value_t<Range>)};
}

// Returns nullopt unless the size of `bytes` is a multiple of sizeof(T).
template <FlatValue T>
std::optional<std::vector<T>> CopyArray(std::string_view bytes) {
  if (bytes.size() % sizeof(T) != 0) return std::nullopt;
  std::vector<T> values(bytes.size() / sizeof(T));
  if (!bytes.empty()) std::memcpy(values.data(), bytes.data(), bytes.size());
  return values;
}

template <FlatValue T>
void AppendValue(std::string& output, const T& value) {
  output.append(reinterpret_cast<const char*>(&value), sizeof(T));
}

// LEB128, as in protobuf. Returns the end of what it wrote.
template <std::output_iterator<char> Iterator>
Iterator WriteVarint(Iterator output, uint64_t value) {
  for (; value >= 0x80; value >>= 7) *output++ = static_cast<char>(value | 0x80);
  *output++ = static_cast<char>(value);
  return output;
}

inline void AppendVarint(std::string& output, uint64_t value) {
  WriteVarint(std::back_inserter(output), value);
}

// Reads from a buffer that outlives it. A read past the end returns zeros and makes ok() false.
class ByteReader {
 public:
  explicit ByteReader(std::string_view bytes) : remaining_(bytes) {}

  bool ok() const { return ok_; }
  bool empty() const { return remaining_.empty(); }
  std::string_view remaining() const { return remaining_; }

  std::string_view ReadBytes(uint64_t size) {
    if (size > remaining_.size()) return Fail<std::string_view>();
    const std::string_view bytes = remaining_.substr(0, size);
    remaining_.remove_prefix(size);
    return bytes;
  }

  template <FlatValue T>
  T ReadValue() {
    if (sizeof(T) > remaining_.size()) return Fail<T>();
    T value;
    // NOLINTNEXTLINE(bugprone-suspicious-stringview-data-usage): the size is checked above.
    std::memcpy(&value, remaining_.data(), sizeof(T));
    remaining_.remove_prefix(sizeof(T));
    return value;
  }

  uint64_t ReadVarint() {
    uint64_t value = 0;
    for (int shift = 0; shift < 64; shift += 7) {
      const auto byte = ReadValue<uint8_t>();
      value |= static_cast<uint64_t>(byte & 0x7f) << shift;
      if (byte < 0x80) return value;
    }
    return Fail<uint64_t>();
  }

 private:
  template <typename T>
  T Fail() {
    ok_ = false;
    remaining_ = {};
    return T{};
  }

  std::string_view remaining_;
  bool ok_ = true;
};

// XXH3, 64 bits.
uint64_t HashBytes(std::string_view bytes, uint64_t seed = 0);

}  // namespace neurocut
