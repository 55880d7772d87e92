#include "tools/tables/label_run_limits.h"

#include <algorithm>

#include "model/feed_rows.h"
#include "model/sample_weights.h"
#include "tools/client/blocking_client.h"
#include "tools/client/json_response.h"

namespace neurocut::tools {
namespace {

// A file is grouped by a label if this share of that label's rows is in runs beyond its limit.
constexpr double kMinGroupedShare = 0.25;
// Of FeedLimit::burst_rows to the longest run of an ungrouped file.
constexpr uint64_t kFeedBurstMargin = 2;
// Of the odds of the rarer label in new rows to those in the drafted file.
constexpr double kMaxFileOddsRatio = 10;
// journal/input-files.md has the measurements.
constexpr uint64_t kMinRecoveryRowCount = 3000;
constexpr uint64_t kRecoveryRowsPerRunRow = 10;
constexpr uint64_t kMinRecoveryRunCount = 20;

constexpr std::string_view kDeclarationAdvice =
    "If these rows are the complete traffic, pass --assume complete to `neurocut train`";

Status CheckRareLabelShare(const LabelGuards& guards, const FileLabels& rows,
                           RowDescriber describe_row) {
  const model::FeedLimit& limit = guards.feed_limit;
  const model::LabelRowCounts row_counts =
      model::CountFeedRows(limit, model::CountWeightedRows(rows.labels, rows.weights),
                           rows.labels.size(), guards.feed_max_weight);
  const uint64_t rare_count = row_counts[limit.label];
  const uint64_t common_count = row_counts[!limit.label];
  // Like a sample for a review. Rows with event times count as the traffic of their period.
  const bool is_enriched =
      !rows.has_event_times &&
      rare_count > std::max(guards.feed_available_rows, model::kMinFeedBurstRows) &&
      2 * rare_count > common_count &&
      static_cast<double>(rare_count) >
          kMaxFileOddsRatio * limit.GetUsualOdds() * static_cast<double>(common_count);
  if (!is_enriched &&
      limit.CountSurplusRows(row_counts) <= static_cast<double>(guards.feed_available_rows)) {
    return OkStatus();
  }
  return MakeError(
      StatusCode::kInvalidArgument,
      "{1} of the {2} rows from {3} to {4} are {0}{6}, like a backlog or a sample, which would "
      "bias every score; the cluster now takes {5} {0} rows without the other label. Put all rows "
      "of the period into one file, in time order or with --shuffle, or lift the limit with "
      "`neurocut guards set --feed-burst-rows 0`. {7}",
      model::kLabelNames[limit.label], rare_count, rare_count + common_count, describe_row(0),
      describe_row(rows.labels.size() - 1), guards.feed_available_rows,
      rows.weights.empty() ? "" : ", counted by weight", kDeclarationAdvice);
}

// The rows before and after a backlog would hide its share. A stretch in which the event time
// advances is a real wave, whereas a backlog has old times, or the one time of its export.
Status CheckRareLabelStretches(const LabelGuards& guards, const FileLabels& rows,
                               RowDescriber describe_row) {
  if (rows.has_event_times && rows.stale_times.empty()) return OkStatus();
  const model::FeedLimit& limit = guards.feed_limit;
  const uint64_t max_surplus_rows =
      std::max({model::kRareLabelRunLimit, guards.run_limits[limit.label], limit.burst_rows});
  model::LabelRowCounts row_counts{};
  for (size_t begin = 0, index = 0; index < rows.labels.size(); ++index) {
    const bool label = rows.labels[index];
    // A sampled row of the common label stands for as many rows as its weight.
    row_counts[label] +=
        label == limit.label
            ? 1
            : std::max<uint64_t>(
                  1, static_cast<uint64_t>(model::GetSampleWeight(rows.weights, index)));
    const double surplus_rows = limit.CountSurplusRows(row_counts);
    if (surplus_rows <= 0 || (rows.has_event_times && !rows.stale_times[index])) {
      row_counts = {};
      begin = index + 1;
    } else if (surplus_rows > static_cast<double>(max_surplus_rows)) {
      return MakeError(
          StatusCode::kInvalidArgument,
          "{1} of the {2} rows from {3} to {4} are {0}, like a backlog, which would bias every "
          "score. Put all rows of the period into one file, in time order or with --shuffle, or "
          "lift the limit with `neurocut guards set --feed-burst-rows 0`. {5}",
          model::kLabelNames[limit.label], row_counts[limit.label], index + 1 - begin,
          describe_row(begin), describe_row(index), kDeclarationAdvice);
    }
  }
  return OkStatus();
}

// An earlier run of the common label ends with a rarer row, which shows that those still arrive.
Status CheckLastCommonRun(const LabelGuards& guards, const std::vector<bool>& labels,
                          RowDescriber describe_row) {
  const bool rare_label = guards.feed_limit.label;
  if (guards.feed_max_common_run == 0 || labels.back() == rare_label) return OkStatus();
  model::LabelRun run = guards.run;
  uint64_t max_run = guards.feed_max_common_run;
  for (const bool label : labels) {
    if (label == rare_label && run.label != rare_label) {
      max_run = std::max(max_run, model::kLongestRunMargin * run.row_count);
    }
    run.AppendRows(label, 1);
  }
  if (run.row_count <= max_run) return OkStatus();
  return MakeError(
      StatusCode::kInvalidArgument,
      "with the rows from {2} to {3}, the cluster would learn {4} {1} rows without a {0} one; the "
      "limit is {5}. If {0} labels are missing, that would bias every score. Put both labels into "
      "one file, or lift the limit with `neurocut guards set --max-{1}-run 0`. {6}",
      model::kLabelNames[rare_label], model::kLabelNames[!rare_label],
      describe_row(labels.size() - std::min<uint64_t>(run.row_count, labels.size())),
      describe_row(labels.size() - 1), run.row_count, max_run, kDeclarationAdvice);
}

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

// Class weights can give the rarer label the most weight, and sampling can give it the most rows.
bool LabelRunProfile::GetRareLabel() const {
  const bool label_by_weight = weight_sums_[1] <= weight_sums_[0];
  const bool label_by_count = row_counts_[1] <= row_counts_[0];
  return label_by_weight || label_by_count;
}

model::LabelRunLimits LabelRunProfile::DeriveLimits() const {
  const uint64_t rare_row_count = std::ranges::min(row_counts_);
  if (rare_row_count == 0) return {};
  model::LabelRunLimits limits{};
  for (const bool label : {false, true}) {
    // Later traffic may be sampled like the file, or be the whole that its weights stand for.
    double row_ratio = static_cast<double>(row_counts_[label]) / rare_row_count;
    if (label != GetRareLabel() && weight_sums_[!label] > 0) {
      row_ratio = std::max(row_ratio, weight_sums_[label] / weight_sums_[!label]);
    }
    limits[label] = static_cast<uint64_t>(
        std::min<double>(model::kRareLabelRunLimit * row_ratio, model::kMaxLabelRunLimit));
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
      limits[label] = std::max(limits[label], model::kLongestRunMargin * longest_row_count);
    }
  }
  return limits;
}

model::FeedLimit LabelRunProfile::DeriveFeedLimit() const {
  const bool label = GetRareLabel();
  if (weight_sums_[label] == 0) return {};
  // A run beyond the derived limit on runs is a group, not a burst.
  const uint64_t longest_row_count = longest_run_row_counts_[label];
  const uint64_t burst_rows = std::max(
      model::kMinFeedBurstRows,
      longest_row_count <= DeriveLimits()[label] ? kFeedBurstMargin * longest_row_count : 0);
  const auto interval_rows = static_cast<uint64_t>(
      std::min<double>(model::kRowsPerFeedInterval * weight_sums_[!label] / weight_sums_[label],
                       model::kMaxFeedLimitRows));
  return {.label = label,
          .burst_rows = std::min(burst_rows, model::kMaxFeedLimitRows),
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
        "--shuffle, or lift the limit with `neurocut guards set --max-{0}-run 0`. {6}",
        model::kLabelNames[run.label], end - begin, describe_row(begin), describe_row(end - 1),
        earlier_row_count == 0
            ? ""
            : fmt::format(", like the last {} rows that the cluster learned", earlier_row_count),
        limits[run.label], kDeclarationAdvice);
  }
  return OkStatus();
}

