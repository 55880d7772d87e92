// An evaluation as text, JSON and CSV. docs/evaluate.md describes them.
#pragma once

#include <string>
#include <vector>

#include "tools/evaluate/evaluation.h"

namespace neurocut::tools {

struct ReportTable {
  std::string title;
  // The first row is the header. All columns but the first hold numbers.
  std::vector<std::vector<std::string>> rows;
};

// The parts that the text and the page share. All strings are plain text.
struct Report {
  std::vector<std::string> summary_lines;
  ReportTable totals;
  ReportTable calibration;
  ReportTable periods;
};

Report MakeReport(const EvaluationOptions& options, const Evaluation& evaluation);
// Omits the time of day if the periods are whole days.
std::string FormatPeriodTime(const Evaluation& evaluation, int64_t time);

std::string FormatReportText(const Report& report);
std::string FormatReportJson(const EvaluationOptions& options, const Evaluation& evaluation);
// CSV with each row's line, label and scores.
std::string FormatScores(const Evaluation& evaluation);

}  // namespace neurocut::tools
