// Builds Prometheus series from values that are counted elsewhere.
#pragma once

#include <fmt/format.h>
#include <prometheus/metric_family.h>

#include <string>
#include <string_view>
#include <vector>

namespace neurocut::api {

using Families = std::vector<prometheus::MetricFamily>;
using Labels = std::vector<prometheus::ClientMetric::Label>;

// A name that ends in "_total" is a counter. The result is valid until `families` grows again.
inline prometheus::MetricFamily& AddFamily(std::string_view name, std::string help,
                                           Families& families) {
  return families.emplace_back(prometheus::MetricFamily{
      fmt::format("neurocut_{}", name), std::move(help),
      name.ends_with("_total") ? prometheus::MetricType::Counter : prometheus::MetricType::Gauge});
}

inline void AddSeries(prometheus::MetricFamily& family, double value, Labels labels = {}) {
  prometheus::ClientMetric& metric = family.metric.emplace_back();
  metric.label = std::move(labels);
  metric.counter.value = metric.gauge.value = value;
}

inline void AddValue(std::string_view name, std::string help, double value, Families& families) {
  AddSeries(AddFamily(name, std::move(help), families), value);
}

}  // namespace neurocut::api
