// The meaning of one cell's text, whatever the file format.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "base/status.h"

namespace neurocut::tools {

// Case-folded, without surrounding white space.
std::string NormalizeText(std::string_view text);

// True for an empty cell, and for a marker such as NA, NaN or None in any letter case.
bool IsAbsentCell(std::string_view text);

// Returns "-12.5" for "-12,5", and nullopt for text that is not a number with a decimal comma.
std::optional<std::string> ReplaceDecimalComma(std::string_view text);

// Returns nullopt for any text that is not a finite number.
std::optional<double> ParseCellNumber(std::string_view text, bool has_decimal_comma);

// Like ParseCellNumber, but fails for other text unless IsAbsentCell(text).
StatusOr<std::optional<double>> ParseNumericCell(std::string_view text, bool has_decimal_comma);

}  // namespace neurocut::tools
