#pragma once

#include <map>
#include <optional>

#include "state/replica.h"

namespace neurocut::state {

// Serves deltas and snapshots from memory to the nodes that copy this server's partition.
class StateSource {
 public:
  // The arguments must outlive this object.
  StateSource(runtime::Environment& environment, Replica& replica)
      : environment_(environment), replica_(replica) {}

  // The reply waits until the replica has a state after the requested one.
  void HandleDeltaRequest(NodeId reader, const wire::DeltaRequest& request);
  void HandleSnapshotRequest(NodeId reader, const wire::SnapshotRequest& request);

  // Sends the deltas that have become available, and ends the leases of silent readers.
  void Advance();
  void DiscardLeases() { leases_.clear(); }

 private:
  // Keeps a reader's state, and so every later delta, in memory.
  struct Lease {
    StateHandle state;
    TimePoint expiry_time;
    bool awaits_delta = false;
  };

  runtime::Environment& environment_;
  Replica& replica_;
  std::map<NodeId, Lease> leases_;
};

}  // namespace neurocut::state
