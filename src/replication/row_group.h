// A summary of learned rows: of one batch of a file, or of several batches.
#pragma once

#include <cstddef>
#include <cstdint>
#include <string_view>
#include <vector>

#include "replication/rollback_history.h"
#include "wire/log.pb.h"

namespace neurocut::replication {

// Part of the disk format.
struct RowGroup {
  // `batch` must have file_rows.
  static RowGroup FromBatch(const wire::Batch& batch, uint64_t version);

  bool operator==(const RowGroup&) const = default;

  // False only if rollbacks have undone every version from first_version to last_version.
  bool MayBeRetained(const RollbackHistory& rollbacks) const;

  uint64_t first_version = 0;
  uint64_t last_version = 0;
  // As in wire::FileRows, or 0 if the batches differ in it.
  uint64_t run = 0;
  uint64_t source = 0;
  uint64_t command = 0;
  int64_t max_time = 0;
  uint32_t id_column = 0;  // HashColumnName.
  uint32_t time_column = 0;
  uint32_t is_stream = 0;  // Its batches have no wire::FileRows.
  // Only for a single batch.
  uint32_t key_count = 0;
  uint64_t producer = 0;  // The hash of its id.
  uint64_t first_sequence = 0;
  uint64_t last_sequence = 0;
};
static_assert(sizeof(RowGroup) == 88);

// Returns 0 only for an empty `name`.
uint32_t HashColumnName(std::string_view name);

// Merges `group` into the summary of its run and source, or else appends it. `group` must be newer
// than all of `summaries`, or have no such summary.
void AddToSummaries(const RowGroup& group, std::vector<RowGroup>& summaries);

// Merges old groups until `max_count` remain. That can only make more rows count as learned.
void LimitGroupCount(size_t max_count, std::vector<RowGroup>& groups);

}  // namespace neurocut::replication
