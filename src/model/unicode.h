#pragma once

#include <string>
#include <string_view>

namespace neurocut::model {

// Returns `text` in Unicode Normalization Form KC. Bytes that are not UTF-8, such as a binary id in
// a tensor, are returned unchanged.
std::string NormalizeUnicode(std::string_view text);

// Returns the form in which texts that differ only in letter case are equal. Bytes that are not
// UTF-8 are returned unchanged.
std::string FoldUnicodeCase(std::string_view text);

}  // namespace neurocut::model
