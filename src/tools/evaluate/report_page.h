#pragma once

#include <string>

#include "tools/evaluate/evaluation.h"

namespace neurocut::tools {

// Returns an HTML page with plots and tables. It has no script and refers to no other resource.
std::string FormatReportPage(const EvaluationOptions& options, const Evaluation& evaluation);

}  // namespace neurocut::tools
