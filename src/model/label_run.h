// Runs of consecutive training rows with one label. See docs/guards.md.
#pragma once

#include <array>
#include <cstdint>
#include <string_view>

namespace neurocut::model {

// The longest permitted run, indexed by label. 0 means no limit.
using LabelRunLimits = std::array<uint64_t, 2>;

inline constexpr uint64_t kMaxLabelRunLimit = 1'000'000'000'000'000;
// Indexed by label.
inline constexpr std::array<std::string_view, 2> kLabelNames = {"negative", "positive"};

// The run at the end of a sequence of rows.
struct LabelRun {
  bool label = false;
  uint64_t row_count = 0;

  void AppendRows(bool new_label, uint64_t new_row_count) {
    row_count = (new_label == label ? row_count : 0) + new_row_count;
    label = new_label;
  }
  bool Exceeds(const LabelRunLimits& limits) const {
    return limits[label] != 0 && row_count > limits[label];
  }
  bool operator==(const LabelRun&) const = default;
};

}  // namespace neurocut::model
