// `neurocut evaluate`: backtests of several models on one file, and their measures.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "base/status.h"
#include "tools/evaluate/backtest.h"
#include "tools/quality/measures.h"

namespace neurocut::tools {

struct EvaluationOptions {
  std::string path;
  std::vector<std::string> model_paths;  // Not empty.
  TableOptions table;
  std::string time_column;
  bool merges_spellings = false;
  BacktestOptions backtest;
  double false_positive_rate = kDefaultFalsePositiveRate;
  std::optional<int64_t> warmup_seconds;  // By default until the time of the middle row.
  std::optional<int64_t> period_seconds;  // By default it follows from the file's time span.
  NoteHandler on_note;                    // Must be thread-safe.
};

// The rows with the indices from `begin` to before `end`.
struct TimeRange {
  uint64_t begin = 0;
  uint64_t end = 0;
  int64_t start_time = 0;
};

struct ModelEvaluation {
  std::string name;
  BacktestResult backtest;
  Measures all_rows;
  Measures after_warmup;
  std::vector<OperatingPoint> curve;  // A sample of those after the warm-up. It may be empty.
  std::vector<Measures> periods;      // One for each of Evaluation::periods.
};

// All models are measured on the same rows: those that each of them has scored.
struct Evaluation {
  // By row index. Not empty.
  std::vector<int64_t> times;
  std::vector<uint64_t> line_numbers;
  std::vector<bool> labels;
  std::vector<float> weights;

  uint64_t unscored_row_count = 0;
  TimeRange after_warmup;
  int64_t period_seconds = 0;
  std::vector<TimeRange> periods;  // Those that have rows.
  std::vector<ModelEvaluation> models;
};

// Reads the file once for each model, and validates all of them before the first backtest.
StatusOr<Evaluation> EvaluateModels(const EvaluationOptions& options);

}  // namespace neurocut::tools