StatusOr<LabelGuards> FetchLabelGuards(BlockingClient& client) {
  return ConvertResponse(client.Get("/v1/guards"), [](const nlohmann::json& guards) {
    const auto read_count = [&guards](const char* key) { return guards.at(key).get<uint64_t>(); };
    return LabelGuards{
        .run_limits = {read_count("max_negative_run"), read_count("max_positive_run")},
        .run = {guards.at("run_label") == 1, read_count("run_rows")},
        .feed_limit = {guards.at("feed_label") == 1, read_count("feed_burst_rows"),
                       read_count("feed_interval_rows")},
        .feed_available_rows = read_count("feed_available_rows"),
        // A gateway without cluster version 5 does not have these keys.
        .feed_max_common_run = guards.value("feed_max_common_run", uint64_t{0}),
        .feed_max_weight = guards.value("feed_max_weight", 0.0)};
  });
}

LabelGuards MakeLabelGuards(const model::GuardSettings& settings) {
  const model::FeedLimit& limit = settings.feed_limit;
  const model::FeedBalance& balance = settings.initial_feed_balance;
  return {
      .run_limits = settings.run_limits,
      .run = settings.initial_run,
      .feed_limit = limit,
      .feed_available_rows = static_cast<uint64_t>(balance.CountAvailableRows(limit)),
      .feed_max_common_run = balance.ComputeMaxCommonRun(limit, settings.run_limits[!limit.label]),
      .feed_max_weight = balance.GetKnownMaxWeight()};
}

Status CheckFileLabels(const LabelGuards& guards, const FileLabels& rows,
                       RowDescriber describe_row) {
  RETURN_IF_ERROR(CheckLabelRuns(guards.run_limits, guards.run, rows.labels, describe_row));
  if (guards.feed_limit.burst_rows == 0 || rows.labels.empty()) return OkStatus();
  RETURN_IF_ERROR(CheckRareLabelShare(guards, rows, describe_row));
  RETURN_IF_ERROR(CheckRareLabelStretches(guards, rows, describe_row));
  return CheckLastCommonRun(guards, rows.labels, describe_row);
}

}  // namespace neurocut::tools
