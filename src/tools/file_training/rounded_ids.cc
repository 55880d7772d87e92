#include "tools/file_training/rounded_ids.h"

#include <absl/container/flat_hash_set.h>
#include <absl/strings/ascii.h>

#include <algorithm>
#include <array>
#include <utility>

#include "base/bytes.h"

namespace neurocut::tools {
namespace {

constexpr size_t kSpreadsheetDigitCount = 15;
constexpr uint64_t kMinPrefix = 100'000'000'000'000;
// Each digit of an exact id is zero with a probability of about 0.1. A file has one chance at the
// first count, and one for each row at the second.
constexpr uint64_t kMinZeroCountOfFile = 4;
constexpr uint64_t kMinZeroCountOfRun = 20;

// The ids with one prefix and one suffix size.
using IdRange = std::pair<uint64_t, uint64_t>;

IdRange GetRange(const LongId& id) { return {id.prefix, id.suffix_size}; }

IdRange GetPreviousRange(const LongId& id) {
  if (id.prefix == kMinPrefix) return {10 * kMinPrefix - 1, id.suffix_size - 1};
  return {id.prefix - 1, id.suffix_size};
}

}  // namespace

LongId LongId::Parse(std::string_view normalized_id) {
  const std::string_view digits =
      normalized_id.substr(std::min(normalized_id.find_first_not_of("+-0"), normalized_id.size()));
  if (digits.size() <= kSpreadsheetDigitCount ||
      !std::ranges::all_of(digits, absl::ascii_isdigit)) {
    return {};
  }
  const std::string_view suffix = digits.substr(kSpreadsheetDigitCount);
  LongId id{.suffix_size = static_cast<uint32_t>(suffix.size())};
  for (const char digit : digits.substr(0, kSpreadsheetDigitCount)) {
    id.prefix = 10 * id.prefix + (digit - '0');
  }
  const std::string_view value =
      suffix.substr(std::min(suffix.find_first_not_of('0'), suffix.size()));
  if (value.empty()) id.suffix = Suffix::kZero;
  if (value == "1") id.suffix = Suffix::kOne;
  if (suffix.find_first_not_of('9') == std::string_view::npos) id.suffix = Suffix::kMaximum;
  return id;
}

// The values are part of RowKey::id, because millions of ids may share a prefix.
void LongId::AppendRoundingKeys(uint32_t value_hash, KeyList& keys) const {
  const auto make_key = [&](IdRange range) {
    return runtime::RowKey{
        .id = HashBytes(ViewBytes(std::array{range.first, range.second, uint64_t{value_hash}})),
        .content = may_be_rounded() ? 1U : 0U};
  };
  if (is_long()) keys.push_back(make_key(GetRange(*this)));
  // Some programs truncate, and others round to the nearest.
  if (may_be_rounded()) keys.push_back(make_key(GetPreviousRange(*this)));
}

runtime::RowKey GetCounterpartKey(runtime::RowKey rounding_key) {
  return {rounding_key.id, rounding_key.content ^ 1};
}

void MarkCounterIdsAsExact(std::span<LongId> file_ids) {
  absl::flat_hash_set<IdRange> ranges_with_one;
  absl::flat_hash_set<IdRange> ranges_with_maximum;
  for (const LongId& id : file_ids) {
    if (id.suffix == LongId::Suffix::kOne) ranges_with_one.insert(GetRange(id));
    if (id.suffix == LongId::Suffix::kMaximum) ranges_with_maximum.insert(GetRange(id));
  }
  for (LongId& id : file_ids) {
    if (!id.may_be_rounded()) continue;
    const bool has_successor = ranges_with_one.contains(GetRange(id));
    const bool has_predecessor = ranges_with_maximum.contains(GetPreviousRange(id));
    // The counter may also start or end at `id`.
    if ((has_successor && (has_predecessor || ranges_with_maximum.contains(GetRange(id)))) ||
        (has_predecessor && ranges_with_one.contains(GetPreviousRange(id)))) {
      id.suffix = LongId::Suffix::kOther;
    }
  }
}

std::optional<uint64_t> FindRoundedRun(std::span<const LongId> file_ids) {
  bool has_exact_id = false;
  uint64_t first_index = 0;
  uint64_t zero_count = 0;
  LongId previous_id;
  for (uint64_t index = 0; index < file_ids.size(); ++index) {
    const LongId& id = file_ids[index];
    // A repeated row is no further evidence.
    if (!id.is_long() || id == std::exchange(previous_id, id)) continue;
    if (zero_count == 0) first_index = index;
    zero_count = id.may_be_rounded() ? zero_count + id.suffix_size : 0;
    has_exact_id |= !id.may_be_rounded();
    if (zero_count >= kMinZeroCountOfRun) return first_index;
  }
  if (has_exact_id || zero_count < kMinZeroCountOfFile) return std::nullopt;
  return first_index;
}

}  // namespace neurocut::tools
