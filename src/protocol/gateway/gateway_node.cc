#include "protocol/gateway/gateway_node.h"

#include <algorithm>

#include "protocol/gateway/pass_dispatcher.h"
#include "protocol/gateway/star_dispatcher.h"
#include "protocol/routing.h"

namespace neurocut {
namespace {

std::unique_ptr<ScoreDispatcher> MakeDispatcher(Environment& environment,
                                                const ModelSettings& settings,
                                                const VersionReader& versions) {
  if (UsesStarForScoring(environment.topology())) {
    return std::make_unique<StarDispatcher>(environment, settings, versions);
  }
  return std::make_unique<PassDispatcher>(environment, settings, versions);
}

}  // namespace

GatewayNode::GatewayNode(Environment& environment, const ModelSettings& settings)
    : locator_(environment.topology()),
      versions_(environment),
      dispatcher_(MakeDispatcher(environment, settings, versions_)),
      scores_(environment, settings, versions_, *dispatcher_),
      batches_(environment, locator_, versions_),
      queries_(environment, versions_),
      exports_(environment, settings, versions_) {}

void GatewayNode::HandleMessage(NodeId sender, wire::Envelope& message) {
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

TimePoint GatewayNode::Advance() {
  // In this order, what one part starts is sent by a later part in the same call.
  return std::min({scores_.Advance(), queries_.Advance(), exports_.Advance(), versions_.Advance(),
                   dispatcher_->Advance(), batches_.Advance()});
}

}  // namespace neurocut
