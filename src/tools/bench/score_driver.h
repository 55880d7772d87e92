#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "tools/bench/driver_context.h"
#include "tools/bench/gateway_pool.h"
#include "tools/bench/hedging_clients.h"
#include "tools/client/reply_parser.h"
#include "tools/history/history.h"

namespace neurocut::tools {

// Sends one stream of scoring requests on its schedule, and records their outcomes. Without
// `is_hedging`, a request is resent only if the gateway has declared that it did not run it. Not
// thread-safe.
class ScoreDriver {
 public:
  explicit ScoreDriver(DriverContext context, bool is_hedging = false, double explain_share = 0);

  // Sends the requests that are due.
  void Tick(TimePoint now);
  void CancelSchedule() { context_.schedule.Cancel(); }
  // Whether every scheduled request has an outcome.
  bool IsFinished() const;
  // Fails every request that has no outcome yet, including those that were not sent.
  void AbandonRequests();

  // Call it once, after the last request has an outcome.
  void MoveToHistory(history::History& history);

 private:
  struct VersionRecord {
    history::ScoredVersion message;
    std::vector<RowRange> ranges;
  };

  void SendHedges(TimePoint now);
  bool IsExplained(uint64_t row) const;
  void SendRequest(PoolRequest request);
  void FailUnprocessedRequests(TimePoint max_scheduled_time, std::string_view code);
  void HandleOutcome(const PoolOutcome& outcome);
  void RecordScore(const PoolOutcome& outcome, const ParsedReply& reply);
  void RecordFailure(TimePoint scheduled_time, std::string_view code);

  DriverContext context_;
  const double explain_share_;
  GatewayPool pool_;
  std::optional<HedgingClients> hedging_clients_;
  // To be resent. Their latency still counts from the scheduled time.
  std::deque<PoolRequest> unprocessed_requests_;
  ReplyParser parser_;
  std::string body_;
  uint64_t next_row_ = 0;
  // By version. Both attempts of a row can have the same one, so hedges have their own records.
  std::map<uint64_t, VersionRecord> versions_;
  std::map<uint64_t, VersionRecord> hedge_versions_;
  std::vector<uint64_t> connection_versions_;  // Of each connection's last score.
  uint64_t regression_count_ = 0;
  std::vector<history::ConnectionRegression> regressions_;
};

}  // namespace neurocut::tools
