// The limits on runs of one label, for the rows of a file. See journal/guards.md.
#pragma once

#include <absl/functional/function_ref.h>

#include <array>
#include <cstdint>
#include <map>
#include <span>
#include <string>
#include <vector>

#include "base/status.h"
#include "model/feed_limit.h"
#include "model/label_run.h"

namespace neurocut::tools {

class BlockingClient;

// A position in a sequence of labels, as the counts of rows and of runs up to it.
struct LabelPosition {
  uint64_t row_count = 0;
  uint64_t run_count = 0;
};

// Whether enough mixed rows follow a run of `run_row_count` rows, from `run_end` to `position`, for
// the scores to recover from it.
bool IsRunRecovered(uint64_t run_row_count, LabelPosition run_end, LabelPosition position);

// Derives a model's limits from a file's labels. For n rows it holds O(sqrt(n)) entries.
// Not thread-safe.
class LabelRunProfile {
 public:
  // Takes consecutive rows in file order. A random sample would hide the file's own runs.
  void AddRow(bool label, float weight = 1);
  // The file passes these limits, unless it is grouped by label. There are no limits unless both
  // labels have occurred.
  model::LabelRunLimits DeriveLimits() const;
  model::FeedLimit DeriveFeedLimit() const;
  LabelPosition position() const { return position_; }

 private:
  model::LabelRun run_;
  LabelPosition position_;
  // Indexed by label.
  std::array<uint64_t, 2> row_counts_{};
  std::array<double, 2> weight_sums_{};
  std::array<uint64_t, 2> longest_run_row_counts_{};
  std::array<LabelPosition, 2> longest_run_ends_;
  std::array<std::map<uint64_t, uint64_t>, 2> run_counts_by_length_;  // Without run_.
};

// Names a row for an error message, such as "line 7 of a.csv".
using RowDescriber = absl::FunctionRef<std::string(size_t index)>;

// Predicts whether a cluster with `limits` would refuse some of the rows with `labels`, if they
// follow `preceding_run` in this order. If so, it fails with kInvalidArgument, and names the rows
// and the remedies.
Status CheckLabelRuns(const model::LabelRunLimits& limits, model::LabelRun preceding_run,
                      const std::vector<bool>& labels, RowDescriber describe_row);
// Fails with kInvalidArgument if `labels` are a single-label feed that exceeds `available_rows`.
// The cluster does not refuse the batches of a file for its feed limit.
Status CheckFeedLimit(const model::FeedLimit& limit, uint64_t available_rows,
                      const std::vector<bool>& labels, std::span<const float> weights,
                      RowDescriber describe_row);
// Both checks, with the limits and the state that the cluster has now.
Status CheckLabelRuns(BlockingClient& client, const std::vector<bool>& labels,
                      std::span<const float> weights, RowDescriber describe_row);

// The weight, in rows, that the cluster's feed limit has taken from learned rows so far.
StatusOr<uint64_t> FetchDiscountedRows(BlockingClient& client);

}  // namespace neurocut::tools
