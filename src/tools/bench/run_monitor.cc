#include "tools/bench/run_monitor.h"

#include <algorithm>
#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/signal_set.hpp>

namespace neurocut::tools {
namespace {

constexpr Duration kPollInterval = 10ms;
constexpr Duration kProgressInterval = 1s;
constexpr int kStatusIntervalFactor = 20;
constexpr PoolOptions kPoolOptions = {.response_timeout = 3s};

std::string FormatLatency(std::optional<Duration> latency) {
  return latency ? fmt::format("{:.1f}", ToMilliseconds(*latency)) : "-";
}

}  // namespace

void AddStatusSample(const ParsedStatus& status, TimePoint send_time, TimePoint reply_time,
                     history::History& history) {
  history::StatusSample& sample = *history.add_status_samples();
  sample.set_send_time_us(FloorMicroseconds(send_time));
  sample.set_reply_time_us(CeilMicroseconds(reply_time));
  sample.set_version(status.version);
  sample.set_digest(status.digest);
  sample.set_applied_rows(status.applied_rows);
}

RunMonitor::RunMonitor(std::span<const Endpoint> endpoints, ParsedStatus initial_status,
                       NodePauser* pauser, const MessageHandler& on_message,
                       history::History& history)
    : pool_(io_context_, endpoints, kPoolOptions, history.settings().process_index(),
            [this](const PoolOutcome& outcome) { HandleStatusOutcome(outcome); }),
      status_(std::move(initial_status)),
      pauser_(pauser),
      on_message_(on_message),
      history_(history),
      start_time_(std::chrono::microseconds(history.start_time_us())),
      progress_time_(start_time_) {}

void RunMonitor::Run(std::span<const std::unique_ptr<LoadThread>> threads) {
  const auto work_guard = boost::asio::make_work_guard(io_context_);
  boost::asio::signal_set signals(io_context_, SIGINT, SIGTERM, SIGHUP);
  std::function<void(boost::system::error_code, int)> handle_signal;
  handle_signal = [&](boost::system::error_code error, int /*signal*/) {
    if (error) return;
    signals.async_wait(handle_signal);
    history_.set_was_interrupted(true);
    ResumeNode();
    for (const auto& thread : threads) thread->Interrupt();
  };
  signals.async_wait(handle_signal);
  TimePoint next_progress_time = start_time_ + kProgressInterval;
  // A status lists every node, 256 kB at 1,000 servers, so only the first process reads it often.
  const int process_index = static_cast<int>(history_.settings().process_index());
  const Duration status_interval =
      kProgressInterval * (process_index == 0 ? 1 : kStatusIntervalFactor);
  TimePoint next_status_time =
      next_progress_time - 100ms + kProgressInterval * (process_index % kStatusIntervalFactor);
  while (resume_time_ || !std::ranges::all_of(threads, &LoadThread::IsFinished)) {
    io_context_.run_for(kPollInterval);
    const TimePoint now = BootClock::now();
    pool_.CheckConnections(now);
    if (now >= next_status_time && pool_.outstanding_count() == 0 &&
        pool_.SelectConnection(now) > 0) {
      pool_.Get("/v1/status", {.send_time = now});
      pool_.Flush();
      next_status_time = std::max(next_status_time + status_interval, now);
    }
    UpdatePauses(now);
    if (now >= next_progress_time) {
      ReportProgress(threads, now);
      while (next_progress_time <= now) next_progress_time += kProgressInterval;
    }
  }
}

void RunMonitor::HandleStatusOutcome(const PoolOutcome& outcome) {
  if (!outcome.failure_code.empty()) return;
  const std::optional<ParsedStatus> status = parser_.ParseStatus(outcome.response.body);
  if (!status) return;
  AddStatusSample(*status, outcome.request.send_time, outcome.reply_time, history_);
  status_.version = status->version;
  if (!status->coordinator.empty()) status_.coordinator = status->coordinator;
  if (!status->busiest_server.empty()) status_.busiest_server = status->busiest_server;
}

void RunMonitor::ReportProgress(std::span<const std::unique_ptr<LoadThread>> threads,
                                TimePoint now) {
  if (progress_time_ == start_time_) {
    on_message_(
        "second  scores/s  p50 ms  p99 ms  misses  trained/s  ack p99 ms  version  log loss");
  }
  IntervalStatistics recent;
  for (const auto& thread : threads) recent.Merge(thread->recorder().TakeRecent());
  const double seconds = ToSeconds(now - std::exchange(progress_time_, now));
  const int64_t second = (now - start_time_) / 1s;
  const std::optional<double> loss = recent.GetMeanLoss();
  on_message_(fmt::format("{:6}  {:8.0f}  {:>6}  {:>6}  {:6}  {:9.0f}  {:>10}  {:7}  {:>8}{}",
                          second, recent.score_latencies.count() / seconds,
                          FormatLatency(recent.GetScoreQuantile(0.5)),
                          FormatLatency(recent.GetScoreQuantile(0.99)), recent.GetMissCount(),
                          recent.acknowledgement_latencies.count() * kRowsPerBatch / seconds,
                          FormatLatency(recent.acknowledgement_latencies.GetQuantile(0.99)),
                          status_.version, loss ? fmt::format("{:.4f}", *loss) : "-",
                          second <= history_.settings().warmup_seconds() ? "  warm-up" : ""));
}

void RunMonitor::UpdatePauses(TimePoint now) {
  if (resume_time_ && now >= *resume_time_) ResumeNode();
  if (pauser_ == nullptr || pause_attempt_count_ == 2 || resume_time_ ||
      history_.was_interrupted()) {
    return;
  }
  const history::RunSettings& settings = history_.settings();
  const Duration third = Duration(1s) * settings.duration_seconds() / 3;
  if (now < start_time_ + 1s * settings.warmup_seconds() + third * (pause_attempt_count_ + 1)) {
    return;
  }
  const bool is_server = pause_attempt_count_++ == 0;
  const std::string& name = is_server ? status_.busiest_server : status_.coordinator;
  const char* role = is_server ? "server" : "coordinator";
  if (const Status status = pauser_->Pause(name); !status.ok()) {
    on_message_(fmt::format("Cannot pause the {}: {}", role, GetMessage(status)));
    return;
  }
  const TimePoint stop_time = BootClock::now();
  resume_time_ = stop_time + kPauseDuration;
  history::NodePause& pause = *history_.add_pauses();
  pause.set_node_name(name);
  pause.set_role(role);
  pause.set_stop_time_us(FloorMicroseconds(stop_time));
  on_message_(fmt::format("Paused {} {} for {:g} s", role, name, ToSeconds(kPauseDuration)));
}

void RunMonitor::ResumeNode() {
  if (!resume_time_) return;
  pauser_->Resume();
  resume_time_.reset();
  history_.mutable_pauses()->rbegin()->set_resume_time_us(FloorMicroseconds(BootClock::now()));
}

}  // namespace neurocut::tools
