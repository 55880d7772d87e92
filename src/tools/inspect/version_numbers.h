// Tells version numbers, in which 2.10 follows 2.9, from quantities, in which it equals 2.1.
#pragma once

#include <cstdint>
#include <set>
#include <string_view>
#include <utility>

namespace neurocut::tools {

// Uses bounded memory. Not thread-safe.
class VersionNumberDetector {
 public:
  // `text` is not absent.
  void AddCell(std::string_view text);

  // Whether all cells have the form MAJOR.MINOR, and their few values mostly count up by one minor
  // version, without a carry from .9 to the next major one. A minor version 0 needs one of 10 or
  // more beside it, or all up to 9. Tenths may be either, so under a name like app_version they are
  // versions.
  bool HasVersionNumbers(std::string_view column_name) const;

 private:
  bool has_other_cells_ = false;
  std::set<std::pair<uint32_t, uint32_t>> versions_;
};

}  // namespace neurocut::tools
