#include "replication/sequence_set.h"

#include <algorithm>

#include "runtime/gateway_service.h"

namespace neurocut::replication {
namespace {

// The first of `ranges` that contains `sequence` or comes after it.
auto FindRange(auto& ranges, uint64_t sequence) {
  return std::ranges::lower_bound(ranges, sequence, {}, &SequenceRange::last);
}

SequenceRange AddNeighbors(SequenceRange range) {
  return {std::max<uint64_t>(range.first, 1) - 1, range.last + 1};
}

}  // namespace

SequenceSet SequenceSet::FromRanges(std::vector<SequenceRange> ranges) {
  std::ranges::sort(ranges, {}, &SequenceRange::first);
  SequenceSet set;
  for (const SequenceRange range : ranges) set.AddRange(range);
  return set;
}

bool SequenceSet::Contains(SequenceRange range) const {
  const auto* found = FindRange(ranges_, range.last);
  return found != ranges_.end() && found->first <= range.first;
}

bool SequenceSet::Overlaps(SequenceRange range) const {
  const auto* found = FindRange(ranges_, range.first);
  return found != ranges_.end() && found->first <= range.last;
}

bool SequenceSet::OverlapsOrAdjoins(SequenceRange range) const {
  return Overlaps(AddNeighbors(range));
}

SequenceSet SequenceSet::ComputeDifference(const SequenceSet& removed) const {
  SequenceSet difference;
  for (SequenceRange rest : ranges_) {
    for (const auto* hole = FindRange(removed.ranges_, rest.first);
         hole != removed.ranges_.end() && hole->first <= rest.last; ++hole) {
      if (hole->first > rest.first) difference.ranges_.push_back({rest.first, hole->first - 1});
      rest.first = hole->last + 1;
    }
    if (rest.first <= rest.last) difference.ranges_.push_back(rest);
  }
  return difference;
}

void SequenceSet::AddRange(SequenceRange range) {
  const SequenceRange extended = AddNeighbors(range);
  auto* begin = FindRange(ranges_, extended.first);
  auto* end = begin;
  for (; end != ranges_.end() && end->first <= extended.last; ++end) {
    range = {std::min(range.first, end->first), std::max(range.last, end->last)};
  }
  if (begin == end) {
    ranges_.insert(begin, range);
    return;
  }
  *begin = range;
  ranges_.erase(begin + 1, end);
}

bool SequenceSet::AppendRange(SequenceRange range) {
  if (range.first > range.last || range.last > runtime::kMaxSequence ||
      (!ranges_.empty() && range.first <= ranges_.back().last + 1)) {
    return false;
  }
  ranges_.push_back(range);
  return true;
}

void AppendRangeMessages(const SequenceSet& set,
                         google::protobuf::RepeatedPtrField<wire::SequenceRange>& messages) {
  for (const SequenceRange range : set.ranges()) {
    wire::SequenceRange& message = *messages.Add();
    message.set_first(range.first);
    message.set_last(range.last);
  }
}

}  // namespace neurocut::replication
