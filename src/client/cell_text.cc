#include "client/cell_text.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <array>

#include "http/json_text.h"

namespace neurocut {
namespace {

// How R, pandas, spreadsheets and databases write an absent value, in lower case.
constexpr auto kAbsentMarkers = std::to_array<std::string_view>(
    {"", "na", "n/a", "#n/a", "null", "\\n", "nan", "none", "<na>", "nat"});

}  // namespace

std::string NormalizeText(std::string_view text) {
  return absl::AsciiStrToLower(absl::StripAsciiWhitespace({text.data(), text.size()}));
}

bool IsAbsentCell(std::string_view text) {
  return std::ranges::find(kAbsentMarkers, NormalizeText(text)) != kAbsentMarkers.end();
}

StatusOr<std::optional<double>> ParseNumericCell(std::string_view text, bool has_decimal_comma) {
  if (!has_decimal_comma) {
    // Most cells need no normalization.
    if (const std::optional<double> value = ParseFiniteNumber(text)) return *value + 0.0;
  }
  if (IsAbsentCell(text)) return std::nullopt;
  std::string spelling = NormalizeText(text);
  if (has_decimal_comma) {
    if (spelling.contains('.')) {
      return MakeError(StatusCode::kInvalidArgument,
                       "{} has a point, but --decimal-comma is set; remove thousands separators",
                       QuoteExcerpt(text));
    }
    std::ranges::replace(spelling, ',', '.');
  }
  const std::optional<double> value = ParseFiniteNumber(spelling);
  if (!value) {
    return MakeError(StatusCode::kInvalidArgument, "{} is not a finite number{}",
                     QuoteExcerpt(text),
                     spelling.contains(',') ? "; use --decimal-comma if the comma separates "
                                              "decimals, or remove thousands separators"
                                            : "");
  }
  return *value + 0.0;
}

}  // namespace neurocut
