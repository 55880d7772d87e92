#include "bench/simulation/open_loop_load.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <cmath>
#include <map>
#include <ranges>

namespace neurocut::simulation {
namespace {

constexpr Duration kMissLatency = 50ms;
constexpr Duration kPromptReplyLatency = 100ms;
constexpr uint64_t kProducerCount = 16;
// 16 processes of `neurocut bench`, each of which writes to one connection every millisecond.
constexpr uint64_t kConnectionCount = 16;  // To each gateway.
constexpr double kClientPacketsPerSecond = 16'000;
// As in `neurocut bench`.
constexpr Duration kMinRetryDelay = 25ms;
constexpr uint32_t kMaxRetryDoublings = 5;
constexpr Duration kBatchTimeout = 5s;
constexpr tools::TrafficStream kScoreStream{.id = 0};
constexpr tools::TrafficStream kTrainingStream{.id = 1};

// NaN if there are no `latencies`.
double GetQuantileMilliseconds(std::vector<Duration> latencies, double fraction) {
  if (latencies.empty()) return std::nan("");
  const auto quantile =
      latencies.begin() + std::lround(fraction * static_cast<double>(latencies.size() - 1));
  std::ranges::nth_element(latencies, quantile);
  return ToMilliseconds(*quantile);
}

}  // namespace

OpenLoopLoad::OpenLoopLoad(Scheduler& scheduler, SimulatedCluster& cluster,
                           const model::ModelSettings& settings, const LoadOptions& options)
    : scheduler_(scheduler),
      cluster_(cluster),
      options_(options),
      traffic_(settings.features.value(), settings.input_count(), scheduler.random().DrawBits()) {
  ScheduleArrivals(options.scores_per_second, &OpenLoopLoad::StartScore);
  ScheduleArrivals(options.training_rows_per_second / options.rows_per_batch,
                   &OpenLoopLoad::StartBatch);
}

void OpenLoopLoad::ScheduleArrivals(double rate, void (OpenLoopLoad::*start_request)()) {
  const double exponential = -std::log1p(-scheduler_.random().DrawFraction());
  if (exponential >= rate * ToSeconds(options_.end_time - scheduler_.now())) return;
  scheduler_.Schedule(Duration(std::llround(exponential / rate * 1e9)), [=, this] {
    (this->*start_request)();
    ScheduleArrivals(rate, start_request);
  });
}

void OpenLoopLoad::StartScore() {
  const size_t index = scores_.size();
  const NodeId gateway = path_.DrawGateway();
  scores_.push_back({.send_time = scheduler_.now(), .gateway = gateway});
  if (scheduler_.now() < options_.start_time) ++warmup_score_count_;
  model::RowBatch rows;
  traffic_.AppendRows(kScoreStream, index, 1, rows);
  const uint32_t row_count = options_.row_scale;
  const double packet_count =
      std::min<double>(row_count, kClientPacketsPerSecond / options_.scores_per_second);
  auto on_reply = [=, this](const StatusOr<runtime::ScoreReply>& reply) {
    ScoreRecord& score = scores_[index];
    score.is_served = reply.ok();
    score.is_refused = absl::IsResourceExhausted(reply.status());
    path_.SendReply(gateway, packet_count, [this, index] {
      ++answered_score_count_;
      scores_[index].latency = scheduler_.now() - scores_[index].send_time;
    });
    if (!reply.ok()) return;
    score.is_forwarded = reply->stage_times.is_forwarded;
    score.parts = runtime::SplitScoreLatency(reply->stage_times);
    last_served_time_ = std::max(last_served_time_, score.send_time);
  };
  path_.SendRequest(
      gateway, packet_count, row_count,
      [on_reply, index, encoded_rows = rows.Encode()](runtime::GatewayService& service) {
        service.Score(
            {.rows = encoded_rows, .row_count = 1, .connection_id = 1 + index % kConnectionCount},
            on_reply);
      });
}

void OpenLoopLoad::StartBatch() {
  if (pending_batch_count_ == options_.max_pending_batch_count) return;
  ++pending_batch_count_;
  const uint64_t index = next_batch_index_++;
  if (scheduler_.now() >= options_.start_time) ++batch_count_;
  model::LabelledRows rows;
  traffic_.AppendLabelledRows(kTrainingStream, index * options_.rows_per_batch,
                              options_.rows_per_batch, rows);
  SendBatch(std::make_shared<PendingBatch>(
      runtime::TrainRequest{fmt::format("producer-{}", index % kProducerCount),
                            index / kProducerCount, rows.rows.Encode(),
                            std::string(rows.labels.begin(), rows.labels.end())},
      scheduler_.now()));
}

void OpenLoopLoad::SendBatch(const std::shared_ptr<PendingBatch>& batch) {
  const auto resend_batch = [this, batch, send_count = ++batch->send_count] {
    if (!batch->is_acknowledged && batch->send_count == send_count) SendBatch(batch);
  };
  scheduler_.Schedule(kBatchTimeout, resend_batch);
  const NodeId gateway = path_.DrawGateway();
  const uint32_t row_count = options_.rows_per_batch * options_.row_scale;
  path_.SendRequest(gateway, 1, row_count, [=, this](runtime::GatewayService& service) {
    service.Train(batch->request, [=, this](const StatusOr<runtime::TrainReply>& reply) {
      if (!reply.ok()) {
        const uint32_t doubling_count = std::min(batch->send_count - 1, kMaxRetryDoublings);
        return scheduler_.Schedule(kMinRetryDelay * (1 << doubling_count), resend_batch);
      }
      if (std::exchange(batch->is_acknowledged, true)) return;
      --pending_batch_count_;
      path_.SendReply(gateway, 1, [this, send_time = batch->first_send_time] {
        if (send_time < options_.start_time) return;
        acknowledgement_latencies_.push_back(scheduler_.now() - send_time);
      });
    });
  });
}

double OpenLoopLoad::GetWorstMissShare(Duration window) const {
  struct WindowCounts {
    double score_count = 0;
    double miss_count = 0;
  };
  std::map<int64_t, WindowCounts> windows;
  for (const ScoreRecord& score : std::span(scores_).subspan(warmup_score_count_)) {
    WindowCounts& counts = windows[(score.send_time - options_.start_time) / window];
    ++counts.score_count;
    if (!score.is_served || score.latency.value_or(kMissLatency) >= kMissLatency)
      ++counts.miss_count;
  }
  double worst_share = 0;
  for (const auto& [index, counts] : windows) {
    worst_share = std::max(worst_share, counts.miss_count / counts.score_count);
  }
  return worst_share;
}

std::vector<Duration> OpenLoopLoad::ListServedLatencies() const {
  std::vector<Duration> latencies;
  for (const ScoreRecord& score : std::span(scores_).subspan(warmup_score_count_)) {
    if (score.is_served && score.latency) latencies.push_back(*score.latency);
  }
  return latencies;
}

void OpenLoopLoad::FillSummary(RunSummary& summary) const {
  const std::vector<Duration> latencies = ListServedLatencies();
  summary.score_p50 = GetQuantileMilliseconds(latencies, 0.5);
  summary.score_p99 = GetQuantileMilliseconds(latencies, 0.99);
  summary.miss_percent = 100 * GetWorstMissShare(10s);
  const auto scores = std::span(scores_).subspan(warmup_score_count_);
  summary.refused_percent = 100.0 * std::ranges::count_if(scores, &ScoreRecord::is_refused) /
                            std::max<size_t>(scores.size(), 1);
  summary.acknowledgement_p99 = GetQuantileMilliseconds(acknowledgement_latencies_, 0.99);
}

// The part "client" is the time outside the gateway's event loop, including its stalls.
void OpenLoopLoad::PrintLatencyParts() const {
  std::vector<ScoreRecord> scores(scores_.begin() + static_cast<ptrdiff_t>(warmup_score_count_),
                                  scores_.end());
  std::erase_if(scores, [](const ScoreRecord& score) { return !score.is_served; });
  if (scores.empty()) return;
  std::ranges::sort(scores, std::greater(), &ScoreRecord::latency);
  fmt::print("{:14}{:>13}{:>13}\n", "mean ms", fmt::join(runtime::kScorePartNames, ""), "client");
  for (const size_t percent : {100, 5, 1}) {
    const auto slowest = std::span(scores).first((scores.size() * percent + 99) / 100);
    std::array<double, runtime::kScorePartNames.size() + 1> means{};
    for (const ScoreRecord& score : slowest) {
      Duration remainder = score.latency.value_or(0ms);
      for (size_t index = 0; const Duration duration : score.parts) {
        means[index++] += ToMilliseconds(duration) / static_cast<double>(slowest.size());
        remainder -= duration;
      }
      means.back() += ToMilliseconds(remainder) / static_cast<double>(slowest.size());
    }
    fmt::print("slowest {:3}%  {:13.1f}\n", percent, fmt::join(means, ""));
  }
}

void OpenLoopLoad::PrintGateways() const {
  struct GatewayScores {
    std::vector<Duration> latencies;
    size_t forwarded_count = 0;
    size_t refused_count = 0;
  };
  std::map<NodeId, GatewayScores> gateways;
  for (const ScoreRecord& score : std::span(scores_).subspan(warmup_score_count_)) {
    gateways[score.gateway].refused_count += score.is_refused ? 1 : 0;
    if (!score.is_served || !score.latency) continue;
    gateways[score.gateway].latencies.push_back(*score.latency);
    gateways[score.gateway].forwarded_count += score.is_forwarded ? 1 : 0;
  }
  fmt::print("by gateway, p50/p99 ms/forwarded %/late %/refused %:");
  for (const auto& [latencies, forwarded_count, refused_count] : std::views::values(gateways)) {
    const size_t served_count = std::max<size_t>(latencies.size(), 1);
    const size_t late_count =
        std::ranges::count_if(latencies, [](Duration latency) { return latency >= kMissLatency; });
    fmt::print(" {:.0f}/{:.0f}/{}/{}/{}", GetQuantileMilliseconds(latencies, 0.5),
               GetQuantileMilliseconds(latencies, 0.99), 100 * forwarded_count / served_count,
               100 * late_count / served_count,
               100 * refused_count / (served_count + refused_count));
  }
  fmt::print("\n");
}

void OpenLoopLoad::PrintReport() const {
  const std::span scores = std::span(scores_).subspan(warmup_score_count_);
  const std::vector<Duration> latencies = ListServedLatencies();
  double prompt_reply_count = 0;
  for (const ScoreRecord& score : scores) {
    if (score.latency && *score.latency < kPromptReplyLatency) ++prompt_reply_count;
  }
  const Duration duration = options_.end_time - options_.start_time;
  const double rate_per_row = options_.row_scale / ToSeconds(duration);
  const auto score_count = static_cast<double>(scores.size());
  const double miss_share = GetWorstMissShare(duration);
  fmt::print(
      "scores: {:.0f} a second, {:.0f} on time; {:.2f}% refused or lost; {:.2f}% with a reply in "
      "100 ms\n",
      score_count * rate_per_row, score_count * rate_per_row * (1 - miss_share),
      100 * (1 - static_cast<double>(latencies.size()) / score_count),
      100 * prompt_reply_count / score_count);
  fmt::print("latency of served scores: p50 {:.1f} ms, p99 {:.1f} ms, p99.9 {:.1f} ms\n",
             GetQuantileMilliseconds(latencies, 0.5), GetQuantileMilliseconds(latencies, 0.99),
             GetQuantileMilliseconds(latencies, 0.999));
  fmt::print("misses: {:.2f}%; worst 10 s window {:.2f}%; worst second {:.2f}%\n", 100 * miss_share,
             100 * GetWorstMissShare(10s), 100 * GetWorstMissShare(1s));
  PrintLatencyParts();
  PrintGateways();
  fmt::print(
      "training: {:.0f} rows a second; acknowledgement p50 {:.0f} ms, p99 {:.0f} ms; {} of {} "
      "batches unacknowledged\n",
      static_cast<double>(batch_count_ * options_.rows_per_batch) * rate_per_row,
      GetQuantileMilliseconds(acknowledgement_latencies_, 0.5),
      GetQuantileMilliseconds(acknowledgement_latencies_, 0.99),
      batch_count_ - acknowledgement_latencies_.size(), batch_count_);
}

}  // namespace neurocut::simulation
