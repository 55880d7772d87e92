#pragma once

#include <string>

namespace neurocut::model {

// Returns the UTF-8 `text` as a TOML basic string on one line.
std::string QuoteTomlString(const std::string& text);

}  // namespace neurocut::model
