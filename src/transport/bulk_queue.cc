#include "transport/bulk_queue.h"

#include "runtime/environment.h"
#include "transport/frame.h"

namespace neurocut::transport {
namespace {

// A link of 100 Mbit/s sends this in 5 ms.
constexpr size_t kFragmentDataBytes = 64 << 10;

}  // namespace

BulkMessage::BulkMessage(std::shared_ptr<const wire::Envelope> message, bool has_checksum)
    : message_(std::move(message)),
      has_checksum_(has_checksum),
      byte_count_(message_->ByteSizeLong()) {
  if (byte_count_ >= runtime::kMinLargeMessageBytes) {
    splitter_.emplace(*message_, kFragmentDataBytes);
  } else {
    frame_ = EncodeFrame(*message_, has_checksum).value();
  }
}

size_t BulkMessage::AppendFrame(size_t frame_index, Stream& stream) const {
  std::string fragment_frame;
  if (splitter_) {
    fragment_frame = EncodeFrame(splitter_->MakeFragment(frame_index), has_checksum_).value();
  }
  const std::string& frame = splitter_ ? fragment_frame : frame_;
  stream.Append(frame);
  return frame.size();
}

void BulkQueue::PushMessage(std::shared_ptr<const BulkMessage> message) {
  if (!envelopes_.insert(message->envelope()).second) return;
  byte_count_ += message->byte_count();
  messages_.push_back(std::move(message));
}

size_t BulkQueue::PopFrame(Stream& stream) {
  for (; !messages_.empty() && messages_.front()->GetFrameCount() > 1; messages_.pop_front()) {
    large_messages_.push_back(std::move(messages_.front()));
  }
  if (messages_.empty() || large_messages_.empty()) small_byte_surplus_ = 0;
  if (!messages_.empty() && small_byte_surplus_ <= 0) {
    const size_t frame_bytes = messages_.front()->AppendFrame(0, stream);
    small_byte_surplus_ += static_cast<int64_t>(frame_bytes);
    PopMessage(messages_);
    return frame_bytes;
  }
  const size_t frame_bytes = large_messages_.front()->AppendFrame(fragment_index_++, stream);
  small_byte_surplus_ -= static_cast<int64_t>(frame_bytes);
  if (fragment_index_ == large_messages_.front()->GetFrameCount()) {
    fragment_index_ = 0;
    PopMessage(large_messages_);
  }
  return frame_bytes;
}

void BulkQueue::PopMessage(Messages& messages) {
  envelopes_.erase(messages.front()->envelope());
  byte_count_ -= messages.front()->byte_count();
  messages.pop_front();
}

}  // namespace neurocut::transport
