// Which versions applied a producer's sequences, as exactly as a rollback can tell them apart.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "base/status.h"
#include "replication/rollback_history.h"
#include "replication/sequence_set.h"
#include "wire/log.pb.h"

namespace neurocut::replication {

// The versions after which an interval of undone versions may begin or end, now or in future.
// A boundary that is missing here makes a producer query inexact, but never wrong.
class RollbackBoundaries {
 public:
  // As of `record`, which `admin_state` and `rollbacks` must include.
  RollbackBoundaries(const wire::Record& record, const wire::AdminState& admin_state,
                     const RollbackHistory& rollbacks);

  // Whether a rollback may undo one of these versions and keep the other.
  bool Separates(uint64_t earlier_version, uint64_t later_version) const;

 private:
  std::vector<uint64_t> versions_;  // Ascending.
};

// Groups of sequences with the versions of their first and last batch. No boundary lies in a group,
// so a rollback undoes all of it or none.
class SequenceHistory {
 public:
  struct Group {
    RollbackHistory::Interval versions;
    SequenceSet sequences;  // Not empty, and disjoint from those of other groups.
  };

  static StatusOr<SequenceHistory> FromState(const wire::ProducerState& state);
  void FillState(wire::ProducerState& state) const;

  std::span<const Group> groups() const { return groups_; }  // By ascending version.
  size_t range_count() const { return range_count_; }
  // Returns nullptr if no group has `sequence`.
  const Group* FindGroup(uint64_t sequence) const;

  // `version` must not decrease.
  void AddSequences(SequenceRange sequences, uint64_t version);
  void RemoveSequences(SequenceRange sequences);
  // Merges the neighbors that no boundary separates any more.
  void MergeGroups(const RollbackBoundaries& boundaries);
  void RemoveFirstGroups(size_t group_count);

 private:
  void CountRanges();

  std::vector<Group> groups_;
  size_t range_count_ = 0;  // Of all groups.
};

}  // namespace neurocut::replication
