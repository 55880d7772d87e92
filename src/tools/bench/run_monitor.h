#pragma once

#include <boost/asio/io_context.hpp>
#include <functional>
#include <memory>
#include <span>
#include <string_view>

#include "tools/bench/gateway_pool.h"
#include "tools/bench/load_thread.h"
#include "tools/bench/node_pauser.h"
#include "tools/client/reply_parser.h"

namespace neurocut::tools {

inline constexpr Duration kPauseDuration = 2s;

void AddStatusSample(const ParsedStatus& status, TimePoint send_time, TimePoint reply_time,
                     history::History& history);

// The work of a run beside the load: status samples, progress lines, node pauses and signals.
// Not thread-safe.
class RunMonitor {
 public:
  using MessageHandler = std::function<void(std::string_view line)>;

  // `history` must have its settings and start time. `pauser` may be null. All arguments must
  // outlive the monitor.
  RunMonitor(std::span<const Endpoint> endpoints, ParsedStatus initial_status, NodePauser* pauser,
             const MessageHandler& on_message, history::History& history);

  // Returns once all `threads` are finished. SIGINT, SIGTERM and SIGHUP interrupt them.
  void Run(std::span<const std::unique_ptr<LoadThread>> threads);

 private:
  void HandleStatusOutcome(const PoolOutcome& outcome);
  void ReportProgress(std::span<const std::unique_ptr<LoadThread>> threads, TimePoint now);
  void UpdatePauses(TimePoint now);
  void ResumeNode();

  boost::asio::io_context io_context_{1};
  GatewayPool pool_;
  ReplyParser parser_;
  ParsedStatus status_;  // The newest value of each member.
  NodePauser* pauser_;
  const MessageHandler& on_message_;
  history::History& history_;
  TimePoint start_time_;
  TimePoint progress_time_;  // Of the last progress line.
  int pause_attempt_count_ = 0;
  std::optional<TimePoint> resume_time_;  // Present while a node is paused.
};

}  // namespace neurocut::tools
