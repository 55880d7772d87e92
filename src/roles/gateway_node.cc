#include "roles/gateway_node.h"

#include <algorithm>

#include "runtime/guards.h"
#include "runtime/process_probe.h"
#include "scoring/required_fields.h"

namespace neurocut::roles {

GatewayNode::GatewayNode(runtime::Environment& environment, const model::ModelSettings& settings,
                         wire::RecordId seen_record)
    : environment_(environment),
      settings_(settings),
      locator_(environment_.topology()),
      versions_(environment_, std::move(seen_record)),
      graph_(settings, environment_.topology().assignment),
      roles_(environment_.topology(), environment_.tuning()),
      router_(environment_, graph_, roles_),
      partitions_(router_.selector(), versions_),
      scores_(environment_, versions_, partitions_, router_),
      batches_(environment_, locator_, versions_),
      queries_(environment_, versions_),
      exports_(environment_, settings, versions_),
      traffic_(std::make_shared<runtime::TrafficCounters>(settings)) {
  environment_.KeepConnected(roles_.ListPeers(environment_.self()));
}

void GatewayNode::HandleMessage(NodeId sender, wire::Envelope& message) {
  if (environment_.ConsumeMessage(sender, message)) return;
  switch (message.body_case()) {
    case wire::Envelope::kStageReply:
      return router_.HandleReply(sender, message.stage_reply());
    case wire::Envelope::kForwardedRequests:
      if (!versions_.history_status().ok()) return;
      return forwarder_.HandleRequests(sender, *message.mutable_forwarded_requests());
    case wire::Envelope::kForwardedReplies:
      return forwarder_.HandleReplies(sender, message.forwarded_replies());
    case wire::Envelope::kOverloadRate:
      return overloads_.HandleReport(sender, message.overload_rate());
    case wire::Envelope::kSegmentStored:
      return batches_.HandleSegmentStored(sender, message.segment_stored());
    case wire::Envelope::kVersionReply:
      ObserveHint(message.version_reply().hint());
      return versions_.HandleReply(sender, *message.mutable_version_reply());
    case wire::Envelope::kCommitNotice:
      return versions_.HandleCommitNotice(std::move(*message.mutable_commit_notice()));
    case wire::Envelope::kCoordinatorHint:
      return ObserveHint(message.coordinator_hint());
    case wire::Envelope::kOutcomes:
      return batches_.HandleOutcomes(message.outcomes());
    case wire::Envelope::kQueryReply:
      admin_.HandleReply(*message.mutable_query_reply());
      return queries_.HandleReply(*message.mutable_query_reply());
    case wire::Envelope::kProcessProbe:
      partitions_.RequestLinkCheck();  // Someone reads the status.
      return runtime::AnswerProcessProbe(environment_, sender, message.process_probe(),
                                         runtime::kGatewayIncarnation);
    case wire::Envelope::kExportReply:
      return exports_.HandleReply(sender, *message.mutable_export_reply());
    default:
      return;
  }
}

void GatewayNode::ObserveHint(const wire::CoordinatorHint& hint) {
  // Controllers on other data directories may have elected another coordinator for the same epoch.
  // Reporting the next epoch causes an election.
  if (hint.epoch() != 0 && Epoch(hint.epoch()) == locator_.epoch() &&
      NodeId(hint.coordinator()) != locator_.coordinator()) {
    versions_.RaiseKnownEpoch(locator_.epoch().GetNext());
  }
  if (!locator_.Observe(hint)) return;
  versions_.RaiseKnownEpoch(locator_.epoch());
  UpdateRelay();
  batches_.ResubmitAll();
}

// The reachable controllers take turns, because some may not reach the coordinator either.
void GatewayNode::UpdateRelay() {
  batches_.set_relay(std::nullopt);
  if (!environment_.IsUnreachable(locator_.coordinator())) return;
  std::vector<NodeId> relays = environment_.topology().ListControllers();
  std::erase_if(relays, [this](NodeId relay) { return environment_.IsUnreachable(relay); });
  if (!relays.empty()) batches_.set_relay(relays[relay_index_++ % relays.size()]);
}

void GatewayNode::HandleLinkFailure(NodeId peer) {
  environment_.HandleLinkFailure(peer);
  router_.HandleLinkFailure(peer);
  if (peer == locator_.coordinator()) batches_.ResubmitAll();
}

void GatewayNode::Score(runtime::ScoreRequest request,
                        runtime::ReplyHandler<runtime::ScoreReply> on_reply) {
  if (!versions_.history_status().ok()) return on_reply(versions_.history_status());
  if (request.absent_fields.empty())
    return forwarder_.Score(std::move(request), std::move(on_reply));
  // A local score completes a version read, so the check sees every acknowledged admin action.
  auto check_fields = [this, absent_fields = std::move(request.absent_fields),
                       on_reply =
                           std::move(on_reply)](StatusOr<runtime::ScoreReply> reply) mutable {
    if (reply.ok()) {
      Status status =
          scoring::CheckAbsentFields(settings_.guards, *versions_.snapshot().record, absent_fields);
      if (!status.ok()) return on_reply(std::move(status));
    }
    on_reply(std::move(reply));
  };
  scores_.Score(std::move(request), std::move(check_fields));
}

void GatewayNode::GetStatus(runtime::ReplyHandler<runtime::StatusReply> on_reply) {
  queries_.GetStatus([this, on_reply =
                                std::move(on_reply)](StatusOr<runtime::StatusReply> reply) mutable {
    if (reply.ok() && reply->current) {
      reply->unreachable_partition = partitions_.FindUnreachablePartition();
      reply->guards = runtime::MakeGuardReport(settings_, *versions_.snapshot().record);
    }
    if (const runtime::Topology& topology = environment_.topology();
        topology.configuration_number !=
        (reported_topology_ ? reported_topology_->configuration_number : 0)) {
      reported_topology_ = std::make_shared<const runtime::Topology>(topology);
    }
    if (reply.ok()) reply->topology = reported_topology_;
    if (reply.ok() && reply->report) {
      // This gateway may know of a removal that the report precedes.
      auto& nodes = *reply->report->mutable_nodes();
      nodes.erase(
          std::ranges::remove_if(nodes,
                                 [this](const wire::NodeReport& node) {
                                   return !environment_.topology().IsMember(NodeId(node.node()));
                                 })
              .begin(),
          nodes.end());
    }
    on_reply(std::move(reply));
  });
}

void GatewayNode::ReportTrafficIfDue() {
  constexpr Duration kReportInterval = 1s;
  const TimePoint now = environment_.GetTime();
  if (now < next_traffic_report_time_) return;
  next_traffic_report_time_ = now + kReportInterval;
  wire::TrafficReport report;
  *report.mutable_total() = reported_traffic_.GetMutableTotal(now) = traffic_->ReadCounts();
  *report.mutable_earlier() = reported_traffic_.GetEarlier(now);
  versions_.set_traffic(std::move(report));
}

TimePoint GatewayNode::Advance() {
  if (roles_.Update()) environment_.KeepConnected(roles_.ListPeers(environment_.self()));
  if (environment_.GetTime() >= next_detection_time_) {
    partitions_.WatchView();
    next_detection_time_ = environment_.Advance();
    versions_.set_failures(environment_.MakeReport());
    UpdateRelay();
    ReportTrafficIfDue();
  }
  if (auto record = versions_.GetPassVersion().record; record != routed_record_) {
    if (record) router_.SetView(runtime::ServerSet(record->view()));
    routed_record_ = std::move(record);
  }
  router_.selector().set_may_use_spare_nodes(!batches_.HasBacklog());
  overloads_.Advance();
  // In this order, what one part starts is sent by a later part in the same call.
  return std::min({forwarder_.Advance(), scores_.Advance(), queries_.Advance(), admin_.Advance(),
                   exports_.Advance(), versions_.Advance(), router_.Advance(), batches_.Advance(),
                   next_detection_time_});
}

}  // namespace neurocut::roles
