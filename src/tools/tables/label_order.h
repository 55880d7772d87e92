// Detection of rows that are grouped by label. See journal/input-files.md.
#pragma once

#include <array>
#include <cstdint>
#include <deque>
#include <optional>
#include <string_view>

#include "base/status.h"
#include "tools/tables/label_run_limits.h"

namespace neurocut::tools {

// Online learning follows the latest rows, so a long run of one label biases every score.
// Not thread-safe.
class LabelOrderChecker {
 public:
  struct Run {
    bool label = false;
    uint64_t row_count = 0;
    uint64_t first_line_number = 0;
    uint64_t last_line_number = 0;
  };

  void AddRow(bool label, uint64_t line_number);
  // Returns a run that a random order would not have, and that is long enough to matter. A run
  // of the rarer label is exempt if the rows' own drafted limit allows it and mixed rows follow it.
  std::optional<Run> FindGroup() const;
  // Fails if there is such a run. The error ends in `advice`.
  Status CheckOrder(
      std::string_view advice =
          "pass --shuffle, or --keep-order if the events happened in this order") const;
  // For the last rows of a file that has `file_row_counts` by label, if only they are shuffled.
  // Fails for such a run whose label would still be over twice as common as in the file.
  Status CheckShuffle(std::array<uint64_t, 2> file_row_counts) const;

 private:
  struct EndedRun {
    Run run;
    LabelPosition end;
  };

  bool IsRecovered(const EndedRun& ended) const;
  static bool IsGroup(const Run& run, std::array<uint64_t, 2> row_counts);

  Run current_run_;
  std::deque<EndedRun> recent_runs_;  // The long runs, from the first that is not recovered.
  LabelRunProfile profile_;
  // By label.
  std::array<Run, 2> longest_runs_;
  std::array<uint64_t, 2> row_counts_{};
};

}  // namespace neurocut::tools
