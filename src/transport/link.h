#pragma once

#include <boost/asio/steady_timer.hpp>
#include <deque>
#include <memory>
#include <string>

#include "transport/bulk_queue.h"
#include "transport/fragments.h"
#include "transport/link_context.h"

namespace neurocut::transport {

// The connection to one peer, used in both directions, and the frames that wait for it. Frames
// leave only after both handshakes, so a dial can be abandoned without losing any. Not thread-safe.
class Link {
 public:
  Link(LinkContext& context, NodeId peer);

  // `frame` may also hold all frames of a fragmented message.
  void Enqueue(std::shared_ptr<const std::string> frame);
  // Its frames leave only while no others wait. It is dropped if the bulk queue is full.
  void EnqueueBulk(std::shared_ptr<const BulkMessage> message);
  bool IsSending(const wire::Envelope& message) const {
    return bulk_queue_ && bulk_queue_->Contains(message);
  }
  void Flush();

  // Offers an accepted connection whose handshake was verified. Unless Link takes `stream`, the
  // caller keeps it until the peer closes it. Input of a taken stream goes to HandleData.
  void Offer(std::unique_ptr<Stream>& stream, const wire::Handshake& handshake);
  size_t HandleData(std::string_view input);
  void HandleDrained();
  // Closes the connection, drops the queued frames and reports a link failure.
  void Fail(const Status& cause);

  // Call it when a replacement count has risen. Closes the connection if the peer's process was
  // replaced, and otherwise sends it `counts_frame`.
  void ApplyReplacementCounts(const std::shared_ptr<const std::string>& counts_frame);

  // Call it when the topology has changed. Closes the link for good if the peer was removed, and
  // otherwise sends it `changes_frame`.
  void ApplyConfiguration(const std::shared_ptr<const std::string>& changes_frame);

  // Call it when the cluster version has risen. Closes the connection if the peer's release lacks
  // that version, and otherwise sends it `version_frame`.
  void ApplyClusterVersion(const std::shared_ptr<const std::string>& version_frame);
  // Of the peer's release, while the link is open.
  std::optional<uint32_t> FindMaxClusterVersion() const;

  void SetKeptConnected(bool is_kept_connected) { is_kept_connected_ = is_kept_connected; }
  // Returns true if it started a dial for KeepConnected.
  bool DialIfKeptConnected();
  // Returns true if it sent the padding that a new connection between servers gets once.
  bool WarmUpIfKeptConnected();
  // Applies timeouts and sends keepalives. Call it a few times a second.
  void CheckHealth(TimePoint now);

  bool IsDialledTo(const Address& address) const {
    return stream_ && stream_->peer_address() == address;
  }

 private:
  enum class State { kIdle, kBackingOff, kConnecting, kAwaitingReply, kOpen };

  bool HasBulkOutput() const { return bulk_queue_ && !bulk_queue_->empty(); }
  bool HasOutput() const { return !frames_.empty() || HasBulkOutput(); }
  // False also for a fragmented message while a bulk message is partly sent.
  bool CanSendFrame() const;
  void AppendFrames();
  // Returns the number of bytes that it has appended.
  size_t AppendBulkFrames();
  void Dial();
  void Open(const wire::Handshake& handshake);
  void DropFrames();
  void ScheduleFlush();
  Status ConsumeFrames(std::string_view& input);
  Status HandlePayload(std::string_view payload);
  size_t GetQueueLimit() const;
  bool IsStalled(TimePoint now);

  LinkContext& context_;
  const NodeId peer_;
  State state_ = State::kIdle;
  std::unique_ptr<Stream> stream_;  // Null in kIdle and kBackingOff.
  bool is_kept_connected_ = false;
  bool is_warm_ = false;
  bool is_flush_scheduled_ = false;
  bool is_congested_ = false;  // Output waits for on_drained.

  std::deque<std::shared_ptr<const std::string>> frames_;
  size_t front_offset_ = 0;              // Bytes of the first frame that stream_ has.
  size_t queued_bytes_ = 0;              // Bytes of frames_ that stream_ does not have.
  size_t largest_frame_bytes_ = 0;       // Since frames_ was last empty.
  int stalled_check_count_ = 0;          // Health checks since output began to wait or fed stream_.
  std::optional<BulkQueue> bulk_queue_;  // Most links never need one.
  bool has_unsent_limit_ = false;        // Of stream_.
  MessageAssembler assembler_;

  // From the handshake that last opened the link.
  uint64_t peer_incarnation_ = 0;
  uint64_t peer_sequence_ = 0;
  uint32_t peer_replacement_count_ = 0;
  runtime::VersionRange peer_cluster_versions_;

  boost::asio::steady_timer backoff_timer_;
  Duration backoff_;
  uint64_t failure_count_ = 0;  // Since the link was last open, without the routine ones.
  TimePoint dial_time_;
  TimePoint keepalive_time_;
  bool may_have_pending_bytes_ = false;
  TimePoint unacknowledged_since_ = kDistantFuture;
};

}  // namespace neurocut::transport
