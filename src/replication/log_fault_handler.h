#pragma once

#include <cstdint>
#include <optional>

#include "replication/applied_batch_table.h"
#include "replication/log_index.h"
#include "runtime/environment.h"
#include "storage/log_files.h"

namespace neurocut::replication {

// Halts a controller whose log's disk has failed, in such a way that its next start can succeed.
class LogFaultHandler {
 public:
  // The reference arguments must outlive this object.
  LogFaultHandler(runtime::Environment& environment, storage::LogFiles& files, LogIndex& index,
                  const AppliedBatchTable& table)
      : environment_(environment), files_(files), index_(index), table_(table) {}

  // Whether the node is about to halt. Nothing may be appended then.
  bool has_failed_write() const { return has_failed_write_; }
  // In bytes: the committed limit, or else the one that this disk stores.
  uint64_t GetRetentionLimit() const;

  void HandleFailedWrite(Status error);
  // Call it regularly after a failed write.
  void FreeSpaceAndHaltIfDue();

  // Some blocks were unreadable when the files were opened.
  void HandleUnreadableBlocks();
  // Halts if one has become readable, and no peer has replaced it. The next start then loads it.
  void CheckUnreadableBlocksIfDue(bool is_writing);

  void CheckInvariants() const;

 private:
  struct PendingHalt {
    Status error;
    std::optional<Version> trim_version;  // Set if the stored log is obsolete.
    std::optional<Version> head_version;  // Set if the retention limit of that version is needed.
    TimePoint deadline;
  };

  runtime::Environment& environment_;
  storage::LogFiles& files_;
  LogIndex& index_;
  const AppliedBatchTable& table_;
  bool has_failed_write_ = false;
  std::optional<PendingHalt> pending_halt_;
  TimePoint next_block_check_time_ = kDistantFuture;
  std::optional<Version> last_complete_version_;  // At the last of those checks.
};

}  // namespace neurocut::replication
