// Arrays of 32-bit integers, coded a vector at a time. Bit strings start at the lowest bit of a
// byte, and are padded with zeros to whole bytes. Each reader fills `values`, and returns false if
// its input is malformed or truncated.
#pragma once

#include <cstdint>
#include <span>
#include <string>

#include "base/bytes.h"

namespace neurocut::dataflow {

// bits = the lowest `width` bits of each value. `width` is at most 32.
void AppendBits(std::string& output, std::span<const uint32_t> values, uint32_t width);
[[nodiscard]] bool ReadBits(ByteReader& reader, std::span<uint32_t> values, uint32_t width);

// A Rice code, which takes at most 3 bits more for a value than the logarithm of the mean:
//
//   rice = uint8(width) varint(size of quotients) bits quotients
//
// A value's quotient is value >> width zeros and a one. An empty array takes no bytes.
void AppendRiceColumn(std::string& output, std::span<const uint32_t> values);
[[nodiscard]] bool ReadRiceColumn(ByteReader& reader, std::span<uint32_t> values);

}  // namespace neurocut::dataflow
