// An exponential Golomb code for arrays of integers of similar magnitude:
//
//   column = uint8(order) varint(size of prefixes) prefixes suffixes
//
// Both parts are bit strings that start at the lowest bit of a byte and are padded with zeros. With
// n = bit_width(value >> order), a value's prefix is n zeros and a one. Its suffix is its lowest
// `order` bits if n is 0, and otherwise its bits below the highest one. Because the parts are
// separate, decoding a value does not wait for the previous one. An empty array takes no bytes.
#pragma once

#include <cstdint>
#include <span>
#include <string>

#include "base/bytes.h"

namespace neurocut {

void AppendColumn(std::string& output, std::span<const uint64_t> values);
// Reads values.size() integers. Returns false if the column is malformed or truncated.
[[nodiscard]] bool ReadColumn(ByteReader& reader, std::span<uint64_t> values);

// As in protobuf's sint64: small magnitudes get small codes.
constexpr uint64_t EncodeZigzag(int64_t value) {
  return static_cast<uint64_t>(value) << 1 ^ static_cast<uint64_t>(value >> 63);
}
constexpr int64_t DecodeZigzag(uint64_t code) {
  return static_cast<int64_t>(code >> 1 ^ -(code & 1));
}

}  // namespace neurocut
