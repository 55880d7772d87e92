#include "tools/tables/cell_text.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <array>

#include "api/http/json_text.h"
#include "model/categories.h"
#include "model/unicode.h"

namespace neurocut::tools {
namespace {

// Markers that may be real categories, so that IsMissingValue lacks them, but that are never a
// number or a label. In lower case.
constexpr auto kAbsentMarkers =
    std::to_array<std::string_view>({"na", "n/a", "#n/a", "none", "<na>", "\\n"});

}  // namespace

std::string NormalizeText(std::string_view text) {
  const absl::string_view stripped = absl::StripAsciiWhitespace({text.data(), text.size()});
  if (std::ranges::all_of(stripped, absl::ascii_isascii)) return absl::AsciiStrToLower(stripped);
  return model::FoldUnicodeCase({stripped.data(), stripped.size()});
}

bool IsAbsentCell(std::string_view text) {
  const std::string normalized = NormalizeText(text);
  return model::IsMissingValue(text) || model::IsMissingValue(normalized) ||
         std::ranges::find(kAbsentMarkers, normalized) != kAbsentMarkers.end();
}

std::optional<std::string> ReplaceDecimalComma(std::string_view text) {
  if (!text.contains(',') || text.contains('.')) return std::nullopt;
  std::string spelling(text);
  std::ranges::replace(spelling, ',', '.');
  if (!api::IsJsonNumber(NormalizeText(spelling))) return std::nullopt;
  return spelling;
}

std::optional<double> ParseCellNumber(std::string_view text, bool has_decimal_comma) {
  const absl::string_view stripped = absl::StripAsciiWhitespace({text.data(), text.size()});
  text = {stripped.data(), stripped.size()};
  std::string spelling;
  if (has_decimal_comma) {
    if (text.contains('.')) return std::nullopt;
    spelling = text;
    std::ranges::replace(spelling, ',', '.');
    text = spelling;
  }
  // Adding 0 maps -0 to +0.
  return api::ParseFiniteNumber(text).transform([](double value) { return value + 0.0; });
}

StatusOr<std::optional<double>> ParseNumericCell(std::string_view text, bool has_decimal_comma) {
  const std::optional<double> value = ParseCellNumber(text, has_decimal_comma);
  if (value || IsAbsentCell(text)) return value;
  if (has_decimal_comma && text.contains('.')) {
    return MakeError(StatusCode::kInvalidArgument,
                     "{} has a point, but --decimal-comma is set; remove thousands separators",
                     api::QuoteExcerpt(text));
  }
  return MakeError(StatusCode::kInvalidArgument, "{} is not a finite number{}",
                   api::QuoteExcerpt(text),
                   !has_decimal_comma && text.contains(',')
                       ? "; use --decimal-comma if the comma separates decimals, or remove "
                         "thousands separators"
                       : "");
}

}  // namespace neurocut::tools
