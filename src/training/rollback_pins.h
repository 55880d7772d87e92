// The snapshots that waiting rollbacks need. Every record carries their pins, so a coordinator
// keeps a target although the request has only reached its predecessor.
#pragma once

#include <cstdint>
#include <span>

#include "base/time.h"
#include "wire/log.pb.h"

namespace neurocut::training {

// The running time for which a pin outlasts its request. The commands resend for as long.
inline constexpr Duration kRollbackPinDuration = 15min;

// Updates the pins that `record` has inherited. It must have its elapsed_ms and its action, if any.
// `waiting_versions` are the snapshot versions that uncommitted rollback requests name.
void UpdateRollbackPins(std::span<const uint64_t> waiting_versions, wire::Record& record);

// Whether `head` forbids the displacement of `snapshot`.
bool IsPinned(const wire::Snapshot& snapshot, const wire::Record& head);

}  // namespace neurocut::training
