#include "replication/applied_producer.h"

#include <algorithm>

namespace neurocut::replication {
namespace {

// Beyond it, the two oldest spans merge into an inexact one.
constexpr size_t kMaxSpanCount = 16;

}  // namespace

StatusOr<AppliedProducer> AppliedProducer::FromState(const wire::ProducerState& state) {
  AppliedProducer producer(state.producer_id(), state.index());
  producer.metadata_ = state.metadata();
  for (const wire::SequenceRange& range : state.ranges()) {
    if (!producer.sequences_.AppendRange({range.first(), range.last()})) {
      return absl::DataLossError(
          "a snapshot of the applied batches has sequence ranges out of order");
    }
  }
  ASSIGN_OR_RETURN(producer.history_, SequenceHistory::FromState(state));
  for (int index = 0; index + 1 < state.version_bounds_size(); index += 2) {
    producer.spans_.push_back({state.version_bounds(index), state.version_bounds(index + 1)});
  }
  producer.is_first_span_inexact_ = state.is_first_span_inexact();
  if (state.has_last_content_hash()) {
    producer.last_batch_ = {state.last_sequence(), state.last_content_hash()};
  }
  return producer;
}

void AppliedProducer::FillState(wire::ProducerState& state) const {
  state.set_producer_id(id_);
  state.set_index(index_);
  if (!metadata_.empty()) state.set_metadata(metadata_);
  AppendRangeMessages(sequences_, *state.mutable_ranges());
  history_.FillState(state);
  for (const Interval& span : spans_) {
    state.add_version_bounds(span.first);
    state.add_version_bounds(span.last);
  }
  state.set_is_first_span_inexact(is_first_span_inexact_);
  if (!last_batch_) return;
  state.set_last_sequence(last_batch_->sequence);
  state.set_last_content_hash(last_batch_->content_hash);
}

void AppliedProducer::FillQueryReply(const RollbackHistory& rollbacks,
                                     wire::ProducerState& state) const {
  FillState(state);
  state.clear_sequence_groups();
  const wire::ProducerState::RolledBack span_class = rollbacks.ClassifyProducer(state);
  std::vector<SequenceRange> grouped;
  std::vector<SequenceRange> undone;
  std::vector<SequenceRange> possibly_undone;
  const auto append_ranges = [](const SequenceSet& set, std::vector<SequenceRange>& ranges) {
    ranges.insert(ranges.end(), set.ranges().begin(), set.ranges().end());
  };
  for (const auto& [versions, sequences] : history_.groups()) {
    state.add_version_bounds(versions.first);
    state.add_version_bounds(versions.last);
    if (span_class != wire::ProducerState::NONE) append_ranges(sequences, grouped);
    if (const uint64_t count = rollbacks.CountUndoneVersions(versions); count != 0) {
      append_ranges(sequences, count > versions.last - versions.first ? undone : possibly_undone);
    }
  }
  if (span_class != wire::ProducerState::NONE) {
    append_ranges(sequences_.ComputeDifference(SequenceSet::FromRanges(std::move(grouped))),
                  span_class == wire::ProducerState::ALL ? undone : possibly_undone);
  }
  state.set_rolled_back(rollbacks.ClassifyProducer(state));
  AppendRangeMessages(SequenceSet::FromRanges(std::move(undone)),
                      *state.mutable_rolled_back_ranges());
  AppendRangeMessages(SequenceSet::FromRanges(std::move(possibly_undone)),
                      *state.mutable_possibly_rolled_back_ranges());
}

uint64_t AppliedProducer::GetLastVersion() const {
  if (!history_.groups().empty()) return history_.groups().back().versions.last;
  return spans_.empty() ? 0 : spans_.back().last;
}

uint64_t AppliedProducer::GetMinVersion(uint64_t sequence) const {
  if (const auto* group = history_.FindGroup(sequence)) return group->versions.first;
  return spans_.empty() || is_first_span_inexact_ ? 0 : spans_.front().first;
}

void AppliedProducer::AddBatch(const wire::Batch& batch, uint64_t version,
                               uint64_t last_rollback_version,
                               const RollbackBoundaries* boundaries) {
  if (sequences_.empty() || batch.has_previous_metadata() ||
      (batch.has_last_sequence() && !batch.producer_metadata().empty() &&
       batch.sequence() > sequences_.ranges().back().last)) {
    metadata_ = batch.producer_metadata();
  }
  const bool is_new_version = version > GetLastVersion();
  if (!last_batch_ || is_new_version || batch.sequence() > last_batch_->sequence) {
    last_batch_ = {batch.sequence(), batch.content_hash()};
  }
  const SequenceRange sequences{batch.sequence(), std::max({batch.sequence(), batch.last_sequence(),
                                                            batch.file_rows().last_sequence()})};
  if (history_.groups().empty() && (boundaries == nullptr || spans_.empty() || !is_new_version)) {
    AddSpanVersions({version, version}, last_rollback_version);
  } else {
    if (is_new_version && boundaries != nullptr) CompactHistory(*boundaries);
    // The sequences that a batch of a file skips may be applied already.
    const SequenceSet added = SequenceSet(sequences).ComputeDifference(sequences_);
    for (const SequenceRange range : added.ranges()) history_.AddSequences(range, version);
  }
  sequences_.AddRange(sequences);
}

void AppliedProducer::RemoveSequences(SequenceRange sequences) {
  sequences_ = sequences_.ComputeDifference(SequenceSet(sequences));
  history_.RemoveSequences(sequences);
  if (last_batch_ && !sequences_.Contains({last_batch_->sequence, last_batch_->sequence})) {
    last_batch_.reset();
  }
  if (sequences_.empty()) *this = AppliedProducer(id_, index_);
}

void AppliedProducer::CompactHistory(const RollbackBoundaries& boundaries) {
  history_.MergeGroups(boundaries);
  if (history_.groups().empty() || spans_.empty()) return;
  const uint64_t last_version = history_.groups().front().versions.last;
  if (boundaries.Separates(spans_.front().first, last_version)) return;
  spans_.back().last = last_version;
  history_.RemoveFirstGroups(1);
}

bool AppliedProducer::CanCompactHistory(const RollbackBoundaries& boundaries) const {
  std::optional<uint64_t> previous_version;
  if (!spans_.empty()) previous_version = spans_.front().first;
  for (const SequenceHistory::Group& group : history_.groups()) {
    if (previous_version && !boundaries.Separates(*previous_version, group.versions.last))
      return true;
    previous_version = group.versions.first;
  }
  return false;
}

void AppliedProducer::LimitHistory(size_t max_range_count, const RollbackHistory& rollbacks) {
  size_t group_count = 0;
  for (size_t range_count = history_.range_count(); range_count > max_range_count; ++group_count) {
    const SequenceHistory::Group& group = history_.groups()[group_count];
    AddSpanVersions(group.versions, rollbacks.GetLastRollbackVersionBefore(group.versions.first));
    range_count -= group.sequences.range_count();
  }
  if (group_count != 0) history_.RemoveFirstGroups(group_count);
}

void AppliedProducer::AddSpanVersions(Interval versions, uint64_t last_rollback_version) {
  if (!spans_.empty() && spans_.back().last > last_rollback_version &&
      !(is_first_span_inexact_ && spans_.size() == 1)) {
    spans_.back().last = versions.last;
    return;
  }
  spans_.push_back(versions);
  if (spans_.size() <= kMaxSpanCount) return;
  spans_[1].first = spans_[0].first;
  spans_.erase(spans_.begin());
  is_first_span_inexact_ = true;
}

}  // namespace neurocut::replication
