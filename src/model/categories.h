// The canonical form of a category, which makes the spellings that programs give one value equal.
// Trained weights depend on every rule here (docs/model.md), so a change needs a new model setting.
#pragma once

#include <cstdint>
#include <cstring>
#include <string>
#include <string_view>

#include "base/status.h"

namespace neurocut::model {

// Whether `text` is empty, or is what a language or database prints for a missing value.
bool IsMissingValue(std::string_view text);

// A quick test that most categories pass. If true, `text` is its own canonical form and not empty.
inline bool IsTriviallyCanonical(std::string_view text) {
  if (text.empty()) return false;
  const size_t size = text.size();
  if (const char first = text.front(); first > '9') {
    return size > 5 || (first != 'N' && first != 'n' && first != 'T' && first != 'F' &&
                        first != '<' && first != '\\');
  }
  // This bit is set in every digit, and clear in the '.', '+' or '-' that a float has.
  constexpr uint32_t kDigitBits = 0x10101010;
  if (size < 4) return (text[0] & text[size / 2] & text[size - 1] & 0x10) != 0;
  const auto load_word = [&](size_t offset) {
    uint32_t word = 0;
    std::memcpy(&word, &text[offset], sizeof(word));
    return word;
  };
  uint32_t bits = kDigitBits & load_word(0) & load_word(size - 4);
  for (size_t offset = 4; offset + 4 < size; offset += 4) bits &= load_word(offset);
  return bits == kDigitBits;
}

// Returns the canonical form, which is empty for a missing value and may refer to either argument.
// Fails with kInvalidArgument for a float that may be an id with lost digits.
StatusOr<std::string_view> CanonicalizeCategory(std::string_view text, std::string& buffer);

// Fails with kInvalidArgument if several integers round to `value` in a float type with
// `significand_bits`, which is 24 for float32 and 53 for float64.
Status CheckCategoryPrecision(double value, int significand_bits);

}  // namespace neurocut::model
