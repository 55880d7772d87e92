#include "tools/ingest/partition_cursor.h"

#include <algorithm>

namespace neurocut::tools::ingest {
namespace {

constexpr size_t kMaxBufferedMessageCount = 256;

}  // namespace

StatusOr<std::unique_ptr<KafkaClient>> PartitionCursor::CreateClient(const IngestOptions& options,
                                                                     size_t prefetch_bytes) {
  // librdkafka keeps about this much beside each message's value.
  constexpr size_t kMessageOverheadBytes = 300;
  return KafkaClient::Create(
      options, RD_KAFKA_CONSUMER,
      {{"isolation.level", "read_committed"},
       {"enable.partition.eof", "true"},
       {"auto.offset.reset", "error"},
       {"enable.auto.commit", "false"},
       {"enable.auto.offset.store", "false"},
       {"check.crcs", "true"},
       // Other requests to a broker wait behind a fetch.
       {"fetch.wait.max.ms", "50"},
       {"fetch.max.bytes", "16777216"},
       {"queued.min.messages", std::to_string(prefetch_bytes / kMessageOverheadBytes)},
       {"queued.max.messages.kbytes", std::to_string(prefetch_bytes >> 10)}});
}

StatusOr<std::unique_ptr<PartitionCursor>> PartitionCursor::Open(KafkaClient& client,
                                                                 const TopicPartition& partition,
                                                                 int64_t offset) {
  ASSIGN_OR_RETURN(rd_kafka_topic_t* const topic, client.GetTopic(partition.topic));
  std::unique_ptr<PartitionCursor> cursor(
      new PartitionCursor(client, topic, partition.index, offset));
  // It fails only for a negative partition or an invalid offset.
  NEUROCUT_CHECK(rd_kafka_consume_start(topic, partition.index, offset) == 0);
  return cursor;
}

PartitionCursor::~PartitionCursor() { rd_kafka_consume_stop(topic_, index_); }

StatusOr<std::optional<KafkaMessage>> PartitionCursor::ReadMessage(int timeout_ms) {
  if (buffer_.empty()) {
    while (buffer_.size() < kMaxBufferedMessageCount) {
      RawMessage message(rd_kafka_consume(topic_, index_, buffer_.empty() ? timeout_ms : 0));
      if (!message) break;
      buffer_.push_back(std::move(message));
    }
    if (client_.PollErrorCount() != error_count_) {
      return client_.MakeRequestError("cannot fetch", RD_KAFKA_RESP_ERR__TRANSPORT);
    }
    if (buffer_.empty()) return std::nullopt;
  }
  RawMessage message = std::move(buffer_.front());
  buffer_.pop_front();
  is_at_end_ = message->err == RD_KAFKA_RESP_ERR__PARTITION_EOF;
  if (is_at_end_) {
    position_ = std::max(position_, message->offset);
    if (buffer_.empty()) return std::nullopt;
    return ReadMessage();
  }
  if (message->err != RD_KAFKA_RESP_ERR_NO_ERROR) {
    return MakeError(StatusCode::kUnavailable, "cannot fetch offset {}: {}", position_,
                     rd_kafka_message_errstr(message.get()));
  }
  if (message->offset < position_) {
    return MakeError(StatusCode::kUnavailable, "the broker sent offset {} instead of {} or later",
                     message->offset, position_);
  }
  position_ = message->offset + 1;
  return KafkaMessage(message.release());
}

int64_t PartitionCursor::GetEndOffset() const {
  int64_t begin = -1;
  int64_t end = -1;
  rd_kafka_get_watermark_offsets(client_.handle(), rd_kafka_topic_name(topic_), index_, &begin,
                                 &end);
  return end;
}

}  // namespace neurocut::tools::ingest
