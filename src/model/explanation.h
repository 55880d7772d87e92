// The contributions of fields to a score. See docs/audit.md.
//
// A variant is a row without one of its fields, or without the input of an absent field. An
// explained request has its own rows and then their variants, so that one pass scores them all at
// one version.
#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <vector>

namespace neurocut::model {

struct Reason {
  std::string field;
  float contribution = 0;
};

struct Reasons {
  uint32_t max_count = 0;                 // For one row. 0 if none were requested.
  std::vector<std::vector<Reason>> rows;  // Each by descending contribution.
};

// Describes the variants of one request. In both methods, `logits` has one element for each row and
// then one for each variant, which is NaN if that variant is over the work limit.
struct ExplanationPlan {
  uint32_t row_count() const { return variant_offsets.size() - 1; }

  // By field index: the row's logit less that of its variant, or 0 for a field without a variant.
  std::vector<float> ComputeContributions(std::span<const float> logits, uint32_t row_index) const;
  // Leaves out such fields and NaN. Of equal contributions, the lower field index comes first.
  Reasons SelectReasons(std::span<const float> logits) const;

  uint32_t max_reason_count = 0;
  std::vector<std::string> field_names;
  std::vector<uint32_t> variant_offsets = {0};  // Of each row's variants, and then their end.
  std::vector<uint32_t> removed_fields;         // For each variant, the index of its field.
};

}  // namespace neurocut::model
