// Turns one partition of the transactions topic into batches, and handles their outcomes.
#pragma once

#include <algorithm>
#include <cstdint>
#include <deque>
#include <memory>
#include <optional>

#include "tools/ingest/fetch_monitor.h"
#include "tools/ingest/label_join.h"
#include "tools/ingest/partition_plan.h"
#include "tools/ingest/stream_batch.h"

namespace neurocut::tools::ingest {

// A feed trusts only the cluster's record. After a conflict or a failed fetch it closes, and opens
// again with a new plan. A returned error ends the process; others are in status(). Its
// broker requests run in background tasks, so they delay no other feed. Not thread-safe.
class PartitionFeed {
 public:
  // The first three arguments must outlive this object. `join` may be null.
  PartitionFeed(IngestContext& context, KafkaClient& client, LabelJoin* join, int32_t index)
      : context_(context), client_(client), join_(join), partition_{context.options.topic, index} {}

  // Continues the broker requests, and checks an idle feed for rollbacks. Call it before each step.
  Status UpdatePlan(TimePoint now);
  TimePoint retry_time() const { return retry_time_; }

  // Returns the event time of the next row, or nullopt if none can be added to a batch now.
  StatusOr<std::optional<int64_t>> PeekRowTime();
  // Adds the row that PeekRowTime has found to the open batch, unless its label is malformed.
  Status TakeRow();
  // Like TransactionCursor::CountMessagesUpTo, with the row that PeekRowTime has found.
  std::optional<size_t> CountRowsUpTo(int64_t time, size_t max_count);
  // Ends the open batch before the next row.
  void FinishBatch();
  // Whether rows of other partitions should wait for this one's, which are on their way.
  bool IsAwaitingFetch(TimePoint now) const;

  // Discards what has been read but not sent. The feed then opens again.
  void CloseFeed();
  bool HasUnsentBatch(TimePoint now) const;
  // The messages below `offset` were sent before a query that confirmed the model's fields.
  void set_field_check_offset(int64_t offset) { field_check_offset_ = offset; }
  bool NeedsFieldCheck(TimePoint now) const {
    return HasUnsentBatch(now) && std::ranges::any_of(unsent_batches_, [this](const auto& batch) {
             return batch.segment.offsets.end > field_check_offset_;
           });
  }
  // Each returned batch must be passed to HandleOutcome.
  StatusOr<std::optional<StreamBatch>> TakeUnsentBatch(TimePoint now);
  Status HandleOutcome(StreamBatch batch, const Status& outcome, bool is_duplicate);

  const TopicPartition& partition() const { return partition_; }
  // A transient error, or the cause of a stop.
  const Status& status() const {
    if (is_stopped()) return stop_cause_;
    return transient_error_.ok() ? monitor_.status() : transient_error_;
  }
  bool is_stopped() const { return !stop_cause_.ok(); }
  bool IsHeldByLabels() const;
  // Whether it has no batch left, and is stopped, held by the labels or at its end.
  bool IsFinished() const;
  // These are 0 until the feed has opened.
  int64_t applied_end_offset() const { return applied_end_offset_; }
  int64_t GetEndOffset() const;
  int64_t CountLag() const { return GetEndOffset() - applied_end_offset_; }
  // Without those that retention had deleted when the feed first opened.
  int64_t CountAppliedOffsets() const {
    return std::max<int64_t>(0, applied_end_offset_ - first_retained_offset_);
  }

 private:
  // Whether no message can be read before PrepareReading has succeeded.
  bool NeedsPreparation() const;
  // Opens the feed, claims skipped offsets, or checks a new cursor's log against the read mark.
  Status PrepareReading();
  Status OpenFeed();
  Status CheckIdlePlan();
  // Closes the feed after a transient error, and returns any other.
  Status CloseAfterError(const Status& error);
  // No further message is read. Of several causes, that with the lowest offset is kept.
  void StopAt(int64_t offset, const Status& cause);
  Status ReadNextRow();
  void AddMessage(KafkaMessage message, StatusOr<Transaction> transaction);
  void AddMalformedMessage(DeadLetter letter);
  void FinishBatchAt(int64_t end_offset);
  // Starts or continues the write of unwritten_letters_, and clears them once it has succeeded.
  void WriteDeadLetters();
  Status HandleConflict(const StreamBatch& batch);
  Status HandleRefusal(StreamBatch batch, const Status& refusal);
  bool ReplacesMetadata(const StreamBatch& batch) const {
    return batch.segment.generation == 0 && batch.segment.offsets.begin >= unmarked_offset_ &&
           !batch.read_mark.empty();
  }
  void RequeueBatch(StreamBatch batch);
  void DelayBatch(StreamBatch batch, const Status& error);

  IngestContext& context_;
  KafkaClient& client_;
  LabelJoin* const join_;
  const TopicPartition partition_;

  // The offsets that are in no finished batch. Empty while the feed is closed.
  std::deque<Segment> segments_;
  uint64_t no_rollback_after_ = 0;
  std::optional<TransactionCursor> cursor_;  // In the first segment.
  bool is_cursor_checked_ = false;
  ReadMark read_mark_;  // Of the offsets that precede open_batch_end_ without a hole.
  bool is_identified_ = false;
  StreamBatch open_batch_;  // Starts with the first segment.
  size_t open_batch_bytes_ = 0;
  int64_t open_batch_end_ = 0;  // Each offset below it is in a batch, or has no message.
  std::optional<StreamRow> next_row_;
  std::deque<StreamBatch> unsent_batches_;
  std::vector<DeadLetter> unwritten_letters_;  // No batch is sent while there are any.
  size_t in_flight_count_ = 0;
  bool has_failed_batch_ = false;  // Since the last time at which none was in flight.
  // Each batch from unmarked_offset_ on requires the metadata of its predecessor. So if another
  // client's claim refuses one, the pipelined ones behind it fail too, and their marks hide
  // nothing.
  int64_t unmarked_offset_ = 0;
  std::string acknowledged_metadata_;
  int64_t acknowledged_metadata_offset_ = 0;  // The end of its batch.
  std::string sent_metadata_;                 // What the batches in flight will leave.

  Status transient_error_;
  Status stop_cause_;
  int64_t stop_offset_ = 0;
  TimePoint retry_time_ = kDistantPast;
  TimePoint plan_time_ = kDistantPast;           // When the cluster last confirmed the plan.
  TimePoint preparation_time_ = kDistantFuture;  // Since when NeedsPreparation has held.
  int64_t first_retained_offset_ = kUnboundedOffset;
  int64_t field_check_offset_ = 0;
  int64_t applied_end_offset_ = 0;
  int64_t end_offset_ = 0;  // When the feed opened or stopped.

  // These are last, because their actions use the other members.
  FetchMonitor monitor_{context_.brokers, partition_};
  BackgroundTask preparation_task_;
  BackgroundTask dead_letter_task_;
};

}  // namespace neurocut::tools::ingest
