// Zigzag encoding, as in protobuf's sint64: small magnitudes take few bytes.
#pragma once

#include <cstdint>
#include <string>

#include "base/bytes.h"

namespace neurocut {

inline void AppendSignedVarint(std::string& output, int64_t value) {
  AppendVarint(output, static_cast<uint64_t>(value) << 1 ^ static_cast<uint64_t>(value >> 63));
}

inline int64_t ReadSignedVarint(ByteReader& reader) {
  const uint64_t code = reader.ReadVarint();
  return static_cast<int64_t>(code >> 1 ^ -(code & 1));
}

}  // namespace neurocut
