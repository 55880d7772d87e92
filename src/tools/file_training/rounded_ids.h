// Detection of integer ids that a spreadsheet has rounded. See journal/row-identity.md.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

namespace neurocut::tools {

// A spreadsheet keeps 15 digits of an integer and writes zeros for the rest. Each result is a valid
// id, so only the column shows the loss. Not thread-safe.
class RoundedIdDetector {
 public:
  // Takes the normalized ids of one file, in file order.
  void AddId(std::string_view id, uint64_t row_index);
  // Returns the first row of a run of long ids that has more such zeros than chance explains.
  std::optional<uint64_t> FindRoundedRow() const;

 private:
  bool has_exact_long_id_ = false;
  // Of the long ids since the last one with a nonzero digit after the 15th.
  uint64_t run_first_row_ = 0;
  uint64_t run_zero_count_ = 0;
  std::string last_id_;
};

}  // namespace neurocut::tools
