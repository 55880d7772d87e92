// The limits on runs of one label, for the rows of a file. See journal/guards.md.
#pragma once

#include <array>
#include <cstdint>
#include <map>

#include "base/status.h"
#include "model/label_run.h"

namespace neurocut::tools {

// Derives a model's limits from a file's labels. For n rows it holds O(sqrt(n)) entries.
// Not thread-safe.
class LabelRunProfile {
 public:
  // Takes consecutive rows in file order. A random sample would hide the file's own runs.
  void AddRow(bool label);
  // The file passes these limits, unless it is grouped by label. There are no limits unless both
  // labels have occurred.
  model::LabelRunLimits DeriveLimits() const;

 private:
  model::LabelRun run_;
  // Indexed by label.
  std::array<uint64_t, 2> row_counts_{};
  std::array<std::map<uint64_t, uint64_t>, 2> run_counts_by_length_;  // Without run_.
};

// Predicts whether a cluster would refuse some of the rows that a client is about to send.
// Not thread-safe.
class LabelRunChecker {
 public:
  // `cluster_run` is the run that the first row continues.
  LabelRunChecker(model::LabelRunLimits limits, model::LabelRun cluster_run)
      : limits_(limits), run_(cluster_run), earlier_row_count_(cluster_run.row_count) {}

  // Takes the rows that will be sent, in that order. Fails with kInvalidArgument at a row that
  // extends the run beyond its limit. The message names the lines and the remedies.
  Status AddRow(bool label, uint64_t line_number);

 private:
  model::LabelRunLimits limits_;
  model::LabelRun run_;
  uint64_t earlier_row_count_;      // The rows of run_ that the cluster has already applied.
  uint64_t first_line_number_ = 0;  // Of the other rows of run_.
};

}  // namespace neurocut::tools
