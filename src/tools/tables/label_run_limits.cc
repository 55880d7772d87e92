#include "tools/tables/label_run_limits.h"

#include <algorithm>
#include <utility>

#include "tools/client/blocking_client.h"
#include "tools/client/json_response.h"

namespace neurocut::tools {
namespace {

// The limit of the rarer label. That of the other label is the row count in which this many rows
// of the rarer one are expected. journal/guards.md has the measurements.
constexpr double kRareLabelRunLimit = 150;
// Of a limit to the longest run of an ungrouped file.
constexpr uint64_t kLongestRunMargin = 4;
// A file is grouped by a label if this share of that label's rows is in runs beyond its limit.
constexpr double kMinGroupedShare = 0.25;
// journal/input-files.md has the measurements.
constexpr uint64_t kMinRecoveryRowCount = 3000;
constexpr uint64_t kRecoveryRowsPerRunRow = 10;
constexpr uint64_t kMinRecoveryRunCount = 20;

}  // namespace

bool IsRunRecovered(uint64_t run_row_count, LabelPosition run_end, LabelPosition position) {
  return position.row_count - run_end.row_count >=
             std::max(kMinRecoveryRowCount, kRecoveryRowsPerRunRow * run_row_count) &&
         position.run_count - run_end.run_count >= kMinRecoveryRunCount;
}

void LabelRunProfile::AddRow(bool label) {
  if (label != run_.label && run_.row_count != 0) {
    ++run_counts_by_length_[run_.label][run_.row_count];
  }
  run_.AppendRows(label, 1);
  ++row_counts_[label];
  ++position_.row_count;
  if (run_.row_count == 1) ++position_.run_count;
  if (run_.row_count >= longest_run_row_counts_[label]) {
    longest_run_row_counts_[label] = run_.row_count;
    longest_run_ends_[label] = position_;
  }
}

model::LabelRunLimits LabelRunProfile::DeriveLimits() const {
  const uint64_t rare_row_count = std::ranges::min(row_counts_);
  if (rare_row_count == 0) return {};
  model::LabelRunLimits limits{};
  for (const bool label : {false, true}) {
    limits[label] = static_cast<uint64_t>(kRareLabelRunLimit * row_counts_[label] / rare_row_count);
    std::map<uint64_t, uint64_t> run_counts = run_counts_by_length_[label];
    if (label == run_.label) ++run_counts[run_.row_count];
    const uint64_t longest_row_count = longest_run_row_counts_[label];
    // One attack wave among mixed rows is no sign of grouping, whatever its share.
    if (row_counts_[label] == rare_row_count &&
        IsRunRecovered(longest_row_count, longest_run_ends_[label], position_)) {
      --run_counts[longest_row_count];
    }
    uint64_t grouped_row_count = 0;
    for (const auto& [length, run_count] : run_counts) {
      if (length > limits[label]) grouped_row_count += length * run_count;
    }
    if (grouped_row_count < kMinGroupedShare * row_counts_[label]) {
      limits[label] = std::max(limits[label], kLongestRunMargin * longest_row_count);
    }
  }
  return limits;
}

Status CheckLabelRuns(const model::LabelRunLimits& limits, model::LabelRun preceding_run,
                      const std::vector<bool>& labels, RowDescriber describe_row) {
  model::LabelRun run = preceding_run;
  for (size_t begin = 0, end = 0; begin < labels.size(); begin = end) {
    while (end < labels.size() && labels[end] == labels[begin]) ++end;
    run.AppendRows(labels[begin], end - begin);
    if (!run.Exceeds(limits)) continue;
    const uint64_t earlier_row_count = run.row_count - (end - begin);
    return MakeError(
        StatusCode::kInvalidArgument,
        "the {1} rows from {2} to {3} are all {0}{4}, which would bias every score; the cluster's "
        "limit is {5} consecutive {0} rows. Put both labels into one file, in time order or with "
        "--shuffle, or lift the limit with `neurocut guards set --max-{0}-run 0`",
        model::kLabelNames[run.label], end - begin, describe_row(begin), describe_row(end - 1),
        earlier_row_count == 0
            ? ""
            : fmt::format(", like the last {} rows that the cluster learned", earlier_row_count),
        limits[run.label]);
  }
  return OkStatus();
}

Status CheckLabelRuns(BlockingClient& client, const std::vector<bool>& labels,
                      RowDescriber describe_row) {
  const auto read_guards = [](const nlohmann::json& guards) {
    return std::pair(
        model::LabelRunLimits{guards.at("max_negative_run").get<uint64_t>(),
                              guards.at("max_positive_run").get<uint64_t>()},
        model::LabelRun{guards.at("run_label") == 1, guards.at("run_rows").get<uint64_t>()});
  };
  ASSIGN_OR_RETURN(const auto guards, ConvertResponse(client.Get("/v1/guards"), read_guards));
  return CheckLabelRuns(guards.first, guards.second, labels, describe_row);
}

}  // namespace neurocut::tools
