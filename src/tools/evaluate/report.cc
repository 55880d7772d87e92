#include "tools/evaluate/report.h"

#include <algorithm>
#include <cmath>
#include <nlohmann/json.hpp>

#include "api/http/json_text.h"

namespace neurocut::tools {
namespace {

using Json = nlohmann::ordered_json;

std::string FormatNumber(std::optional<double> value) {
  if (!value) return "-";
  return *value > 0 && *value < 1e-4 ? fmt::format("{:.1e}", *value)
                                     : fmt::format("{:.5f}", *value);
}

std::string FormatRoundedDuration(double seconds) {
  if (seconds < 120) return fmt::format("{:.0f} seconds", seconds);
  if (seconds < 2 * 3600) return fmt::format("{:.0f} minutes", seconds / 60);
  if (seconds < 2 * 86'400) return fmt::format("{:.0f} hours", seconds / 3600);
  return fmt::format("{:.0f} days", seconds / 86'400);
}

double GetMeanStepWaitSeconds(const BacktestResult& backtest) {
  return backtest.step_wait_seconds_sum /
         static_cast<double>(std::max<uint64_t>(backtest.learned_row_count, 1));
}

std::vector<std::string> ListSummaryLines(const EvaluationOptions& options,
                                          const Evaluation& evaluation) {
  std::vector<std::string> lines = {
      fmt::format("{} rows, {} positive, from {} to {} UTC. Labels arrive after {}.",
                  evaluation.times.size(), std::ranges::count(evaluation.labels, true),
                  FormatEventTime(evaluation.times.front()),
                  FormatEventTime(evaluation.times.back()),
                  FormatDurationSeconds(options.backtest.label_delay_seconds)),
      fmt::format("The warm-up ends at {}. Recall and threshold are at a false-positive rate of "
                  "at most {:g}%.",
                  FormatEventTime(evaluation.after_warmup.start_time),
                  100 * options.false_positive_rate)};
  if (!options.table.weight_column.empty()) {
    lines.push_back(fmt::format("The measures are weighted by {}. The row counts are not.",
                                api::QuoteExcerpt(options.table.weight_column)));
  }
  for (size_t index = 0; index < evaluation.models.size(); ++index) {
    const BacktestResult& backtest = evaluation.models[index].backtest;
    lines.push_back(
        fmt::format("Model {} is {}. ", index + 1, evaluation.models[index].name) +
        (backtest.step_count == 0
             ? "Warning: it learned nothing, because no step's labels arrive before the last row."
             : fmt::format("It learned {} rows in steps of up to {}, which add {} to the delay on "
                           "average.",
                           backtest.learned_row_count, backtest.max_step_rows,
                           FormatRoundedDuration(GetMeanStepWaitSeconds(backtest)))));
    if (backtest.step_count > 0 &&
        backtest.initial_version_row_count > evaluation.after_warmup.begin) {
      lines.back() +=
          fmt::format(" Warning: its first labels arrive only at {}; pass a longer --warmup.",
                      FormatEventTime(evaluation.times[backtest.initial_version_row_count]));
    }
  }
  if (evaluation.unscored_row_count > 0) {
    lines.push_back(fmt::format(
        "Warning: {} rows lack one of a model's guards.required_fields, so a cluster would not "
        "score them. They are learned, but are in no model's measures.",
        evaluation.unscored_row_count));
  }
  return lines;
}

ReportTable CreateMeasureTable(std::string title, std::string first_column) {
  ReportTable table{std::move(title), {{std::move(first_column), "Model", "Rows", "Positive"}}};
  for (const MeasureName& name : kMeasureNames) table.rows.front().emplace_back(name.title);
  return table;
}

void AddMeasureRow(std::string first_cell, size_t model_index, const Measures& measures,
                   ReportTable& table) {
  const ScoreSums sums = measures.totals.SumBins();
  table.rows.push_back({std::move(first_cell), std::to_string(model_index + 1),
                        std::to_string(sums.row_count), std::to_string(sums.positive_count)});
  for (const MeasureName& name : kMeasureNames) {
    table.rows.back().push_back(FormatNumber(measures.*name.member));
  }
}

ReportTable MakeCalibrationTable(const Evaluation& evaluation) {
  ReportTable table{"Calibration after the warm-up",
                    {{"Scores", "Model", "Rows", "Positive", "Mean score", "Positive rate"}}};
  for (size_t index = 0; index < evaluation.models.size(); ++index) {
    for (size_t bin = 0; bin < kScoreBounds.size(); ++bin) {
      const ScoreSums& sums = evaluation.models[index].after_warmup.totals.bins[bin];
      if (sums.weight == 0) continue;
      table.rows.push_back(
          {fmt::format("{} to {}", bin == 0 ? 0 : kScoreBounds[bin - 1], kScoreBounds[bin]),
           std::to_string(index + 1), std::to_string(sums.row_count),
           std::to_string(sums.positive_count), FormatNumber(sums.GetMeanScore()),
           FormatNumber(sums.GetPositiveRate())});
    }
  }
  return table;
}

void AppendTable(const ReportTable& table, std::string& text) {
  std::vector<size_t> widths(table.rows.front().size());
  for (const std::vector<std::string>& row : table.rows) {
    for (size_t index = 0; index < row.size(); ++index) {
      widths[index] = std::max(widths[index], row[index].size());
    }
  }
  text += fmt::format("\n{}\n", table.title);
  for (const std::vector<std::string>& row : table.rows) {
    text += fmt::format("{:<{}}", row.front(), widths.front());
    for (size_t index = 1; index < row.size(); ++index) {
      text += fmt::format("  {:>{}}", row[index], widths[index]);
    }
    text += '\n';
  }
}

std::string FormatUtcTime(int64_t time) { return FormatEventTime(time) + "Z"; }

Json ConvertMeasures(int64_t start_time, const Measures& measures) {
  const ScoreSums sums = measures.totals.SumBins();
  Json json = {{"start_time", FormatUtcTime(start_time)},
               {"rows", sums.row_count},
               {"positive_rows", sums.positive_count}};
  for (const MeasureName& name : kMeasureNames) {
    const std::optional<double> value = measures.*name.member;
    json[std::string(name.key)] = value ? Json(*value) : Json();
  }
  Json& bins = json["calibration"] = Json::array();
  for (size_t index = 0; index < kScoreBounds.size(); ++index) {
    const ScoreSums& bin = measures.totals.bins[index];
    if (bin.weight == 0) continue;
    bins.push_back({{"max_score", kScoreBounds[index]},
                    {"rows", bin.row_count},
                    {"mean_score", bin.GetMeanScore()},
                    {"positive_rate", bin.GetPositiveRate()}});
  }
  return json;
}

}  // namespace

std::string FormatPeriodTime(const Evaluation& evaluation, int64_t time) {
  const std::string text = FormatEventTime(time);
  return evaluation.period_seconds % 86'400 == 0 ? text.substr(0, text.find('T')) : text;
}

Report MakeReport(const EvaluationOptions& options, const Evaluation& evaluation) {
  Report report{
      .summary_lines = ListSummaryLines(options, evaluation),
      .totals = CreateMeasureTable("Totals", ""),
      .calibration = MakeCalibrationTable(evaluation),
      .periods = CreateMeasureTable(
          "Periods of " + FormatDurationSeconds(evaluation.period_seconds), "Start (UTC)")};
  const std::vector<ModelEvaluation>& models = evaluation.models;
  for (size_t index = 0; index < models.size(); ++index) {
    AddMeasureRow("After the warm-up", index, models[index].after_warmup, report.totals);
  }
  for (size_t index = 0; index < models.size(); ++index) {
    AddMeasureRow("All rows", index, models[index].all_rows, report.totals);
  }
  for (size_t period = 0; period < evaluation.periods.size(); ++period) {
    for (size_t index = 0; index < models.size(); ++index) {
      AddMeasureRow(FormatPeriodTime(evaluation, evaluation.periods[period].start_time), index,
                    models[index].periods[period], report.periods);
    }
  }
  return report;
}

std::string FormatReportText(const Report& report) {
  std::string text;
  for (const std::string& line : report.summary_lines) text += line + '\n';
  // The totals come last, so that a terminal still shows them.
  for (const ReportTable* table : {&report.periods, &report.calibration, &report.totals}) {
    AppendTable(*table, text);
  }
  return text;
}

std::string FormatReportJson(const EvaluationOptions& options, const Evaluation& evaluation) {
  Json json = {{"rows", evaluation.times.size()},
               {"unscored_rows", evaluation.unscored_row_count},
               {"label_delay_seconds", options.backtest.label_delay_seconds},
               {"false_positive_rate", options.false_positive_rate},
               {"period_seconds", evaluation.period_seconds}};
  for (const ModelEvaluation& model : evaluation.models) {
    Json periods = Json::array();
    for (size_t index = 0; index < model.periods.size(); ++index) {
      periods.push_back(
          ConvertMeasures(evaluation.periods[index].start_time, model.periods[index]));
    }
    json["models"].push_back(
        {{"model", model.name},
         {"learned_rows", model.backtest.learned_row_count},
         {"steps", model.backtest.step_count},
         {"max_step_rows", model.backtest.max_step_rows},
         {"mean_step_wait_seconds", GetMeanStepWaitSeconds(model.backtest)},
         {"after_warmup", ConvertMeasures(evaluation.after_warmup.start_time, model.after_warmup)},
         {"all_rows", ConvertMeasures(evaluation.times.front(), model.all_rows)},
         {"periods", std::move(periods)}});
  }
  return json.dump(2, ' ', false, Json::error_handler_t::replace) + '\n';
}

std::string FormatScores(const Evaluation& evaluation) {
  std::string text = "line,label";
  for (size_t index = 0; index < evaluation.models.size(); ++index) {
    text += fmt::format(",score_{}", index + 1);
  }
  for (size_t row = 0; row < evaluation.times.size(); ++row) {
    fmt::format_to(std::back_inserter(text), "\n{},{}", evaluation.line_numbers[row],
                   evaluation.labels[row] ? 1 : 0);
    for (const ModelEvaluation& model : evaluation.models) {
      text += ',';
      if (const float score = model.backtest.scores[row]; !std::isnan(score)) {
        api::AppendFloat(score, text);
      }
    }
  }
  text += '\n';
  return text;
}

}  // namespace neurocut::tools
