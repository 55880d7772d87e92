// Conversion of a label column's cells to 0 and 1.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/status.h"

namespace neurocut::tools {

// Accepts a closed set of labels, so that a damaged or undecided label never becomes a negative.
// Labels match in any letter case, and as numbers: 1, 1.0 and true are equal. Not thread-safe.
class LabelParser {
 public:
  // Without `positive_value` the labels are 0 and 1. With it but without `negative_values`, the
  // first other label is the only negative one. The parsers of several inputs, one after another,
  // agree on it through `shared_label`, which may be null and is at first empty.
  LabelParser(const std::optional<std::string>& positive_value,
              const std::vector<std::string>& negative_values,
              std::shared_ptr<std::string> shared_label = nullptr);

  // Fails if the positive value is also a negative one.
  Status CheckLabelsDiffer() const;

  // Fails for an absent label, and for one outside the set.
  StatusOr<bool> ParseLabel(std::string_view text, uint64_t line_number);

  // Whether appending to `text` can turn a positive label into a negative one, or the reverse.
  bool IsPrefixOfOppositeLabel(std::string_view text) const;

  // Such as: 12 "fraud" (positive), 340 "ok" (negative).
  std::string FormatCounts() const;

 private:
  struct Label {
    std::string text;
    std::string key;  // Equal for all spellings of the label.
    uint64_t row_count = 0;
    std::optional<std::string> last_spelling;  // Saves computing the key for most rows.
  };

  void AddLabel(std::string_view text);
  Status InferNegativeLabel(std::string_view text, uint64_t line_number);

  const bool has_positive_value_;
  std::vector<Label> labels_;  // The positive label, and then the negative ones.
  std::shared_ptr<std::string> shared_label_;
  std::string inferred_location_;  // Where the negative label was first seen, if it is inferred.
};

}  // namespace neurocut::tools
