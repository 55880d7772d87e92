// Copies one partition of the labels topic into the label table.
#pragma once

#include <cstdint>
#include <memory>

#include "tools/ingest/fetch_monitor.h"
#include "tools/ingest/ingest_context.h"
#include "tools/ingest/label_backlog.h"
#include "tools/ingest/label_deletion.h"
#include "tools/ingest/label_table.h"

namespace neurocut::tools::ingest {

// Stored in the label table with the labels that it covers.
struct LabelProgress {
  int64_t next_offset = 0;
  int64_t latest_time = 0;  // Of all labels and heartbeats; 0 before the first.
  // The feed wrote to this partition from this time on; 0 before the first message.
  int64_t begin_time = 0;
  // Labels up to this time may be missing. kUnknownTime until a message follows deleted ones.
  int64_t incomplete_time = 0;
  int64_t malformed_run_length = 0;  // Since the last label.
  LabelDeletion deletion;
  LabelBacklog backlog;
  ReadMark read_mark;
};

inline constexpr int64_t kUnknownTime = INT64_MAX;

// Not thread-safe.
class LabelReader {
 public:
  // The first three arguments must outlive this object.
  LabelReader(IngestContext& context, KafkaClient& client, LabelTable& table, int32_t index,
              LabelProgress progress);

  // Adds a bounded number of the available labels to the table, without a commit. Returns whether
  // it has advanced. An error ends the process; others are in status().
  StatusOr<bool> ReadLabels(TimePoint now);

  const TopicPartition& partition() const { return partition_; }
  LabelProgress& progress() { return progress_; }
  const LabelProgress& progress() const { return progress_; }
  // A transient error, or the cause of a stop.
  const Status& status() const { return status_.ok() ? monitor_.status() : status_; }
  bool is_stopped() const { return !status_.ok() && !IsTransient(status_); }
  // Whether it has read everything that existed when it last connected.
  bool IsCaughtUp() const { return cursor_ && progress_.next_offset >= catch_up_offset_; }
  int64_t GetLag() const;
  // The table has every label of this partition before that time. 0 if no such time is certain.
  int64_t GetCompleteTime() const;

 private:
  Status OpenCursor();
  Status ReadMessages();
  // Tells the backlog up to when the partition has been read. Returns whether it did.
  StatusOr<bool> CheckBacklog();
  // Returns false if the partition must stop at `message`.
  StatusOr<bool> AddMessage(KafkaMessage message, LabelProgress& progress,
                            std::vector<DeadLetter>& letters);
  // Updates the times of `progress` with a valid message.
  void AddEventTime(const KafkaMessage& message, const LabelEvent& event,
                    LabelProgress& progress) const;
  // Keeps each row that `malformed` may name from getting another label or the default.
  void AddMalformedLabel(const MalformedLabel& malformed, int64_t latest_time, StoredLabel label);

  IngestContext& context_;
  KafkaClient& client_;
  LabelTable& table_;
  const TopicPartition partition_;
  const OffsetRanges skipped_offsets_;
  LabelProgress progress_;
  std::unique_ptr<PartitionCursor> cursor_;
  bool is_cursor_checked_ = false;
  int64_t catch_up_offset_ = 0;
  // The last query of the partition's end: its result, and the Unix time before it.
  int64_t queried_end_offset_ = 0;
  int64_t end_query_time_ = 0;
  bool is_identified_ = false;
  int64_t unix_time_ = 0;  // Before the last read.
  Status status_;
  TimePoint retry_time_ = kDistantPast;
  FetchMonitor monitor_{context_.brokers, partition_};
};

}  // namespace neurocut::tools::ingest
