#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "model/features.h"
#include "runtime/gateway_service.h"

namespace neurocut::api {

// Finds the required fields that the rows of one request lack. Not thread-safe.
class AbsentFieldTracker {
 public:
  // `encoder` must know every name in `required_names`.
  AbsentFieldTracker(const model::FeatureEncoder& encoder,
                     std::span<const std::string> required_names);

  void Reset();
  // Call it after each row. `present_row_counts` has, for each field, the number of rows up to
  // `row_index` that had a value.
  void CheckRow(uint32_t row_index, std::span<const uint32_t> present_row_counts);
  const std::vector<runtime::AbsentField>& absent_fields() const { return absent_fields_; }

 private:
  std::vector<uint32_t> field_indices_;  // By index of the required field.
  // By field index: all bits are set for a required field that is not in absent_fields_. Empty if
  // no field is required.
  std::vector<uint32_t> masks_;
  std::vector<runtime::AbsentField> absent_fields_;
};

}  // namespace neurocut::api
