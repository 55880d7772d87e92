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

StatusOr<std::optional<ParsedMessage>> TransactionCursor::ReadMessage() {
  if (next_index_ == chunk_.size()) {
    chunk_.clear();
    next_index_ = 0;
    while (chunk_.size() < kMaxMessagesPerChunk) {
      ASSIGN_OR_RETURN(std::optional<KafkaMessage> message, cursor_->ReadMessage());
      if (!message) break;
      chunk_.push_back({*std::move(message), Transaction()});
    }
    if (chunk_.empty()) return std::nullopt;
    parsers_.ParseMessages(chunk_);
  }
  return std::move(chunk_[next_index_++]);
}

}  // namespace neurocut::tools::ingest
