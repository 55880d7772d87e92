#include "tools/ingest/read_mark.h"

#include <algorithm>
#include <chrono>

#include "base/hash128.h"
#include "base/time.h"

namespace neurocut::tools::ingest {

MessageFingerprint MessageFingerprint::Compute(const KafkaMessage& message) {
  return {message.offset(), message.timestamp_ms(), HashBytes128(message.key()).low};
}

ReadMark ReadMark::Create(const KafkaMessage* message) {
  const int64_t now_ms = std::chrono::system_clock::now().time_since_epoch() / 1ms;
  if (message == nullptr) return {.read_time_ms = now_ms};
  return {MessageFingerprint::Compute(*message), HashBytes128(message->value()).low, now_ms};
}

ReadMark FetchReadMark(BrokerQueries& brokers, const TopicPartition& partition,
                       int64_t end_offset) {
  // The fetch fails if the offset is deleted or unreadable, which may be why it is skipped.
  const auto messages = brokers.FetchMessages(partition, end_offset - 1, 1);
  return ReadMark::Create(messages.ok() && !messages->empty() ? &messages->front() : nullptr);
}

StatusOr<std::optional<std::string>> FindMarkConflict(BrokerQueries& brokers,
                                                      const TopicPartition& partition,
                                                      const ReadMark& mark, int64_t end_offset) {
  if (mark.empty()) return std::nullopt;
  const MessageFingerprint& expected = mark.fingerprint;
  ASSIGN_OR_RETURN(const OffsetRange retained, brokers.FetchRetainedOffsets(partition));
  if (expected.offset >= retained.end) return fmt::format("ends before offset {}", expected.offset);
  if (expected.offset >= retained.begin) {
    ASSIGN_OR_RETURN(const auto messages, brokers.FetchMessages(partition, expected.offset, 1));
    if (!messages.empty() && messages.front().offset() == expected.offset) {
      const ReadMark actual = ReadMark::Create(&messages.front());
      if (actual.fingerprint == expected &&
          (actual.value_hash == mark.value_hash || messages.front().value().empty())) {
        return std::nullopt;
      }
      return fmt::format("has another message at offset {}", expected.offset);
    }
    ASSIGN_OR_RETURN(const bool is_compacted, brokers.FetchIsCompacted(partition.topic));
    if (!is_compacted) {
      return fmt::format("is not compacted, but has no message at offset {}", expected.offset);
    }
  }
  if (retained.begin >= end_offset) return std::nullopt;
  // The oldest message is the least likely to be ahead of this machine's clock.
  ASSIGN_OR_RETURN(const auto messages, brokers.FetchMessages(partition, retained.begin, 1));
  if (messages.empty() || messages.front().offset() >= end_offset ||
      messages.front().timestamp_ms() <= std::max(mark.read_time_ms, expected.timestamp_ms)) {
    return std::nullopt;
  }
  return fmt::format("has a message at offset {} whose timestamp is after that offset was read",
                     messages.front().offset());
}

}  // namespace neurocut::tools::ingest
