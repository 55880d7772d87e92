#pragma once

#include <absl/functional/function_ref.h>

#include <algorithm>
#include <vector>

#include "dataflow/hedge_policy.h"
#include "dataflow/replica_selector.h"

namespace neurocut::dataflow {

// A request without side effects, which any node of a route can answer. It goes to a further node
// after each hedge delay or refusal, and is resent if it may have been lost. The first reply
// counts.
class HedgedCall {
 public:
  struct Request {
    NodeId node;
    TimePoint send_time;
  };

  // The reference arguments must outlive this object. The first Advance sends the request, to
  // `first_node` if that is set and responsive.
  HedgedCall(ReplicaSelector& selector, HedgeBudget& budget, const Route& route,
             Duration hedge_delay, std::optional<NodeId> first_node = std::nullopt);
  HedgedCall(const HedgedCall&) = delete;
  HedgedCall& operator=(const HedgedCall&) = delete;
  ~HedgedCall();

  const std::vector<Request>& pending_requests() const { return pending_; }
  // Whether every node that may be asked has refused.
  bool IsExhausted() const;

  // Calls `send` for each node that gets the request now. Returns when to call it again, which must
  // also follow HandleRefusal. If `may_hedge` is false, a hedge waits for twice the usual delay.
  TimePoint Advance(bool may_hedge, absl::FunctionRef<void(NodeId)> send);
  // Moves the hedge of the only pending request to `time`. That may precede the usual delay only
  // while the budget has a surplus. Advance must follow.
  void ScheduleHedge(TimePoint time) {
    if (pending_.size() == 1) scheduled_hedge_time_ = time;
  }
  // No hedge precedes `delay` after the first request, unless the awaited nodes are unresponsive.
  void SetMinHedgeDelay(Duration delay) { min_hedge_time_ = start_time_ + delay; }
  // The first resend follows the first request within `delay`, and each later one doubles that.
  void LimitResendDelay(Duration delay) {
    resend_time_ = std::min(resend_time_, start_time_ + delay);
  }
  // Returns the time since `node` got the request, if that was pending.
  std::optional<Duration> HandleReply(NodeId node);
  // Returns false if `node` had no pending request.
  bool HandleRefusal(NodeId node);

 private:
  TimePoint GetHedgeTime(Duration hedge_delay) const;
  bool IsUnresponsive(NodeId node) const;
  bool HasResponsiveRequest() const;
  std::optional<NodeId> ChooseNextNode(bool is_resend) const;
  // Returns false if no node is left. Unless `is_resend`, a node without an open link is chosen
  // only if no linked node responds.
  bool SendToNextNode(absl::FunctionRef<void(NodeId)> send, bool is_resend = false);

  ReplicaSelector& selector_;
  HedgeBudget& budget_;
  const Route& route_;
  const Duration hedge_delay_;
  const TimePoint start_time_;
  std::optional<NodeId> first_node_;  // Until the first request.
  std::vector<Request> pending_;      // At most one for each node.
  runtime::ServerSet asked_nodes_;    // Emptied by a resend that finds no other node.
  TimePoint send_time_ = kDistantPast;
  std::optional<TimePoint> scheduled_hedge_time_;  // Until the next request.
  TimePoint min_hedge_time_ = kDistantPast;
  TimePoint resend_time_;
  bool has_reached_resend_time_ = false;
};

}  // namespace neurocut::dataflow
