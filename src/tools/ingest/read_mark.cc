#include "tools/ingest/read_mark.h"

#include <algorithm>
#include <chrono>

#include "base/hash128.h"
#include "base/time.h"

namespace neurocut::tools::ingest {
namespace {

bool IsSkipped(const IngestOptions& options, const TopicPartition& partition, int64_t offset) {
  return SubtractRanges({{offset, offset + 1}}, options.GetSkippedOffsets(partition)).empty();
}

// Whether a message after `original` has its key.
StatusOr<bool> HasLaterKey(BrokerQueries& brokers, const TopicPartition& partition,
                           const MessageFingerprint& original) {
  constexpr size_t kMessagesPerFetch = 10'000;
  const auto has_key = [&](const KafkaMessage& message) {
    return MessageFingerprint::Compute(message).key_hash == original.key_hash;
  };
  for (int64_t offset = original.offset + 1;;) {
    ASSIGN_OR_RETURN(const auto messages,
                     brokers.FetchMessages(partition, offset, kMessagesPerFetch));
    if (std::ranges::any_of(messages, has_key)) return true;
    if (messages.size() < kMessagesPerFetch) return false;
    offset = messages.back().offset() + 1;
  }
}

}  // namespace

MessageFingerprint MessageFingerprint::Compute(const KafkaMessage& message) {
  return {message.offset(), message.timestamp_ms(), HashBytes128(message.key()).low};
}

ReadMark ReadMark::Create(const KafkaMessage* message) {
  const int64_t now_ms = std::chrono::system_clock::now().time_since_epoch() / 1ms;
  if (message == nullptr) return {.read_time_ms = now_ms};
  return {MessageFingerprint::Compute(*message), HashBytes128(message->value()).low, now_ms};
}

int64_t ReadMark::GetEndOffset() const {
  if (empty()) return 0;
  if (fingerprint.offset == -1) return kUnboundedOffset;
  return fingerprint.offset < 0 ? ~fingerprint.offset : fingerprint.offset + 1;
}

StatusOr<ReadMark> FetchReadMark(BrokerQueries& brokers, const TopicPartition& partition,
                                 int64_t end_offset) {
  ASSIGN_OR_RETURN(const OffsetRange retained, brokers.FetchRetainedOffsets(partition));
  if (end_offset > retained.begin) {
    ASSIGN_OR_RETURN(const auto messages, brokers.FetchMessages(partition, end_offset - 1, 1));
    if (!messages.empty()) return ReadMark::Create(&messages.front());
  }
  ReadMark mark = ReadMark::Create(nullptr);
  mark.fingerprint.offset = ~end_offset;
  return mark;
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
    if (IsSkipped(brokers.options(), partition, expected.offset)) return std::nullopt;
    ASSIGN_OR_RETURN(const bool is_compacted, brokers.FetchIsCompacted(partition.topic));
    if (!is_compacted) {
      return fmt::format("is not compacted, but has no message at offset {}", expected.offset);
    }
  }
  if (retained.begin >= end_offset) return std::nullopt;
  // The oldest message is the least likely to be ahead of this machine's clock.
  ASSIGN_OR_RETURN(const auto messages, brokers.FetchMessages(partition, retained.begin, 1));
  if (!messages.empty() && messages.front().offset() < end_offset &&
      messages.front().timestamp_ms() > std::max(mark.read_time_ms, expected.timestamp_ms)) {
    return fmt::format("has a message at offset {} whose timestamp is after that offset was read",
                       messages.front().offset());
  }
  // Compaction removes a tombstone by its age, and any other message only for a later one.
  if (expected.offset < retained.begin || mark.value_hash == HashBytes128("").low) {
    return std::nullopt;
  }
  ASSIGN_OR_RETURN(const bool has_key, HasLaterKey(brokers, partition, expected));
  if (has_key) return std::nullopt;
  return fmt::format(
      "has neither the message at offset {0} nor a later one with its key (if a tombstone has "
      "deleted that key, give --skip-offsets {1}:{0})",
      expected.offset, brokers.options().FormatSkipOption(partition));
}

}  // namespace neurocut::tools::ingest
