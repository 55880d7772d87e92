#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <string_view>

#include "replication/applied_batch_table.h"
#include "replication/incomplete_snapshot.h"
#include "replication/log_index.h"
#include "runtime/environment.h"
#include "storage/log_files.h"

namespace neurocut::replication {

// A LogReplica's applied batch table. It follows the records of the index, is stored so that they
// can be trimmed, and is replaced by a peer's snapshot if records are missing.
class TableReplica {
 public:
  // The reference arguments must outlive this object. `on_error` gets a failed write.
  TableReplica(runtime::Environment& environment, storage::LogFiles& files, const LogIndex& index,
               AppliedBatchTable initial_table, std::move_only_function<void(Status)> on_error);

  const AppliedBatchTable& table() const { return table_; }
  // The stored snapshot, while some of its pages are missing.
  const std::optional<IncompleteSnapshot>& incomplete_snapshot() const {
    return incomplete_snapshot_;
  }
  Version stored_version() const { return stored_version_; }
  std::optional<std::string_view> FindPage(uint64_t hash) const;
  // Adds the pages or the snapshot that a peer must supply.
  void ListMissing(wire::LogRequest& request) const;

  // Takes the snapshot out of `contents`.
  void LoadSnapshot(storage::LogContents& contents);
  // Completes the stored snapshot with the page, or keeps it for a later InstallSnapshot.
  void AddPage(std::string_view bytes);
  void InstallSnapshot(const wire::AppliedBatchTableSnapshot& snapshot);
  // Call it after each insertion into the index.
  void ApplyRecords();
  void DropObsoleteSnapshot();
  // Passes on the snapshot of the present table, which a job serializes.
  void SerializeTable(std::move_only_function<void(std::string)> on_done);
  // Writes one file, so that log blocks do not wait long: a page, or else a due snapshot. Has no
  // effect during a write.
  void StoreNextFile();

  void CheckInvariants() const;

 private:
  void InstallStoredSnapshot(wire::AppliedBatchTableSnapshot snapshot);
  // Returns nullptr unless the index has the next record and the headers of all its segments.
  const wire::Record* FindApplicableRecord() const;
  AppliedBatchTablePagesByHash ListKnownPages() const;

  runtime::Environment& environment_;
  storage::LogFiles& files_;
  const LogIndex& index_;
  std::move_only_function<void(Status)> on_error_;
  AppliedBatchTable table_;
  Version stored_version_;  // At most that of table_.
  // The dropped pages of table_ and its first ones; the last may be in progress.
  size_t stored_page_count_ = 0;
  AppliedBatchTablePagesByHash received_pages_;
  std::optional<IncompleteSnapshot> incomplete_snapshot_;
  bool is_storing_ = false;
};

}  // namespace neurocut::replication
