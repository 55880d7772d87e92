#include "tools/tables/row_identity.h"

#include <absl/strings/str_split.h>
#include <absl/time/time.h>
#include <fmt/format.h>

#include <array>
#include <charconv>
#include <cmath>
#include <limits>

#include "api/http/json_text.h"
#include "base/bytes.h"
#include "model/categories.h"
#include "tools/tables/cell_text.h"

namespace neurocut::tools {
namespace {

// pandas writes JSON with 10 decimal digits, and CSV with all.
double RoundDecimals(double value) {
  constexpr double kScale = 1e10;
  const double whole = std::trunc(value);
  return whole + std::nearbyint((value - whole) * kScale) / kScale + 0.0;
}

bool FitsFloat32(double value) { return std::abs(value) <= std::numeric_limits<float>::max(); }

double ParseShortestText(float value) {
  return api::ParseFiniteNumber(fmt::to_string(value)).value_or(value);
}

// Returns the float32 whose shortest text `value` was parsed from, or else `value`.
double RestoreFloat32(double value) {
  if (!FitsFloat32(value) || RoundDecimals(value) == value) return value;
  const auto narrowed = static_cast<float>(value);
  return ParseShortestText(narrowed) == value ? narrowed : value;
}

// A program that saves a table again may change a number's last digits. Every rounding has
// boundaries, and such a change crosses one of float32's for fewer than 1 value in 10 million.
double CoarsenNumber(double value) {
  constexpr double kMinInexactInteger = 1e15;
  value = CanonicalizeNumber(value);
  const bool is_exact = value == std::trunc(value) && std::abs(value) < kMinInexactInteger;
  return is_exact || !FitsFloat32(value) ? value : static_cast<float>(value);
}

// Returns nullopt if `value` overflows.
std::optional<double> RoundToFloat16(double value) {
  constexpr double kMinOverflow = 65'520;
  constexpr double kMinNormal = 0x1p-14;
  constexpr int kFractionBits = 10;
  if (std::abs(value) >= kMinOverflow) return std::nullopt;
  const int exponent = std::ilogb(std::max(std::abs(value), kMinNormal)) - kFractionBits;
  return std::ldexp(std::nearbyint(std::ldexp(value, -exponent)), exponent) + 0.0;
}

// Returns the nearest of the shortest decimal numbers that round to `value`, a positive float16.
double FindShortestDecimal(double value) {
  for (int exponent = 4; exponent >= -8; --exponent) {
    const double scale = std::pow(10, std::abs(exponent));
    const double scaled = exponent < 0 ? value * scale : value / scale;
    // The rounding interval of a power of 2 is wider above it.
    for (const double digits : {std::nearbyint(scaled), std::ceil(scaled)}) {
      const double decimal = exponent < 0 ? digits / scale : digits * scale;
      if (RoundToFloat16(decimal) == value) return decimal;
    }
  }
  return value;
}

// Replaces a float16 value by its shortest spelling. `value` is a result of CoarsenNumber.
double ShortenFloat16(double value) {
  const double magnitude = RoundToFloat16(std::abs(value)).value_or(0);
  if (magnitude == 0 || CoarsenNumber(magnitude) != std::abs(value)) return value;
  return std::copysign(CoarsenNumber(FindShortestDecimal(magnitude)), value);
}

std::optional<int64_t> ParseIsoMilliseconds(std::string_view text) {
  constexpr size_t kDateSize = 10;
  if (text.size() < kDateSize || text[4] != '-') return std::nullopt;
  if (text.ends_with(" UTC")) text.remove_suffix(4);
  std::string spelling(text);
  if (spelling.size() > kDateSize) spelling[kDateSize] = 'T';
  std::ranges::replace(spelling, ',', '.');
  for (const char* format : {"%Y-%m-%dT%H:%M:%E*S", "%Y-%m-%dT%H:%M:%E*S %Ez", "%Y-%m-%d",
                             "%Y-%m-%dT%H:%M", "%Y-%m-%dT%H:%M %Ez"}) {
    absl::Time time;
    if (absl::ParseTime(format, spelling, &time, nullptr)) return absl::ToUnixMillis(time);
  }
  return std::nullopt;
}

// For the text of a pandas Timedelta, such as "-1 days +23:59:00" or "5 days".
std::optional<int64_t> ParseDurationMilliseconds(std::string_view text) {
  constexpr std::string_view kUnit = " days";
  int32_t day_count = 0;
  text = {std::from_chars(text.begin(), text.end(), day_count).ptr, text.end()};
  if (!text.starts_with(kUnit)) return std::nullopt;
  std::string time = fmt::format("1970-01-01{}", text.substr(kUnit.size()));
  std::erase(time, '+');
  return ParseIsoMilliseconds(time).transform(
      [&](int64_t milliseconds) { return day_count * int64_t{86'400'000} + milliseconds; });
}

// The bytes that the two RowHashes hash.
class RowBytes {
 public:
  explicit RowBytes(bool shortens_float16) : shortens_float16_(shortens_float16) {}

