#pragma once

#include "runtime/environment.h"

namespace neurocut::state {

// A controller forwards `message` between two servers that have no link. `body` is its
// CheckpointWrite or CheckpointAck. A stream has one chunk in flight, which bounds the memory.
template <typename Body>
void RelayCheckpointMessage(runtime::Environment& environment, NodeId sender, Body& body,
                            const wire::Envelope& message) {
  const runtime::Topology& topology = environment.topology();
  const NodeId receiver(body.relayed_server());
  if (!body.has_relayed_server() || !topology.IsServer(sender) || !topology.IsServer(receiver)) {
    return;
  }
  body.set_relayed_server(sender.value());
  environment.Send(receiver, message);
}

}  // namespace neurocut::state
