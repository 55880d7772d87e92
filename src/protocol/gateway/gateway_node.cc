#include "protocol/gateway/gateway_node.h"

#include <algorithm>

namespace neurocut {

GatewayNode::GatewayNode(Environment& environment, const ModelSettings& settings)
    : locator_(environment.topology()),
      versions_(environment),
      dispatcher_(environment, settings, versions_),
      scores_(environment, settings, versions_, dispatcher_),
      batches_(environment, locator_),
      queries_(environment, versions_),
      exports_(environment, settings, versions_) {}

void GatewayNode::HandleMessage(NodeId sender, wire::Envelope& message) {
  switch (message.body_case()) {
    case wire::Envelope::kPassResult:
      return dispatcher_.HandleResult(sender, message.pass_result());
    case wire::Envelope::kProbeReply:
      return dispatcher_.HandleProbeReply(sender, message.probe_reply());
    case wire::Envelope::kVersionReply:
      ObserveHint(message.version_reply().hint());
      return versions_.HandleReply(sender, *message.mutable_version_reply());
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
  dispatcher_.HandleLinkFailure(peer);
  if (peer == locator_.coordinator()) batches_.ResubmitAll();
}

TimePoint GatewayNode::Advance() {
  // In this order, what one part starts is sent by a later part in the same call.
  return std::min({scores_.Advance(), queries_.Advance(), exports_.Advance(), dispatcher_.Advance(),
                   versions_.Advance(), batches_.Advance()});
}

}  // namespace neurocut
