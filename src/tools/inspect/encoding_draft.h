// Proposes the quantiles, weights and crosses of a model's fields from a sample of rows.
#pragma once

#include <cstdint>
#include <span>

#include "model/settings.h"
#include "tools/inspect/column_profile.h"

namespace neurocut::tools {

enum class FieldKind : uint8_t { kCategorical, kNumeric, kTimestamp };

struct DraftedField {
  const ColumnProfile* column = nullptr;
  FieldKind kind = FieldKind::kCategorical;
  bool is_verbatim = false;

  // Whether the field has a value in a row with `marker`.
  bool IsValue(const AbsenceMarker& marker) const {
    return kind == FieldKind::kCategorical && marker.IsCategory(is_verbatim);
  }
};

// Sets `encodings` and `crosses` of the result. `labels` is TableProfile::sample_labels.
model::FeatureSettings DraftEncodings(std::span<const DraftedField> fields,
                                      std::span<const uint8_t> labels);

}  // namespace neurocut::tools
