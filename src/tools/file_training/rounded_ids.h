// Integer ids that a program may have rounded. A spreadsheet keeps 15 digits and writes zeros for
// the rest, and other programs write the digits of the nearest float64. Each result is a valid id.
// See journal/row-identity.md.
#pragma once

#include <absl/container/inlined_vector.h>

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "runtime/row_key.h"

namespace neurocut::tools {

using KeyList = absl::InlinedVector<runtime::RowKey, runtime::kMaxKeysPerRow>;

// What the checks need of an id. All members are 0 unless it is an integer of over 15 digits.
struct LongId {
  // The value of the digits after the 15th.
  enum class Suffix : uint8_t { kOther, kZero, kOne, kMaximum };
  // The first way of writing `nearest_float` that gives this id. Part of the disk format.
  enum class FloatFormat : uint8_t { kNone, kExact, kShortest, kSeventeenDigits };

  static LongId Parse(std::string_view normalized_id);
  bool is_long() const { return suffix_size != 0; }
  bool may_be_rounded() const { return suffix == Suffix::kZero; }
  bool operator==(const LongId&) const = default;

  // The keys that a row shares with its rounded copy, or with its original. Clusters store them.
  void AppendRoundingKeys(uint32_t value_hash, KeyList& keys) const;

  uint64_t prefix = 0;  // The first 15 digits.
  // The magnitude as a float64, or 0 below 2^53, where no other integer has the same one.
  double nearest_float = 0;
  double accumulated_float = 0;  // Likewise, as pandas' default CSV parser computes it.
  uint64_t low_bits = 0;         // The magnitude modulo 2^64.
  uint32_t suffix_size = 0;
  Suffix suffix = Suffix::kOther;
  FloatFormat float_format = FloatFormat::kNone;
  bool has_sixteen_digits = false;  // The 16th digit is not 0, and is followed only by zeros.
};

// For a result of AppendRoundingKeys, returns the keys that the row's copy or original may have.
KeyList ListCounterpartKeys(runtime::RowKey rounding_key);

// Clears may_be_rounded(), float_format and has_sixteen_digits of each id that the adjacent values
// in `file_ids` show to be part of a counter. Consecutive rows of a counter may have equal values.
void MarkCounterIdsAsExact(std::span<LongId> file_ids);

// Finds a run of a file's ids that are more regular than chance explains.
class RegularRunFinder {
 public:
  // A fraction of 10^-`digit_count` of all exact ids would be as regular as that of `row_index`.
  void AddRegularId(uint64_t row_index, double digit_count);
  void AddIrregularId();
  // The first row of the run, or absent if there is none.
  std::optional<uint64_t> FindFirstRow() const;

 private:
  uint64_t first_row_ = 0;
  double digit_count_ = 0;
  bool has_irregular_id_ = false;
};

struct Float32Id {
  // The integers that a cast to float32 turns into `magnitude`, as normalized ids.
  std::vector<std::string> ListOriginals() const;

  uint64_t row_index = 0;
  float magnitude = 0;
  bool is_negative = false;
};

// The key that a row with a doubtful id stores, and that its original queries.
runtime::RowKey MakeFloat32Key(float id, uint32_t value_hash);
// Such a row stores this key too. Until one has, no other row needs that query.
inline constexpr runtime::RowKey kFloat32MarkerKey = {.id = 0x666c'6f61'7433'3200};

// Finds ids that were cast to float32. A cast changes a whole column, and often the times too.
class Float32IdFinder {
 public:
  // Returns the id as a float32, or 0 if no doubtful id can have that value.
  float AddId(uint64_t row_index, std::string_view normalized_id);
  std::optional<uint64_t> FindFirstRow() const { return runs_.FindFirstRow(); }
  // The ids over 2^24, if they are all float32 values, but too few to show a cast.
  std::vector<Float32Id> ListDoubtfulIds() const;

 private:
  RegularRunFinder runs_;
  std::vector<Float32Id> doubtful_ids_;
  bool are_ids_doubtful_ = true;
  float previous_value_ = 0;
};

// Returns the index of the first of a run of ids that has more trailing zeros than chance explains.
// This finds a copy whose values have changed too, and which thus shares no key with its original.
// So it does one whose zeros a float64 has then replaced.
std::optional<uint64_t> FindRoundedRun(std::span<const LongId> file_ids);

}  // namespace neurocut::tools
