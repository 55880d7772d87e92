#pragma once

#include <cstdint>

#include "runtime/environment.h"
#include "runtime/server_set.h"

namespace neurocut::roles {

// A server's end of the process probes. It forwards a probe to the servers that it names, and
// returns their answers with its own, so the coordinator needs only one message for a group.
class ProbeRelay {
 public:
  // `environment` must outlive this object.
  ProbeRelay(runtime::Environment& environment, uint64_t incarnation)
      : environment_(environment), incarnation_(incarnation) {}

  // A probe with relayed servers replaces the previous one.
  void HandleProbe(NodeId sender, const wire::ProcessProbe& probe);
  void HandleReply(NodeId server, const wire::ProcessProbeReply& reply);
  TimePoint Advance();

 private:
  runtime::Environment& environment_;
  const uint64_t incarnation_;
  NodeId coordinator_;
  wire::Envelope reply_;
  runtime::ServerSet awaited_servers_;
  TimePoint reply_time_ = kDistantFuture;
};

}  // namespace neurocut::roles
