// The main loop of `neurocut ingest`.
#pragma once

#include <deque>
#include <map>
#include <set>

#include "tools/client/blocking_client.h"
#include "tools/ingest/consumer_group.h"
#include "tools/ingest/field_watcher.h"
#include "tools/ingest/progress_reporter.h"
#include "tools/ingest/turn_schedule.h"

namespace neurocut::tools::ingest {

// Each iteration merges the partitions' rows by event time into one step, and sends it before it
// awaits the previous one. Not thread-safe.
class IngestLoop {
 public:
  // Everything must outlive the loop. Without a group, the process reads all partitions.
  struct Parts {
    IngestContext& context;
    KafkaClient& consumer;
    BlockingClient& batch_client;
    ProgressReporter& reporter;
    FieldWatcher& fields;
    LabelJoin* join;
    ConsumerGroup* group;
  };

  explicit IngestLoop(Parts parts) : parts_(parts) {}

  // Returns after a stop request, at the end with --until-end, or when no partition can continue.
  Status RunUntilStopped();

 private:
  // Returns whether any work was done.
  StatusOr<bool> RunIteration();
  // A new stream needs the offsets of all partitions, which each feed would otherwise query.
  Status RecordStream(TimePoint now);
  // Returns whether the join has advanced.
  StatusOr<bool> ReadLabels();
  // Returns whether the unsent batches have all fields of the model.
  StatusOr<bool> UpdateFields(TimePoint now);
  Status UpdateFeeds(TimePoint now);
  Status BuildStep(TimePoint now);
  uint64_t ChooseStepRows() const;
  Status SendBatches(TimePoint now);
  Status AwaitBatches(size_t batch_count);
  // Fails if every partition of this process has stopped, or with --until-end any.
  StatusOr<bool> IsFinished() const;

  Parts parts_;
  std::set<int32_t> assigned_partitions_;
  PartitionFeeds feeds_;  // Of assigned_partitions_, and of all batches in flight.
  std::deque<StreamBatch> in_flight_batches_;
  TurnSchedule turns_;
  TimePoint commit_time_ = kDistantPast;
  TimePoint settings_time_ = kDistantPast;     // Of the last check of the fields and options.
  TimePoint field_retry_time_ = kDistantPast;  // The fields are not queried before it.
  bool is_stream_recorded_ = false;
  TimePoint record_retry_time_ = kDistantPast;
  bool has_read_labels_ = false;
  BackgroundTask record_task_;
  // While it is suspended, the join is partly updated, and must decide no row's label.
  BackgroundTask label_task_;
};

}  // namespace neurocut::tools::ingest
