// Membership in a consumer group, which only divides the partitions among processes. Correctness
// does not depend on it: of two batches with the same offset, the neurocut cluster applies one.
#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <set>
#include <string>

#include "tools/ingest/kafka_client.h"

namespace neurocut::tools::ingest {

// It fetches no message. Not thread-safe.
class ConsumerGroup {
 public:
  static StatusOr<std::unique_ptr<ConsumerGroup>> Join(const IngestOptions& options,
                                                       const std::string& group,
                                                       int32_t partition_count);
  // Leaves the group, unless its coordinator does not answer in time.
  ~ConsumerGroup();

  // Updates partitions(). Only a kUnavailable error is transient. A member without partitions takes
  // all of them while its assignment is overdue.
  Status PollAssignment();
  const std::set<int32_t>& partitions() const { return partitions_; }

  // For Kafka's lag monitors; neurocut never reads these offsets. It does not wait for the result.
  void CommitOffsets(const std::map<int32_t, int64_t>& offsets);

 private:
  ConsumerGroup(std::string topic, int32_t partition_count)
      : topic_(std::move(topic)), partition_count_(partition_count) {}

  static void HandleRebalance(rd_kafka_t* handle, rd_kafka_resp_err_t code,
                              rd_kafka_topic_partition_list_t* assignment, void* client);

  const std::string topic_;
  const int32_t partition_count_;  // When it joined.
  std::set<int32_t> partitions_;
  TimePoint unassigned_time_ = BootClock::now();  // Since when it awaits an assignment.
  std::unique_ptr<KafkaClient> client_;
};

}  // namespace neurocut::tools::ingest
