#include "tools/bench/load_thread.h"

#include <algorithm>

namespace neurocut::tools {
namespace {

// The streams of a run drift together, whatever their rates.
constexpr double kDriftPeriodSeconds = 10;

}  // namespace

LoadThread::LoadThread(const LoadPlan& plan, std::span<const Endpoint> endpoints,
                       const RowSource& rows)
    : recorder_(plan.start_time, plan.warmup),
      score_driver_(CreateContext(plan, /*is_training=*/false, endpoints, rows), plan.is_hedging,
                    plan.explain_share),
      train_driver_(CreateContext(plan, /*is_training=*/true, endpoints, rows), plan.producer_ids),
      drain_timeout_(plan.drain_timeout),
      deadline_(plan.end_time + plan.drain_timeout),
      thread_([this] {
        timer_.expires_after(0s);
        Tick();
        io_context_.run();
        is_finished_ = true;
      }) {}

DriverContext LoadThread::CreateContext(const LoadPlan& plan, bool is_training,
                                        std::span<const Endpoint> endpoints,
                                        const RowSource& rows) {
  const double row_rate = is_training ? plan.train_rate : plan.score_rate;
  const TrafficStream stream = {
      .id = 2 * plan.thread_id + (is_training ? 1 : 0),
      .drift_period = static_cast<uint64_t>(std::max(row_rate * kDriftPeriodSeconds, 1.0))};
  const PoissonSchedule schedule(is_training ? row_rate / kRowsPerBatch : row_rate, plan.start_time,
                                 plan.end_time, CombineHashes(plan.seed, stream.id));
  return {io_context_, endpoints, rows, recorder_, stream, schedule};
}

void LoadThread::Tick() {
  if (interrupt_count_ > 0) {
    score_driver_.CancelSchedule();
    train_driver_.CancelSchedule();
    deadline_ = std::min(deadline_, BootClock::now() + drain_timeout_);
  }
  const TimePoint now = BootClock::now();
  score_driver_.Tick(now);
  train_driver_.Tick(now);
  // One batch with an unknown outcome makes all later versions unverifiable, so such batches are
  // resent, without the rest of the backlog, until a drain timeout passes with no acknowledgement.
  if (now >= deadline_) train_driver_.DropUnappliedBatches();
  const bool is_scoring_over = score_driver_.IsFinished() || now >= deadline_;
  if ((is_scoring_over && train_driver_.IsFinished()) || interrupt_count_ > 1 ||
      now >= std::max(deadline_, train_driver_.last_acknowledgement_time()) + drain_timeout_) {
    score_driver_.AbandonRequests();
    train_driver_.AbandonRequests();
    io_context_.stop();
    return;
  }
  timer_.expires_at(std::max(timer_.expiry() + kTickInterval, std::chrono::steady_clock::now()));
  timer_.async_wait([this](boost::system::error_code) { Tick(); });
}

void LoadThread::MoveToHistory(history::History& history) {
  thread_.join();
  score_driver_.MoveToHistory(history);
  train_driver_.MoveToHistory(history);
}

}  // namespace neurocut::tools
