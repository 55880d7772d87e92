#include "tools/tables/label_run_limits.h"

#include <algorithm>

namespace neurocut::tools {
namespace {

// The limit of the rarer label. That of the other label is the row count in which this many rows
// of the rarer one are expected. journal/guards.md has the measurements.
constexpr double kRareLabelRunLimit = 256;
// Of a limit to the longest run of an ungrouped file.
constexpr uint64_t kLongestRunMargin = 4;
// A file is grouped by a label if this share of that label's rows is in runs beyond its limit.
constexpr double kMinGroupedShare = 0.25;

}  // namespace

void LabelRunProfile::AddRow(bool label) {
  if (label != run_.label && run_.row_count != 0) {
    ++run_counts_by_length_[run_.label][run_.row_count];
  }
  run_.AppendRows(label, 1);
  ++row_counts_[label];
}

model::LabelRunLimits LabelRunProfile::DeriveLimits() const {
  const uint64_t rare_row_count = std::ranges::min(row_counts_);
  if (rare_row_count == 0) return {};
  model::LabelRunLimits limits{};
  for (const bool label : {false, true}) {
    limits[label] = static_cast<uint64_t>(kRareLabelRunLimit * row_counts_[label] / rare_row_count);
    std::map<uint64_t, uint64_t> run_counts = run_counts_by_length_[label];
    if (label == run_.label) ++run_counts[run_.row_count];
    uint64_t grouped_row_count = 0;
    for (const auto& [length, run_count] : run_counts) {
      if (length > limits[label]) grouped_row_count += length * run_count;
    }
    if (grouped_row_count < kMinGroupedShare * row_counts_[label]) {
      limits[label] = std::max(limits[label], kLongestRunMargin * run_counts.rbegin()->first);
    }
  }
  return limits;
}

Status LabelRunChecker::AddRow(bool label, uint64_t line_number) {
  if (label != run_.label) earlier_row_count_ = 0;
  run_.AppendRows(label, 1);
  if (run_.row_count == earlier_row_count_ + 1) first_line_number_ = line_number;
  if (!run_.Exceeds(limits_)) return OkStatus();
  const std::string_view label_name = model::kLabelNames[label];
  return MakeError(
      StatusCode::kInvalidArgument,
      "the rows from line {} to line {} are all {}{}, which exceeds the cluster's limit of {} "
      "consecutive {} rows and would bias every score; put both labels into one file, in time "
      "order or with --shuffle, or lift the limit with `neurocut guards set --max-{}-run 0`",
      first_line_number_, line_number, label_name,
      earlier_row_count_ == 0
          ? ""
          : fmt::format(", as are the last {} rows that the cluster learned", earlier_row_count_),
      limits_[label], label_name, label_name);
}

}  // namespace neurocut::tools
