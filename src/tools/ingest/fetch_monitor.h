// Finds the outages that librdkafka retries without an error, such as a partition without a leader.
#pragma once

#include <cstdint>

#include "tools/ingest/background_task.h"
#include "tools/ingest/broker_queries.h"

namespace neurocut::tools::ingest {

// While a partition yields no message, it periodically queries the end offset. It never blocks. Not
// thread-safe.
class FetchMonitor {
 public:
  // `brokers` must outlive this object.
  FetchMonitor(BrokerQueries& brokers, TopicPartition partition)
      : brokers_(brokers), partition_(std::move(partition)) {}

  // Call it after each read without a message. `position` is the next offset to read, or
  // kUnboundedOffset if none is expected.
  void RecordEmptyRead(int64_t position, TimePoint now);
  // Call it after each message, and when the cursor closes.
  void Reset();

  // Since when the reads have been empty, or kDistantFuture.
  TimePoint starved_time() const { return starved_time_; }
  // The result of the last successful query, or 0.
  int64_t end_offset() const { return end_offset_; }
  // A kUnavailable error during an outage.
  const Status& status() const { return status_; }

 private:
  Status QueryEndOffset(int64_t position);

  BrokerQueries& brokers_;
  const TopicPartition partition_;
  TimePoint starved_time_ = kDistantFuture;
  TimePoint query_time_ = kDistantFuture;  // The next query is not due before it.
  int64_t end_offset_ = 0;
  int64_t awaited_offset_ = 0;  // The end offset, if it was queried since the last message.
  Status status_;
  BackgroundTask task_;
};

}  // namespace neurocut::tools::ingest
