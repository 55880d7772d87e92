// Line plots as inline SVG. The page's style sheet gives them their colours.
#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

namespace neurocut::tools {

struct PlotAxis {
  // Covers `min` to `max` with round ticks. A logarithmic axis requires 0 < min.
  static PlotAxis CreateLinear(std::string title, double min, double max);
  static PlotAxis CreateLogarithmic(std::string title, double min, double max);

  std::string title;
  double min = 0;
  double max = 1;  // Above `min`.
  bool is_logarithmic = false;
  std::vector<std::pair<double, std::string>> ticks;
};

struct PlotPoint {
  double x = 0;
  std::optional<double> y;  // If absent, the line has a gap.
  std::string tooltip;      // If not empty, the point has a marker.
};

struct PlotSeries {
  std::string css_class;
  std::vector<PlotPoint> points;
};

struct Plot {
  std::string title;
  PlotAxis x;
  PlotAxis y;
  std::vector<PlotSeries> series;    // A point outside an axis is drawn at its end.
  std::optional<double> shaded_end;  // The area to the left of this x is shaded.
};

// For HTML text and quoted attribute values.
std::string EscapeHtml(std::string_view text);

// Returns a <figure>, with all text escaped.
std::string RenderPlot(const Plot& plot);

}  // namespace neurocut::tools
