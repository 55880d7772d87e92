#pragma once

#include <span>
#include <string_view>

#include "base/ids.h"
#include "wire/messages.pb.h"

namespace neurocut::simulation {

// Sees the cluster's events as they happen. It may inject faults, also into the calling node.
class Observer {
 public:
  virtual ~Observer() = default;

  // Called before the message leaves: if the observer kills the sender, it never does.
  virtual void OnSend(NodeId /*sender*/, std::span<const NodeId> /*receivers*/,
                      const wire::Envelope& /*message*/) {}
  // A write has taken effect in the register. `is_late` if its caller had already timed out.
  virtual void OnDecision(const wire::Decision& /*decision*/, bool /*is_late*/) {}
  virtual void OnLog(NodeId /*node*/, std::string_view /*message*/) {}
};

}  // namespace neurocut::simulation
