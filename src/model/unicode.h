#pragma once

#include <string>
#include <string_view>

namespace neurocut::model {

// Returns `text` in Unicode Normalization Form KC. Bytes that are not UTF-8, such as a binary id in
// a tensor, are returned unchanged.
std::string NormalizeUnicode(std::string_view text);

}  // namespace neurocut::model
