#include "tools/bench/report.h"

#include <algorithm>
#include <map>
#include <numeric>
#include <set>
#include <vector>

#include "tools/bench/interval_statistics.h"

namespace neurocut::tools {
namespace {

using Histories = std::span<const history::History>;
using Seconds = std::span<const IntervalStatistics>;

constexpr int64_t kMicrosecondsPerSecond = 1'000'000;
constexpr size_t kWindowSeconds = 10;
constexpr double kMaxMissFraction = 0.01;
constexpr Duration kAcknowledgementLimit = 2s;
constexpr int64_t kBacklogSamplesPerSecond = 10;
// Backlog growth up to the larger of these limits is attributed to varying step times and arrivals.
constexpr double kMaxBacklogGrowthSeconds = 0.25;
constexpr double kMaxBacklogGrowthBatches = 10;

struct TrainingTotals {
  // These include the warm-up.
  uint64_t batch_count = 0;
  uint64_t unacknowledged_count = 0;
  uint64_t duplicate_count = 0;
  std::map<std::string, uint64_t> failed_attempt_counts;
  // The batches that are scheduled and not acknowledged, at the end of each sampling interval.
  std::vector<int64_t> backlog;
  uint64_t measured_batch_count = 0;        // Scheduled after the warm-up.
  uint64_t measured_acknowledged_rows = 0;  // Acknowledged after the warm-up and before the drain.
};

Status ValidateHistories(Histories histories) {
  if (histories.empty()) return MakeError(StatusCode::kInvalidArgument, "there is no history");
  std::set<uint32_t> process_indices;
  for (const history::History& history : histories) {
    history::RunSettings settings = history.settings();
    const uint32_t process_index = settings.process_index();
    if (settings.duration_seconds() == 0 || process_index >= settings.process_count() ||
        static_cast<uint64_t>(history.seconds_size()) !=
            uint64_t{settings.warmup_seconds()} + settings.duration_seconds()) {
      return MakeError(StatusCode::kInvalidArgument, "a history has inconsistent settings");
    }
    settings.set_process_index(histories.front().settings().process_index());
    if (settings.SerializeAsString() != histories.front().settings().SerializeAsString()) {
      return MakeError(StatusCode::kInvalidArgument,
                       "the histories differ in seed, rates, duration, hedging or process count");
    }
    if (!process_indices.insert(process_index).second) {
      return MakeError(StatusCode::kInvalidArgument, "process index {} appears twice",
                       process_index);
    }
  }
  return OkStatus();
}

Report ConvertLatency(std::optional<Duration> latency) {
  return latency ? Report(static_cast<double>(*latency / 1us) / 1000) : Report();
}

Report ConvertLoss(const IntervalStatistics& statistics) {
  const std::optional<double> loss = statistics.GetMeanLoss();
  return loss ? Report(*loss) : Report();
}

Report DescribeLatencies(const LatencyHistogram& latencies, uint64_t infinite_count) {
  return {{"p50_ms", ConvertLatency(latencies.GetQuantile(0.5, infinite_count))},
          {"p99_ms", ConvertLatency(latencies.GetQuantile(0.99, infinite_count))},
          {"p999_ms", ConvertLatency(latencies.GetQuantile(0.999, infinite_count))}};
}

IntervalStatistics MergeSeconds(Seconds seconds) {
  IntervalStatistics total;
  for (const IntervalStatistics& statistics : seconds) total.Merge(statistics);
  return total;
}

// Also adds the acknowledgement latencies to `seconds`.
TrainingTotals SumTraining(Histories histories, std::span<IntervalStatistics> seconds) {
  TrainingTotals totals;
  const int64_t sample_count = std::ssize(seconds) * kBacklogSamplesPerSecond;
  totals.backlog.resize(sample_count + 1);
  for (const history::History& history : histories) {
    const auto get_sample_index = [&](int64_t time_us, int64_t max_index) {
      return std::clamp<int64_t>(
          (time_us - history.start_time_us()) / (kMicrosecondsPerSecond / kBacklogSamplesPerSecond),
          0, max_index);
    };
    for (const history::TrainingBatch& batch : history.batches()) {
      const int64_t sample_index = get_sample_index(batch.scheduled_time_us(), sample_count - 1);
      const int64_t second = sample_index / kBacklogSamplesPerSecond;
      const bool is_measured = second >= history.settings().warmup_seconds();
      ++totals.batch_count;
      ++totals.backlog[sample_index];
      if (is_measured) ++totals.measured_batch_count;
      for (const history::TrainingAttempt& attempt : batch.attempts()) {
        const uint32_t status = attempt.http_status();
        if (status == 200) continue;
        ++totals.failed_attempt_counts[status == 0 ? "no_reply" : std::to_string(status)];
      }
      if (batch.attempts().empty() || batch.attempts().rbegin()->http_status() != 200) {
        ++totals.unacknowledged_count;
        continue;
      }
      const history::TrainingAttempt& last = *batch.attempts().rbegin();
      const int64_t reply_index = get_sample_index(last.reply_time_us(), sample_count);
      --totals.backlog[reply_index];
      if (last.duplicate()) ++totals.duplicate_count;
      if (reply_index < sample_count &&
          reply_index / kBacklogSamplesPerSecond >= history.settings().warmup_seconds()) {
        totals.measured_acknowledged_rows += batch.row_count();
      }
      seconds[second].acknowledgement_latencies.Add(
          1us * (last.reply_time_us() - batch.scheduled_time_us()));
    }
  }
  totals.backlog.pop_back();
  std::partial_sum(totals.backlog.begin(), totals.backlog.end(), totals.backlog.begin());
  return totals;
}

int64_t ComputeMedian(std::span<const int64_t> values) {
  std::vector<int64_t> sorted(values.begin(), values.end());
  std::ranges::sort(sorted);
  return sorted[sorted.size() / 2];
}

Report DescribeScoring(Seconds measured, uint32_t warmup_seconds) {
  const size_t window_size = std::min(kWindowSeconds, measured.size());
  size_t worst_start = 0;
  IntervalStatistics worst;
  const auto get_severity = [](const IntervalStatistics& window) {
    return std::pair(window.GetMissFraction(), window.GetScoreQuantile(0.99));
  };
  for (size_t start = 0; start + window_size <= measured.size(); ++start) {
    IntervalStatistics window = MergeSeconds(measured.subspan(start, window_size));
    if (get_severity(window) > get_severity(worst)) {
      worst = std::move(window);
      worst_start = start;
    }
  }
  const IntervalStatistics total = MergeSeconds(measured);
  return {{"request_count", total.GetRequestCount()},
          {"miss_count", total.GetMissCount()},
          {"late_count", total.late_score_count},
          {"failures", total.score_failure_counts},
          {"hedge_count", total.hedge_count},
          {"faster_hedge_count", total.faster_hedge_count},
          {"latency", DescribeLatencies(total.score_latencies, total.GetFailureCount())},
          {"admitted_per_second", 1.0 * total.score_latencies.count() / measured.size()},
          {"admitted_latency", DescribeLatencies(total.score_latencies, 0)},
          {"max_send_delay_ms", ConvertLatency(total.max_send_delay)},
          {"worst_window",
           {{"start_second", warmup_seconds + worst_start},
            {"end_second", warmup_seconds + worst_start + window_size},
            {"miss_fraction", worst.GetMissFraction()},
            {"p99_ms", ConvertLatency(worst.GetScoreQuantile(0.99))}}}};
}

Report DescribeTraining(Seconds measured, const TrainingTotals& totals) {
  const LatencyHistogram latencies = MergeSeconds(measured).acknowledgement_latencies;
  const auto backlog = std::span(totals.backlog).last(measured.size() * kBacklogSamplesPerSecond);
  const size_t quarter = backlog.size() / 4;
  return {
      {"batch_count", totals.batch_count},
      {"unacknowledged_count", totals.unacknowledged_count},
      {"duplicate_count", totals.duplicate_count},
      {"failed_attempts", totals.failed_attempt_counts},
      {"acknowledged_rows_per_second", 1.0 * totals.measured_acknowledged_rows / measured.size()},
      {"latency", DescribeLatencies(latencies, totals.measured_batch_count - latencies.count())},
      {"backlog_growth_batches",
       ComputeMedian(backlog.last(quarter)) - ComputeMedian(backlog.first(quarter))},
      {"backlog_growth_limit",
       std::max(kMaxBacklogGrowthBatches,
                kMaxBacklogGrowthSeconds * totals.measured_batch_count / measured.size())},
      {"last_quarter_log_loss",
       ConvertLoss(MergeSeconds(measured.last((measured.size() + 3) / 4)))}};
}

// The longest time after the warm-up in which no client on some machine saw a new version.
Duration FindLongestVersionGap(Histories histories) {
  // Pairs of (time since the run's start, version).
  std::map<std::string, std::vector<std::pair<int64_t, uint64_t>>> machine_replies;
  for (const history::History& history : histories) {
    auto& replies = machine_replies[history.machine_id()];
    const auto add_reply = [&](int64_t time_us, uint64_t version) {
      replies.emplace_back(time_us - history.start_time_us(), version);
    };
    for (const auto& scored : history.scored_versions()) {
      add_reply(scored.first_reply_time_us(), scored.version());
    }
    for (const auto& sample : history.status_samples()) {
      add_reply(sample.reply_time_us(), sample.version());
    }
    for (const auto& batch : history.batches()) {
      for (const auto& attempt : batch.attempts()) {
        add_reply(attempt.reply_time_us(), attempt.version());
      }
    }
  }
  const int64_t begin_us = histories.front().settings().warmup_seconds() * kMicrosecondsPerSecond;
  const int64_t end_us = histories.front().seconds_size() * kMicrosecondsPerSecond;
  // An interrupted run sends nothing until its scheduled end, which is no gap.
  const bool was_interrupted = std::ranges::any_of(histories, &history::History::was_interrupted);
  int64_t longest_gap_us = 0;
  for (auto& [machine_id, replies] : machine_replies) {
    std::ranges::sort(replies);
    if (!was_interrupted) replies.emplace_back(end_us, ~uint64_t{0});
    int64_t previous_us = begin_us;
    uint64_t newest_version = 0;
    for (const auto& [time_us, version] : replies) {
      if (version <= newest_version) continue;
      newest_version = version;
      const int64_t clamped_us = std::clamp(time_us, begin_us, end_us);
      longest_gap_us = std::max(longest_gap_us, clamped_us - previous_us);
      previous_us = clamped_us;
    }
  }
  return 1us * longest_gap_us;
}

Report DescribePauses(Histories histories) {
  Report pauses = Report::array();
  for (const history::History& history : histories) {
    for (const history::NodePause& pause : history.pauses()) {
      pauses.push_back({{"node", pause.node_name()},
                        {"role", pause.role()},
                        {"start_second", (pause.stop_time_us() - history.start_time_us()) / 1e6},
                        {"seconds", (pause.resume_time_us() - pause.stop_time_us()) / 1e6}});
    }
  }
  return pauses;
}

Report DescribeGateways(Histories histories) {
  std::map<std::string, IntervalStatistics> totals;
  for (const history::History& history : histories) {
    for (const history::GatewayRecord& record : history.gateways()) {
      totals[record.url()].Merge(IntervalStatistics::Decode(record.outcomes()));
    }
  }
  Report gateways = Report::array();
  for (const auto& [url, total] : totals) {
    gateways.push_back(
        {{"url", url},
         {"request_count", total.GetRequestCount()},
         {"miss_fraction", total.GetMissFraction()},
         {"latency", DescribeLatencies(total.score_latencies, total.GetFailureCount())}});
  }
  return gateways;
}

Report DescribeTimeline(Seconds seconds, const TrainingTotals& totals) {
  Report timeline = Report::array();
  for (size_t second = 0; second < seconds.size(); ++second) {
    const IntervalStatistics& statistics = seconds[second];
    const LatencyHistogram& acknowledgements = statistics.acknowledgement_latencies;
    timeline.push_back(
        {{"second", second},
         {"request_count", statistics.GetRequestCount()},
         {"miss_count", statistics.GetMissCount()},
         {"failure_count", statistics.GetFailureCount()},
         {"p50_ms", ConvertLatency(statistics.GetScoreQuantile(0.5))},
         {"p99_ms", ConvertLatency(statistics.GetScoreQuantile(0.99))},
         {"max_send_delay_ms", ConvertLatency(statistics.max_send_delay)},
         {"acknowledged_count", acknowledgements.count()},
         {"acknowledgement_p99_ms", ConvertLatency(acknowledgements.GetQuantile(0.99))},
         {"backlog_batches", totals.backlog[(second + 1) * kBacklogSamplesPerSecond - 1]},
         {"log_loss", ConvertLoss(statistics)}});
  }
  return timeline;
}

// Removes the seconds after the last request or batch, but keeps one measured second.
void TrimUnusedSeconds(Histories histories, std::vector<IntervalStatistics>& seconds) {
  int64_t min_count = histories.front().settings().warmup_seconds() + 1;
  for (const history::History& history : histories) {
    for (const history::TrainingBatch& batch : history.batches()) {
      const int64_t time_us = batch.scheduled_time_us() - history.start_time_us();
      min_count = std::max(min_count, time_us / kMicrosecondsPerSecond + 1);
    }
  }
  while (std::ssize(seconds) > min_count && seconds.back().GetRequestCount() == 0) {
    seconds.pop_back();
  }
}

bool PassesTrainingGate(const Report& training, const TrainingTotals& totals) {
  // Without an unacknowledged batch, the quantile exists if there is a measured batch.
  return totals.unacknowledged_count == 0 &&
         (totals.measured_batch_count == 0 ||
          training.at("latency").at("p99_ms") < ToMilliseconds(kAcknowledgementLimit)) &&
         training.at("backlog_growth_batches") <= training.at("backlog_growth_limit");
}

}  // namespace

StatusOr<Report> BuildReport(Histories histories) {
  RETURN_IF_ERROR(ValidateHistories(histories));
  const history::RunSettings& settings = histories.front().settings();
  std::vector<IntervalStatistics> seconds(histories.front().seconds_size());
  for (const history::History& history : histories) {
    for (int second = 0; second < history.seconds_size(); ++second) {
      seconds[second].Merge(IntervalStatistics::Decode(history.seconds(second)));
    }
  }
  const bool was_interrupted = std::ranges::any_of(histories, &history::History::was_interrupted);
  if (was_interrupted) TrimUnusedSeconds(histories, seconds);
  const TrainingTotals totals = SumTraining(histories, seconds);
  const Seconds measured = Seconds(seconds).subspan(settings.warmup_seconds());
  const Report scoring = DescribeScoring(measured, settings.warmup_seconds());
  const Report training = DescribeTraining(measured, totals);
  const bool passes_gate_1 = scoring.at("worst_window").at("miss_fraction") <= kMaxMissFraction;
  const bool passes_gate_2 = PassesTrainingGate(training, totals);
  return Report{{"passed", passes_gate_1 && passes_gate_2 && !was_interrupted},
                {"gate_1_passed", passes_gate_1},
                {"gate_2_passed", passes_gate_2},
                {"interrupted", was_interrupted},
                {"hedged", settings.is_hedging()},
                {"explain_share", settings.explain_share()},
                {"score_rate", settings.score_rate()},
                {"train_rate", settings.train_rate()},
                {"warmup_seconds", settings.warmup_seconds()},
                {"duration_seconds", measured.size()},
                {"seed", std::to_string(settings.seed())},
                {"rows", histories.front().has_file() ? "file" : "generated"},
                {"process_count", settings.process_count()},
                {"history_count", histories.size()},
                {"scoring", scoring},
                {"gateways", DescribeGateways(histories)},
                {"training", training},
                {"longest_version_gap_ms", ConvertLatency(FindLongestVersionGap(histories))},
                {"pauses", DescribePauses(histories)},
                {"timeline", DescribeTimeline(seconds, totals)}};
}

}  // namespace neurocut::tools
