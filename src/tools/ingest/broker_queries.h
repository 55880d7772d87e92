// Queries of a Kafka cluster.
#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "tools/ingest/offset_ranges.h"
#include "tools/ingest/partition_cursor.h"

namespace neurocut::tools::ingest {

// It has connections of its own, so that no query waits behind a stream's fetch. Each wait has a
// deadline, and suspends the calling BackgroundTask, if any. Errors are kUnavailable. Not
// thread-safe.
class BrokerQueries {
 public:
  static StatusOr<BrokerQueries> Create(const IngestOptions& options);

  const IngestOptions& options() const { return client_->options(); }
  StatusOr<int32_t> FetchPartitionCount(const std::string& topic);
  // Call it after a successful query. Empty for brokers without an id.
  std::string GetClusterId() const;
  // From the oldest retained offset to the end of the committed ones.
  StatusOr<OffsetRange> FetchRetainedOffsets(const TopicPartition& partition);
  StatusOr<int64_t> FetchEndOffset(const TopicPartition& partition) {
    return FetchOffset(partition, RD_KAFKA_OFFSET_END);
  }
  // Returns fewer than `max_count` only at the end of the partition.
  StatusOr<std::vector<KafkaMessage>> FetchMessages(const TopicPartition& partition, int64_t offset,
                                                    size_t max_count);
  // Returns nullopt if the topic does not delete messages by their age.
  StatusOr<std::optional<int64_t>> FetchRetentionSeconds(const std::string& topic);
  StatusOr<bool> FetchIsCompacted(const std::string& topic);

 private:
  explicit BrokerQueries(std::unique_ptr<KafkaClient> client) : client_(std::move(client)) {}

  // `position` is RD_KAFKA_OFFSET_BEGINNING or RD_KAFKA_OFFSET_END.
  StatusOr<int64_t> FetchOffset(const TopicPartition& partition, int64_t position);
  // The result has cleanup.policy. An error names the setting `name`.
  StatusOr<std::map<std::string, std::string>> FetchSettings(const std::string& topic,
                                                             std::string_view name);

  std::unique_ptr<KafkaClient> client_;
  std::set<TopicPartition> fetching_partitions_;  // Those with a cursor of a suspended task.
};

}  // namespace neurocut::tools::ingest
