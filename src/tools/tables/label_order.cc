#include "tools/tables/label_order.h"

#include <cmath>

namespace neurocut::tools {
namespace {

constexpr double kMaxRunProbability = 1e-9;
// A shorter run is a burst, such as the payments of one stolen card.
constexpr uint64_t kMinRunRowCount = 20;
// A run of the rarer label that fills a default batch matters in a file of any size.
constexpr uint64_t kMinRareRunRowCount = 100;
constexpr double kMinRunShare = 0.25;  // Of the rows with the run's label.
constexpr double kMaxShareRatio = 2;

}  // namespace

void LabelOrderChecker::AddRow(bool label, uint64_t line_number) {
  if (current_run_.row_count == 0 || current_run_.label != label) {
    if (current_run_.row_count >= kMinRunRowCount) {
      recent_runs_.push_back({current_run_, profile_.position()});
    }
    current_run_ = {.label = label, .first_line_number = line_number};
  }
  ++current_run_.row_count;
  current_run_.last_line_number = line_number;
  ++row_counts_[label];
  if (current_run_.row_count > longest_runs_[label].row_count) longest_runs_[label] = current_run_;
  profile_.AddRow(label);
  while (!recent_runs_.empty() && IsRecovered(recent_runs_.front())) recent_runs_.pop_front();
}

bool LabelOrderChecker::IsRecovered(const EndedRun& ended) const {
  return IsRunRecovered(ended.run.row_count, ended.end, profile_.position());
}

bool LabelOrderChecker::IsGroup(const Run& run, std::array<uint64_t, 2> row_counts) {
  const auto row_count = static_cast<double>(row_counts[0] + row_counts[1]);
  const double label_share = row_counts[run.label] / row_count;
  const bool is_long = run.row_count >= kMinRunShare * row_counts[run.label] ||
                       (label_share <= 0.5 && run.row_count >= kMinRareRunRowCount);
  // The product bounds the probability of such a run in a random order.
  return run.row_count >= kMinRunRowCount && is_long &&
         row_count * std::pow(label_share, run.row_count) <= kMaxRunProbability;
}

Status LabelOrderChecker::CheckShuffle(std::array<uint64_t, 2> file_row_counts) const {
  const auto get_share = [](std::array<uint64_t, 2> counts, bool label) {
    return static_cast<double>(counts[label]) / (counts[0] + counts[1]);
  };
  for (const bool label : {true, false}) {
    const Run& run = longest_runs_[label];
    if (!IsGroup(run, file_row_counts) ||
        get_share(row_counts_, label) <= kMaxShareRatio * get_share(file_row_counts, label)) {
      continue;
    }
    return MakeError(
        StatusCode::kInvalidArgument,
        "the appended rows are grouped by label, which would bias every score: lines "
        "{} to {} are all {}, and --shuffle mixes them only with the {} appended rows of "
        "the other label; append more of those first, or pass --keep-order if the events "
        "happened in this order",
        run.first_line_number, run.last_line_number, label ? "positive" : "negative",
        row_counts_[!label]);
  }
  return OkStatus();
}

std::optional<LabelOrderChecker::Run> LabelOrderChecker::FindGroup() const {
  for (const bool label : {true, false}) {
    const Run& longest_run = longest_runs_[label];
    if (!IsGroup(longest_run, row_counts_)) continue;
    if (row_counts_[label] > row_counts_[!label] ||
        longest_run.row_count > profile_.DeriveLimits()[label]) {
      return longest_run;
    }
    for (const EndedRun& recent : recent_runs_) {
      if (recent.run.label != label || IsRecovered(recent)) continue;
      if (IsGroup(recent.run, row_counts_)) return recent.run;
    }
    if (current_run_.label == label && IsGroup(current_run_, row_counts_)) return current_run_;
  }
  return std::nullopt;
}

Status LabelOrderChecker::CheckOrder(std::string_view advice) const {
  const std::optional<Run> run = FindGroup();
  if (!run) return OkStatus();
  return MakeError(StatusCode::kInvalidArgument,
                   "the file is grouped by label, which would bias every score: lines {} to {} "
                   "hold {} of the {} {} rows, and no other; {}",
                   run->first_line_number, run->last_line_number, run->row_count,
                   row_counts_[run->label], run->label ? "positive" : "negative", advice);
}

}  // namespace neurocut::tools
