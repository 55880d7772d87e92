// How the passes of a step are divided among the replicas of a partition.
//
// A step lasts as long as its busiest server works, and all its passes start at once. Routers that
// chose by latency would all move to the same servers (journal/many-machines.md). So the
// coordinator gives each server a weight, and the weights and a pass's position determine its
// replicas.
#pragma once

#include <map>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "dataflow/failure_detector.h"
#include "dataflow/role_assignment.h"
#include "runtime/node_table.h"
#include "runtime/server_set.h"

namespace neurocut::dataflow {

struct LatencySum {
  LatencySum& operator+=(const LatencySum& other) {
    duration += other.duration;
    request_count += other.request_count;
    return *this;
  }

  Duration duration{};
  int64_t request_count = 0;
};

// Moves work within each group until its servers answer the routers about equally fast. A server's
// own busy time would omit its network stack and its routing, which cost as much as its
// computation.
class ReplicaWeights {
 public:
  // `topology` must outlive this object.
  explicit ReplicaWeights(const runtime::Topology& topology) : topology_(topology) {}

  // `latencies` covers the forward requests of a step, and has no server without one.
  void ObserveStep(const std::map<NodeId, LatencySum>& latencies);
  // One byte for each server. It is 0 outside `trainers`.
  std::string EncodeWeights(const runtime::ServerSet& trainers) const;
  // The inverse of a server's weight, and 1 before its first step.
  double GetCost(NodeId server) const { return costs_[server]; }
  // The lower one of two. `servers` must not be empty.
  double GetMedianCost(std::span<const NodeId> servers) const;

 private:
  const runtime::Topology& topology_;
  runtime::NodeTable<double> costs_{1};
};

// The replica for a pass whose `position` is between 0 and 1. Each of `replicas`, in order, has a
// part of that interval in proportion to its weight. Absent if no replica has a weight.
std::optional<NodeId> AssignReplica(std::span<const NodeId> replicas, std::string_view weights,
                                    double position);

// `route` with only the nodes that have a weight as its preferred ones. It prefers a node without
// an open link only if no linked node has a weight.
Route PreferWeightedNodes(Route route, std::string_view weights);

// Adds `server`, which AssignReplica has chosen, to the preferred and linked nodes of `route`. All
// linked ones may be slow, and would otherwise get its share. A dial can take seconds, so a server
// that has never answered only gets a ping, which no timeout watches.
void LinkAssignedNode(FailureDetector& detector, NodeId server, Route& route);

}  // namespace neurocut::dataflow
