// The canonical form of a category, which makes the spellings that programs give one value equal.
// Trained weights depend on every rule here (docs/model.md), so a change needs a new model setting.
#pragma once

#include <string>
#include <string_view>

#include "base/status.h"

namespace neurocut {

// Whether `text` is empty, or is what a language or database prints for a missing value.
bool IsMissingValue(std::string_view text);

// Returns the canonical form, which is empty for a missing value and may refer to either argument.
// Fails with kInvalidArgument for a float that may be an id with lost digits.
StatusOr<std::string_view> CanonicalizeCategory(std::string_view text, std::string& buffer);

// Fails with kInvalidArgument if several integers round to `value` in a float type with
// `significand_bits`, which is 24 for float32 and 53 for float64.
Status CheckCategoryPrecision(double value, int significand_bits);

}  // namespace neurocut
