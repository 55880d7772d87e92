#pragma once

#include <map>

#include "dataflow/failure_detector.h"
#include "runtime/identifiers.h"

namespace neurocut::training {

// Tells the coordinator which peers keep this server's part of an attempt from advancing.
class StallReporter {
 public:
  // `detector` must outlive this object.
  explicit StallReporter(dataflow::FailureDetector& detector) : detector_(detector) {}

  // Later reports concern this attempt, unless a newer one is known.
  void ObserveAttempt(const wire::AttemptId& attempt, NodeId coordinator, uint32_t timeout_scale);

  // Call it for as long as a message from `peer` is missing that would normally have come by
  // `due_time`. The peer is overdue `timeout` after that. Returns when to call it again.
  TimePoint AwaitPeer(NodeId peer, TimePoint due_time, Duration timeout);
  TimePoint AwaitPeer(NodeId peer, TimePoint due_time) {
    return AwaitPeer(peer, due_time, detector_.tuning().link_timeout);
  }

  // A wait that belongs to an older attempt must not be reported, or it would fail this one too.
  bool IsCurrentAttempt(const wire::AttemptId& attempt) const { return attempt == attempt_; }

  // `owes_report` is whether the server will still send a result of the query's attempt.
  void HandleQuery(NodeId coordinator, const wire::AttemptQuery& query, bool owes_report);
  TimePoint Advance();

 private:
  void SendReport(wire::StallReport::Kind kind, NodeId peer);

  dataflow::FailureDetector& detector_;
  wire::AttemptId attempt_;
  NodeId coordinator_;
  uint32_t timeout_scale_ = 1;
  std::map<std::pair<NodeId, wire::StallReport::Kind>, TimePoint> report_times_;
  std::vector<NodeId> unresponsive_servers_;  // Those that the coordinator has asked about.
};

}  // namespace neurocut::training
