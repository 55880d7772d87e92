// Which trainers route the passes of a step (journal/slow-hosts-in-steps.md).
#pragma once

#include <cstdint>
#include <vector>

#include "dataflow/replica_weights.h"
#include "runtime/topology.h"
#include "runtime/tuning.h"

namespace neurocut::training {

// Each pass costs four messages for each partition, and a slow router delays all its hops. So this
// keeps half of `candidates`, or as many as have one pass each in a step of `step_size`, in their
// order. It prefers fast servers, and then those of early layers, which are idle for most of a
// pass.
std::vector<NodeId> SelectRouters(const runtime::Topology& topology, const runtime::Tuning& tuning,
                                  const dataflow::ReplicaWeights& weights,
                                  std::vector<NodeId> candidates, uint64_t step_size, const dataflow::RoleAssignment& roles);

}  // namespace neurocut::training
