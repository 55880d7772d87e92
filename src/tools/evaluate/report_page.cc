#include "tools/evaluate/report_page.h"

#include <fmt/format.h>

#include <algorithm>

#include "tools/evaluate/report.h"
#include "tools/evaluate/svg_plot.h"

namespace neurocut::tools {
namespace {

constexpr size_t kColorCount = 6;
constexpr double kMinPlottedRate = 1e-4;
// With more periods, markers would hide the lines.
constexpr size_t kMaxMarkedPeriodCount = 200;

constexpr std::string_view kPageHead = R"(<!doctype html>
<html lang="en">
<meta charset="utf-8">
<meta http-equiv="Content-Security-Policy" content="default-src 'none'; style-src 'unsafe-inline'">
<meta name="viewport" content="width=device-width, initial-scale=1">
<style>
:root { color-scheme: light dark; font: 15px/1.4 system-ui, sans-serif; }
body { max-width: 1320px; margin: 0 auto; padding: 16px; overflow-wrap: anywhere; }
h1 { font-size: 22px; }
h2 { margin: 24px 0 8px; font-size: 17px; }
p { margin: 4px 0; }
.table { overflow-x: auto; }
table { border-collapse: collapse; font-variant-numeric: tabular-nums; overflow-wrap: normal; }
td { white-space: nowrap; }
th, td { padding: 3px 10px; border-bottom: 1px solid #8884; text-align: right; }
th:first-child, td:first-child { padding-left: 0; text-align: left; }
.plots { display: grid; gap: 12px; grid-template-columns: repeat(auto-fill, minmax(min(380px, 100%), 1fr)); }
.legend span { margin-right: 20px; font-weight: 600; }
figure { margin: 0; }
figcaption { font-weight: 600; }
svg text { fill: currentColor; font-size: 11px; text-anchor: middle; opacity: 0.75; }
svg text.end { text-anchor: end; }
svg rect { fill: #8882; }
svg path { fill: none; stroke: currentColor; stroke-width: 1.5; }
svg path.grid { stroke: #8884; stroke-width: 1; }
svg circle { fill: currentColor; }
.actual { color: #808080; stroke-dasharray: 4 3; }
.model-0 { color: #2f74e0; } .model-1 { color: #d9690c; } .model-2 { color: #1c9a5c; }
.model-3 { color: #a258e0; } .model-4 { color: #d9405a; } .model-5 { color: #1799a8; }
</style>
)";

std::string GetModelClass(size_t model_index) {
  return fmt::format("model-{}", model_index % kColorCount);
}

const MeasureName& FindMeasure(std::string_view key) {
  return *std::ranges::find(kMeasureNames, key, &MeasureName::key);
}

PlotAxis CreateTimeAxis(const Evaluation& evaluation) {
  const int64_t period = evaluation.period_seconds;
  const int64_t first = evaluation.periods.front().start_time;
  const int64_t last = std::max(first + period, evaluation.periods.back().start_time);
  PlotAxis axis{"Start of the period (UTC)", static_cast<double>(first), static_cast<double>(last)};
  const int64_t interval = ((last - first) / period / 4 + 1) * period;
  for (int64_t time = first; time <= last; time += interval) {
    std::string label = FormatPeriodTime(evaluation, time);
    if (label.find('T') != std::string::npos) {
      label = period % 60 == 0 ? label.substr(5, 5) + " " + label.substr(11, 5) : label.substr(11);
    }
    axis.ticks.emplace_back(time, std::move(label));
  }
  return axis;
}

PlotSeries MakePeriodSeries(const Evaluation& evaluation, size_t model_index,
                            const MeasureName& name) {
  PlotSeries series{GetModelClass(model_index)};
  for (size_t index = 0; index < evaluation.periods.size(); ++index) {
    const int64_t time = evaluation.periods[index].start_time;
    PlotPoint point{static_cast<double>(time),
                    evaluation.models[model_index].periods[index].*name.member};
    if (point.y && evaluation.periods.size() <= kMaxMarkedPeriodCount) {
      point.tooltip = fmt::format("{}: {:.4g}", FormatPeriodTime(evaluation, time), *point.y);
    }
    series.points.push_back(std::move(point));
  }
  return series;
}

// An untrained model's loss and scores are many times the later ones, so `is_logarithmic` keeps
// both visible.
Plot MakePeriodPlot(const Evaluation& evaluation, std::string_view key, bool is_logarithmic) {
  const MeasureName& name = FindMeasure(key);
  Plot plot{.title = std::string(name.title),
            .x = CreateTimeAxis(evaluation),
            .shaded_end = static_cast<double>(evaluation.after_warmup.start_time)};
  if (key == "mean_score") {
    plot.title += ", and the positive rate (dashed)";
    plot.series.push_back(MakePeriodSeries(evaluation, 0, FindMeasure("positive_rate")));
    plot.series.back().css_class = "actual";
  }
  for (size_t index = 0; index < evaluation.models.size(); ++index) {
    plot.series.push_back(MakePeriodSeries(evaluation, index, name));
  }
  std::vector<double> values;
  for (const PlotSeries& series : plot.series) {
    for (const PlotPoint& point : series.points) {
      if (point.y && (*point.y > 0 || !is_logarithmic)) values.push_back(*point.y);
    }
  }
  if (values.empty()) values = {0.1, 1};
  const auto [min, max] = std::ranges::minmax(values);
  plot.y = is_logarithmic ? PlotAxis::CreateLogarithmic("", std::max(min, 1e-7), max)
                          : PlotAxis::CreateLinear("", min, max);
  return plot;
}

std::string RenderCurves(const Evaluation& evaluation, double false_positive_rate) {
  Plot roc{"ROC curve",
           PlotAxis::CreateLogarithmic("False-positive rate",
                                       std::clamp(false_positive_rate, 1e-7, kMinPlottedRate), 1),
           PlotAxis::CreateLinear("Recall", 0, 1)};
  Plot precision{"Precision and recall", PlotAxis::CreateLinear("Recall", 0, 1),
                 PlotAxis::CreateLinear("Precision", 0, 1)};
  Plot calibration{"Calibration", PlotAxis::CreateLogarithmic("Mean score", kMinPlottedRate, 1),
                   PlotAxis::CreateLogarithmic("Positive rate", kMinPlottedRate, 1)};
  roc.series.push_back({"actual", {{false_positive_rate, 0}, {false_positive_rate, 1}}});
  calibration.series.push_back({"actual", {{0, 0}, {1, 1}}});
  for (size_t index = 0; index < evaluation.models.size(); ++index) {
    const ModelEvaluation& model = evaluation.models[index];
    for (Plot* plot : {&roc, &precision, &calibration}) {
      plot->series.push_back({GetModelClass(index)});
    }
    for (const OperatingPoint& point : model.curve) {
      roc.series.back().points.push_back({point.false_positive_rate, point.recall});
      precision.series.back().points.push_back({point.recall, point.precision});
    }
    for (const ScoreSums& bin : model.after_warmup.totals.bins) {
      if (bin.weight == 0) continue;
      calibration.series.back().points.push_back(
          {bin.GetMeanScore(), bin.GetPositiveRate(),
           fmt::format("{} rows: mean score {:.4g}, positive rate {:.4g}", bin.row_count,
                       bin.GetMeanScore(), bin.GetPositiveRate())});
    }
  }
  return RenderPlot(roc) + RenderPlot(precision) + RenderPlot(calibration);
}

std::string RenderTable(const ReportTable& table) {
  std::string html =
      fmt::format(R"(<h2>{}</h2><div class="table"><table>)", EscapeHtml(table.title));
  for (const std::vector<std::string>& row : table.rows) {
    const std::string_view tag = &row == table.rows.data() ? "th" : "td";
    html += "\n<tr>";
    for (const std::string& cell : row)
      html += fmt::format("<{0}>{1}</{0}>", tag, EscapeHtml(cell));
    html += "</tr>";
  }
  return html + "</table></div>\n";
}

}  // namespace

std::string FormatReportPage(const EvaluationOptions& options, const Evaluation& evaluation) {
  const Report report = MakeReport(options, evaluation);
  std::string html(kPageHead);
  html += fmt::format("<title>Backtest of {0}</title>\n<h1>Backtest of {0}</h1>\n",
                      EscapeHtml(options.path == "-" ? "standard input" : options.path));
  for (const std::string& line : report.summary_lines) html += "<p>" + EscapeHtml(line) + "</p>\n";
  html += RenderTable(report.totals);
  std::string legend = R"(<p class="legend">)";
  for (size_t index = 0; index < evaluation.models.size(); ++index) {
    legend += fmt::format(R"(<span class="{}">&#9679; {}: {}</span> )", GetModelClass(index),
                          index + 1, EscapeHtml(evaluation.models[index].name));
  }
  const auto add_section = [&](std::string_view title, const std::string& plots) {
    html += fmt::format("<h2>{}</h2>{}</p><div class=\"plots\">\n{}</div>\n", title, legend, plots);
  };
  add_section("After the warm-up", RenderCurves(evaluation, options.false_positive_rate));
  std::string plots;
  for (const auto& [key, is_logarithmic] : {std::pair("auc", false),
                                            {"average_precision", false},
                                            {"recall", false},
                                            {"log_loss", true},
                                            {"mean_score", true},
                                            {"threshold", true}}) {
    plots += RenderPlot(MakePeriodPlot(evaluation, key, is_logarithmic));
  }
  add_section("Over time, with the warm-up shaded", plots);
  return html + RenderTable(report.calibration) + RenderTable(report.periods) + "</html>\n";
}

}  // namespace neurocut::tools
