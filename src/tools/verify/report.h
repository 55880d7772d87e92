// The result of verifying histories; docs/benchmark.md describes each check.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "base/ids.h"

namespace neurocut::tools {

struct Check {
  // Counts one case. `describe_failure` returns a std::string, and runs for the first failure only.
  void Expect(bool condition, const auto& describe_failure) {
    ++case_count;
    if (!condition && failure_count++ == 0) first_failure = describe_failure();
  }

  std::string_view name;
  std::string_view unit;  // What case_count counts, in the plural.
  uint64_t case_count = 0;
  uint64_t failure_count = 0;
  std::string first_failure;
};

// Sums over the rows that the reference replayed.
struct ReplayTotals {
  uint64_t scored_row_count = 0;
  uint64_t skipped_score_row_count = 0;  // Not replayed, because they are outside the sample.
  uint64_t step_count = 0;               // Without empty steps.
  uint64_t trained_row_count = 0;
  uint64_t training_visit_count = 0;
  uint64_t gradient_connection_count = 0;
};

// Sums of the log loss before learning.
struct LossSums {
  void Add(const LossSums& other) {
    row_count += other.row_count;
    model += other.model;
    baseline += other.baseline;
  }

  uint64_t row_count = 0;
  double model = 0;
  double baseline = 0;  // Logistic regression.
};

struct RunLoss {
  std::string history_name;  // Of one of the run's processes.
  Version first_step;
  Version last_step;
  LossSums last_quarter;  // Over the steps that hold the last quarter of the run's rows.
};

std::string FormatRunLoss(const RunLoss& run);

struct VerificationReport {
  std::vector<const Check*> GetChecks() const;
  bool HasPassed() const;

  Check initial_state{"initial state", "samples"};
  Check resolved_batches{"resolved batches", "batches"};
  Check exactly_once{"exactly once", "batches"};
  Check pauses{"pauses", "batches"};
  Check applied_rows{"applied rows", "samples"};
  Check version_order{"version order", "requests"};
  Check connection_order{"connection order", "histories"};
  Check freshness{"freshness", "score groups"};
  Check scores{"scores", "score groups"};
  Check training_scores{"training scores", "batches"};
  Check digests{"digests", "samples"};
  Check final_digest{"final digest", "samples"};
  Check learning{"learning", "comparisons"};
  ReplayTotals totals;
  std::vector<RunLoss> runs;  // Those that trained, by first_step.
};

// A table of the checks, the replay's figures, and the first failure of each failed check.
std::string FormatReport(const VerificationReport& report);

}  // namespace neurocut::tools
