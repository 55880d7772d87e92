// Evidence that a partition still is the one whose messages were read. See journal/kafka-ingest.md.
#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "tools/ingest/broker_queries.h"

namespace neurocut::tools::ingest {

// Stored, so it must never change.
struct MessageFingerprint {
  // It omits the value, which a broker may remove from a message that it keeps.
  static MessageFingerprint Compute(const KafkaMessage& message);
  bool operator==(const MessageFingerprint&) const = default;

  // Negative if it describes no message. In a ReadMark, a value below -1 is the complement of the
  // end of the skipped offsets.
  int64_t offset = -1;
  int64_t timestamp_ms = 0;
  uint64_t key_hash = 0;
};

// The last message that was read from a partition. Retention deletes it only after all earlier
// ones. Stored, so it must never change.
struct ReadMark {
  // `message` may be null. Every message that the mark covers must exist by now.
  static ReadMark Create(const KafkaMessage* message);
  bool empty() const { return read_time_ms == 0; }
  // The end of the offsets that were read or skipped, or kUnboundedOffset if it is not recorded.
  int64_t GetEndOffset() const;

  MessageFingerprint fingerprint;
  uint64_t value_hash = 0;
  int64_t read_time_ms = 0;  // Unix time.
};

// Returns a mark for the offsets below `end_offset`, which were skipped without a read.
StatusOr<ReadMark> FetchReadMark(BrokerQueries& brokers, const TopicPartition& partition,
                                 int64_t end_offset);

// Describes what shows that the offsets below `end_offset` are not those that `mark` covers.
// Returns nullopt if nothing does.
StatusOr<std::optional<std::string>> FindMarkConflict(BrokerQueries& brokers,
                                                      const TopicPartition& partition,
                                                      const ReadMark& mark, int64_t end_offset);

}  // namespace neurocut::tools::ingest
