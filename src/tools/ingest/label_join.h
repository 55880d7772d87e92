// Decides when a row's label is final, and what it is.
#pragma once

#include <cstdint>
#include <deque>
#include <memory>
#include <string>

#include "roles/directory_lock.h"
#include "tools/ingest/label_reader.h"

namespace neurocut::tools::ingest {

// Each process reads the whole labels topic. A window closes only when every partition of it has a
// later message, so a stalled feed stops training. Not thread-safe.
class LabelJoin {
 public:
  // `context` and `client` must outlive the result. `cluster_id` is neurocut's.
  static StatusOr<std::unique_ptr<LabelJoin>> Open(IngestContext& context, KafkaClient& client,
                                                   const std::string& cluster_id);

  // Returns whether it has advanced. An error ends the process.
  StatusOr<bool> ReadLabels(TimePoint now);

  // Whether the labels topic has passed `row_time` by more than the delay.
  bool IsWindowClosed(int64_t row_time) const;
  // Fails if the topic is known to lack the row's label, should it have one: retention may have
  // deleted it, or the topic begins after the row. That is known once any window is closed.
  Status CheckLabelsAvailable(const Transaction& transaction) const;
  // Returns the row's label, after setting it if it is valid. Requires a closed window.
  StatusOr<StoredLabel> SetLabel(Transaction& transaction) const;
  // Its later labels then count as late.
  void RecordLearnedRow(const Transaction& transaction);

  // Whether only new messages could close a further window.
  bool IsAtEnd() const;
  // Names the partition that keeps the next window open.
  std::string DescribeHold() const;
  const std::deque<LabelReader>& readers() const { return readers_; }

 private:
  LabelJoin(IngestContext& context, KafkaClient& client, roles::DirectoryLock lock,
            std::unique_ptr<LabelTable> table)
      : context_(context), client_(client), lock_(std::move(lock)), table_(std::move(table)) {}

  const LabelReader& FindSlowestReader() const;
  int64_t ComputeReadTime() const { return FindSlowestReader().GetCompleteTime(); }
  Status AdvanceWatermark();
  Status ExpireEntries();
  Status CommitProgress();
  // Adds the options that continue to an error with the name kLabelsTopicReplaced.
  Status AddReplacementAdvice(const Status& error);
  // The span of the event times of a few messages from `offset` on, if any is valid.
  StatusOr<std::optional<EventTime>> FetchTimeSpan(const TopicPartition& partition, int64_t offset);

  IngestContext& context_;
  KafkaClient& client_;
  roles::DirectoryLock lock_;
  std::unique_ptr<LabelTable> table_;
  std::deque<LabelReader> readers_;  // By partition.
  int64_t watermark_ = 0;            // A read time that no added partition can contradict.
  int64_t incomplete_time_ = 0;      // The maximum over the readers.
  int64_t begin_time_ = 0;           // The minimum over the readers.
  bool has_learned_ids_ = false;     // Uncommitted ones.
  Status metadata_status_;
  TimePoint metadata_time_ = kDistantPast;  // The next is not due before it.
  TimePoint expiry_time_ = kDistantPast;    // Likewise.
};

}  // namespace neurocut::tools::ingest
