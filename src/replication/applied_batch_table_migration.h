// Converts snapshots of the applied batch table from formats 1 to 3, which kept neither the
// versions of a producer's batches nor the rollbacks.
#pragma once

#include "base/status.h"
#include "replication/applied_batch_table.h"
#include "wire/log.pb.h"

namespace neurocut::replication {

inline bool NeedsMigration(const wire::AppliedBatchTableSnapshot& snapshot) {
  return !snapshot.has_rollback_history();
}

// `snapshot` must hold all its pages. `initial_table` is the one that the cluster started with, or
// nullptr if `snapshot` is that of an export.
Status MigrateSnapshot(wire::AppliedBatchTableSnapshot& snapshot,
                       const AppliedBatchTable* initial_table);

}  // namespace neurocut::replication
