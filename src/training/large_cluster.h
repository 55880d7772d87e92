// What a step does differently on hundreds of servers (journal/slow-hosts-in-steps.md).
#pragma once

#include <cstdint>

#include "runtime/topology.h"

namespace neurocut::training {

// Some of this many hosts are always slow, and one of them stalls in most steps.
inline bool IsLargeCluster(const runtime::Topology& topology) {
  constexpr uint32_t kMinServerCount = 128;
  return topology.server_count() >= kMinServerCount;
}

// The least timeout scale of an attempt that retains its executions in such a cluster. A removal
// discards the server's gradients, whereas a late server's still count if it resumes in time.
inline constexpr uint32_t kLargeClusterTimeoutScale = 3;

}  // namespace neurocut::training
