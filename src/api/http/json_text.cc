#include "api/http/json_text.h"

#include <fmt/compile.h>

#include <algorithm>
#include <charconv>
#include <cmath>
#include <nlohmann/json.hpp>

namespace neurocut::api {
namespace {

constexpr size_t kMaxExcerptBytes = 80;

bool ConsumeOneOf(std::string_view& text, char first, char second) {
  if (text.empty() || (text.front() != first && text.front() != second)) return false;
  text.remove_prefix(1);
  return true;
}

bool ConsumeDigits(std::string_view& text) {
  const size_t initial_size = text.size();
  while (!text.empty() && text.front() >= '0' && text.front() <= '9') text.remove_prefix(1);
  return text.size() < initial_size;
}

}  // namespace

void AppendJsonString(std::string_view text, std::string& output) {
  const bool is_plain_ascii = std::ranges::all_of(
      text, [](char byte) { return byte >= ' ' && byte <= '~' && byte != '"' && byte != '\\'; });
  if (is_plain_ascii) {
    output += '"';
    output += text;
    output += '"';
  } else {
    output += nlohmann::json(text).dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
  }
}

void AppendFloat(float value, std::string& output) {
  char text[32];
  // The only float32 whose shortest text changes under the two roundings.
  const bool needs_more_digits = std::abs(value) == 7.038531e-26F;
  char* end = needs_more_digits ? fmt::format_to(text, "{:.9g}", value)
                                : fmt::format_to(text, FMT_COMPILE("{}"), value);
  output.append(text, end);
}

std::string QuoteExcerpt(std::string_view text) {
  std::string quoted;
  AppendJsonString(text.substr(0, kMaxExcerptBytes), quoted);
  // JSON permits DEL and the C1 controls, but a terminal may act on them. `quoted` is valid UTF-8.
  std::string excerpt;
  for (size_t offset = 0; offset < quoted.size(); ++offset) {
    const bool is_c1 = quoted[offset] == '\xc2' && static_cast<uint8_t>(quoted[offset + 1]) < 0xa0;
    if (is_c1) ++offset;
    if (is_c1 || quoted[offset] == '\x7f') {
      excerpt += fmt::format("\\u{:04x}", static_cast<uint8_t>(quoted[offset]));
    } else {
      excerpt += quoted[offset];
    }
  }
  if (text.size() > kMaxExcerptBytes) excerpt += "...";
  return excerpt;
}

bool IsJsonNumber(std::string_view text) {
  ConsumeOneOf(text, '-', '-');
  if (!ConsumeOneOf(text, '0', '0') && !ConsumeDigits(text)) return false;
  if (ConsumeOneOf(text, '.', '.') && !ConsumeDigits(text)) return false;
  if (ConsumeOneOf(text, 'e', 'E')) {
    ConsumeOneOf(text, '+', '-');
    if (!ConsumeDigits(text)) return false;
  }
  return text.empty();
}

std::optional<double> ParseFiniteNumber(std::string_view text) {
  if (text.starts_with('+') && !text.starts_with("+-")) text.remove_prefix(1);
  double value = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), value);
  if (error != std::errc() || end != text.end() || !std::isfinite(value)) return std::nullopt;
  return value;
}

StatusOr<float> ParseFloat32(std::string_view text) {
  float value = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), value);
  if (error == std::errc() && end == text.end() && std::isfinite(value)) return value;
  const bool is_underflow =
      error == std::errc::result_out_of_range && std::abs(ParseFiniteNumber(text).value_or(1)) < 1;
  if (is_underflow) return 0.0F;
  return MakeError(StatusCode::kInvalidArgument, "the value must be a finite float32 number");
}

}  // namespace neurocut::api
