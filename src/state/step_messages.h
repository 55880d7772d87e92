// The committed steps of a replica, as peers and the delta log get them.
#pragma once

#include <cstdint>

#include "state/replica.h"

namespace neurocut::state {

// Copying the deltas of a larger step would block the node.
inline constexpr uint64_t kMaxCopiedDeltaBytes = 32 << 20;

// The predecessor of `state` must be readable.
uint64_t CountDeltaBytes(Replica& replica, const ReplicaState& state);

// `base` is the predecessor of `state`, and must be readable.
void CopyStep(Replica& replica, const ReplicaState& base, const ReplicaState& state,
              wire::DeltaReply& step);

}  // namespace neurocut::state
