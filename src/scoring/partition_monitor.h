#pragma once

#include <optional>

#include "dataflow/replica_selector.h"
#include "replication/version_reader.h"

namespace neurocut::scoring {

// Keeps a link into each partition's part of the view under observation. Even an idle gateway thus
// knows whether it could score, and reports its broken links to the controllers.
class PartitionMonitor {
 public:
  // The arguments must outlive this object.
  PartitionMonitor(const dataflow::ReplicaSelector& selector,
                   const replication::VersionReader& versions)
      : selector_(selector), detector_(selector.detector()), versions_(versions) {}

  // A partition whose servers in the view are all unreachable, or have refused a request since the
  // last commit, if there is one.
  std::optional<PartitionId> FindUnreachablePartition() const;
  // Call it before each tick of the detector.
  void WatchView();
  // The next WatchView also checks the idle links, such as those to standbys.
  void RequestLinkCheck() { is_link_check_requested_ = true; }

 private:
  std::vector<NodeId> ListViewMembers(PartitionId partition) const;

  const dataflow::ReplicaSelector& selector_;
  dataflow::FailureDetector& detector_;
  const replication::VersionReader& versions_;
  bool is_link_check_requested_ = false;
};

}  // namespace neurocut::scoring
