#include "tools/verify/learning.h"

#include <algorithm>
#include <ranges>
#include <set>

namespace neurocut::tools {
namespace {

// Over a shorter run, the model need not have overtaken logistic regression.
constexpr uint32_t kLearningCheckSeconds = 300;

struct Run {
  std::string history_name;  // Of its first process.
  bool is_long = false;
  std::set<Version> steps;  // Those with a batch of this run.
};

// An interrupted run is shorter than its settings say.
bool IsLongRun(const NamedHistory& source) {
  const history::History& history = source.content;
  if (!history.was_interrupted()) {
    return history.settings().duration_seconds() >= kLearningCheckSeconds;
  }
  return std::ranges::any_of(history.batches(), [&](const history::TrainingBatch& batch) {
    return (batch.scheduled_time_us() - history.start_time_us()) / 1'000'000 >=
           kLearningCheckSeconds;
  });
}

std::map<uint64_t, Run> GroupBySeed(std::span<const NamedHistory> histories,
                                    const StepLosses& step_losses) {
  std::map<uint64_t, Run> runs;
  for (const NamedHistory& source : histories) {
    Run& run = runs.try_emplace(source.content.settings().seed(), Run{source.name}).first->second;
    run.is_long |= IsLongRun(source);
    for (const history::TrainingBatch& batch : source.content.batches()) {
      const history::TrainingAttempt* acknowledgement = FindAcknowledgement({&source, &batch});
      if (acknowledgement == nullptr) continue;
      const Version step(acknowledgement->applied_version());
      if (step_losses.contains(step)) run.steps.insert(step);
    }
  }
  return runs;
}

LossSums SumLastQuarter(const std::set<Version>& steps, const StepLosses& step_losses) {
  uint64_t row_count = 0;
  for (const Version step : steps) row_count += step_losses.at(step).row_count;
  LossSums sums;
  for (const Version step : std::views::reverse(steps)) {
    if (4 * sums.row_count >= row_count) break;
    sums.Add(step_losses.at(step));
  }
  return sums;
}

}  // namespace

void CheckLearning(std::span<const NamedHistory> histories, const StepLosses& step_losses,
                   bool checks_short_runs, VerificationReport& report) {
  for (const auto& [seed, run] : GroupBySeed(histories, step_losses)) {
    if (run.steps.empty()) continue;
    const RunLoss loss{run.history_name, *run.steps.begin(), *run.steps.rbegin(),
                       SumLastQuarter(run.steps, step_losses)};
    report.runs.push_back(loss);
    if (!run.is_long && !checks_short_runs) continue;
    report.learning.Expect(loss.last_quarter.model < loss.last_quarter.baseline,
                           [&] { return FormatRunLoss(loss); });
  }
  std::ranges::sort(report.runs, {}, &RunLoss::first_step);
  if (checks_short_runs && report.runs.empty()) {
    report.learning.Expect(false, [] { return std::string("no training batch was acknowledged"); });
  }
}

}  // namespace neurocut::tools
