#include "tools/ingest/transaction_cursor.h"

#include <algorithm>
#include <ctime>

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
  while (parsers_.size() < threads_.thread_count()) parsers_.emplace_back(options, features);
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

StatusOr<bool> TransactionCursor::PollMessage() {
  if (has_message()) return true;
  chunk_.clear();
  next_index_ = 0;
  while (error_.ok() && chunk_.size() < kMaxMessagesPerChunk) {
    StatusOr<std::optional<KafkaMessage>> message = cursor_->ReadMessage();
    error_ = message.status();
    if (!message.ok() || !message->has_value()) break;
    chunk_.push_back({**std::move(message), Transaction()});
  }
  if (chunk_.empty()) return error_.ok() ? StatusOr<bool>(false) : error_;
  parsers_.ParseMessages(chunk_);
  return true;
}

}  // namespace neurocut::tools::ingest
