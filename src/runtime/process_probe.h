#pragma once

#include <cstdint>

#include "runtime/environment.h"

namespace neurocut::runtime {

// A gateway stores nothing, so its processes need not be told apart.
inline constexpr uint64_t kGatewayIncarnation = 0;

inline void AnswerProcessProbe(Environment& environment, NodeId coordinator,
                               const wire::ProcessProbe& probe, uint64_t incarnation) {
  wire::Envelope message;
  *message.mutable_process_probe_reply()->mutable_timestamp() = probe.timestamp();
  message.mutable_process_probe_reply()->set_incarnation(incarnation);
  environment.Send(coordinator, message);
}

}  // namespace neurocut::runtime
