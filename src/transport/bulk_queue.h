// The messages of Environment::MulticastBulk that wait for one link. Nothing here is thread-safe.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <deque>
#include <memory>
#include <optional>
#include <string>

#include "transport/fragments.h"
#include "transport/stream.h"

namespace neurocut::transport {

// Shared by the queues of all its receivers. A large message is encoded one fragment at a time.
class BulkMessage {
 public:
  BulkMessage(std::shared_ptr<const wire::Envelope> message, bool has_checksum);

  const wire::Envelope* envelope() const { return message_.get(); }
  size_t byte_count() const { return byte_count_; }
  size_t GetFrameCount() const { return splitter_ ? splitter_->fragment_count() : 1; }
  // Returns the size of the frame.
  size_t AppendFrame(size_t frame_index, Stream& stream) const;

 private:
  const std::shared_ptr<const wire::Envelope> message_;
  const bool has_checksum_;
  const size_t byte_count_;
  std::optional<MessageSplitter> splitter_;  // Only for a large message.
  std::string frame_;                        // Only for a small one.
};

// Small messages leave in order, and so do large ones. Small ones alternate with the fragments of
// an earlier large one, and no later large one overtakes them.
class BulkQueue {
 public:
  bool empty() const { return messages_.empty() && large_messages_.empty(); }
  size_t byte_count() const { return byte_count_; }
  // Whether some but not all fragments of a message have left. The receiver assembles only one.
  bool has_partial_message() const { return fragment_index_ != 0; }
  bool Contains(const wire::Envelope& message) const { return envelopes_.contains(&message); }

  // Has no effect if the queue contains `message`.
  void PushMessage(std::shared_ptr<const BulkMessage> message);
  // Moves the next frame to `stream`, and returns its size. Requires !empty().
  size_t PopFrame(Stream& stream);

 private:
  using Messages = std::deque<std::shared_ptr<const BulkMessage>>;

  void PopMessage(Messages& messages);

  Messages messages_;
  Messages large_messages_;  // They have reached the front of messages_.
  absl::flat_hash_set<const wire::Envelope*> envelopes_;
  size_t byte_count_ = 0;
  size_t fragment_index_ = 0;  // In the first large message.
  // The bytes of small messages minus those of fragments, while both kinds wait.
  int64_t small_byte_surplus_ = 0;
};

}  // namespace neurocut::transport