  void AppendText(std::string_view text) {
    for (std::string& bytes : bytes_) {
      AppendVarint(bytes, text.size() + 1);
      bytes += text;
    }
  }

  void AppendNumber(std::string_view text) {
    const std::optional<double> number = api::ParseFiniteNumber(text);
    if (!number) return AppendText(text);
    for (std::string& bytes : bytes_) AppendVarint(bytes, 0);
    const double as_float64 = CoarsenNumber(*number);
    const double restored = RestoreFloat32(*number);
    const double as_float32 = restored == *number ? as_float64 : CoarsenNumber(restored);
    AppendValue(bytes_[0], shortens_float16_ ? ShortenFloat16(as_float32) : as_float32);
    AppendValue(bytes_[1], as_float64);
  }

  RowHashes ComputeHashes() const { return {HashBytes(bytes_[0]), HashBytes(bytes_[1])}; }

 private:
  bool shortens_float16_;
  std::array<std::string, 2> bytes_;
};

// The column's type is unknown. An integer keeps all its digits, and pandas writes a time to JSON
// as Unix milliseconds.
std::string CanonicalizeOtherCell(std::string_view text, bool has_decimal_comma) {
  const std::optional<std::string> number_text =
      has_decimal_comma ? ReplaceDecimalComma(text) : std::nullopt;
  if (number_text) text = *number_text;
  if (const std::optional<int64_t> time = ParseIsoMilliseconds(text)) return fmt::to_string(*time);
  if (const auto duration = ParseDurationMilliseconds(text)) return fmt::to_string(*duration);
  std::string buffer;
  text = model::CanonicalizeCategory(text, buffer).value_or(text);
  const std::optional<double> number =
      text.contains('.') ? api::ParseFiniteNumber(text) : std::nullopt;
  if (!number) return std::string(text);
  // No float32 of this magnitude has a fraction, but an id such as 1711930000.101 does.
  const bool may_be_id = std::abs(*number) >= 0x1p24 && *number != std::trunc(*number);
  return fmt::to_string(may_be_id ? *number : CoarsenNumber(RestoreFloat32(*number)));
}

RowHashes HashRowWithLabel(const TableRow& row, bool label, const TableOptions& options,
                           bool shortens_float16) {
  const size_t categorical_count = options.features.categorical.size();
  RowBytes bytes(shortens_float16 && !options.has_array_values);
  std::string buffer;
  bytes.AppendText(label ? "1" : "0");
  for (size_t index = 0; index < row.values.size(); ++index) {
    const std::string& text = row.values[index];
    if (options.has_array_values) {
      for (const auto token : absl::StrSplit(text, absl::ByAnyChar("[,]"))) {
        bytes.AppendNumber({token.data(), token.size()});
      }
    } else if (index >= categorical_count) {
      bytes.AppendNumber(text);
    } else if (options.features.ListsAsVerbatim(options.features.categorical[index])) {
      bytes.AppendText(text);
    } else if (index + options.features.timestamp_count < categorical_count) {
      bytes.AppendText(model::CanonicalizeCategory(text, buffer).value_or(text));
    } else {
      // In whole seconds, which every unit keeps.
      const std::optional<int64_t> time = ParseUnixMilliseconds(text);
      bytes.AppendText(time ? fmt::to_string(*time / 1000) : text);
    }
  }
  return bytes.ComputeHashes();
}

}  // namespace

// pandas writes the float32 value 0.1 as 0.1 to CSV, and as 0.1000000015 to JSON.
double CanonicalizeNumber(double value) {
  const double rounded = RoundDecimals(value);
  if (!FitsFloat32(rounded)) return rounded;
  const auto narrowed = static_cast<float>(rounded);
  return RoundDecimals(narrowed) == rounded ? RoundDecimals(ParseShortestText(narrowed)) : rounded;
}

std::optional<int64_t> ParseUnixMilliseconds(std::string_view text) {
  if (const std::optional<int64_t> time = ParseIsoMilliseconds(text)) return time;
  constexpr int64_t kEndMilliseconds = 5'000'000'000'000;
  int64_t ticks = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), ticks);
  if (error != std::errc() || ticks < 0 || (end != text.end() && *end != '.')) return std::nullopt;
  if (ticks < kEndMilliseconds / 1000) return 1000 * ticks;
  while (ticks >= kEndMilliseconds) ticks /= 1000;
  return ticks;
}

