#pragma once

#include <sys/types.h>

#include "base/status.h"

namespace neurocut::consensus {

// Resets each TCP connection of the child process `pid` that has retransmitted without an answer,
// so that the child dials again instead of waiting out TCP's backoff. Returns their number. Fails
// if the kernel does not let this process copy its child's descriptors.
StatusOr<int> ResetStalledSockets(pid_t pid);

}  // namespace neurocut::consensus
