#include "state/step_messages.h"

namespace neurocut::state {

uint64_t CountDeltaBytes(Replica& replica, const ReplicaState& state) {
  uint64_t byte_count = 0;
  for (const std::string& delta : replica.partition().GetDeltas(state.version())) {
    byte_count += delta.size();
  }
  return byte_count;
}

void CopyStep(Replica& replica, const ReplicaState& base, const ReplicaState& state,
              wire::DeltaReply& step) {
  const std::vector<std::string>& deltas = replica.partition().GetDeltas(state.version());
  *step.mutable_after() = base.id;
  *step.mutable_state() = state.id;
  step.set_digest(state.digest);
  *step.mutable_range_changes() = state.range_changes;
  step.mutable_deltas()->Assign(deltas.begin(), deltas.end());
}

}  // namespace neurocut::state
