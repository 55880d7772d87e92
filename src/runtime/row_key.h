// The hashes by which the cluster recognizes a row of a file.
#pragma once

#include <compare>
#include <cstddef>
#include <cstdint>

namespace neurocut::runtime {

// Controllers answer a query on the thread that commits steps.
inline constexpr size_t kMaxQueriedRowKeyCount = 512;
// A row whose numbers writers round in two ways has a key for each reading. An id of over 15
// digits adds one to four to each of those (tools/file_training/rounded_ids.h).
inline constexpr size_t kMaxKeysPerRow = 10;

// How a row compares with an earlier one. If several apply, the highest counts.
enum class RowMatch : uint8_t {
  kUnknownId = 0,
  kSimilarId = 1,    // The ids differ only in their spelling, and the values differ.
  kRespelledId = 2,  // Likewise, but the values are equal.
  kChangedValues = 3,
  kSameRow = 4,
};

// Part of the disk format.
struct RowKey {
  auto operator<=>(const RowKey&) const = default;
  uint32_t GetSpellingHash() const { return static_cast<uint32_t>(content >> 32); }
  uint32_t GetValueHash() const { return static_cast<uint32_t>(content); }

  RowMatch Compare(RowKey other) const {
    using enum RowMatch;
    if (id != other.id) return kUnknownId;
    const bool has_same_values = GetValueHash() == other.GetValueHash();
    if (GetSpellingHash() == other.GetSpellingHash()) {
      return has_same_values ? kSameRow : kChangedValues;
    }
    return has_same_values ? kRespelledId : kSimilarId;
  }

  uint64_t id = 0;  // Of the normalized id.
  // The high half is a hash of the exact id, and the low half one of the label, fields and time.
  uint64_t content = 0;
};

}  // namespace neurocut::runtime
