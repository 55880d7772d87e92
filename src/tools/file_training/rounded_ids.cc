#include "tools/file_training/rounded_ids.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <absl/strings/ascii.h>

#include <algorithm>
#include <array>
#include <bit>
#include <charconv>
#include <cmath>
#include <concepts>
#include <limits>
#include <string>
#include <utility>

#include "base/bytes.h"

namespace neurocut::tools {
namespace {

constexpr size_t kSpreadsheetDigitCount = 15;
constexpr uint64_t kMinPrefix = 100'000'000'000'000;
// Each digit of an exact id is zero with a probability of about 0.1. A file has one chance at the
// first count, and one for each row at the second.
constexpr double kMinDigitCountOfFile = 4;
constexpr double kMinDigitCountOfRun = 20;
constexpr double kMinSharedFloat = 0x1p53;
// These bound the number of originals that are queried.
constexpr size_t kMaxDoubtfulIdCount = 32;
constexpr float kMaxDoubtfulId = 0x1p37F;
// The content of a 15-digit key: the digit after which the id has only zeros.
enum PrefixKeyContent : uint8_t { kExactContent, kFifteenDigitContent, kSixteenDigitContent };
// The content of a float64 key is this plus the FloatFormat.
constexpr uint64_t kFloatKeyContent = 4;

// The ids with one prefix and one suffix size.
using IdRange = std::pair<uint64_t, uint64_t>;

IdRange GetRange(const LongId& id) { return {id.prefix, id.suffix_size}; }

IdRange GetPreviousRange(const LongId& id) {
  if (id.prefix == kMinPrefix) return {10 * kMinPrefix - 1, id.suffix_size - 1};
  return {id.prefix - 1, id.suffix_size};
}

// Without the sign and leading zeros. Empty if `normalized_id` is no integer.
std::string_view GetIntegerDigits(std::string_view normalized_id) {
  const std::string_view digits =
      normalized_id.substr(std::min(normalized_id.find_first_not_of("+-0"), normalized_id.size()));
  return std::ranges::all_of(digits, absl::ascii_isdigit) ? digits : "";
}

// Returns the integer `value` as std::to_chars rounds it for `options`, padded with zeros.
template <typename... Options>
std::string FormatInteger(std::floating_point auto value, Options... options) {
  std::array<char, std::numeric_limits<double>::max_exponent10 + 1> buffer{};
  const auto result = std::to_chars(buffer.begin(), buffer.end(), value, options...);
  std::string text(buffer.begin(), result.ptr);
  if (const size_t offset = text.find('e'); offset != std::string::npos) {
    const size_t digit_count = std::stoul(text.substr(offset + 1)) + 1;
    text.resize(offset);
    std::erase(text, '.');
    text.resize(digit_count, '0');
  }
  return text;
}

LongId::FloatFormat FindFloatFormat(std::string_view digits, double value) {
  using enum LongId::FloatFormat;
  if (digits == FormatInteger(value, std::chars_format::fixed, 0)) return kExact;
  if (digits == FormatInteger(value, std::chars_format::scientific)) return kShortest;
  return digits == FormatInteger(value, std::chars_format::scientific, 16) ? kSeventeenDigits
                                                                           : kNone;
}

// pandas accumulates 17 digits in a float64 and scales it, which can miss the nearest one.
double AccumulateDigits(std::string_view digits) {
  const std::string_view prefix = digits.substr(0, std::numeric_limits<double>::max_digits10);
  double value = 0;
  for (const char digit : prefix) value = 10 * value + (digit - '0');
  return value * std::pow(10.0, static_cast<double>(digits.size() - prefix.size()));
}

// Whether `id` is the float64, the nearest or that of pandas, of an id with 15 significant digits.
bool IsFloatOfRoundedId(const LongId& id) {
  if (id.float_format == LongId::FloatFormat::kNone) return false;
  const std::string digits = FormatInteger(id.nearest_float, std::chars_format::scientific,
                                           int{kSpreadsheetDigitCount} - 1);
  const LongId rounded_id = LongId::Parse(digits);
  return id.nearest_float == rounded_id.nearest_float ||
         id.nearest_float == rounded_id.accumulated_float;
}

// A rounded id leaves a gap at its original. So the ids with one nearest float64 count as exact if
// they have no gap, and are part of a run of at least three consecutive integers.
void MarkCounterIdsAsExactFloats(std::span<LongId> file_ids) {
  absl::flat_hash_map<uint64_t, double> floats_by_id;
  for (const LongId& id : file_ids) {
    if (id.is_long()) floats_by_id.emplace(id.low_bits, id.nearest_float);
  }
  absl::flat_hash_map<double, uint64_t> run_counts;
  for (const auto& [low_bits, nearest_float] : floats_by_id) {
    const auto previous = floats_by_id.find(low_bits - 1);
    if (previous == floats_by_id.end() || previous->second != nearest_float) {
      ++run_counts[nearest_float];
    }
  }
  for (LongId& id : file_ids) {
    if (id.float_format == LongId::FloatFormat::kNone && !id.has_sixteen_digits) continue;
    const auto has_id = [&](int offset) { return floats_by_id.contains(id.low_bits + offset); };
    const bool is_in_run = has_id(1) ? has_id(2) || has_id(-1) : has_id(-1) && has_id(-2);
    if (is_in_run) id.has_sixteen_digits = false;
    if (is_in_run && run_counts[id.nearest_float] == 1)
      id.float_format = LongId::FloatFormat::kNone;
  }
}

}  // namespace

LongId LongId::Parse(std::string_view normalized_id) {
  const std::string_view digits = GetIntegerDigits(normalized_id);
  if (digits.size() <= kSpreadsheetDigitCount) return {};
  const std::string_view suffix = digits.substr(kSpreadsheetDigitCount);
  LongId id{.suffix_size = static_cast<uint32_t>(suffix.size())};
  for (const char digit : digits.substr(0, kSpreadsheetDigitCount)) {
    id.prefix = 10 * id.prefix + (digit - '0');
  }
  const std::string_view value =
      suffix.substr(std::min(suffix.find_first_not_of('0'), suffix.size()));
  if (value.empty()) id.suffix = Suffix::kZero;
  id.has_sixteen_digits = suffix.size() > 1 && suffix.find_last_not_of('0') == 0;
  if (value == "1") id.suffix = Suffix::kOne;
  if (suffix.find_first_not_of('9') == std::string_view::npos) id.suffix = Suffix::kMaximum;
  for (const char digit : digits) id.low_bits = 10 * id.low_bits + (digit - '0');
  double number = 0;  // from_chars does not change it for an id above the range of float64.
  std::from_chars(digits.begin(), digits.end(), number);
  if (number >= kMinSharedFloat) {
    id.nearest_float = number;
    id.accumulated_float = AccumulateDigits(digits);
    id.float_format = FindFloatFormat(digits, number);
  }
  return id;
}

// The values are part of RowKey::id, because millions of ids may share a prefix.
void LongId::AppendRoundingKeys(uint32_t value_hash, KeyList& keys) const {
  const auto make_key = [&](IdRange range) {
    return runtime::RowKey{
        .id = HashBytes(ViewBytes(std::array{range.first, range.second, uint64_t{value_hash}})),
        .content = may_be_rounded()     ? kFifteenDigitContent
                   : has_sixteen_digits ? kSixteenDigitContent
                                        : kExactContent};
  };
  if (is_long()) keys.push_back(make_key(GetRange(*this)));
  // Some programs truncate, and others round to the nearest.
  if (may_be_rounded()) keys.push_back(make_key(GetPreviousRange(*this)));
  const auto add_float_key = [&](double value, FloatFormat format) {
    const std::array words = {std::bit_cast<uint64_t>(value), uint64_t{value_hash}};
    keys.push_back({HashBytes(ViewBytes(words)), kFloatKeyContent + static_cast<uint64_t>(format)});
  };
  if (nearest_float != 0) add_float_key(nearest_float, float_format);
  if (accumulated_float != nearest_float) add_float_key(accumulated_float, FloatFormat::kNone);
}

KeyList ListCounterpartKeys(runtime::RowKey rounding_key) {
  const auto [id, content] = rounding_key;
  if (content < kFloatKeyContent) return {{id, (content + 1) % 3}, {id, (content + 2) % 3}};
  // Each other format, because an original may itself be a float64.
  return {{id, content ^ 1}, {id, content ^ 2}, {id, content ^ 3}};
}

void MarkCounterIdsAsExact(std::span<LongId> file_ids) {
  MarkCounterIdsAsExactFloats(file_ids);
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

void RegularRunFinder::AddRegularId(uint64_t row_index, double digit_count) {
  if (digit_count_ == 0) first_row_ = row_index;
  digit_count_ += digit_count;
}

void RegularRunFinder::AddIrregularId() {
  has_irregular_id_ = true;
  if (digit_count_ < kMinDigitCountOfRun) digit_count_ = 0;
}

std::optional<uint64_t> RegularRunFinder::FindFirstRow() const {
  const double min_count = has_irregular_id_ ? kMinDigitCountOfRun : kMinDigitCountOfFile;
  return digit_count_ >= min_count ? std::optional(first_row_) : std::nullopt;
}

runtime::RowKey MakeFloat32Key(float id, uint32_t value_hash) {
  return {.id = HashBytes(ViewBytes(std::array{std::bit_cast<uint32_t>(id), value_hash}),
                          kFloat32MarkerKey.id)};
}

float Float32IdFinder::AddId(uint64_t row_index, std::string_view normalized_id) {
  constexpr int kBitCount = std::numeric_limits<float>::digits;
  // Round numbers with fewer significant digits are common among exact ids, and survive a cast.
  constexpr size_t kMinSignificantDigitCount = 8;
  const std::string_view digits = GetIntegerDigits(normalized_id);
  float value = 0;
  std::from_chars(digits.begin(), digits.end(), value);
  if (value <= 1 << kBitCount) return 0;
  const bool is_negative = normalized_id.starts_with('-');
  const float result =
      value < kMaxDoubtfulId ? std::copysign(value, is_negative ? -1.0F : 1.0F) : 0;
  if (digits != FormatInteger(value, std::chars_format::scientific) &&
      digits != FormatInteger(value, std::chars_format::fixed, 0) &&
      digits != FormatInteger(double{value}, std::chars_format::scientific)) {
    are_ids_doubtful_ = false;
    runs_.AddIrregularId();
    return result;
  }
  are_ids_doubtful_ &= doubtful_ids_.size() < kMaxDoubtfulIdCount;
  if (are_ids_doubtful_ && result != 0) doubtful_ids_.push_back({row_index, value, is_negative});
  if (std::exchange(previous_value_, value) != value &&
      digits.find_last_not_of('0') + 1 >= kMinSignificantDigitCount) {
    runs_.AddRegularId(row_index, (std::ilogb(value) + 1 - kBitCount) * std::log10(2.0));
  }
  return result;
}

std::vector<Float32Id> Float32IdFinder::ListDoubtfulIds() const {
  return are_ids_doubtful_ ? doubtful_ids_ : std::vector<Float32Id>();
}

std::vector<std::string> Float32Id::ListOriginals() const {
  std::vector<std::string> ids;
  const auto end = static_cast<int64_t>(std::nextafter(magnitude, kMaxDoubtfulId));
  for (auto id = static_cast<int64_t>(std::nextafter(magnitude, 0.0F)); id < end; ++id) {
    if (static_cast<float>(id) == magnitude) ids.push_back(std::to_string(is_negative ? -id : id));
  }
  return ids;
}

std::optional<uint64_t> FindRoundedRun(std::span<const LongId> file_ids) {
  RegularRunFinder runs;
  LongId previous_id;
  std::optional<uint64_t> previous_remainder;
  for (uint64_t index = 0; index < file_ids.size(); ++index) {
    const LongId& id = file_ids[index];
    // A repeated row is no further evidence.
    if (!id.is_long() || id == std::exchange(previous_id, id)) continue;
    if (id.may_be_rounded()) {
      runs.AddRegularId(index, id.suffix_size);
    } else if (IsFloatOfRoundedId(id)) {
      // Nor are equal last digits, which snowflake ids of whole minutes have.
      const uint64_t remainder = id.low_bits % 1000;
      if (std::exchange(previous_remainder, remainder) == remainder) continue;
      // Exact ids may all be float64 values, as snowflake ids are. Two of those match each prefix.
      const double spacing = id.nearest_float - std::nextafter(id.nearest_float, 0.0);
      runs.AddRegularId(index, id.suffix_size - std::log10(2 * spacing));
    } else {
      runs.AddIrregularId();
    }
  }
  return runs.FindFirstRow();
}

}  // namespace neurocut::tools
