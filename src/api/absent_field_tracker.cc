#include "api/absent_field_tracker.h"

namespace neurocut::api {

AbsentFieldTracker::AbsentFieldTracker(const model::FeatureEncoder& encoder,
                                       std::span<const std::string> required_names)
    : masks_(required_names.empty() ? 0 : encoder.fields().size()) {
  for (const std::string& name : required_names) {
    field_indices_.push_back(encoder.FindField(name)->index);
    masks_[field_indices_.back()] = UINT32_MAX;
  }
}

void AbsentFieldTracker::Reset() {
  for (const runtime::AbsentField& field : absent_fields_) {
    masks_[field_indices_[field.required_index]] = UINT32_MAX;
  }
  absent_fields_.clear();
}

void AbsentFieldTracker::CheckRow(uint32_t row_index,
                                  std::span<const uint32_t> present_row_counts) {
  const auto get_difference = [&](size_t field_index) {
    return (present_row_counts[field_index] ^ (row_index + 1)) & masks_[field_index];
  };
  uint32_t differences = 0;
#pragma omp simd reduction(| : differences)
  for (size_t index = 0; index < masks_.size(); ++index) differences |= get_difference(index);
  if (differences == 0) return;
  for (uint32_t index = 0; index < field_indices_.size(); ++index) {
    if (get_difference(field_indices_[index]) == 0) continue;
    masks_[field_indices_[index]] = 0;
    absent_fields_.push_back({.row_index = row_index, .required_index = index});
  }
}

}  // namespace neurocut::api
