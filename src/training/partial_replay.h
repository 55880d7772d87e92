// The replay of the few steps that a group's surviving replicas lack (journal/commit-quorum.md).
#pragma once

#include <optional>
#include <vector>

#include "replication/log_replica.h"
#include "training/replica_tracker.h"

namespace neurocut::training {

// No server loads a checkpoint. Every group runs the passes of each step on its base, which the
// groups that are ahead read from their undo logs. Only a group that lacks the result prepares it.
struct PartialReplay {
  wire::Record position;               // Of the oldest state that is a group's newest.
  runtime::ServerSet view;             // It covers every partition, and can read that state.
  std::vector<Version> held_versions;  // By partition, that of its servers in `view`.
};

// Requires a partition without a server in the view. Returns nullopt unless each partition has a
// responsive server with the state of `head`, or with a recent state of the log.
std::optional<PartialReplay> PlanPartialReplay(const runtime::Topology& topology,
                                               const replication::LogReplica& log,
                                               const ReplicaTracker& replicas,
                                               const wire::Record& head);

}  // namespace neurocut::training