RowHashes HashRow(const TableRow& row, const TableOptions& options) {
  return HashRowWithLabel(row, row.label, options, /*shortens_float16=*/false);
}

uint64_t HashFields(const TableRow& row, const TableOptions& options) {
  return HashRowWithLabel(row, /*label=*/false, options, /*shortens_float16=*/true).as_float32;
}

uint64_t HashRowAsFloat16(const TableRow& row, const TableOptions& options) {
  return HashRowWithLabel(row, row.label, options, /*shortens_float16=*/true).as_float32;
}

uint64_t HashCellText(std::string_view column, std::string_view text) {
  return text.empty() ? 0 : HashCellValue(HashBytes(NormalizeText(column)), text);
}

uint64_t HashRowTexts(const TableRow& row, const TableOptions& options) {
  if (options.has_array_values) return 0;
  uint64_t sum = row.field_text_hash;
  for (const auto& [name, text] : row.other_cells) {
    // The index of pandas restarts in each file.
    if (!name.empty() || !api::ParseFiniteNumber(text)) sum += HashCellText(name, text);
  }
  for (const auto& [path, text] : row.nested_cells) sum += HashCellText(path, text);
  return sum;
}

uint64_t HashCellValue(uint64_t name_hash, std::string_view canonical_text) {
  return HashBytes(canonical_text, name_hash);
}

OtherColumnHasher::ValueHashes OtherColumnHasher::AddRow(const TableRow& row,
                                                         const TableOptions& options) {
  uint64_t sum = 0;
  cells_.clear();
  const auto add_cell = [&](std::string_view name, std::string_view text) {
    // pandas writes an infinity to JSON as null.
    if (IsAbsentCell(text) || text == "inf" || text == "-inf") return;
    hashes_.has_values = 1;
    const uint64_t name_hash = HashBytes(NormalizeText(name));
    cells_.push_back({name_hash, HashCellValue(name_hash, CanonicalizeOtherCell(
                                                              text, options.has_decimal_comma))});
    sum += cells_.back().value;
  };
  for (const auto& [name, text] : row.other_cells) {
    if (!name.empty()) add_cell(name, text);
  }
  // A column without a name is the index that pandas writes to CSV only, so it must not change the
  // hash of other values.
  for (const auto& [name, text] : row.other_cells) {
    if (!name.empty() || IsAbsentCell(text)) continue;
    const std::string canonical_text = CanonicalizeOtherCell(text, options.has_decimal_comma);
    unnamed_hash_ = HashBytes(canonical_text, unnamed_hash_);
    hashes_.unnamed_values = static_cast<uint32_t>(unnamed_hash_) | 1;
    // The canonical form of a time or a duration is a number too.
    if (cells_.empty() && !api::ParseFiniteNumber(canonical_text)) add_cell(name, text);
  }
  const uint64_t top_level_sum = sum;
  for (const auto& [path, text] : row.nested_cells) add_cell(path, text);
  hashes_.values = HashBytes(ViewBytes(std::array{hashes_.values, sum}));
  return {sum, top_level_sum};
}

}  // namespace neurocut::tools
