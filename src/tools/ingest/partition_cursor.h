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
                                                             size_t prefetch_bytes,
                                                             Duration request_timeout = 60s);
  ~PartitionCursor();

  // Never blocks. Returns nullopt if no message has arrived, or on reaching the end. After an
  // error, the cursor must not be used again. All messages come from one connection to one broker,
  // because another may have a truncated log or another topic of the same name: it fails instead.
  // A corrupt record batch is an error, unless --skip-offsets names it.
  StatusOr<std::optional<KafkaMessage>> ReadMessage();

  // Each lower offset has been returned, has no committed message, or is corrupt and skipped.
  int64_t position() const { return position_; }
  // Whether the partition had no further message at the last fetch.
  bool is_at_end() const { return is_at_end_; }
  // How often it has passed a corrupt record batch that --skip-offsets names.
  uint64_t corruption_count() const { return corruption_count_; }
  // The end of the partition at the last fetch, or a negative number before the first.
  int64_t GetEndOffset() const;

 private:
  using RawMessage = KafkaPointer<rd_kafka_message_t, rd_kafka_message_destroy>;

  PartitionCursor(KafkaClient& client, rd_kafka_topic_t* topic, TopicPartition partition)
      : client_(client),
        topic_(topic),
        partition_(std::move(partition)),
        error_count_(client.PollErrorCount()) {}

  void StartFetching(int64_t offset);
  Status FillBuffer();
  Status HandleFetchError(const rd_kafka_message_t& error);

  KafkaClient& client_;
  rd_kafka_topic_t* const topic_;
  const TopicPartition partition_;
  uint64_t error_count_;
  TimePoint error_time_ = kDistantFuture;  // Of the first error that no response has followed.
  const TimePoint open_time_ = BootClock::now();
  std::optional<int32_t> broker_id_;  // Of the first response.
  std::deque<RawMessage> buffer_;     // Received before any interruption.
  int64_t position_ = 0;
  uint64_t corruption_count_ = 0;
  bool is_at_end_ = false;
};

}  // namespace neurocut::tools::ingest
