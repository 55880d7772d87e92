// The comparison of the model's log loss with that of logistic regression, for each run.
#pragma once

#include <map>
#include <span>

#include "base/ids.h"
#include "tools/verify/report.h"
#include "tools/verify/requests.h"

namespace neurocut::tools {

// By the version that the step yields. Empty steps are absent.
using StepLosses = std::map<Version, LossSums>;

// Fills in report.runs and the check learning. The histories with one seed form a run. Runs under
// 5 minutes are reported, but are checked only if `checks_short_runs`.
void CheckLearning(std::span<const NamedHistory> histories, const StepLosses& step_losses,
                   bool checks_short_runs, VerificationReport& report);

}  // namespace neurocut::tools
