// Formatting of TOML values.
#pragma once

#include <string>
#include <string_view>
#include <vector>

namespace neurocut::model {

inline constexpr size_t kTomlLineWidth = 90;

// Returns the UTF-8 `text` as a TOML basic string on one line.
std::string QuoteTomlString(const std::string& text);

// Returns the key and its array, or an empty text without `names`. Each name has its own line, so
// that deleting the lines that name a field leaves the others.
std::string FormatTomlNameList(std::string_view key, const std::vector<std::string>& names);

// TOML numbers are float64, so the text gives `value` after both roundings.
std::string FormatTomlFloat(float value);

std::string JoinTomlElements(const std::vector<std::string>& elements,
                             size_t line_width = kTomlLineWidth);

template <typename Range, typename Function>
std::string FormatTomlArray(const Range& values, Function format_value,
                            size_t line_width = kTomlLineWidth) {
  std::vector<std::string> elements;
  elements.reserve(values.size());
  for (const auto& value : values) elements.push_back(format_value(value));
  return JoinTomlElements(elements, line_width);
}

}  // namespace neurocut::model
