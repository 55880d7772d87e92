#include "replication/sequence_history.h"

#include <algorithm>

namespace neurocut::replication {

RollbackBoundaries::RollbackBoundaries(const wire::Record& record,
                                       const wire::AdminState& admin_state,
                                       const RollbackHistory& rollbacks)
    : versions_{record.rollback_candidates().initial_version(),
                record.rollback_candidates().checkpoint_target_version(),
                // A checkpoint that began during this record's commit is named only by the next.
                record.version() - 1,
                // Any of these may yet become a snapshot.
                record.checkpoint().version(), record.fallback_candidate().version(),
                record.previous_checkpoint().version(),
                rollbacks.message().last_unrecorded_version()} {
  for (const wire::Snapshot& snapshot : admin_state.snapshots()) {
    versions_.push_back(snapshot.record().version());
  }
  for (const wire::RollbackHistory::Rollback& rollback : rollbacks.message().rollbacks()) {
    versions_.push_back(rollback.restored_version());
    versions_.push_back(rollback.version());
  }
  std::ranges::sort(versions_);
}

bool RollbackBoundaries::Separates(uint64_t earlier_version, uint64_t later_version) const {
  const auto found = std::ranges::lower_bound(versions_, earlier_version);
  return found != versions_.end() && *found < later_version;
}

StatusOr<SequenceHistory> SequenceHistory::FromState(const wire::ProducerState& state) {
  SequenceHistory history;
  uint64_t previous_version = 0;
  for (const wire::SequenceGroup& message : state.sequence_groups()) {
    Group& group = history.groups_.emplace_back();
    group.versions = {message.first_version(), message.last_version()};
    bool is_valid = previous_version < group.versions.first &&
                    group.versions.first <= group.versions.last && !message.ranges().empty();
    for (const wire::SequenceRange& range : message.ranges()) {
      is_valid &= group.sequences.AppendRange({range.first(), range.last()});
    }
    if (!is_valid) {
      return absl::DataLossError("a snapshot of the applied batches has an invalid sequence group");
    }
    previous_version = group.versions.last;
  }
  history.CountRanges();
  return history;
}

void SequenceHistory::FillState(wire::ProducerState& state) const {
  for (const Group& group : groups_) {
    wire::SequenceGroup& message = *state.add_sequence_groups();
    message.set_first_version(group.versions.first);
    message.set_last_version(group.versions.last);
    AppendRangeMessages(group.sequences, *message.mutable_ranges());
  }
}

const SequenceHistory::Group* SequenceHistory::FindGroup(uint64_t sequence) const {
  const auto found = std::ranges::find_if(groups_, [sequence](const Group& group) {
    return group.sequences.Contains({sequence, sequence});
  });
  return found == groups_.end() ? nullptr : &*found;
}

void SequenceHistory::AddSequences(SequenceRange sequences, uint64_t version) {
  if (groups_.empty() || groups_.back().versions.last != version) {
    groups_.push_back({.versions = {version, version}});
  }
  SequenceSet& set = groups_.back().sequences;
  range_count_ -= set.range_count();
  set.AddRange(sequences);
  range_count_ += set.range_count();
}

void SequenceHistory::RemoveSequences(SequenceRange sequences) {
  for (Group& group : groups_) {
    group.sequences = group.sequences.ComputeDifference(SequenceSet(sequences));
  }
  std::erase_if(groups_, [](const Group& group) { return group.sequences.empty(); });
  CountRanges();
}

void SequenceHistory::MergeGroups(const RollbackBoundaries& boundaries) {
  if (groups_.empty()) return;
  auto kept = groups_.begin();
  for (auto next = kept + 1; next != groups_.end(); ++next) {
    if (boundaries.Separates(kept->versions.first, next->versions.last)) {
      if (++kept != next) *kept = std::move(*next);
      continue;
    }
    kept->versions.last = next->versions.last;
    for (const SequenceRange range : next->sequences.ranges()) kept->sequences.AddRange(range);
  }
  groups_.erase(kept + 1, groups_.end());
  CountRanges();
}

void SequenceHistory::RemoveFirstGroups(size_t group_count) {
  groups_.erase(groups_.begin(), groups_.begin() + static_cast<ptrdiff_t>(group_count));
  CountRanges();
}

void SequenceHistory::CountRanges() {
  range_count_ = 0;
  for (const Group& group : groups_) range_count_ += group.sequences.range_count();
}

}  // namespace neurocut::replication
