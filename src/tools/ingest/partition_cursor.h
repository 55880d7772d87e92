// Sequential reading of the committed messages of one partition.
#pragma once

#include <cstdint>
#include <deque>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "tools/ingest/kafka_client.h"

namespace neurocut::tools::ingest {

// It must not outlive the KafkaClient that it came from.
class KafkaMessage {
 public:
  explicit KafkaMessage(rd_kafka_message_t* message) : message_(message) {}

  TopicPartition GetPartition() const {
    return {rd_kafka_topic_name(message_->rkt), message_->partition};
  }
  int64_t offset() const { return message_->offset; }
  // Negative if the message has none.
  int64_t timestamp_ms() const { return rd_kafka_message_timestamp(message_.get(), nullptr); }
  std::string_view key() const {
    return {static_cast<const char*>(message_->key), message_->key_len};
  }
  std::string_view value() const {
    return {static_cast<const char*>(message_->payload), message_->len};
  }

 private:
  KafkaPointer<rd_kafka_message_t, rd_kafka_message_destroy> message_;
};

// librdkafka prefetches into a bounded queue for each cursor. A client may have only one cursor
// for a partition at a time. Not thread-safe.
class PartitionCursor {
 public:
  // `client` must come from CreateClient, and outlive the result.
  static StatusOr<std::unique_ptr<PartitionCursor>> Open(KafkaClient& client,
                                                         const TopicPartition& partition,
                                                         int64_t offset);
  static StatusOr<std::unique_ptr<KafkaClient>> CreateClient(const IngestOptions& options,
                                                             size_t prefetch_bytes);
  ~PartitionCursor();

  // Returns nullopt if no message arrives within `timeout_ms`, or on reaching the end. After an
  // error, the cursor must not be used again. It also fails after any lost connection, because the
  // next one may reach another topic of the same name.
  StatusOr<std::optional<KafkaMessage>> ReadMessage(int timeout_ms = 0);

  // Each lower offset has been returned, or has no committed message.
  int64_t position() const { return position_; }
  // Whether the partition had no further message at the last fetch.
  bool is_at_end() const { return is_at_end_; }
  // The end of the partition at the last fetch, or a negative number before the first.
  int64_t GetEndOffset() const;

 private:
  using RawMessage = KafkaPointer<rd_kafka_message_t, rd_kafka_message_destroy>;

  PartitionCursor(KafkaClient& client, rd_kafka_topic_t* topic, int32_t index, int64_t offset)
      : client_(client),
        topic_(topic),
        index_(index),
        error_count_(client.PollErrorCount()),
        position_(offset) {}

  KafkaClient& client_;
  rd_kafka_topic_t* const topic_;
  const int32_t index_;
  const uint64_t error_count_;
  std::deque<RawMessage> buffer_;  // Received before any lost connection.
  int64_t position_;
  bool is_at_end_ = false;
};

}  // namespace neurocut::tools::ingest
