#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <utility>
#include <vector>

#include "model/features.h"
#include "runtime/gateway_service.h"

namespace neurocut::api {

// Finds the required fields that the rows of one request lack. A complete row costs one addition
// for each field and one comparison. Not thread-safe.
class AbsentFieldTracker {
 public:
  // `encoder` must know every name in `required_names`.
  AbsentFieldTracker(const model::FeatureEncoder& encoder,
                     std::span<const std::string> required_names)
      : is_required_(encoder.fields().size()) {
    for (const std::string& name : required_names) {
      field_indices_.push_back(encoder.FindField(name)->index);
      is_required_[field_indices_.back()] = 1;
    }
  }

  void Reset() {
    present_count_ = 0;
    absent_fields_.clear();
  }
  // At most once for each field of a row.
  void AddPresentField(const model::Field& field) { present_count_ += is_required_[field.index]; }
  // `present_row_counts` has, for each field, the rows up to `row_index` that had a value.
  void FinishRow(uint32_t row_index, std::span<const uint32_t> present_row_counts) {
    if (std::exchange(present_count_, 0) == field_indices_.size()) return;
    if (absent_fields_.empty()) is_reported_.assign(field_indices_.size(), false);
    for (uint32_t index = 0; index < field_indices_.size(); ++index) {
      if (present_row_counts[field_indices_[index]] > row_index || is_reported_[index]) continue;
      is_reported_[index] = true;
      absent_fields_.push_back({.row_index = row_index, .required_index = index});
    }
  }
  const std::vector<runtime::AbsentField>& absent_fields() const { return absent_fields_; }

 private:
  std::vector<uint8_t> is_required_;  // By field index.
  // Both by index of the required field.
  std::vector<uint32_t> field_indices_;
  std::vector<bool> is_reported_;  // Valid unless absent_fields_ is empty.
  size_t present_count_ = 0;       // Of required fields in the present row.
  std::vector<runtime::AbsentField> absent_fields_;
};

}  // namespace neurocut::api
