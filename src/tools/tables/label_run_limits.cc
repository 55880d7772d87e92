#include "tools/tables/label_run_limits.h"

#include <algorithm>
#include <tuple>

#include "model/sample_weights.h"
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
// The default of FeedLimit::burst_rows, and its ratio to the longest run of an ungrouped file.
constexpr uint64_t kFeedBurstRows = 8;
constexpr uint64_t kFeedBurstMargin = 2;
// Of the odds of the rarer label in new rows to those in the drafted file.
constexpr double kMaxFileOddsRatio = 10;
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

void LabelRunProfile::AddRow(bool label, float weight) {
  if (label != run_.label && run_.row_count != 0) {
    ++run_counts_by_length_[run_.label][run_.row_count];
  }
  run_.AppendRows(label, 1);
  ++row_counts_[label];
  weight_sums_[label] += weight;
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

model::FeedLimit LabelRunProfile::DeriveFeedLimit() const {
  const bool label = weight_sums_[1] <= weight_sums_[0];
  if (weight_sums_[label] == 0) return {};
  // A run beyond the derived limit on runs is a group, not a burst.
  const uint64_t longest_row_count = longest_run_row_counts_[label];
  const uint64_t burst_rows =
      longest_row_count <= DeriveLimits()[label] ? kFeedBurstMargin * longest_row_count : 0;
  const auto interval_rows = static_cast<uint64_t>(
      std::min<double>(model::kRowsPerFeedInterval * weight_sums_[!label] / weight_sums_[label],
                       model::kMaxFeedLimitRows));
  return {.label = label,
          .burst_rows = std::clamp(burst_rows, kFeedBurstRows, model::kMaxFeedLimitRows),
          .interval_rows = std::max<uint64_t>(interval_rows, 1)};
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

Status CheckFeedLimit(const model::FeedLimit& limit, uint64_t available_rows,
                      const std::vector<bool>& labels, std::span<const float> weights,
                      RowDescriber describe_row) {
  const model::LabelRowCounts row_counts = model::CountWeightedRows(labels, weights);
  const uint64_t row_count = row_counts[limit.label];
  const uint64_t other_row_count = row_counts[!limit.label];
  // Like a sample for a review. The cluster would take most of its weight, and it could not be
  // resent.
  const bool is_enriched =
      model::IsExcessiveFeed({0, row_count}, true, available_rows) &&
      2 * row_count > other_row_count &&
      static_cast<double>(row_count) * static_cast<double>(limit.interval_rows) >
          kMaxFileOddsRatio * model::kRowsPerFeedInterval * static_cast<double>(other_row_count);
  if (limit.burst_rows == 0 ||
      (!is_enriched && !model::IsExcessiveFeed(row_counts, limit.label, available_rows))) {
    return OkStatus();
  }
  return MakeError(
      StatusCode::kInvalidArgument,
      "{1} of the {2} rows from {3} to {4} are {0}{6}, which would bias every score; the cluster "
      "now "
      "takes {5} {0} rows without the other label. Put all rows of the period into one file, in "
      "time order or "
      "with --shuffle, or lift the limit with `neurocut guards set --feed-burst-rows 0`",
      model::kLabelNames[limit.label], row_count, row_count + other_row_count, describe_row(0),
      describe_row(labels.size() - 1), available_rows,
      weights.empty() ? "" : ", counted by weight");
}

Status CheckLabelRuns(BlockingClient& client, const std::vector<bool>& labels,
                      std::span<const float> weights, RowDescriber describe_row) {
  const auto read_guards = [](const nlohmann::json& guards) {
    return std::tuple(
        model::LabelRunLimits{guards.at("max_negative_run").get<uint64_t>(),
                              guards.at("max_positive_run").get<uint64_t>()},
        model::LabelRun{guards.at("run_label") == 1, guards.at("run_rows").get<uint64_t>()},
        model::FeedLimit{guards.at("feed_label") == 1, guards.at("feed_burst_rows").get<uint64_t>(),
                         guards.at("feed_interval_rows").get<uint64_t>()},
        guards.at("feed_available_rows").get<uint64_t>());
  };
  ASSIGN_OR_RETURN(const auto guards, ConvertResponse(client.Get("/v1/guards"), read_guards));
  const auto& [run_limits, run, feed_limit, available_rows] = guards;
  RETURN_IF_ERROR(CheckLabelRuns(run_limits, run, labels, describe_row));
  return CheckFeedLimit(feed_limit, available_rows, labels, weights, describe_row);
}

StatusOr<uint64_t> FetchDiscountedRows(BlockingClient& client) {
  return ConvertResponse(client.Get("/v1/guards"), [](const nlohmann::json& guards) {
    return guards.at("feed_discounted_rows").get<uint64_t>();
  });
}

}  // namespace neurocut::tools
