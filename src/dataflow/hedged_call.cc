#include "dataflow/hedged_call.h"

#include <algorithm>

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

bool HedgedCall::SendToNextNode(absl::FunctionRef<void(NodeId)> send) {
  std::optional<NodeId> node = std::exchange(first_node_, std::nullopt);
  if (!node || selector_.IsLate(*node, hedge_delay_) ||
      std::ranges::count(std::span(route_.nodes).first(route_.linked_count), *node) == 0) {
    node = selector_.ChooseNode(route_, asked_nodes_, hedge_delay_);
  }
  if (!node) return false;
  send_time_ = selector_.detector().GetTime();
  next_hedge_time_.reset();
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
  const auto is_unresponsive = [&](const Request& request) {
    return detector.IsUnresponsive(request.node);
  };
  const Duration hedge_delay = may_hedge ? hedge_delay_ : 2 * hedge_delay_;
  const auto get_hedge_time = [&] { return next_hedge_time_.value_or(send_time_ + hedge_delay); };
  if (now >= resend_time_) {
    resend_time_ = now + (now - start_time_);
    // Every node gets a turn, since one that answers only pings may stay the preferred one.
    if (!selector_.ChooseNode(route_, asked_nodes_, hedge_delay_)) asked_nodes_ = {};
    // Without credit, so many requests are late that the nodes are probably just busy.
    if (std::exchange(has_reached_resend_time_, true) || pending_.empty()) {
      SendToNextNode(send);
    } else if (budget_.has_credit() && SendToNextNode(send)) {
      budget_.SpendCredit();
    }
  } else if (std::ranges::all_of(pending_, is_unresponsive)) {
    if (!SendToNextNode(send) && pending_.empty()) {
      resend_time_ = std::min(resend_time_, now + detector.tuning().ping_delay);
    }
  } else if (now >= get_hedge_time() && budget_.has_credit() && SendToNextNode(send)) {
    budget_.SpendCredit();
  }
  const TimePoint hedge_time = now < get_hedge_time() ? get_hedge_time() : now + hedge_delay;
  TimePoint next_time = std::min(resend_time_, hedge_time);
  for (const Request& request : pending_) {
    next_time = std::min(next_time, detector.Await(request.node));
  }
  return next_time;
}

void HedgedCall::HandleReply(NodeId node) {
  const auto request = std::ranges::find(pending_, node, &Request::node);
  if (request == pending_.end()) return;
  const TimePoint now = selector_.detector().GetTime();
  selector_.RecordReply(node, now - request->send_time);
  for (const Request& earlier : std::span(pending_.begin(), request)) {
    selector_.RecordOvertaking(earlier.node, now - earlier.send_time);
  }
  pending_.erase(pending_.begin(), std::next(request));
}

bool HedgedCall::HandleRefusal(NodeId node) {
  const auto request = std::ranges::find(pending_, node, &Request::node);
  if (request == pending_.end()) return false;
  selector_.RecordRefusal(node);
  pending_.erase(request);
  return true;
}

}  // namespace neurocut::dataflow
