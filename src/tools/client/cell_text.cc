#include "tools/client/cell_text.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <array>

#include "api/http/json_text.h"
#include "model/categories.h"

namespace neurocut::tools {
namespace {

// Markers that may be real categories, so that IsMissingValue lacks them, but that are never a
// number or a label. In lower case.
constexpr auto kAbsentMarkers =
    std::to_array<std::string_view>({"na", "n/a", "#n/a", "none", "<na>", "\\n"});

}  // namespace

std::string NormalizeText(std::string_view text) {
  return absl::AsciiStrToLower(absl::StripAsciiWhitespace({text.data(), text.size()}));
}

bool IsAbsentCell(std::string_view text) {
  const std::string normalized = NormalizeText(text);
  return model::IsMissingValue(text) || model::IsMissingValue(normalized) ||
         std::ranges::find(kAbsentMarkers, normalized) != kAbsentMarkers.end();
}

StatusOr<std::optional<double>> ParseNumericCell(std::string_view text, bool has_decimal_comma) {
  if (!has_decimal_comma) {
    // Most cells need no normalization.
    if (const std::optional<double> value = api::ParseFiniteNumber(text)) return *value + 0.0;
  }
  if (IsAbsentCell(text)) return std::nullopt;
  std::string spelling = NormalizeText(text);
  if (has_decimal_comma) {
    if (spelling.contains('.')) {
      return MakeError(StatusCode::kInvalidArgument,
                       "{} has a point, but --decimal-comma is set; remove thousands separators",
                       api::QuoteExcerpt(text));
    }
    std::ranges::replace(spelling, ',', '.');
  }
  const std::optional<double> value = api::ParseFiniteNumber(spelling);
  if (!value) {
    return MakeError(StatusCode::kInvalidArgument, "{} is not a finite number{}",
                     api::QuoteExcerpt(text),
                     spelling.contains(',') ? "; use --decimal-comma if the comma separates "
                                              "decimals, or remove thousands separators"
                                            : "");
  }
  return *value + 0.0;
}

}  // namespace neurocut::tools
