#include "api/metrics.h"

#include <prometheus/counter.h>
#include <prometheus/histogram.h>
#include <prometheus/registry.h>
#include <prometheus/text_serializer.h>

#include <algorithm>
#include <array>
#include <ranges>

#include "api/cluster_metrics.h"
#include "api/http/error_codes.h"

namespace neurocut::api {
namespace {

constexpr std::array kScoreStageNames = {"parse",        "queue", "batching",
                                         "version_read", "pass",  "reply"};

// The traced scores are summed in these bands of latency.
struct LatencyBand {
  const char* name;
  Duration min_latency;
};
constexpr auto kLatencyBands =
    std::to_array<LatencyBand>({{"from_50ms", 50ms}, {"from_30ms", 30ms}, {"under_30ms", 0ms}});

// No response has the code "cancelled".
std::string GetCodeLabel(StatusCode code) {
  if (code == StatusCode::kCancelled) return "cancelled";
  return std::string(FindHttpError(&HttpError::code, code).name);
}

}  // namespace

struct GatewayMetrics::State {
  // Cached, because a lookup by labels takes a lock and allocates.
  struct RouteMetrics {
    prometheus::Counter& successes;
    prometheus::Counter& rows;
    prometheus::Histogram& latency;
  };

  struct BandMetrics {
    prometheus::Counter& score_count;
    // "input", those of runtime::kScorePartNames, and "reply".
    std::vector<prometheus::Counter*> part_seconds;
    prometheus::Counter* local_score_count = nullptr;
    // In the order of runtime::HopDurations::replies.
    std::vector<prometheus::Counter*> reply_seconds;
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
  std::vector<RouteMetrics> routes;                  // Indexed by Operation.
  std::vector<prometheus::Histogram*> score_stages;  // Parallel to kScoreStageNames.
  std::vector<BandMetrics> bands;                    // Parallel to kLatencyBands.
};

GatewayMetrics::GatewayMetrics() : state_(std::make_unique<State>()) {
  auto& rows = state_->AddCounters("neurocut_http_rows_total", "Rows of successful requests.");
  auto& latencies = prometheus::BuildHistogram()
                        .Name("neurocut_http_latency_seconds")
                        .Help("Time from the end of a successful request to its response.")
                        .Register(state_->registry);
  const prometheus::Histogram::BucketBoundaries boundaries = {
      0.001, 0.002, 0.003, 0.005, 0.0075, 0.01, 0.015, 0.02, 0.03,
      0.04,  0.05,  0.075, 0.1,   0.25,   0.5,  1,     2,    5};
  for (const HttpRoute& route : kRoutes) {
    const std::string name(route.name);
    state_->routes.push_back({state_->responses.Add({{"route", name}, {"code", "ok"}}),
                              rows.Add({{"route", name}}),
                              latencies.Add({{"route", name}}, boundaries)});
    if (route.right != Right::kScore && route.right != Right::kTrain) continue;
    // A series that starts at 0 lets rate() count the first refusal.
    for (const HttpError& error : kHttpErrors) {
      state_->responses.Add({{"route", name}, {"code", GetCodeLabel(error.code)}});
    }
    state_->responses.Add({{"route", name}, {"code", GetCodeLabel(StatusCode::kCancelled)}});
    if (route.right == Right::kTrain) {
      state_->responses.Add({{"route", name}, {"code", std::string(kLabelRunExceeded)}});
    }
  }
  auto& stages = prometheus::BuildHistogram()
                     .Name("neurocut_score_stage_seconds")
                     .Help("Time in each stage, for a sample of the successful scores.")
                     .Register(state_->registry);
  prometheus::Histogram::BucketBoundaries stage_boundaries = {5e-6, 1e-5, 2e-5, 5e-5,
                                                              1e-4, 2e-4, 5e-4};
  stage_boundaries.insert(stage_boundaries.end(), boundaries.begin(), boundaries.end());
  for (const char* name : kScoreStageNames) {
    state_->score_stages.push_back(&stages.Add({{"stage", name}}, stage_boundaries));
  }
  auto& counts = state_->AddCounters("neurocut_traced_scores_total",
                                     "A sample of the successful scores, by latency.");
  auto& parts = state_->AddCounters("neurocut_traced_score_seconds_total",
                                    "The latency of those scores, in parts that do not overlap.");
  auto& local_counts = state_->AddCounters("neurocut_traced_local_scores_total",
                                           "The traced scores that no peer gateway computed.");
  auto& replies = state_->AddCounters("neurocut_traced_reply_seconds_total",
                                      "Their time until half, 90% and all replies of each stage.");
  for (const LatencyBand& band : kLatencyBands) {
    State::BandMetrics& metrics = state_->bands.emplace_back(counts.Add({{"latency", band.name}}));
    const auto add_part = [&](const char* name) {
      metrics.part_seconds.push_back(&parts.Add({{"latency", band.name}, {"part", name}}));
    };
    add_part("input");
    std::ranges::for_each(runtime::kScorePartNames, add_part);
    add_part("reply");
    metrics.local_score_count = &local_counts.Add({{"latency", band.name}});
    for (size_t stage = 0; stage < runtime::kTracedStageCount; ++stage) {
      for (const runtime::Quantile& quantile : runtime::kQuantiles) {
        for (const char* part : runtime::kReplyPartNames) {
          metrics.reply_seconds.push_back(&replies.Add({{"latency", band.name},
                                                        {"stage", std::to_string(stage)},
                                                        {"share", quantile.name},
                                                        {"part", part}}));
        }
      }
    }
  }
}

GatewayMetrics::~GatewayMetrics() = default;

void GatewayMetrics::RecordResponse(Operation operation, StatusCode code, size_t row_count,
                                    Duration latency) {
  if (code != StatusCode::kOk) {
    state_->responses
        .Add({{"route", std::string(GetRoute(operation).name)}, {"code", GetCodeLabel(code)}})
        .Increment();
    return;
  }
  const State::RouteMetrics& route = state_->routes[static_cast<size_t>(operation)];
  route.successes.Increment();
  route.rows.Increment(static_cast<double>(row_count));
  route.latency.Observe(ToSeconds(latency));
}

void GatewayMetrics::RecordResponse(Operation operation, const Status& status, size_t row_count,
                                    Duration latency) {
  if (!absl::IsAlreadyExists(status)) {
    return RecordResponse(operation, status.code(), row_count, latency);
  }
  state_->responses
      .Add({{"route", std::string(GetRoute(operation).name)}, {"code", GetPublicErrorName(status)}})
      .Increment();
}

void GatewayMetrics::RecordRescore() { state_->rescores.Increment(); }

void GatewayMetrics::RecordScoreStages(TimePoint receive_time, TimePoint parse_end_time,
                                       const runtime::ScoreStageTimes& times,
                                       TimePoint write_time) {
  const std::array<Duration, kScoreStageNames.size()> durations = {
      parse_end_time - receive_time,
      times.arrival_time - parse_end_time,
      times.cut_time - times.arrival_time,
      times.read_end_time - times.cut_time,
      times.pass_end_time - times.cut_time,
      write_time - std::max(times.read_end_time, times.pass_end_time)};
  for (size_t index = 0; index < durations.size(); ++index) {
    state_->score_stages[index]->Observe(ToSeconds(durations[index]));
  }
  size_t band_index = 0;
  while (band_index + 1 < kLatencyBands.size() &&
         write_time - receive_time < kLatencyBands[band_index].min_latency) {
    ++band_index;
  }
  const State::BandMetrics& band = state_->bands[band_index];
  band.score_count.Increment();
  band.part_seconds.front()->Increment(ToSeconds(times.arrival_time - receive_time));
  for (size_t index = 1; const Duration duration : runtime::SplitScoreLatency(times)) {
    band.part_seconds[index++]->Increment(ToSeconds(duration));
  }
  band.part_seconds.back()->Increment(ToSeconds(durations.back()));
  if (times.is_forwarded) return;
  band.local_score_count->Increment();
  auto counter = band.reply_seconds.begin();
  for (const runtime::ReplyParts& parts : std::views::join(times.hops.replies)) {
    for (const uint32_t microseconds : parts) (*counter++)->Increment(microseconds / 1e6);
  }
}

std::vector<LatencyBucket> GatewayMetrics::GetScoreLatencies() const {
  std::vector<LatencyBucket> buckets;
  for (const Operation operation : {Operation::kScore, Operation::kInfer}) {
    const auto route_buckets =
        state_->routes[static_cast<size_t>(operation)].latency.Collect().histogram.bucket;
    buckets.resize(route_buckets.size());
    for (size_t index = 0; index < buckets.size(); ++index) {
      buckets[index].upper_bound_seconds = route_buckets[index].upper_bound;
      buckets[index].cumulative_count += route_buckets[index].cumulative_count;
    }
  }
  return buckets;
}

std::string GatewayMetrics::Serialize(const runtime::StatusReply& status,
                                      const runtime::Topology& topology, TimePoint now,
                                      const std::vector<MetricSample>& samples,
                                      Families families) const {
  std::ranges::move(state_->registry.Collect(), std::back_inserter(families));
  AppendClusterMetrics(status, status.topology ? *status.topology : topology, now, families);
  for (const MetricSample& sample : samples) AppendSample(sample, families);
  return prometheus::TextSerializer().Serialize(families);
}

}  // namespace neurocut::api
