#include "dataflow/hedged_call.h"

#include <algorithm>

#include "base/step_knobs.h"

namespace neurocut::dataflow {

HedgedCall::HedgedCall(ReplicaSelector& selector, HedgeBudget& budget, const Route& route,
                       Duration hedge_delay, std::optional<NodeId> first_node)
    : selector_(selector),
      budget_(budget),
      route_(route),
      hedge_delay_(hedge_delay),
      start_time_(selector.detector().GetTime()),
      first_node_(first_node),
      resend_time_(start_time_ + 2 * (selector.detector().tuning().pause_timeout + hedge_delay)) {
  budget.AddRequest();
}

HedgedCall::~HedgedCall() {
  for (const auto& [node, send_time] : pending_) {
    selector_.RecordAbandonment(node, selector_.detector().GetTime() - send_time);
  }
}

bool HedgedCall::IsExhausted() const {
  return pending_.empty() && !selector_.ChooseNode(route_, asked_nodes_, hedge_delay_);
}

TimePoint HedgedCall::GetHedgeTime(Duration hedge_delay) const {
  const TimePoint usual_time = send_time_ + hedge_delay;
  const TimePoint time = scheduled_hedge_time_.value_or(usual_time);
  return std::max({time, min_hedge_time_, budget_.has_surplus() ? time : usual_time});
}

bool HedgedCall::IsUnresponsive(NodeId node) const {
  return selector_.detector().IsUnresponsive(node) || selector_.late_servers().Contains(node);
}

bool HedgedCall::HasResponsiveRequest() const {
  return std::ranges::any_of(
      pending_, [this](const Request& request) { return !IsUnresponsive(request.node); });
}

// A busy group is late for all routers at once. Their dials to its other members would take longer
// than the link timeout, and remove healthy servers (journal/bug-hedges-dial-at-once.md).
std::optional<NodeId> HedgedCall::ChooseNextNode(bool is_resend) const {
  if (!is_resend && route_.linked_count < route_.nodes.size()) {
    runtime::ServerSet excluded = asked_nodes_;
    for (const NodeId node : std::span(route_.nodes).subspan(route_.linked_count)) {
      excluded.Insert(node);
    }
    const std::optional<NodeId> node = selector_.ChooseNode(route_, excluded, hedge_delay_);
    if ((node && !IsUnresponsive(*node)) || HasResponsiveRequest()) return node;
  }
  return selector_.ChooseNode(route_, asked_nodes_, hedge_delay_);
}

bool HedgedCall::SendToNextNode(absl::FunctionRef<void(NodeId)> send, bool is_resend) {
  std::optional<NodeId> node = std::exchange(first_node_, std::nullopt);
  const std::optional<NodeId> assigned_node = node;
  if (!node || selector_.IsLate(*node, hedge_delay_) ||
      std::ranges::count(std::span(route_.nodes).first(route_.linked_count), *node) == 0) {
    node = ChooseNextNode(is_resend);
  }
  if (!node) return false;
  if (assigned_node && node != assigned_node) ++g_step_counts[2];
  send_time_ = selector_.detector().GetTime();
  scheduled_hedge_time_.reset();
  asked_nodes_.Insert(*node);
  if (std::ranges::count(pending_, *node, &Request::node) == 0) {
    pending_.push_back({*node, send_time_});
    selector_.RecordRequest(*node);
  }
  send(*node);
  return true;
}

TimePoint HedgedCall::Advance(bool may_hedge, absl::FunctionRef<void(NodeId)> send) {
  FailureDetector& detector = selector_.detector();
  const TimePoint now = detector.GetTime();
  const Duration hedge_delay = may_hedge ? hedge_delay_ : 2 * hedge_delay_;
  if (now >= resend_time_) {
    resend_time_ = now + (now - start_time_);
    // Every node gets a turn, since one that answers only pings may stay the preferred one.
    if (!selector_.ChooseNode(route_, asked_nodes_, hedge_delay_)) asked_nodes_ = {};
    // Without credit, so many requests are late that the nodes are probably just busy.
    if (std::exchange(has_reached_resend_time_, true) || pending_.empty()) {
      SendToNextNode(send, /*is_resend=*/true);
    } else if (budget_.has_credit() && SendToNextNode(send, /*is_resend=*/true)) {
      budget_.SpendCredit();
    }
  } else if (!HasResponsiveRequest()) {
    if (!SendToNextNode(send) && pending_.empty()) {
      resend_time_ = std::min(resend_time_, now + detector.tuning().ping_delay);
    }
  } else if (now >= GetHedgeTime(hedge_delay) && budget_.has_credit() && SendToNextNode(send)) {
    budget_.SpendCredit();
  }
  const TimePoint hedge_time = GetHedgeTime(hedge_delay);
  TimePoint next_time = std::min(resend_time_, now < hedge_time ? hedge_time : now + hedge_delay);
  for (const Request& request : pending_) {
    next_time = std::min(next_time, detector.Await(request.node));
  }
  return next_time;
}

std::optional<Duration> HedgedCall::HandleReply(NodeId node) {
  const auto request = std::ranges::find(pending_, node, &Request::node);
  if (request == pending_.end()) return std::nullopt;
  const Duration latency = selector_.detector().GetTime() - request->send_time;
  selector_.RecordReply(node, latency);
  pending_.erase(request);
  return latency;
}

bool HedgedCall::HandleRefusal(NodeId node) {
  const auto request = std::ranges::find(pending_, node, &Request::node);
  if (request == pending_.end()) return false;
  selector_.RecordRefusal(node);
  pending_.erase(request);
  return true;
}

}  // namespace neurocut::dataflow
