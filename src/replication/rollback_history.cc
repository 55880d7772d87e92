#include "replication/rollback_history.h"

#include <algorithm>
#include <ranges>
#include <utility>

namespace neurocut::replication {

RollbackHistory::RollbackHistory(wire::RollbackHistory message) : message_(std::move(message)) {
  ComputeUndoneIntervals();
}

uint64_t RollbackHistory::GetLastRollbackVersion() const {
  return message_.rollbacks().empty() ? 0 : message_.rollbacks().rbegin()->version();
}

uint64_t RollbackHistory::GetLastRollbackVersionBefore(uint64_t version) const {
  const auto& rollbacks = message_.rollbacks();
  const auto later =
      std::ranges::lower_bound(rollbacks, version, {}, &wire::RollbackHistory::Rollback::version);
  return later == rollbacks.begin() ? 0 : std::prev(later)->version();
}

void RollbackHistory::AddRollback(uint64_t version, uint64_t restored_version) {
  wire::RollbackHistory::Rollback& rollback = *message_.add_rollbacks();
  rollback.set_version(version);
  rollback.set_restored_version(restored_version);
  ComputeUndoneIntervals();
}

// Follows the model's ancestry backward. A rollback that another has undone is no part of it.
void RollbackHistory::ComputeUndoneIntervals() {
  undone_intervals_.clear();
  uint64_t ancestor_version = UINT64_MAX;
  for (const auto& rollback : message_.rollbacks() | std::views::reverse) {
    if (rollback.version() > ancestor_version) continue;
    ancestor_version = rollback.restored_version();
    undone_intervals_.push_back({ancestor_version + 1, rollback.version()});
  }
  std::ranges::reverse(undone_intervals_);
}

uint64_t RollbackHistory::CountUndoneVersions(Interval interval) const {
  uint64_t count = 0;
  for (auto undone =
           std::ranges::lower_bound(undone_intervals_, interval.first, {}, &Interval::last);
       undone != undone_intervals_.end() && undone->first <= interval.last; ++undone) {
    count += std::min(undone->last, interval.last) - std::max(undone->first, interval.first) + 1;
  }
  return count;
}

bool RollbackHistory::IsUndone(uint64_t version) const {
  return CountUndoneVersions({version, version}) != 0;
}

wire::ProducerState::RolledBack RollbackHistory::ClassifyProducer(
    const wire::ProducerState& producer) const {
  bool has_undone_batch = false;
  bool has_retained_batch = false;
  bool is_ambiguous = false;
  bool is_unrecorded = false;
  for (int index = 0; index + 1 < producer.version_bounds_size(); index += 2) {
    const Interval span{producer.version_bounds(index), producer.version_bounds(index + 1)};
    const uint64_t undone_count = CountUndoneVersions(span);
    const bool has_retained_version = undone_count <= span.last - span.first;
    if (index == 0 && producer.is_first_span_inexact() && undone_count != 0 &&
        has_retained_version) {
      is_ambiguous = true;
      continue;
    }
    // Between two rollbacks, the undone versions are a suffix. So if an exact span has both kinds,
    // its first batch is retained and its last is undone.
    has_undone_batch |= undone_count != 0;
    if (!has_retained_version) continue;
    (IsUnrecorded(span.first) ? is_unrecorded : has_retained_batch) = true;
  }
  if (has_undone_batch && has_retained_batch) return wire::ProducerState::SOME;
  if (is_ambiguous || (has_undone_batch && is_unrecorded)) return wire::ProducerState::UNKNOWN;
  if (is_unrecorded) return wire::ProducerState::UNRECORDED;
  return has_undone_batch ? wire::ProducerState::ALL : wire::ProducerState::NONE;
}

}  // namespace neurocut::replication
