#include "tools/ingest/transaction_cursor.h"

#include <algorithm>
#include <ctime>
#include <utility>

#include "model/added_fields.h"

namespace neurocut::tools::ingest {
namespace {

// Parsing is three quarters of the work, so further threads gain little.
constexpr size_t kMaxThreadCount = 4;
constexpr size_t kMessagesPerTask = 32;
constexpr size_t kMaxMessagesPerChunk = 512;

}  // namespace

ParserPool::ParserPool(const IngestOptions& options, const model::FeatureSettings& features)
    : threads_(std::min(CountAvailableCores(), kMaxThreadCount)) {
  ReplaceParsers(options, features);
}

void ParserPool::ReplaceParsers(const IngestOptions& options,
                                const model::FeatureSettings& features) {
  parsers_.clear();
  // The cluster does not know a stream's label, so `fields add` accepts its name.
  model::FeatureSettings read_features = features;
  model::RemoveAddedField(options.table.label_column, read_features);
  while (parsers_.size() < threads_.thread_count()) parsers_.emplace_back(options, read_features);
}

void ParserPool::ParseMessages(std::span<ParsedMessage> messages) {
  const int64_t now = std::time(nullptr);
  const size_t task_count = (messages.size() + kMessagesPerTask - 1) / kMessagesPerTask;
  threads_.RunTasks(task_count, [&](size_t task_index, size_t thread_index) {
    const auto remainder = messages.subspan(task_index * kMessagesPerTask);
    for (auto& [message, transaction] :
         remainder.first(std::min(remainder.size(), kMessagesPerTask))) {
      transaction =
          parsers_[thread_index].ParseTransaction(message.value(), message.timestamp_ms(), now);
    }
  });
}

bool TransactionCursor::ExtendChunk() {
  chunk_.erase(chunk_.begin(), chunk_.begin() + std::exchange(next_index_, 0));
  const size_t old_size = chunk_.size();
  while (error_.ok() && chunk_.size() < old_size + kMaxMessagesPerChunk) {
    StatusOr<std::optional<KafkaMessage>> message = cursor_->ReadMessage();
    error_ = message.status();
    if (!message.ok() || !message->has_value()) break;
    chunk_.push_back({**std::move(message), Transaction()});
  }
  if (chunk_.size() == old_size) return false;
  parsers_.ParseMessages(std::span(chunk_).subspan(old_size));
  return true;
}

StatusOr<bool> TransactionCursor::PollMessage() {
  if (has_message() || ExtendChunk()) return true;
  return error_.ok() ? StatusOr<bool>(false) : error_;
}

std::optional<size_t> TransactionCursor::CountMessagesUpTo(int64_t time, size_t max_count) {
  for (size_t count = 0; count < max_count; ++count) {
    if (next_index_ + count == chunk_.size() && !ExtendChunk()) {
      const bool is_at_end = cursor_->is_at_end() || cursor_->position() >= GetEndOffset();
      return is_at_end ? std::optional(count) : std::nullopt;
    }
    const StatusOr<Transaction>& transaction = chunk_[next_index_ + count].transaction;
    if (transaction.ok() && transaction->time > time) return count;
  }
  return max_count;
}

}  // namespace neurocut::tools::ingest
