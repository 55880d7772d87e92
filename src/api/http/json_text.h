// Conversions between values and their text in JSON.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "base/status.h"

namespace neurocut::api {

// Appends `text` as a JSON string. Bytes that are not UTF-8 become U+FFFD.
void AppendJsonString(std::string_view text, std::string& output);

// Appends the shortest text that gives `value` again, whether it is parsed as a float32 or as a
// float64 that is then rounded. `value` must be finite.
void AppendFloat(float value, std::string& output);

// Returns the start of `text` as a JSON string, for use in an error message.
std::string QuoteExcerpt(std::string_view text);

// Whether `text` matches the number grammar of RFC 8259.
bool IsJsonNumber(std::string_view text);

// Parses a decimal number with an optional sign, fraction and exponent. Returns nullopt for any
// other text, and for a number outside the range of float64.
std::optional<double> ParseFiniteNumber(std::string_view text);

// Rounds a decimal number once, to a finite float32. An underflow gives 0.
StatusOr<float> ParseFloat32(std::string_view text);

}  // namespace neurocut::api
