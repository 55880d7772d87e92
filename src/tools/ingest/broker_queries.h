// Blocking queries of a Kafka cluster.
#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "tools/ingest/offset_ranges.h"
#include "tools/ingest/partition_cursor.h"

namespace neurocut::tools::ingest {

// It has connections of its own, so that no query waits behind a stream's fetch. Errors are
// kUnavailable. Not thread-safe.
class BrokerQueries {
 public:
  static StatusOr<BrokerQueries> Create(const IngestOptions& options);

  StatusOr<int32_t> FetchPartitionCount(const std::string& topic);
  // Call it after a successful query. Empty for brokers without an id.
  std::string GetClusterId() const;
  // From the oldest retained offset to the end of the committed ones.
  StatusOr<OffsetRange> FetchRetainedOffsets(const TopicPartition& partition);
  // Returns fewer than `max_count` only at the end of the partition.
  StatusOr<std::vector<KafkaMessage>> FetchMessages(const TopicPartition& partition, int64_t offset,
                                                    size_t max_count);
  // Returns nullopt if the topic does not delete messages by their age.
  StatusOr<std::optional<int64_t>> FetchRetentionSeconds(const std::string& topic);
  StatusOr<bool> FetchIsCompacted(const std::string& topic);

 private:
  explicit BrokerQueries(std::unique_ptr<KafkaClient> client) : client_(std::move(client)) {}

  // The result has cleanup.policy. An error names the setting `name`.
  StatusOr<std::map<std::string, std::string>> FetchSettings(const std::string& topic,
                                                             std::string_view name);

  std::unique_ptr<KafkaClient> client_;
};

}  // namespace neurocut::tools::ingest
