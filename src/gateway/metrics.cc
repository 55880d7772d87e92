#include "gateway/metrics.h"

#include <prometheus/counter.h>
#include <prometheus/histogram.h>
#include <prometheus/registry.h>
#include <prometheus/text_serializer.h>

#include <algorithm>

#include "http/error_codes.h"

namespace neurocut {
namespace {

void AddStatusSamples(const StatusReply& status, TimePoint now,
                      std::vector<MetricSample>& samples) {
  const auto add_gauge = [&](std::string name, std::string help, auto value) {
    samples.push_back({std::move(name), std::move(help), static_cast<double>(value)});
  };
  const bool is_fresh = status.current && now - status.current->committed_after < kMaxVersionAge;
  add_gauge("neurocut_version_is_fresh", "1 if the newest version may be served.", is_fresh);
  if (const auto& current = status.current) {
    add_gauge("neurocut_version", "The newest committed version.", current->version.value());
    add_gauge("neurocut_applied_rows", "Rows applied up to that version.", status.applied_rows);
    if (current->committed_after > kDistantPast) {
      add_gauge("neurocut_version_age_seconds", "An upper bound on that version's age.",
                ToSeconds(now - current->committed_after));
    }
  }
  if (const auto& report = status.report) {
    add_gauge("neurocut_backlog_rows", "Rows that wait for a step.", report->backlog_rows());
    add_gauge("neurocut_log_loss", "Recent score-before-learn log loss.", report->log_loss());
    add_gauge("neurocut_step_seconds", "Recent mean duration of a step.", report->step_seconds());
    add_gauge("neurocut_checkpoint_version", "The newest complete checkpoint.",
              report->checkpoint_version());
    add_gauge("neurocut_unhealthy_nodes", "Nodes that are down, loading or lagging.",
              std::ranges::count_if(report->nodes(), [](const wire::NodeReport& node) {
                return node.health() != wire::NodeReport::HEALTHY;
              }));
  }
}

prometheus::MetricFamily ConvertSample(const MetricSample& sample) {
  prometheus::ClientMetric metric;
  metric.counter.value = metric.gauge.value = sample.value;
  return {sample.name,
          sample.help,
          sample.is_counter ? prometheus::MetricType::Counter : prometheus::MetricType::Gauge,
          {metric}};
}

}  // namespace

struct GatewayMetrics::State {
  // Cached, because a lookup by labels takes a lock and allocates.
  struct RouteMetrics {
    prometheus::Counter& successes;
    prometheus::Counter& rows;
    prometheus::Histogram& latency;
  };

  prometheus::Family<prometheus::Counter>& AddCounters(const char* name, const char* help) {
    return prometheus::BuildCounter().Name(name).Help(help).Register(registry);
  }

  prometheus::Registry registry;
  prometheus::Family<prometheus::Counter>& responses =
      AddCounters("neurocut_http_responses_total", "Responses by route and error code.");
  prometheus::Counter& rescores =
      AddCounters("neurocut_http_rescores_total", "Requests scored again at a newer version.")
          .Add({});
  std::vector<RouteMetrics> routes;  // Indexed by Operation.
};

GatewayMetrics::GatewayMetrics() : state_(std::make_unique<State>()) {
  auto& rows = state_->AddCounters("neurocut_http_rows_total", "Rows of successful requests.");
  auto& latencies = prometheus::BuildHistogram()
                        .Name("neurocut_http_latency_seconds")
                        .Help("Time from the end of a successful request to its response.")
                        .Register(state_->registry);
  const prometheus::Histogram::BucketBoundaries boundaries = {
      0.001, 0.0025, 0.005, 0.01, 0.025, 0.05, 0.1, 0.25, 0.5, 1, 2, 5};
  for (const HttpRoute& route : kRoutes) {
    const std::string name(route.name);
    state_->routes.push_back({state_->responses.Add({{"route", name}, {"code", "ok"}}),
                              rows.Add({{"route", name}}),
                              latencies.Add({{"route", name}}, boundaries)});
  }
}

GatewayMetrics::~GatewayMetrics() = default;

void GatewayMetrics::RecordResponse(Operation operation, StatusCode code, size_t row_count,
                                    Duration latency) {
  if (code != StatusCode::kOk) {
    state_->responses
        .Add({{"route", std::string(GetRoute(operation).name)},
              {"code", std::string(FindHttpError(&HttpError::code, code).name)}})
        .Increment();
    return;
  }
  const State::RouteMetrics& route = state_->routes[static_cast<size_t>(operation)];
  route.successes.Increment();
  route.rows.Increment(static_cast<double>(row_count));
  route.latency.Observe(ToSeconds(latency));
}

void GatewayMetrics::RecordRescore() { state_->rescores.Increment(); }

std::string GatewayMetrics::Serialize(const StatusReply& status, TimePoint now,
                                      std::vector<MetricSample> samples) const {
  AddStatusSamples(status, now, samples);
  std::vector<prometheus::MetricFamily> families = state_->registry.Collect();
  for (const MetricSample& sample : samples) families.push_back(ConvertSample(sample));
  return prometheus::TextSerializer().Serialize(families);
}

}  // namespace neurocut
