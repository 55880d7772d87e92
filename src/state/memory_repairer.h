#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "state/replica.h"

namespace neurocut::state {

// Repairs a corrupt replica in place: it replaces the lines that fail their checksums with a peer's
// lines of the same state, or corrects single bits if no peer sends those. It then compares every
// range with its committed digest. A success proves that checksums covered the whole error, so that
// no step has used a wrong value.
//
// If neither works, as after a pause, it applies a peer's deltas until the peers hold its state.
// A delta adds to the bits of a value, so an error that the checksums miss survives that.
class MemoryRepairer {
 public:
  // `replica` is open again if `status` is OK. Otherwise `partition` is its corrupt memory.
  using Callback =
      std::function<void(const Status& status, std::unique_ptr<engine::Partition> partition)>;

  // The reference arguments must outlive this object.
  MemoryRepairer(runtime::Environment& environment, Replica& replica, Callback on_done)
      : environment_(environment), replica_(replica), on_done_(std::move(on_done)) {}

  bool is_active() const { return repair_.has_value(); }

  void HandleDesiredState(const wire::DesiredState& desired_state);
  // Closes the replica, of which no user may remain.
  void Start();
  // Makes a repair of `state` fail.
  void HandleLostState(const wire::StateId& state);
  void HandleReply(wire::StateTransferReply& reply);
  void HandleDeltaReply(wire::DeltaReply& reply);
  TimePoint Advance();

 private:
  struct Repair {
    ReplicaState state;
    uint64_t transfer_id = 0;
    std::unique_ptr<engine::Partition> partition;  // Null while a job has it.
    std::vector<engine::LineIndex> missing_lines;  // Not empty while they are awaited.
    TimePoint request_time = kDistantPast;         // Of the next requests.
    TimePoint deadline = kDistantFuture;           // For missing_lines.
    bool is_state_lost = false;
    size_t refusal_count = 0;  // Of the last requests for lines.
    bool is_catching_up = false;
    bool needs_deltas = false;  // Until it has applied a peer's newest step.
  };

  void AwaitLines();
  // Corrects the missing lines without a peer, or else starts to catch up.
  void StartCorrection();
  // `origin` describes `copies` for the log.
  void StartVerification(std::string copies, std::string_view origin);
  void Finish(Status status);

  runtime::Environment& environment_;
  Replica& replica_;
  const Callback on_done_;
  std::vector<NodeId> sources_;
  std::optional<Repair> repair_;
};

}  // namespace neurocut::state
