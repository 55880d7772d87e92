// Integer ids that a spreadsheet may have rounded: it keeps 15 digits, and writes zeros for the
// rest. Each result is a valid id. See journal/row-identity.md.
#pragma once

#include <absl/container/inlined_vector.h>

#include <cstdint>
#include <optional>
#include <span>
#include <string_view>

#include "runtime/row_key.h"

namespace neurocut::tools {

using KeyList = absl::InlinedVector<runtime::RowKey, runtime::kMaxKeysPerRow>;

// What the checks need of an id. All members are 0 unless it is an integer of over 15 digits.
struct LongId {
  // The value of the digits after the 15th.
  enum class Suffix : uint8_t { kOther, kZero, kOne, kMaximum };

  static LongId Parse(std::string_view normalized_id);
  bool is_long() const { return suffix_size != 0; }
  bool may_be_rounded() const { return suffix == Suffix::kZero; }
  bool operator==(const LongId&) const = default;

  // The keys that a row shares with its rounded copy, or with its original. Clusters store them.
  void AppendRoundingKeys(uint32_t value_hash, KeyList& keys) const;

  uint64_t prefix = 0;  // The first 15 digits.
  uint32_t suffix_size = 0;
  Suffix suffix = Suffix::kOther;
};

// For a result of AppendRoundingKeys, returns the key that the row's copy or original has.
runtime::RowKey GetCounterpartKey(runtime::RowKey rounding_key);

// Clears may_be_rounded() of each id that the adjacent values in `file_ids` show to be part of a
// counter. Consecutive rows of a counter may have equal values.
void MarkCounterIdsAsExact(std::span<LongId> file_ids);

// Returns the index of the first of a run of ids that has more trailing zeros than chance explains.
// This finds a copy whose values have changed too, and which thus shares no key with its original.
std::optional<uint64_t> FindRoundedRun(std::span<const LongId> file_ids);

}  // namespace neurocut::tools
