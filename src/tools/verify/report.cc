#include "tools/verify/report.h"

#include <fmt/core.h>

#include <algorithm>

namespace neurocut::tools {
namespace {

std::string FormatCheck(const Check& check, bool is_sample) {
  if (check.case_count == 0) return fmt::format("{:<18}not checked\n", check.name);
  if (check.failure_count == 0) {
    return fmt::format("{:<18}{:<13}{}: {}\n", check.name, is_sample ? "sample only" : "passed",
                       check.unit, check.case_count);
  }
  return fmt::format("{:<18}{:<13}{}: {} of {}\n", check.name, "FAILED", check.unit,
                     check.failure_count, check.case_count);
}

std::string FormatTotals(const ReplayTotals& totals) {
  std::string text =
      fmt::format("Replayed {} scored rows, and {} training rows in {} steps.\n",
                  totals.scored_row_count, totals.trained_row_count, totals.step_count);
  if (totals.skipped_score_row_count > 0) {
    text += fmt::format("The scores are a SAMPLE: {} of {} scored rows were not checked.\n",
                        totals.skipped_score_row_count,
                        totals.skipped_score_row_count + totals.scored_row_count);
  }
  if (totals.trained_row_count == 0) return text;
  const auto row_count = static_cast<double>(totals.trained_row_count);
  text += fmt::format(
      "The mean training row visited {:.0f} connections, of which {:.0f} carried a gradient.\n",
      totals.training_visit_count / row_count, totals.gradient_connection_count / row_count);
  return text;
}

}  // namespace

std::string FormatRunLoss(const RunLoss& run) {
  const auto [row_count, model, baseline] = run.last_quarter;
  return fmt::format(
      "Log loss before learning over the last {} rows: {:.5f}; logistic regression: {:.5f} (steps "
      "{} to {}, the run of {}).",
      row_count, model / row_count, baseline / row_count, run.first_step.value(),
      run.last_step.value(), run.history_name);
}

std::vector<const Check*> VerificationReport::GetChecks() const {
  return {&initial_state, &resolved_batches, &exactly_once, &pauses, &applied_rows,
          &version_order, &connection_order, &freshness,    &scores, &training_scores,
          &digests,       &final_digest,     &learning};
}

bool VerificationReport::HasPassed() const {
  return std::ranges::all_of(GetChecks(),
                             [](const Check* check) { return check->failure_count == 0; });
}

std::string FormatReport(const VerificationReport& report) {
  std::string text;
  for (const Check* check : report.GetChecks()) {
    text +=
        FormatCheck(*check, check == &report.scores && report.totals.skipped_score_row_count > 0);
  }
  text += "\n" + FormatTotals(report.totals);
  for (const RunLoss& run : report.runs) text += FormatRunLoss(run) + "\n";
  for (const Check* check : report.GetChecks()) {
    if (check->failure_count == 0) continue;
    text += fmt::format("\nFirst failure of \"{}\": {}\n", check->name, check->first_failure);
  }
  return text;
}

}  // namespace neurocut::tools
