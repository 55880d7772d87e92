#pragma once

#include <cstdint>
#include <vector>

#include "training/checkpoint_inventory.h"
#include "training/replica_tracker.h"

namespace neurocut::training {

struct SnapshotOptions {
  Duration interval = 1h;     // Between automatic snapshots. 0 turns them off.
  uint64_t budget_bytes = 0;  // On each server. 0 derives it from the size of the partitions.
};

// Keeps the snapshots within their disk budget.
class SnapshotPlanner {
 public:
  // The reference arguments must outlive this object. `budget_bytes` is as in SnapshotOptions.
  SnapshotPlanner(runtime::Environment& environment, const ReplicaTracker& replicas,
                  const replication::ReportTable& reports, uint64_t budget_bytes)
      : environment_(environment),
        replicas_(replicas),
        reports_(reports),
        budget_bytes_(budget_bytes) {}

  uint64_t GetBudgetBytes() const;
  wire::SnapshotReport MakeReport(const wire::StateId& snapshot) const;

  // Appends `snapshot`, unless one of its state and version exists. Deletes the oldest automatic
  // snapshots that `head` does not pin, to stay within the limits. Fails with kOutOfRange, changing
  // nothing, if that is not enough.
  Status AddSnapshot(wire::Snapshot snapshot, const wire::Record& head,
                     wire::AdminState& state) const;

 private:
  // On the server that holds the most of them. A file of several snapshots counts for each.
  uint64_t GetMaxServerBytes(const std::vector<uint64_t>& state_versions) const;

  runtime::Environment& environment_;
  const ReplicaTracker& replicas_;
  const CheckpointInventory inventory_{environment_.topology(), replicas_};
  const replication::ReportTable& reports_;
  const uint64_t budget_bytes_;
};

}  // namespace neurocut::training
