#pragma once

#include <optional>

#include "protocol/failure_detector.h"
#include "protocol/gateway/version_reader.h"

namespace neurocut {

// Keeps a link into each partition's part of the view under observation. Even an idle gateway thus
// knows whether it could score, and reports its broken links to the controllers.
class PartitionMonitor {
 public:
  // The arguments must outlive this object.
  PartitionMonitor(FailureDetector& detector, const VersionReader& versions)
      : detector_(detector), versions_(versions) {}

  // A partition of which the gateway reaches no server in the view, if there is one.
  std::optional<PartitionId> FindUnreachablePartition() const;
  // Call it before each tick of the detector.
  void WatchView();

 private:
  std::vector<NodeId> ListViewMembers(PartitionId partition) const;

  FailureDetector& detector_;
  const VersionReader& versions_;
};

}  // namespace neurocut
