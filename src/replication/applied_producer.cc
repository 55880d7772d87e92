#include "replication/applied_producer.h"

#include <algorithm>

namespace neurocut::replication {
namespace {

// Beyond it, the two oldest spans merge into an inexact one.
constexpr size_t kMaxSpanCount = 16;

// The first range that contains `sequence`, is adjacent to it or comes after it.
auto FindNearestRange(auto& ranges, uint64_t sequence) {
  return std::ranges::lower_bound(ranges, sequence, {},
                                  [](const auto& range) { return range.last + 1; });
}

}  // namespace

StatusOr<AppliedProducer> AppliedProducer::FromState(const wire::ProducerState& state) {
  AppliedProducer producer(state.producer_id(), state.index());
  producer.metadata_ = state.metadata();
  for (const wire::SequenceRange& range : state.ranges()) {
    if (range.first() > range.last() ||
        (!producer.ranges_.empty() && range.first() <= producer.ranges_.back().last + 1)) {
      return absl::DataLossError(
          "a snapshot of the applied batches has sequence ranges out of order");
    }
    producer.ranges_.push_back({range.first(), range.last()});
  }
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
  for (const Range& range : ranges_) {
    wire::SequenceRange& output = *state.add_ranges();
    output.set_first(range.first);
    output.set_last(range.last);
  }
  for (const Range& span : spans_) {
    state.add_version_bounds(span.first);
    state.add_version_bounds(span.last);
  }
  state.set_is_first_span_inexact(is_first_span_inexact_);
  if (!last_batch_) return;
  state.set_last_sequence(last_batch_->sequence);
  state.set_last_content_hash(last_batch_->content_hash);
}

bool AppliedProducer::HasSequence(uint64_t sequence) const {
  const auto* range = std::ranges::lower_bound(ranges_, sequence, {}, &Range::last);
  return range != ranges_.end() && range->first <= sequence;
}

bool AppliedProducer::OpensRange(uint64_t sequence) const {
  const auto* range = FindNearestRange(ranges_, sequence);
  return range == ranges_.end() || range->first > sequence + 1;
}

void AppliedProducer::AddBatch(const wire::Batch& batch, uint64_t version,
                               uint64_t last_rollback_version) {
  if (ranges_.empty()) metadata_ = batch.producer_metadata();
  if (!last_batch_ || version > GetLastVersion() || batch.sequence() > last_batch_->sequence) {
    last_batch_ = {batch.sequence(), batch.content_hash()};
  }
  AddSequences({batch.sequence(), std::max(batch.sequence(), batch.file_rows().last_sequence())});
  AddVersion(version, last_rollback_version);
}

void AppliedProducer::AddSequences(Range sequences) {
  auto* range = FindNearestRange(ranges_, sequences.first);
  auto* end = range;
  for (; end != ranges_.end() && end->first <= sequences.last + 1; ++end) {
    sequences = {std::min(sequences.first, end->first), std::max(sequences.last, end->last)};
  }
  if (range == end) {
    ranges_.insert(range, sequences);
    return;
  }
  *range = sequences;
  ranges_.erase(range + 1, end);
}

void AppliedProducer::RemoveSequence(uint64_t sequence) {
  auto* range = std::ranges::lower_bound(ranges_, sequence, {}, &Range::last);
  const Range removed = *range;
  range = ranges_.erase(range);
  if (sequence < removed.last) range = ranges_.insert(range, {sequence + 1, removed.last});
  if (sequence > removed.first) ranges_.insert(range, {removed.first, sequence - 1});
  if (last_batch_ && last_batch_->sequence == sequence) last_batch_.reset();
  if (ranges_.empty()) *this = AppliedProducer(id_, index_);
}

void AppliedProducer::AddVersion(uint64_t version, uint64_t last_rollback_version) {
  if (GetLastVersion() > last_rollback_version && !(is_first_span_inexact_ && spans_.size() == 1)) {
    spans_.back().last = version;
    return;
  }
  spans_.push_back({version, version});
  if (spans_.size() <= kMaxSpanCount) return;
  spans_[1].first = spans_[0].first;
  spans_.erase(spans_.begin());
  is_first_span_inexact_ = true;
}

}  // namespace neurocut::replication
