#include "model/categories.h"

#include <algorithm>
#include <array>
#include <charconv>
#include <cmath>
#include <limits>
#include <optional>

#include "model/unicode.h"

namespace neurocut::model {
namespace {

// "NA", "N/A" and "none" are absent on purpose: they are ordinary categories in real tables.
constexpr auto kMissingValues = std::to_array<std::string_view>(
    {"", "None", "nan", "NaN", "<NA>", "NaT", "null", "NULL", "\\N"});

constexpr int kFloat32Bits = std::numeric_limits<float>::digits;
constexpr int kFloat64Bits = std::numeric_limits<double>::digits;
// The longest fixed notation of a float64 below 2^53 is that of a subnormal number.
constexpr size_t kMaxFixedNotationBytes = 350;

struct FloatText {
  std::string_view integer_digits;
  std::string_view fraction_digits;
  bool has_exponent = false;
  bool has_exponent_sign = false;
};

bool ConsumeCharacter(std::string_view& text, char character) {
  if (!text.starts_with(character)) return false;
  text.remove_prefix(1);
  return true;
}

std::string_view TakeDigits(std::string_view& text) {
  size_t size = 0;
  while (size < text.size() && text[size] >= '0' && text[size] <= '9') ++size;
  const std::string_view digits = text.substr(0, size);
  text.remove_prefix(size);
  return digits;
}

// Accepts a JSON number that has a fraction or a signed exponent. "12e45678" is a hexadecimal id.
std::optional<FloatText> SplitFloatText(std::string_view text) {
  ConsumeCharacter(text, '-');
  FloatText parts{.integer_digits = TakeDigits(text)};
  if (text.empty() || parts.integer_digits.empty()) return std::nullopt;
  if (parts.integer_digits.size() > 1 && parts.integer_digits.front() == '0') return std::nullopt;
  if (ConsumeCharacter(text, '.')) {
    parts.fraction_digits = TakeDigits(text);
    if (parts.fraction_digits.empty()) return std::nullopt;
  }
  parts.has_exponent = ConsumeCharacter(text, 'e') || ConsumeCharacter(text, 'E');
  if (parts.has_exponent) {
    parts.has_exponent_sign = ConsumeCharacter(text, '+') || ConsumeCharacter(text, '-');
    if (TakeDigits(text).empty()) return std::nullopt;
  }
  const bool is_float = !parts.fraction_digits.empty() || parts.has_exponent_sign;
  return text.empty() && is_float ? std::optional(parts) : std::nullopt;
}

Status MakeLostDigitsError(std::string_view cause) {
  return MakeError(StatusCode::kInvalidArgument,
                   "the category is a float {}, so it may be an id that has lost digits; keep ids "
                   "as strings or integers from their source on",
                   cause);
}

StatusOr<std::string_view> CanonicalizeFloat(std::string_view text, const FloatText& parts,
                                             std::string& buffer, CategoryRules rules) {
  if (!parts.has_exponent && parts.fraction_digits.find_first_not_of('0') != std::string::npos) {
    if (rules.keeps_trailing_zeros) return text;
    // Not rounded to float64, because an id such as "1234567890.1609459201" needs all its digits.
    const std::string_view canonical = text.substr(0, text.find_last_not_of('0') + 1);
    if (canonical.size() == text.size() || !rules.refuses_trailing_zeros) return canonical;
    return MakeError(
        StatusCode::kInvalidArgument,
        "the category \"{0:.40}\" may be the number \"{1:.40}\", or a version or code that "
        "differs from it; list the field in the model file under features.decimal if "
        "they are equal, or under features.verbatim or features.versions if they differ",
        text, canonical);
  }
  double value = 0;
  if (std::from_chars(text.begin(), text.end(), value).ec != std::errc()) return text;
  RETURN_IF_ERROR(CheckCategoryPrecision(value, kFloat64Bits));
  std::array<char, kMaxFixedNotationBytes> digits;
  // Adding 0 maps -0 to +0.
  const auto result =
      std::to_chars(digits.begin(), digits.end(), value + 0.0, std::chars_format::fixed);
  NEUROCUT_CHECK(result.ec == std::errc());
  buffer.assign(digits.data(), result.ptr);
  // A spreadsheet writes a card number as 1.23457E+15, and NumPy a float32 id as 1.2345679e+08.
  const size_t written_size =
      (value < 0 ? 1 : 0) + parts.integer_digits.size() + parts.fraction_digits.size();
  if (parts.has_exponent_sign && std::abs(value) >= (1 << kFloat32Bits) &&
      written_size < std::min(buffer.find('.'), buffer.size())) {
    return MakeLostDigitsError("whose scientific notation omits its last digits");
  }
  return buffer;
}

}  // namespace

bool IsMissingValue(std::string_view text) {
  return std::ranges::find(kMissingValues, text) != kMissingValues.end();
}

StatusOr<std::string_view> CanonicalizeCategory(std::string_view text, std::string& buffer,
                                                CategoryRules rules) {
  if (text.size() > kMaxCategoryBytes) {
    return MakeError(StatusCode::kInvalidArgument,
                     "the value has {} bytes, which exceeds the limit of {}; shorten it or send "
                     "its hash",
                     text.size(), kMaxCategoryBytes);
  }
  if (std::ranges::any_of(text, [](unsigned char byte) { return byte >= 0x80; })) {
    buffer = NormalizeUnicode(text);
    text = buffer;
  }
  // CSV readers drop these around an unquoted cell, and other formats keep them.
  constexpr std::string_view kBlanks = " \t";
  text = text.substr(0, text.find_last_not_of(kBlanks) + 1);
  text.remove_prefix(std::min(text.find_first_not_of(kBlanks), text.size()));
  if (!text.empty() && text.front() >= '-' && text.front() <= '9') {
    const std::optional<FloatText> parts = SplitFloatText(text);
    return parts ? CanonicalizeFloat(text, *parts, buffer, rules) : text;
  }
  if (text == "True" || text == "TRUE") return "true";
  if (text == "False" || text == "FALSE") return "false";
  if (rules.maps_boolean_letters && text == "t") return "true";
  if (rules.maps_boolean_letters && text == "f") return "false";
  return IsMissingValue(text) ? "" : text;
}

Status CheckCategoryPrecision(double value, int significand_bits) {
  if (std::abs(value) < static_cast<double>(uint64_t{1} << significand_bits)) return OkStatus();
  return MakeLostDigitsError(fmt::format("of magnitude 2^{} or more", significand_bits));
}

}  // namespace neurocut::model
