#pragma once

#include <deque>
#include <map>
#include <optional>

#include "state/chunk_pacer.h"
#include "state/delta_log.h"
#include "state/replica.h"

namespace neurocut::state {

// Serves deltas and state transfers to the nodes that copy this server's partition.
class StateSource {
 public:
  // The arguments must outlive this object. `log`, which may be null, serves the deltas that the
  // memory does not. Without a `pacer`, every chunk is sent at once.
  StateSource(runtime::Environment& environment, Replica& replica, DeltaLog* log = nullptr,
              ChunkPacer* pacer = nullptr)
      : environment_(environment), replica_(replica), log_(log), pacer_(pacer) {}

  // The reply waits until the replica has a state after the requested one. The memory is not
  // held for a reader that falls further behind, or whose old state takes too much of it.
  void HandleDeltaRequest(NodeId reader, const wire::DeltaRequest& request);
  // Chunks are paced while there are several readers. A single one awaits only two at a time.
  void HandleStateTransferRequest(NodeId reader, const wire::StateTransferRequest& request);

  // Sends the deltas that have become available and at most one chunk, and ends the leases of
  // silent readers. Returns the time of the next chunk.
  TimePoint Advance();
  void DiscardLeases() { leases_.clear(); }

 private:
  // Keeps a reader's state, and so every later delta, in memory.
  struct Lease {
    StateHandle state;
    TimePoint expiry_time;
    bool awaits_delta = false;
    Duration min_lag = Duration::max();  // Over the reader's delta requests since its transfer.
    // The reader has asked for it, until it has caught up. The memory limit may end it sooner.
    Duration extension{};
  };

  // Returns false if the reader cannot be served from memory.
  bool RenewDeltaLease(NodeId reader, const wire::StateId& after);
  void AnswerStateTransferRequest(NodeId reader, const wire::StateTransferRequest& request);
  TimePoint SendChunkIfDue();
  void SendDeltas();
  bool ExceedsMemoryLimit(const ReplicaState& state);
  // Returns the bytes of the deltas. `reply` gets no state if they are too large to send.
  size_t FillStep(const ReplicaState& base, const ReplicaState& next, wire::DeltaReply& reply);

  runtime::Environment& environment_;
  Replica& replica_;
  DeltaLog* const log_;
  ChunkPacer* const pacer_;
  std::map<NodeId, Lease> leases_;
  std::deque<std::pair<NodeId, wire::StateTransferRequest>> chunk_requests_;
};

}  // namespace neurocut::state
