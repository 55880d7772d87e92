// Intervals that several roles must agree on.
#pragma once

#include <algorithm>

#include "base/time.h"
#include "runtime/topology.h"

namespace neurocut::runtime {

// A peer that answers no ping for this long is unreachable. It covers a TCP retransmission timeout.
inline constexpr Duration kPingTimeout = 500ms;

// How often each server reports. It grows with the cluster, which keeps a controller's share at
// about a thousand messages a second. Stalls are found by probes, not by missing reports.
inline Duration GetStatusInterval(const Topology& topology) {
  return std::max<Duration>(100ms, topology.server_count() * 1ms);
}

// A server whose last report is older counts as down.
inline Duration GetStatusTimeout(const Topology& topology) {
  return 1s + 2 * GetStatusInterval(topology);
}

}  // namespace neurocut::runtime
