// The limits on runs of one label, for the rows of a file. See journal/guards.md.
#pragma once

#include <absl/functional/function_ref.h>

#include <array>
#include <cstdint>
#include <map>
#include <string>
#include <vector>

#include "base/status.h"
#include "model/guard_settings.h"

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
  bool GetRareLabel() const;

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

// A cluster's limits and their state. See wire::GuardReport.
struct LabelGuards {
  model::LabelRunLimits run_limits{};
  model::LabelRun run;
  model::FeedLimit feed_limit;
  uint64_t feed_available_rows = 0;
  uint64_t feed_max_common_run = 0;
  double feed_max_weight = 0;
};

struct FileLabels {
  std::vector<bool> labels;
  std::vector<float> weights;  // As in model/sample_weights.h.
  bool has_event_times = false;
  // With event times: whether a row's time is at most that of an earlier row. Empty means none is.
  std::vector<bool> stale_times;
};

StatusOr<LabelGuards> FetchLabelGuards(BlockingClient& client);
// Those of a new cluster.
LabelGuards MakeLabelGuards(const model::GuardSettings& settings);
// CheckLabelRuns, and the feed limit for the rows as a whole. The cluster does not apply the feed
// limit to the batches of a file.
Status CheckFileLabels(const LabelGuards& guards, const FileLabels& rows,
                       RowDescriber describe_row);

}  // namespace neurocut::tools
