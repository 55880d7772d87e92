// The canonical form of a category, which makes the spellings that programs give one value equal.
// Trained weights depend on every rule here (docs/model.md), so a change needs a new model setting.
#pragma once

#include <array>
#include <cstdint>
#include <cstring>
#include <string>
#include <string_view>

#include "base/status.h"

namespace neurocut::model {

// Bounds the work of normalizing one category, which NFKC can expand to 11 times its length.
inline constexpr size_t kMaxCategoryBytes = 64 << 10;

// The rules that differ between models and fields. GetCategoryRules returns those of a field.
struct CategoryRules {
  bool maps_boolean_letters = false;    // PostgreSQL's t and f become true and false.
  bool refuses_trailing_zeros = false;  // 1.10 may be a version, or a spelling of 1.1.
  bool keeps_trailing_zeros = false;    // 1.10 is a version. This overrides the refusal.
};

// Whether `text` is empty, or is what a language or database prints for a missing value.
bool IsMissingValue(std::string_view text);

// A quick test that most categories pass. If true, `text` is its own canonical form and not empty.
inline bool IsTriviallyCanonical(std::string_view text) {
  if (text.empty() || text.size() > kMaxCategoryBytes) return false;
  const size_t size = text.size();
  uint32_t common_bits = ~0U;
  uint32_t any_bits = 0;
  const auto add_word = [&](const char* bytes) {
    uint32_t word = 0;
    std::memcpy(&word, bytes, sizeof(word));
    common_bits &= word;
    any_bits |= word;
  };
  if (size < 4) {
    add_word(std::array{text[0], text[size / 2], text[size - 1], text[0]}.data());
  } else {
    add_word(&text.front());
    add_word(&text[size - 4]);
    for (size_t offset = 4; offset + 4 < size; offset += 4) add_word(&text[offset]);
  }
  constexpr uint32_t kNonAsciiBits = 0x80808080;
  if ((any_bits & kNonAsciiBits) != 0 || text.back() <= ' ') return false;
  if (const char first = text.front(); first > '9') {
    if (size == 1) return first != 't' && first != 'f';
    return size > 5 || (first != 'N' && first != 'n' && first != 'T' && first != 'F' &&
                        first != '<' && first != '\\');
  }
  // This bit is set in every digit, and clear in the '.', '+' or '-' that a float has.
  constexpr uint32_t kDigitBits = 0x10101010;
  return (common_bits & kDigitBits) == kDigitBits;
}

// Returns the canonical form, which is empty for a missing value and may refer to either argument.
// Fails with kInvalidArgument for a float that may be an id with lost digits, for a fraction
// that `rules` refuse, and for a `text` over kMaxCategoryBytes.
StatusOr<std::string_view> CanonicalizeCategory(std::string_view text, std::string& buffer,
                                                CategoryRules rules = {});

// Fails with kInvalidArgument if several integers round to `value` in a float type with
// `significand_bits`, which is 24 for float32 and 53 for float64.
Status CheckCategoryPrecision(double value, int significand_bits);

}  // namespace neurocut::model
