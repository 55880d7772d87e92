#include "tools/ingest/partition_cursor.h"

#include <algorithm>
#include <array>
#include <utility>

namespace neurocut::tools::ingest {
namespace {

constexpr size_t kMaxBufferedMessageCount = 256;
// librdkafka waits up to a second before it refills a queue that was full.
constexpr Duration kMaxSilenceAfterError = 2s;
constexpr std::array kCorruptionCodes = {
    RD_KAFKA_RESP_ERR__BAD_MSG, RD_KAFKA_RESP_ERR__BAD_COMPRESSION,
    RD_KAFKA_RESP_ERR__NOT_IMPLEMENTED, RD_KAFKA_RESP_ERR_INVALID_MSG};

}  // namespace

StatusOr<std::unique_ptr<KafkaClient>> PartitionCursor::CreateClient(const IngestOptions& options,
                                                                     size_t prefetch_bytes,
                                                                     Duration request_timeout) {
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
       {"socket.timeout.ms", std::to_string(request_timeout / 1ms)},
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
  std::unique_ptr<PartitionCursor> cursor(new PartitionCursor(client, topic, partition));
  cursor->StartFetching(offset);
  return cursor;
}

// It waits for librdkafka's main thread, but for no broker.
PartitionCursor::~PartitionCursor() { rd_kafka_consume_stop(topic_, partition_.index); }

void PartitionCursor::StartFetching(int64_t offset) {
  position_ = offset;
  // librdkafka keeps an earlier cursor's error about an offset that was out of range.
  while (RawMessage(rd_kafka_consume(topic_, partition_.index, /*timeout_ms=*/0))) {
  }
  // It fails only for a negative partition or an invalid offset.
  NEUROCUT_CHECK(rd_kafka_consume_start(topic_, partition_.index, offset) == 0);
}

Status PartitionCursor::FillBuffer() {
  while (buffer_.size() < kMaxBufferedMessageCount) {
    RawMessage message(rd_kafka_consume(topic_, partition_.index, /*timeout_ms=*/0));
    if (!message) break;
    buffer_.push_back(std::move(message));
  }
  if (!broker_id_ && !buffer_.empty()) broker_id_ = rd_kafka_message_broker_id(buffer_[0].get());
  // An error does not tell its broker. One that still answers fetches has not failed.
  const TimePoint now = BootClock::now();
  const uint64_t error_count = client_.PollErrorCount();
  if (std::exchange(error_count_, error_count) != error_count)
    error_time_ = std::min(error_time_, now);
  if (!buffer_.empty() || (broker_id_ && client_.GetFetchTime(*broker_id_) > error_time_)) {
    error_time_ = kDistantFuture;
  }
  if (now - kMaxSilenceAfterError > error_time_) {
    return client_.MakeRequestError("cannot fetch", RD_KAFKA_RESP_ERR__TRANSPORT);
  }
  if (broker_id_ && client_.GetInterruptionTime(*broker_id_) > open_time_) {
    return MakeError(StatusCode::kUnavailable, "the fetches from broker {} were interrupted",
                     *broker_id_);
  }
  return OkStatus();
}

Status PartitionCursor::HandleFetchError(const rd_kafka_message_t& error) {
  const std::string text = fmt::format("cannot fetch offset {} of {}: {}", position_,
                                       partition_.ToString(), rd_kafka_message_errstr(&error));
  if (std::ranges::count(kCorruptionCodes, error.err) == 0) return absl::UnavailableError(text);
  const int64_t next_offset = SubtractRanges({{position_, kUnboundedOffset}},
                                             client_.options().GetSkippedOffsets(partition_))
                                  .front()
                                  .begin;
  if (next_offset == position_) {
    // Another replica may be intact, so the error is transient.
    return MakeError(StatusCode::kUnavailable,
                     "{}. If the record batch is corrupt on all replicas, give --skip-offsets "
                     "{}:{}-LAST with its last offset",
                     text, client_.options().FormatSkipOption(partition_), position_);
  }
  ++corruption_count_;
  buffer_.clear();
  rd_kafka_consume_stop(topic_, partition_.index);
  StartFetching(next_offset);
  return OkStatus();
}

StatusOr<std::optional<KafkaMessage>> PartitionCursor::ReadMessage() {
  if (buffer_.empty()) RETURN_IF_ERROR(FillBuffer());
  if (buffer_.empty()) return std::nullopt;
  RawMessage message = std::move(buffer_.front());
  buffer_.pop_front();
  is_at_end_ = message->err == RD_KAFKA_RESP_ERR__PARTITION_EOF;
  if (message->err != RD_KAFKA_RESP_ERR_NO_ERROR && !is_at_end_) {
    RETURN_IF_ERROR(HandleFetchError(*message));
    return std::nullopt;
  }
  if (const int32_t broker_id = rd_kafka_message_broker_id(message.get());
      broker_id != broker_id_) {
    return MakeError(StatusCode::kUnavailable, "the leader of {} has changed to broker {}",
                     partition_.ToString(), broker_id);
  }
  if (is_at_end_) {
    position_ = std::max(position_, message->offset);
    if (buffer_.empty()) return std::nullopt;
    return ReadMessage();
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
  rd_kafka_get_watermark_offsets(client_.handle(), partition_.topic.c_str(), partition_.index,
                                 &begin, &end);
  return end;
}

}  // namespace neurocut::tools::ingest
