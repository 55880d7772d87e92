#include "protocol/controller/controller_node.h"

#include <algorithm>

namespace neurocut {
namespace {

constexpr Duration kHeartbeatInterval = 25ms;

}  // namespace

ControllerNode::ControllerNode(Environment& environment, const ModelSettings& settings,
                               Directory& log, ConsensusRegister& consensus,
                               ControllerOptions options, std::optional<Ledger> initial_ledger)
    : environment_(environment),
      settings_(settings),
      options_(options),
      clock_(environment),
      log_(environment, log, std::move(initial_ledger).value_or(Ledger(settings.initial_version))),
      peers_(environment),
      repairer_(environment, log_, peers_),
      election_(environment, consensus, log_, peers_, clock_.incarnation()) {}

void ControllerNode::HandleMessage(NodeId sender, wire::Envelope& message) {
  if (!log_.is_open()) return;
  UpdateRole();
  if (message.has_server_status()) election_.ObserveServerStatus(sender);
  switch (message.body_case()) {
    case wire::Envelope::kHeartbeat:
      if (environment_.topology().GetRole(sender) != Role::kController) return;
      peers_.ObserveHeartbeat(sender, message.heartbeat());
      election_.ObserveHeartbeat(message.heartbeat());
      if (message.heartbeat().has_head()) log_.AddRecord(message.heartbeat().head());
      return;
    case wire::Envelope::kSegment:
      return log_.AddSegment(message.segment(), sender);
    case wire::Envelope::kLogRequest:
      return repairer_.HandleRequest(sender, message.log_request());
    case wire::Envelope::kLogReply:
      return repairer_.HandleReply(message.log_reply());
    case wire::Envelope::kVersionRead:
      return HandleVersionRead(sender, message.version_read());
    case wire::Envelope::kExportRequest:
      return HandleExportStart(sender, message.export_request());
    case wire::Envelope::kProducerQuery:
      return HandleProducerQuery(sender, message.producer_query());
    default:
      return coordinator_ ? coordinator_->HandleMessage(sender, message)
                          : Redirect(sender, message);
  }
}

void ControllerNode::HandleLinkFailure(NodeId peer) {
  if (coordinator_) coordinator_->HandleLinkFailure(peer);
}

void ControllerNode::HandleVersionRead(NodeId gateway, const wire::VersionRead& read) {
  if (environment_.topology().GetRole(gateway) != Role::kGateway) return;
  peers_.ObserveGateway(gateway);
  if (read.has_write_back()) log_.AddRecord(read.write_back());
  // Before it has read the register, this controller may know less than it told gateways earlier.
  if (!election_.is_caught_up()) return;
  wire::Envelope message;
  wire::VersionReply& reply = *message.mutable_version_reply();
  *reply.mutable_stamp() = read.stamp();
  reply.set_sequence(read.sequence());
  *reply.mutable_hint() = election_.locator().MakeHint();
  if (const wire::Record* head = log_.head()) {
    *reply.mutable_head() = *head;
    for (const wire::Stamp& stamp : head->stamps()) {
      head_committed_after_ = std::max(head_committed_after_, clock_.GetStampTime(stamp));
    }
    if (head_committed_after_ != kDistantPast) {
      reply.set_age_ns((environment_.GetTime() - head_committed_after_).count());
    }
  }
  environment_.Send(gateway, message);
}

void ControllerNode::HandleProducerQuery(NodeId gateway, const wire::ProducerQuery& query) {
  if (log_.ledger().version() < Version(query.min_version())) return;
  wire::Envelope message;
  message.mutable_query_reply()->set_request_id(query.request_id());
  message.mutable_query_reply()->set_ledger_version(log_.ledger().version().value());
  *message.mutable_query_reply()->mutable_producer() =
      log_.ledger().GetProducer(query.producer_id());
  environment_.Send(gateway, message);
}

// The ledger selects the exported version, because it cannot be read at an earlier one.
void ControllerNode::HandleExportStart(NodeId gateway, const wire::ExportRequest& request) {
  const wire::Record* record = log_.FindRecord(log_.ledger().version());
  if (record == nullptr || record->version() < request.min_version()) return;
  wire::Envelope message;
  wire::ExportReply& reply = *message.mutable_export_reply();
  reply.set_request_id(request.request_id());
  *reply.mutable_record() = *record;
  *reply.mutable_ledger() = log_.ledger().MakeSnapshot();
  environment_.Send(gateway, message);
}

void ControllerNode::Redirect(NodeId sender, const wire::Envelope& message) {
  if (!message.has_server_status() && !message.has_submissions()) return;
  wire::Envelope reply;
  *reply.mutable_coordinator_hint() = election_.locator().MakeHint();
  environment_.Send(sender, reply);
  if (!message.has_submissions()) return;
  for (const wire::Submission& submission : message.submissions().submissions()) {
    wire::Outcome& outcome = *reply.mutable_outcomes()->add_outcomes();
    outcome.set_request_id(submission.request_id());
    outcome.set_kind(wire::Outcome::NOT_COORDINATOR);
  }
  environment_.Send(sender, reply);
}

void ControllerNode::UpdateRole() {
  if (coordinator_ &&
      (!election_.is_coordinator() || coordinator_->epoch() != election_.locator().epoch())) {
    environment_.Log(Severity::kWarning,
                     fmt::format("no longer coordinating epoch {}", coordinator_->epoch().value()));
    coordinator_.reset();
  }
  if (coordinator_ || !election_.is_coordinator()) return;
  coordinator_.emplace(environment_, settings_, log_, election_, peers_,
                       options_.checkpoint_interval);
  const Topology& topology = environment_.topology();
  std::vector<NodeId> nodes;
  for (NodeId node; node.value() < topology.node_count(); node = node.GetNext()) {
    if (topology.GetRole(node) != Role::kController) nodes.push_back(node);
  }
  // Gateways come last by id, and their news is the most urgent.
  std::ranges::reverse(nodes);
  wire::Envelope message;
  *message.mutable_coordinator_hint() = election_.locator().MakeHint();
  environment_.Multicast(nodes, message);
}

// A heartbeat also publishes a new record and acknowledges a synced one, so news is sent at once.
void ControllerNode::SendHeartbeatIfDue() {
  wire::Heartbeat& heartbeat = *heartbeat_.mutable_heartbeat();
  const wire::Record* head = log_.head();
  const std::optional<Version> durable_version = log_.durable_version();
  // A coordinator that hears no majority cannot commit, so it must not keep the others from trying.
  const bool is_coordinator = election_.is_coordinator() && peers_.IsMajorityAlive();
  const bool has_news =
      heartbeat.is_coordinator() != is_coordinator ||
      (coordinator_ && head != nullptr &&
       (!heartbeat.has_head() || heartbeat.head().version() != head->version())) ||
      (durable_version && durable_version->value() != heartbeat.durable_version());
  if (!has_news && environment_.GetTime() < next_heartbeat_time_) return;
  next_heartbeat_time_ = environment_.GetTime() + kHeartbeatInterval;

  heartbeat.Clear();
  *heartbeat.mutable_stamp() = clock_.TakeStamp();
  *heartbeat.mutable_hint() = election_.locator().MakeHint();
  heartbeat.set_is_coordinator(is_coordinator);
  heartbeat.set_is_caught_up(election_.is_caught_up() && election_.IsMemberVoting());
  election_.FillHeartbeat(heartbeat);
  if (head != nullptr) *heartbeat.mutable_head() = *head;
  if (durable_version) heartbeat.set_durable_version(durable_version->value());
  peers_.ObserveHeartbeat(environment_.self(), heartbeat);
  std::vector<NodeId> others = environment_.topology().ListControllers();
  std::erase(others, environment_.self());
  environment_.Multicast(others, heartbeat_);
}

TimePoint ControllerNode::Advance() {
  if (!log_.is_open()) return kDistantFuture;
  UpdateRole();
  log_.Advance();
  SendHeartbeatIfDue();
  const TimePoint coordinator_time = coordinator_ ? coordinator_->Advance() : kDistantFuture;
  log_.Advance();
  return std::min(
      {coordinator_time, election_.Advance(), repairer_.Advance(), next_heartbeat_time_});
}

}  // namespace neurocut
