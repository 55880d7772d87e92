#include "replication/row_group.h"

#include <algorithm>
#include <ranges>

#include "base/bytes.h"

namespace neurocut::replication {
namespace {

void MergeGroup(const RowGroup& other, RowGroup& group) {
  const auto clear_if_different = [&](auto member) {
    if (group.*member != other.*member) group.*member = 0;
  };
  group.first_version = std::min(group.first_version, other.first_version);
  group.last_version = std::max(group.last_version, other.last_version);
  group.max_time = std::max(group.max_time, other.max_time);
  clear_if_different(&RowGroup::run);
  clear_if_different(&RowGroup::source);
  clear_if_different(&RowGroup::command);
  clear_if_different(&RowGroup::id_column);
  clear_if_different(&RowGroup::time_column);
}

using GroupIterator = std::vector<RowGroup>::iterator;

// Returns the older and the newer of two of `groups`.
std::pair<GroupIterator, GroupIterator> ChooseGroupsToMerge(std::vector<RowGroup>& groups) {
  // A run of many files would take its own rows for another run's if they shared a group.
  const auto have_same_run = [](const RowGroup& older, const RowGroup& newer) {
    return older.run != 0 && older.run == newer.run;
  };
  if (const auto older = std::ranges::adjacent_find(groups, have_same_run); older != groups.end()) {
    return {older, older + 1};
  }
  // Groups with different time columns would lose their times, so they are merged last.
  for (auto older = groups.begin(); older != groups.end(); ++older) {
    const auto newer =
        std::ranges::find(older + 1, groups.end(), older->time_column, &RowGroup::time_column);
    if (newer != groups.end()) return {older, newer};
  }
  return {groups.begin(), groups.begin() + 1};
}

}  // namespace

RowGroup RowGroup::FromBatch(const wire::Batch& batch, uint64_t version) {
  const wire::FileRows& rows = batch.file_rows();
  return {.first_version = version,
          .last_version = version,
          .run = rows.run(),
          .source = rows.source(),
          .command = rows.command(),
          .max_time = rows.max_time(),
          .id_column = HashColumnName(rows.id_column()),
          .time_column = HashColumnName(rows.time_column()),
          .key_count = static_cast<uint32_t>(rows.id_keys_size()),
          .producer = HashBytes(batch.producer_id()),
          .first_sequence = batch.sequence(),
          .last_sequence = rows.last_sequence()};
}

bool RowGroup::MayBeRetained(const RollbackHistory& rollbacks) const {
  return rollbacks.CountUndoneVersions({first_version, last_version}) <=
         last_version - first_version;
}

uint32_t HashColumnName(std::string_view name) {
  return name.empty() ? 0 : static_cast<uint32_t>(HashBytes(name)) | 1;
}

void AddToSummaries(const RowGroup& group, std::vector<RowGroup>& summaries) {
  // Bounds the work for each batch. A run that is not found only gets a second summary.
  constexpr size_t kMaxSearchedCount = 64;
  for (RowGroup& summary : summaries | std::views::reverse | std::views::take(kMaxSearchedCount)) {
    if (summary.run == group.run && summary.source == group.source) {
      return MergeGroup(group, summary);
    }
  }
  summaries.push_back(group);
}

void LimitGroupCount(size_t max_count, std::vector<RowGroup>& groups) {
  while (groups.size() > max_count) {
    const auto [older, newer] = ChooseGroupsToMerge(groups);
    MergeGroup(*newer, *older);
    groups.erase(newer);
  }
}

}  // namespace neurocut::replication
