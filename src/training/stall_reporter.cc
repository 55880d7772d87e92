#include "training/stall_reporter.h"

#include "runtime/identifiers.h"

namespace neurocut::training {

void StallReporter::ObserveAttempt(const wire::AttemptId& attempt, NodeId coordinator,
                                   uint32_t timeout_scale) {
  if (attempt < attempt_) return;
  if (attempt != attempt_) {
    report_times_.clear();
    unresponsive_servers_.clear();
  }
  attempt_ = attempt;
  coordinator_ = coordinator;
  timeout_scale_ = timeout_scale;
}

TimePoint StallReporter::AwaitPeer(NodeId peer, TimePoint due_time, Duration timeout) {
  if (peer == detector_.self()) return kDistantFuture;
  const runtime::Tuning& tuning = detector_.tuning();
  const TimePoint now = detector_.GetTime();
  const TimePoint ping_time = detector_.Await(peer);
  const TimePoint overdue_time = due_time + timeout_scale_ * timeout;
  // The link was already silent for the ping delay before the first ping.
  if (detector_.GetSilence(peer) >= timeout_scale_ * tuning.link_timeout - tuning.ping_delay) {
    SendReport(wire::StallReport::UNREACHABLE, peer);
  } else if (detector_.IsUnresponsive(peer)) {
    SendReport(wire::StallReport::SILENT, peer);
  } else if (now >= overdue_time) {
    SendReport(wire::StallReport::OVERDUE, peer);
  }
  return now < overdue_time ? std::min(ping_time, overdue_time) : ping_time;
}

// A report may be lost, and the coordinator forgets one that is not repeated.
void StallReporter::SendReport(wire::StallReport::Kind kind, NodeId peer) {
  TimePoint& report_time = report_times_.try_emplace({peer, kind}, kDistantPast).first->second;
  if (detector_.GetTime() < report_time + detector_.tuning().pause_timeout) return;
  report_time = detector_.GetTime();
  wire::Envelope message;
  wire::StallReport& report = *message.mutable_stall_report();
  *report.mutable_attempt() = attempt_;
  report.set_kind(kind);
  report.set_peer(peer.value());
  detector_.Send(coordinator_, message);
}

void StallReporter::HandleQuery(NodeId coordinator, const wire::AttemptQuery& query,
                                bool owes_report) {
  ObserveAttempt(query.attempt(), coordinator, timeout_scale_);
  if (query.attempt() != attempt_) return;
  if (!query.has_unresponsive_server()) {
    if (!owes_report) SendReport(wire::StallReport::IDLE, detector_.self());
  } else if (detector_.topology().IsServer(NodeId(query.unresponsive_server()))) {
    detector_.Await(unresponsive_servers_.emplace_back(query.unresponsive_server()), 0ms);
  }
}

TimePoint StallReporter::Advance() {
  std::erase_if(unresponsive_servers_, [this](NodeId server) {
    return !detector_.GetSilence(server) || detector_.IsUnreachable(server);
  });
  TimePoint next_time = kDistantFuture;
  for (const NodeId server : unresponsive_servers_) {
    next_time = std::min(next_time, detector_.Await(server));
    if (detector_.IsUnresponsive(server)) SendReport(wire::StallReport::SILENT, server);
  }
  return next_time;
}

}  // namespace neurocut::training
