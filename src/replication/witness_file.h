#pragma once

#include <optional>

#include "runtime/directory.h"
#include "runtime/environment.h"
#include "storage/block_file.h"

namespace neurocut::replication {

// The newest record id that a server or gateway has seen, on its own disk. After a restart it is
// the evidence by which HistoryGuard notices that the controllers have lost commits.
//
// Nothing waits for the file: a disk that fails or hangs costs only this evidence.
class WitnessFile {
 public:
  // Blocks. A missing or damaged file gives an empty id; an unreadable one gives an error.
  static StatusOr<wire::RecordId> ReadRecordId(runtime::Directory& directory);

  // The reference arguments must outlive this object. A power failure loses the ids of up to
  // `sync_interval`.
  WitnessFile(runtime::Environment& environment, runtime::Directory& directory,
              Duration sync_interval)
      : environment_(environment), directory_(directory), sync_interval_(sync_interval) {}

  // Starts to write `id` if it is new. Returns the time of the next call.
  TimePoint StoreRecordId(const wire::RecordId& id);

 private:
  Status AppendRecordId(const wire::RecordId& id, bool syncs);

  runtime::Environment& environment_;
  runtime::Directory& directory_;
  const Duration sync_interval_;
  std::optional<storage::BlockWriter> writer_;  // Used by disk jobs only.
  wire::RecordId written_id_;
  bool is_synced_ = true;
  bool is_writing_ = false;
  bool has_failed_ = false;
  TimePoint next_sync_time_ = kDistantPast;
};

}  // namespace neurocut::replication
