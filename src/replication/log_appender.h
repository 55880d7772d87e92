#pragma once

#include <cstdint>
#include <deque>
#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "replication/log_index.h"
#include "runtime/environment.h"
#include "storage/log_files.h"

namespace neurocut::replication {

// Appends a LogReplica's records and segments to its files, one group at a time, and marks them as
// durable in its index. Nothing is written after a failure. Groups alternate with the parts of a
// very large segment, since commits wait for their records.
class LogAppender {
 public:
  // The reference arguments must outlive this object.
  LogAppender(runtime::Environment& environment, storage::LogFiles& files, LogIndex& index,
              std::move_only_function<void(Status)> on_error)
      : environment_(environment), files_(files), index_(index), on_error_(std::move(on_error)) {}

  bool is_writing() const { return is_writing_; }
  // Fails if a write has hung for so long that the queue must not grow any further.
  Status CheckProgress() const;

  // `record` must be in the index.
  void QueueRecord(const wire::Record& record);
  // Inserts `segment` into the index, and tells `writer`, if any, once it is durable. Does not
  // queue it while the disk lags.
  void AddSegment(wire::Segment segment, std::optional<NodeId> writer);
  // Has no effect during a write. `retention_limit` is in bytes.
  void WriteQueuedBlocks(uint64_t retention_limit);

  void CheckInvariants() const;

 private:
  // A segment is serialized and freed by the disk job, since it may have hundreds of megabytes.
  struct QueuedBlock {
    storage::LogBlock block;
    runtime::SegmentKey key;
    std::optional<wire::Segment> segment;
  };

  static StatusOr<std::vector<storage::LogLocation>> WriteBlocks(std::span<QueuedBlock> blocks,
                                                                 storage::LogFiles& files,
                                                                 uint64_t retention_limit);
  void WriteSegmentPart();
  void MarkSegmentDurable(runtime::SegmentKey key, storage::LogLocation location);
  void ReportStored(runtime::SegmentKey key, NodeId writer);

  runtime::Environment& environment_;
  storage::LogFiles& files_;
  LogIndex& index_;
  std::move_only_function<void(Status)> on_error_;
  std::vector<QueuedBlock> queued_blocks_;
  uint64_t queued_byte_count_ = 0;
  std::deque<std::shared_ptr<QueuedBlock>> large_segments_;  // Disk jobs use the first.
  bool has_written_part_last_ = false;
  bool is_writing_ = false;
  TimePoint write_start_time_;
};

}  // namespace neurocut::replication
