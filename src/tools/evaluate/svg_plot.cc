#include "tools/evaluate/svg_plot.h"

#include <absl/strings/str_replace.h>
#include <fmt/format.h>

#include <algorithm>
#include <cmath>

namespace neurocut::tools {
namespace {

constexpr double kWidth = 420;
constexpr double kHeight = 260;
// The edges of the data area.
constexpr double kLeft = 58;
constexpr double kRight = kWidth - 30;
constexpr double kTop = 10;
constexpr double kBottom = kHeight - 40;

// Returns the position of `value` on the axis, from 0 to 1.
double Normalize(const PlotAxis& axis, double value) {
  value = std::clamp(value, axis.min, axis.max);
  return axis.is_logarithmic ? std::log(value / axis.min) / std::log(axis.max / axis.min)
                             : (value - axis.min) / (axis.max - axis.min);
}

double ProjectX(const Plot& plot, double x) {
  return std::lerp(kLeft, kRight, Normalize(plot.x, x));
}
double ProjectY(const Plot& plot, double y) {
  return std::lerp(kBottom, kTop, Normalize(plot.y, y));
}

void AppendAxes(const Plot& plot, std::string& svg) {
  for (const auto& [value, label] : plot.x.ticks) {
    svg += fmt::format(
        R"(<path class="grid" d="M{0:.1f} {1}V{2}"/><text x="{0:.1f}" y="{3}">{4}</text>)",
        ProjectX(plot, value), kTop, kBottom, kBottom + 16, EscapeHtml(label));
  }
  for (const auto& [value, label] : plot.y.ticks) {
    svg += fmt::format(R"(<path class="grid" d="M{1} {0:.1f}H{2}"/>)"
                       R"(<text class="end" x="{3}" y="{0:.1f}" dy="4">{4}</text>)",
                       ProjectY(plot, value), kLeft, kRight, kLeft - 6, EscapeHtml(label));
  }
  svg += fmt::format(R"(<text x="{}" y="{}">{}</text>)", (kLeft + kRight) / 2, kHeight - 6,
                     EscapeHtml(plot.x.title));
  svg += fmt::format(R"svg(<text transform="translate(11 {}) rotate(-90)">{}</text>)svg",
                     (kTop + kBottom) / 2, EscapeHtml(plot.y.title));
}

void AppendSeries(const Plot& plot, const PlotSeries& series, std::string& svg) {
  std::string path;
  std::string markers;
  bool is_connected = false;
  for (const PlotPoint& point : series.points) {
    if (point.y) {
      const double x = ProjectX(plot, point.x);
      const double y = ProjectY(plot, *point.y);
      path += fmt::format("{}{:.1f} {:.1f}", is_connected ? 'L' : 'M', x, y);
      if (!point.tooltip.empty()) {
        markers +=
            fmt::format(R"(<circle cx="{:.1f}" cy="{:.1f}" r="2.3"><title>{}</title></circle>)", x,
                        y, EscapeHtml(point.tooltip));
      }
    }
    is_connected = point.y.has_value();
  }
  svg += fmt::format("\n<g class=\"{}\"><path d=\"{}\"/>{}</g>", EscapeHtml(series.css_class), path,
                     markers);
}

}  // namespace

PlotAxis PlotAxis::CreateLinear(std::string title, double min, double max) {
  constexpr double kMaxIntervalCount = 5;
  const double span = max > min ? max - min : 1;
  double interval = std::pow(10, std::floor(std::log10(span / kMaxIntervalCount)));
  for (const double factor : {2.0, 2.5, 2.0}) {
    if (span > kMaxIntervalCount * interval) interval *= factor;
  }
  const int64_t first = std::llround(std::floor(min / interval + 1e-9));
  const int64_t last = std::max<int64_t>(first + 1, std::llround(std::ceil(max / interval - 1e-9)));
  PlotAxis axis{std::move(title), static_cast<double>(first) * interval,
                static_cast<double>(last) * interval};
  for (int64_t index = first; index <= last; ++index) {
    const double value = static_cast<double>(index) * interval;
    axis.ticks.emplace_back(value, fmt::format("{:g}", value));
  }
  return axis;
}

PlotAxis PlotAxis::CreateLogarithmic(std::string title, double min, double max) {
  const auto first = static_cast<int>(std::floor(std::log10(min) + 1e-9));
  const int last = std::max(first + 1, static_cast<int>(std::ceil(std::log10(max) - 1e-9)));
  PlotAxis axis{std::move(title), std::pow(10, first), std::pow(10, last), true};
  for (int exponent = first; exponent <= last; ++exponent) {
    axis.ticks.emplace_back(std::pow(10, exponent), fmt::format("{:g}", std::pow(10, exponent)));
  }
  return axis;
}

std::string EscapeHtml(std::string_view text) {
  return absl::StrReplaceAll(
      {text.data(), text.size()},
      {{"&", "&amp;"}, {"<", "&lt;"}, {">", "&gt;"}, {"\"", "&quot;"}, {"'", "&#39;"}});
}

std::string RenderPlot(const Plot& plot) {
  std::string svg = fmt::format(
      R"(<figure><figcaption>{0}</figcaption><svg viewBox="0 0 {1} {2}" aria-label="{0}">)",
      EscapeHtml(plot.title), kWidth, kHeight);
  if (plot.shaded_end) {
    svg += fmt::format(R"(<rect x="{}" y="{}" width="{:.1f}" height="{}"/>)", kLeft, kTop,
                       ProjectX(plot, *plot.shaded_end) - kLeft, kBottom - kTop);
  }
  AppendAxes(plot, svg);
  for (const PlotSeries& series : plot.series) AppendSeries(plot, series, svg);
  return svg + "</svg></figure>\n";
}

}  // namespace neurocut::tools
