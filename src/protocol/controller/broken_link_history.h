#pragma once

#include <map>
#include <span>
#include <utility>
#include <vector>

#include "protocol/participants.h"
#include "runtime/environment.h"

namespace neurocut {

// The links between servers that have recently stalled an attempt. An attempt stops at its first
// broken links, so only several attempts together show which servers to remove.
class BrokenLinkHistory {
 public:
  using Link = std::pair<NodeId, NodeId>;

  // The argument must outlive this object.
  explicit BrokenLinkHistory(Environment& environment) : environment_(environment) {}

  // Returns whether an earlier call's links are still recent.
  bool AddLinks(std::span<const Link> links);
  // The servers to remove from `view` so that it has no recent broken link. Of a link's two ends it
  // prefers one that has a standby, then the one whose model replica has more broken links, which
  // tends to keep the other model replicas whole, and then the one that has more itself.
  std::vector<NodeId> ChooseSuspects(ServerSet view) const;

 private:
  Environment& environment_;
  std::map<Link, TimePoint> report_times_;  // The lower id comes first.
};

}  // namespace neurocut
