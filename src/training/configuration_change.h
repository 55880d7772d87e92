// Builds the next configuration of a cluster, and checks that it is safe. No function has effects.
#pragma once

#include <string>

#include "base/status.h"
#include "runtime/configuration.h"
#include "runtime/server_set.h"

namespace neurocut::training {

class ConfigurationBuilder {
 public:
  explicit ConfigurationBuilder(const runtime::Topology& topology) : next_(topology) {
    ++next_.configuration_number;
  }

  bool has_changes() const { return has_changes_; }
  void SetState(NodeId node, runtime::NodeState state);
  // The node joins under the next id.
  void AddNode(std::string name, runtime::Member member);
  // Fails with kOutOfRange if the ids or the size of a configuration would be exhausted.
  Status CheckLimits(uint32_t cluster_version) const;
  // Every group must still have a server.
  const runtime::Topology& BuildTopology();

 private:
  runtime::Topology next_;
  bool has_changes_ = false;
};

// No voluntary change takes the group below this: two, or one if it started with one.
size_t GetMinReplicaCount(const runtime::Topology& topology, PartitionId partition);

// The configuration after an operator's `change`, with all changes since the first. `healthy` has
// the servers that hold the state and the gateways that report. A refusal states its reason.
StatusOr<wire::Configuration> PlanChange(const wire::ConfigurationChange& change,
                                         const runtime::Topology& topology,
                                         const runtime::ServerSet& healthy,
                                         uint32_t cluster_version);

// Such as "server-9, server-10 joining; server-2 removed", for the last change of `configuration`.
std::string DescribeLastChange(const wire::Configuration& configuration);

}  // namespace neurocut::training
