#pragma once

#include <algorithm>

#include "base/time.h"
#include "runtime/topology.h"

namespace neurocut::state {

// More servers on one host divide the pace of this many among them, so that their scrubs together
// take about a third of a core (journal/memory-scrub.md).
inline constexpr int64_t kMaxFullPaceServerCount = 24;

// The interval of `server`, given that of a server at the full pace.
inline Duration ScaleScrubInterval(Duration interval, const runtime::Topology& topology,
                                   NodeId server) {
  const std::string& host = topology.members[server.value()].host;
  if (host.empty()) return interval;
  const int64_t server_count = std::ranges::count_if(topology.groups.servers(), [&](NodeId other) {
    return topology.members[other.value()].host == host;
  });
  return interval * std::max(server_count, kMaxFullPaceServerCount) / kMaxFullPaceServerCount;
}

}  // namespace neurocut::state
