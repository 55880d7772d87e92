#pragma once

#include <cstdint>
#include <vector>

#include "wire/log.pb.h"

namespace neurocut::replication {

// Which versions' batches the model lacks because of rollbacks. A rollback to a snapshot from
// before an earlier rollback restores the versions that the earlier one undid.
class RollbackHistory {
 public:
  struct Interval {
    uint64_t first = 0;
    uint64_t last = 0;
  };

  explicit RollbackHistory(wire::RollbackHistory message = {});

  const wire::RollbackHistory& message() const { return message_; }
  // 0 if there is none.
  uint64_t GetLastRollbackVersion() const;
  uint64_t GetLastRollbackVersionBefore(uint64_t version) const;
  bool IsUndone(uint64_t version) const;
  // How many of the versions in `interval` are undone.
  uint64_t CountUndoneVersions(Interval interval) const;
  // Whether a rollback that this history lacks may have undone `version`.
  bool IsUnrecorded(uint64_t version) const {
    return version <= message_.last_unrecorded_version();
  }
  wire::ProducerState::RolledBack ClassifyProducer(const wire::ProducerState& producer) const;

  // `version` must exceed that of every earlier rollback.
  void AddRollback(uint64_t version, uint64_t restored_version);

 private:
  void ComputeUndoneIntervals();

  wire::RollbackHistory message_;
  std::vector<Interval> undone_intervals_;  // Inclusive, ascending and disjoint.
};

}  // namespace neurocut::replication
