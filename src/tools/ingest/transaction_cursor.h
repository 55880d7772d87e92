// Reads a partition of the transactions topic, and parses its messages on several threads.
#pragma once

#include <cstdint>
#include <deque>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "base/thread_pool.h"
#include "tools/ingest/message_parser.h"
#include "tools/ingest/partition_cursor.h"

namespace neurocut::tools::ingest {

struct ParsedMessage {
  KafkaMessage message;
  StatusOr<Transaction> transaction;
};

// Not thread-safe.
class ParserPool {
 public:
  // `options` must outlive this object.
  ParserPool(const IngestOptions& options, const model::FeatureSettings& features);

  // Messages that are parsed already keep their fields.
  void ReplaceParsers(const IngestOptions& options, const model::FeatureSettings& features);
  // Sets the transaction of each message.
  void ParseMessages(std::span<ParsedMessage> messages);
  MessageParser& parser() { return parsers_.front(); }

 private:
  ThreadPool threads_;
  std::deque<MessageParser> parsers_;  // By thread.
};

// The methods are like those of PartitionCursor. Not thread-safe.
class TransactionCursor {
 public:
  // `parsers` must outlive this object.
  TransactionCursor(std::unique_ptr<PartitionCursor> cursor, ParserPool& parsers)
      : cursor_(std::move(cursor)), parsers_(parsers) {}

  // Whether a message has arrived. It fails only after the messages before the error were taken.
  StatusOr<bool> PollMessage();
  // Reads ahead, and returns the number of messages before the first row after `time`, or
  // `max_count` if that is less. Returns nullopt if some of them may not have arrived.
  std::optional<size_t> CountMessagesUpTo(int64_t time, size_t max_count);
  bool has_message() const { return next_index_ < chunk_.size(); }
  // Requires has_message().
  ParsedMessage TakeMessage() { return std::move(chunk_[next_index_++]); }
  int64_t position() const {
    return has_message() ? chunk_[next_index_].message.offset() : cursor_->position();
  }
  bool is_at_end() const { return !has_message() && cursor_->is_at_end(); }
  int64_t GetEndOffset() const { return cursor_->GetEndOffset(); }

 private:
  // Appends messages to chunk_, and returns whether any had arrived.
  bool ExtendChunk();

  std::unique_ptr<PartitionCursor> cursor_;
  ParserPool& parsers_;
  std::vector<ParsedMessage> chunk_;
  size_t next_index_ = 0;
  Status error_;  // It follows chunk_.
};

}  // namespace neurocut::tools::ingest
