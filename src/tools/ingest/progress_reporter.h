// The notes and the Prometheus metrics of `neurocut ingest`.
#pragma once

#include <map>
#include <memory>
#include <set>
#include <string>

#include "tools/ingest/metrics_server.h"
#include "tools/ingest/partition_feed.h"

namespace neurocut::tools::ingest {

using PartitionFeeds = std::map<int32_t, PartitionFeed>;

// Not thread-safe.
class ProgressReporter {
 public:
  // `context` must outlive the result. Fails if the metrics address cannot be bound.
  static StatusOr<ProgressReporter> Create(const IngestContext& context);

  // Does nothing until a report is due, unless `is_final`. `join` may be null.
  void ReportProgress(const PartitionFeeds& feeds, const LabelJoin* join, bool is_final = false);
  // Shows `error`, unless it has been shown since the last line of progress.
  void NoteTransientError(const Status& error);
  std::string FormatCounts() const;

 private:
  explicit ProgressReporter(const IngestContext& context) : context_(context) {}

  void NotePartitionStatus(const TopicPartition& partition, const Status& status, bool is_stopped);
  void NoteOnce(const std::string& note);

  const IngestContext& context_;
  std::unique_ptr<MetricsServer> server_;
  std::set<std::string> recent_notes_;
  TimePoint update_time_ = kDistantPast;
  TimePoint line_time_ = BootClock::now();
  uint64_t line_row_count_ = 0;
};

}  // namespace neurocut::tools::ingest
