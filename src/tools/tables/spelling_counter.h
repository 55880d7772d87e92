// Finds two values of a column that have one canonical form (model/categories.h).
#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

namespace neurocut::tools {

// 1.10 may be a version number, and None a word. They may also be spellings of 1.1 and of a missing
// value, so only labels that differ show a collision. Uses bounded memory. Not thread-safe.
class SpellingCounter {
 public:
  using LabelCounts = std::array<uint64_t, 2>;

  void AddCell(std::string_view text, bool label);

  // `row_counts` includes the rows without a cell. Returns a text such as
  // `"1.1" and "1.10" have different label rates`, unless the field `keeps_trailing_zeros`.
  std::optional<std::string> DescribeCollision(LabelCounts row_counts,
                                               bool keeps_trailing_zeros = false) const;

 private:
  absl::flat_hash_map<std::string, LabelCounts> fraction_counts_;
  LabelCounts none_counts_{};
  LabelCounts present_counts_{};  // Including those of None.
};

}  // namespace neurocut::tools
