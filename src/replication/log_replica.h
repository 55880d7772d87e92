#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <functional>
#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include "replication/log_appender.h"
#include "replication/log_fault_handler.h"
#include "replication/log_index.h"
#include "replication/table_replica.h"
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
  const wire::Record* head() const { return index_.head(); }
  const wire::Record* FindRecord(Version version) const { return index_.FindRecord(version); }
  const wire::Record* FindRecordAtOrAfter(Version version) const {
    return index_.FindRecordAtOrAfter(version);
  }
  const wire::Record* FindCoveringRecord(Version version) const {
    return index_.FindCoveringRecord(version);
  }
  const wire::Segment* FindSegmentHeader(runtime::SegmentKey key) const;
  bool IsSegmentDurable(runtime::SegmentKey key) const { return index_.IsSegmentDurable(key); }
  std::optional<uint64_t> FindHash(Version version) const { return index_.FindHash(version); }
  const AppliedBatchTable& applied_batch_table() const { return table_.table(); }
  const std::optional<IncompleteSnapshot>& incomplete_snapshot() const {
    return table_.incomplete_snapshot();
  }
  // The disk alone suffices to recover the applied batch table and to replay up to this version.
  std::optional<Version> durable_version() const { return index_.durable_version(); }
  uint64_t memory_bytes() const { return index_.memory_bytes(); }

  // Halts the node if `record` contradicts a known one.
  void AddRecord(const wire::Record& record);
  // Tells `writer`, if any, once the segment is durable. May drop it while the disk lags.
  void AddSegment(wire::Segment segment, std::optional<NodeId> writer);
  // Completes the stored snapshot with the page, or keeps it for a later InstallAppliedBatchTable.
  void AddAppliedBatchTablePage(std::string_view bytes) { table_.AddPage(bytes); }
  void InstallAppliedBatchTable(const wire::AppliedBatchTableSnapshot& snapshot) {
    table_.InstallSnapshot(snapshot);
  }

  std::optional<std::string_view> FindAppliedBatchTablePage(uint64_t hash) const {
    return table_.FindPage(hash);
  }
  // Passes on the snapshot of the present applied batch table, which a job serializes.
  void SerializeAppliedBatchTable(std::move_only_function<void(std::string)> on_done) {
    table_.SerializeTable(std::move(on_done));
  }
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
  uint64_t GetRetentionLimit() const { return faults_.GetRetentionLimit(); }
  void CheckInvariants() const;

 private:
  void Load(storage::LogContents contents);
  // The copy is kept from here on, which covers replay and the stored applied batch table.
  Version GetOldestKeptVersion() const;
  void TrimIfPermitted();

  runtime::Environment& environment_;
  storage::LogFiles files_;  // Only disk jobs use its methods that are not thread-safe.
  LogIndex index_;
  TableReplica table_;
  LogAppender appender_;
  LogFaultHandler faults_;
  bool is_open_ = false;
  bool has_received_record_ = false;
  Version trimmed_version_;  // At most table_.stored_version().
};

}  // namespace neurocut::replication
