#include "roles/gateway_node.h"

#include <algorithm>

#include "dataflow/routing.h"
#include "scoring/pass_dispatcher.h"
#include "scoring/star_dispatcher.h"

namespace neurocut::roles {
namespace {

std::unique_ptr<scoring::ScoreDispatcher> MakeDispatcher(
    runtime::Environment& environment, const model::ModelSettings& settings,
    const replication::VersionReader& versions) {
  if (dataflow::UsesStarForScoring(environment.topology())) {
    return std::make_unique<scoring::StarDispatcher>(environment, settings, versions);
  }
  return std::make_unique<scoring::PassDispatcher>(environment, settings, versions);
}

}  // namespace

GatewayNode::GatewayNode(runtime::Environment& environment, const model::ModelSettings& settings)
    : environment_(environment),
      locator_(environment_.topology()),
      versions_(environment_),
      partitions_(environment_, versions_),
      dispatcher_(MakeDispatcher(environment_, settings, versions_)),
      scores_(environment_, settings, versions_, *dispatcher_),
      batches_(environment_, locator_, versions_),
      queries_(environment_, versions_),
      exports_(environment_, settings, versions_) {}

void GatewayNode::HandleMessage(NodeId sender, wire::Envelope& message) {
  if (environment_.ConsumeMessage(sender, message)) return;
  switch (message.body_case()) {
    case wire::Envelope::kPassResult:
    case wire::Envelope::kRoundReply:
    case wire::Envelope::kRoundReport:
    case wire::Envelope::kDelegatedPass:
    case wire::Envelope::kDelegatedResult:
    case wire::Envelope::kProbeReply:
      return dispatcher_->HandleMessage(sender, message);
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
      return queries_.HandleReply(*message.mutable_query_reply());
    case wire::Envelope::kExportReply:
      return exports_.HandleReply(sender, *message.mutable_export_reply());
    default:
      return;
  }
}

void GatewayNode::ObserveHint(const wire::CoordinatorHint& hint) {
  if (locator_.Observe(hint)) batches_.ResubmitAll();
}

void GatewayNode::HandleLinkFailure(NodeId peer) {
  dispatcher_->HandleLinkFailure(peer);
  if (peer == locator_.coordinator()) batches_.ResubmitAll();
}

void GatewayNode::GetStatus(runtime::ReplyHandler<runtime::StatusReply> on_reply) {
  queries_.GetStatus(
      [this, on_reply = std::move(on_reply)](StatusOr<runtime::StatusReply> reply) mutable {
        if (reply.ok() && reply->current) {
          reply->unreachable_partition = partitions_.FindUnreachablePartition();
        }
        on_reply(std::move(reply));
      });
}

TimePoint GatewayNode::Advance() {
  if (environment_.GetTime() >= next_detection_time_) {
    partitions_.WatchView();
    next_detection_time_ = environment_.Advance();
    versions_.set_failures(environment_.MakeReport());
  }
  // In this order, what one part starts is sent by a later part in the same call.
  return std::min({scores_.Advance(), queries_.Advance(), exports_.Advance(), versions_.Advance(),
                   dispatcher_->Advance(), batches_.Advance(), next_detection_time_});
}

}  // namespace neurocut::roles
