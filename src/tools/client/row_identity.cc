#include "tools/client/row_identity.h"

#include <fmt/format.h>

#include <cmath>
#include <limits>

#include "api/http/json_text.h"
#include "base/bytes.h"
#include "model/categories.h"

namespace neurocut::tools {
namespace {

// pandas writes JSON with 10 decimal digits, and CSV with all.
double RoundDecimals(double value) {
  constexpr double kScale = 1e10;
  const double whole = std::trunc(value);
  return whole + std::nearbyint((value - whole) * kScale) / kScale + 0.0;
}

// It writes the float32 value 0.1 as 0.1 to CSV, and as 0.1000000015 to JSON.
double CanonicalizeNumber(double value) {
  const double rounded = RoundDecimals(value);
  if (std::abs(rounded) > std::numeric_limits<float>::max()) return rounded;
  const auto narrowed = static_cast<float>(rounded);
  if (RoundDecimals(narrowed) != rounded) return rounded;
  return RoundDecimals(api::ParseFiniteNumber(fmt::to_string(narrowed)).value_or(rounded));
}

void AppendText(std::string& bytes, std::string_view text) {
  AppendVarint(bytes, text.size() + 1);
  bytes += text;
}

}  // namespace

Hash128 ExtendPrefixHash(Hash128 prefix_hash, const TableRow& row, size_t categorical_count) {
  std::string bytes;
  std::string category_buffer;
  AppendValue(bytes, prefix_hash);
  AppendValue(bytes, row.label);
  for (size_t index = 0; index < row.values.size(); ++index) {
    const std::string& text = row.values[index];
    if (index < categorical_count) {
      AppendText(bytes, model::CanonicalizeCategory(text, category_buffer).value_or(text));
    } else if (const std::optional<double> number = api::ParseFiniteNumber(text)) {
      AppendVarint(bytes, 0);
      AppendValue(bytes, CanonicalizeNumber(*number));
    } else {
      AppendText(bytes, text);  // An absent value, or an array of raw inputs.
    }
  }
  return HashBytes128(bytes);
}

}  // namespace neurocut::tools
