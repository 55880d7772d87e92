#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include "replication/applied_batch_table.h"
#include "replication/incomplete_snapshot.h"
#include "runtime/environment.h"
#include "runtime/identifiers.h"
#include "storage/log_files.h"

namespace neurocut::replication {

// One controller's copy of the training log, and the applied batch table that follows from it.
//
// Every record has been committed, so records may arrive from anyone, in any order, and none is
// ever withdrawn. The copy may have holes; LogRepairer fills them. A failed write halts the node.
class LogReplica {
 public:
  using SegmentHandler = std::move_only_function<void(std::vector<wire::Segment>)>;
  using SegmentLoader = absl::FunctionRef<std::optional<wire::Segment>(runtime::SegmentKey)>;

  // The reference arguments must outlive this object.
  LogReplica(runtime::Environment& environment, runtime::Directory& directory,
             AppliedBatchTable initial_applied_batch_table);

  // The other methods may be called only once the files have been read.
  bool is_open() const { return is_open_; }
  // The newest known record, or nullptr.
  const wire::Record* head() const;
  const wire::Record* FindRecord(Version version) const;
  const wire::Record* FindRecordAtOrAfter(Version version) const;
  const wire::Segment* FindSegmentHeader(runtime::SegmentKey key) const;
  bool IsSegmentDurable(runtime::SegmentKey key) const;
  std::optional<uint64_t> FindHash(Version version) const;
  const AppliedBatchTable& applied_batch_table() const { return applied_batch_table_; }
  const std::optional<IncompleteSnapshot>& incomplete_snapshot() const {
    return incomplete_snapshot_;
  }
  // The disk alone suffices to recover the applied batch table and to replay up to this version.
  std::optional<Version> durable_version() const { return durable_version_; }

  // Halts the node if `record` contradicts a known one.
  void AddRecord(const wire::Record& record);
  // Tells `writer`, if any, once the segment is durable. May drop it while the disk lags.
  void AddSegment(const wire::Segment& segment, std::optional<NodeId> writer);
  // Completes the stored snapshot with the page, or keeps it for a later InstallAppliedBatchTable.
  void AddAppliedBatchTablePage(std::string_view bytes);
  void InstallAppliedBatchTable(const wire::AppliedBatchTableSnapshot& snapshot);

  std::optional<std::string_view> FindAppliedBatchTablePage(uint64_t hash) const;
  // Passes on the snapshot of the present applied batch table, which a job serializes.
  void SerializeAppliedBatchTable(std::move_only_function<void(std::string)> on_done);
  // Passes on, in order, those of `keys` that are on the disk and intact. A damaged one becomes a
  // hole.
  void ReadSegments(const std::vector<runtime::SegmentKey>& keys, SegmentHandler on_done);
  // Like ReadSegments, but `job` loads the segments that it needs, off the node's thread. If none
  // of `keys` is on the disk, only `on_done` is called, and at once.
  void RunReadJob(const std::vector<runtime::SegmentKey>& keys,
                  std::move_only_function<void(SegmentLoader)> job, runtime::Callback on_done);
  // For an archive. A failure is reported in the reply.
  void ReadBlocks(const wire::LogRead& read,
                  std::move_only_function<void(wire::LogReadReply)> on_done);
  // Calls `write` in a disk job, after the present retention limit has been stored.
  void WriteRetainedFiles(std::move_only_function<Status(storage::LogFiles&)> write,
                          std::move_only_function<void(Status)> on_done);
  // The first few things that are needed and missing. `open_segments` are needed too.
  wire::LogRequest ListMissing(std::span<const runtime::SegmentKey> open_segments = {}) const;

  void Advance();
  // In bytes: the committed limit, or else the one that this disk stores.
  uint64_t GetRetentionLimit() const;

 private:
  struct RecordEntry {
    wire::Record record;
    uint64_t hash = 0;
    bool is_durable = false;
  };
  struct SegmentEntry {
    wire::Segment header;  // Without rows.
    bool is_queued = false;
    std::optional<storage::LogLocation> location;             // Present once it is durable.
    std::optional<storage::LogLocation> unreadable_location;  // Its read error may be transient.
    std::optional<NodeId> writer;
  };
  struct PendingHalt {
    Status error;
    std::optional<Version> trim_version;  // Set if the stored log is obsolete.
    std::optional<Version> head_version;  // Set if the retention limit of that version is needed.
    TimePoint deadline;
  };

  void Load(storage::LogContents contents);
  void InstallStoredSnapshot(wire::AppliedBatchTableSnapshot snapshot);
  // Replay needs the log from here on.
  Version GetOldestNeededVersion() const;
  // The copy is kept from here on, which also covers the stored applied batch table.
  Version GetOldestKeptVersion() const;
  void QueueBlock(storage::BlockType type, Version version, std::string payload,
                  runtime::SegmentKey key);
  void WriteQueuedBlocks();
  void MarkSegmentDurable(runtime::SegmentKey key, storage::LogLocation location);
  void ReportStored(runtime::SegmentKey key, NodeId writer);
  void AdvanceAppliedBatchTable();
  void AdvanceDurableVersion();
  AppliedBatchTablePagesByHash ListKnownPages() const;
  // Writes one file, so that log blocks do not wait long: a page, or else a due snapshot.
  void StoreNextAppliedBatchTableFile();
  void StoreAppliedBatchTableAndTrim();
  void HaltAfterFailedWrite(Status error);
  void FreeSpaceAndHaltIfDue();
  void CheckUnreadableBlocksIfDue();

  runtime::Environment& environment_;
  storage::LogFiles files_;  // Only disk jobs use its methods that are not thread-safe.
  const Version initial_version_;
  bool is_open_ = false;
  std::map<Version, RecordEntry> records_;
  std::map<runtime::SegmentKey, SegmentEntry> segments_;
  AppliedBatchTable applied_batch_table_;
  Version stored_applied_batch_table_version_;
  // The dropped pages of applied_batch_table_ and its first ones; the last may be in progress.
  size_t stored_page_count_ = 0;
  AppliedBatchTablePagesByHash received_pages_;
  std::optional<IncompleteSnapshot> incomplete_snapshot_;
  bool is_storing_applied_batch_table_ = false;
  Version trimmed_version_;
  std::optional<Version> newest_stored_record_version_;  // Absent if the disk has no record.
  bool has_received_record_ = false;
  bool has_failed_write_ = false;
  std::optional<PendingHalt> pending_halt_;
  TimePoint next_block_check_time_ = kDistantFuture;
  std::optional<Version> last_complete_version_;  // At the last of those checks.
  std::optional<Version> durable_version_;

  std::vector<storage::LogBlock> queued_blocks_;
  std::vector<runtime::SegmentKey> queued_keys_;  // One for each block; used for segments only.
  uint64_t queued_byte_count_ = 0;
  bool is_writing_ = false;
  TimePoint write_start_time_;
};

}  // namespace neurocut::replication
