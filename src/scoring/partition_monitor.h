#pragma once

#include <optional>

#include "dataflow/failure_detector.h"
#include "replication/version_reader.h"

namespace neurocut::scoring {

// Keeps a link into each partition's part of the view under observation. Even an idle gateway thus
// knows whether it could score, and reports its broken links to the controllers.
class PartitionMonitor {
 public:
  // The arguments must outlive this object.
  PartitionMonitor(dataflow::FailureDetector& detector, const replication::VersionReader& versions)
      : detector_(detector), versions_(versions) {}

  // A partition of which the gateway reaches no server in the view, if there is one.
  std::optional<PartitionId> FindUnreachablePartition() const;
  // Call it before each tick of the detector.
  void WatchView();

 private:
  std::vector<NodeId> ListViewMembers(PartitionId partition) const;

  dataflow::FailureDetector& detector_;
  const replication::VersionReader& versions_;
};

}  // namespace neurocut::scoring
