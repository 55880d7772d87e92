#include "model/toml_string.h"

#include <toml++/toml.h>

#include <sstream>

namespace neurocut::model {

std::string QuoteTomlString(const std::string& text) {
  std::ostringstream stream;
  stream << toml::toml_formatter(toml::value(text), toml::format_flags::allow_unicode_strings);
  return stream.str();
}

}  // namespace neurocut::model
