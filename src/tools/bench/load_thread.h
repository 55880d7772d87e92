#pragma once

#include <atomic>
#include <boost/asio/io_context.hpp>
#include <boost/asio/steady_timer.hpp>
#include <span>
#include <string>
#include <thread>
#include <vector>

#include "tools/bench/outcome_recorder.h"
#include "tools/bench/score_driver.h"
#include "tools/bench/train_driver.h"

namespace neurocut::tools {

struct LoadPlan {
  uint64_t thread_id = 0;  // Unique among all threads of all processes of the run.
  uint64_t seed = 0;
  double score_rate = 0;  // This thread's requests a second.
  double train_rate = 0;  // This thread's rows a second.
  bool is_hedging = false;
  double explain_share = 0;
  std::vector<std::string> producer_ids;
  TimePoint start_time;
  Duration warmup{};
  TimePoint end_time;
  Duration drain_timeout{};  // How long requests may still complete after the schedule ends.
};

// A thread that runs a ScoreDriver and a TrainDriver, from construction until both are finished or
// the drain timeout ends. The methods may be called from one other thread.
class LoadThread {
 public:
  // `endpoints` and `rows` must outlive the object.
  LoadThread(const LoadPlan& plan, std::span<const Endpoint> endpoints, const RowSource& rows);

  // The first call ends the schedule and starts the drain. The second abandons open requests.
  void Interrupt() { ++interrupt_count_; }
  bool IsFinished() const { return is_finished_; }
  OutcomeRecorder& recorder() { return recorder_; }

  // Waits for the thread to end. Call it once.
  void MoveToHistory(history::History& history);

 private:
  DriverContext CreateContext(const LoadPlan& plan, bool is_training,
                              std::span<const Endpoint> endpoints, const RowSource& rows);
  void Tick();

  boost::asio::io_context io_context_{1};
  boost::asio::steady_timer timer_{io_context_};
  OutcomeRecorder recorder_;
  ScoreDriver score_driver_;
  TrainDriver train_driver_;
  Duration drain_timeout_;
  TimePoint deadline_;
  std::atomic<int> interrupt_count_ = 0;
  std::atomic<bool> is_finished_ = false;
  std::jthread thread_;  // Last, because it uses the other members.
};

}  // namespace neurocut::tools
