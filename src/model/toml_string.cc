#include "model/toml_string.h"

#include <fmt/format.h>
#include <toml++/toml.h>

#include <charconv>
#include <sstream>

namespace neurocut::model {

std::string QuoteTomlString(const std::string& text) {
  std::ostringstream stream;
  stream << toml::toml_formatter(toml::value(text), toml::format_flags::allow_unicode_strings);
  return stream.str();
}

std::string FormatTomlNameList(std::string_view key, const std::vector<std::string>& names) {
  if (names.empty()) return "";
  std::string text = fmt::format("{} = [\n", key);
  for (const std::string& name : names) text += "  " + QuoteTomlString(name) + ",\n";
  return text + "]\n";
}

std::string FormatTomlFloat(float value) {
  std::string text = fmt::format("{}", value);
  double parsed = 0;
  std::from_chars(text.data(), text.data() + text.size(), parsed);
  if (static_cast<float>(parsed) != value) text = fmt::format("{}", static_cast<double>(value));
  return text.find_first_of(".e") == std::string::npos ? text + ".0" : text;
}

std::string JoinTomlElements(const std::vector<std::string>& elements, size_t line_width) {
  std::string text = "[";
  size_t line_offset = 0;
  for (const std::string& element : elements) {
    if (text.size() > 1) {
      const bool is_line_full = text.size() - line_offset + element.size() > line_width;
      if (is_line_full) line_offset = text.size();
      text += is_line_full ? ",\n  " : ", ";
    }
    text += element;
  }
  return text + "]";
}

}  // namespace neurocut::model
