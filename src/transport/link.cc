#include "transport/link.h"

#include <bit>
#include <boost/asio/io_context.hpp>

#include "runtime/cluster_version.h"
#include "transport/frame.h"

namespace neurocut::transport {
namespace {

constexpr Duration kMinBackoff = 20ms;
constexpr Duration kMaxBackoff = 500ms;
// With checks 250 ms apart, a link is redialled before TCP's retransmission at 3 s.
constexpr Duration kAcknowledgementTimeout = 2250ms;
constexpr Duration kMinKeepaliveInterval = 15s;
constexpr Duration kKeepaliveJitter = 5s;
// A link that is no longer needed only has to outlast the idle timeouts of firewalls. Tunnels spend
// CPU on each peer that was recently sent to.
constexpr Duration kUnneededKeepaliveDelay = 280s;

// A peer that takes nothing for more than kMaxStalledCheckCount health checks may have
// kStalledQueueBytes waiting. Unlike a timeout, the count does not grow while this thread is busy.
constexpr int kMaxStalledCheckCount = 2;
constexpr size_t kStalledQueueBytes = 64 << 20;
// Bounds the copy in the stream, and the time that one Flush takes.
constexpr size_t kMaxFlushBytes = 1 << 20;
constexpr size_t kMaxBulkFlushBytes = 256 << 10;
// A frame waits behind about this much bulk data in the stream, and as much in the kernel.
constexpr size_t kBulkWriteBytes = 64 << 10;
constexpr size_t kWarmUpBytes = 256 << 10;

}  // namespace

Link::Link(LinkContext& context, NodeId peer)
    : context_(context), peer_(peer), backoff_timer_(context.io_context), backoff_(kMinBackoff) {}

size_t Link::GetQueueLimit() const {
  if (stalled_check_count_ > kMaxStalledCheckCount) return kStalledQueueBytes;
  return kStalledQueueBytes + std::max(kMaxFrameBytes, 2 * largest_frame_bytes_);
}

void Link::Enqueue(std::shared_ptr<const std::string> frame) {
  if (queued_bytes_ >= GetQueueLimit()) {
    Fail(MakeError(StatusCode::kResourceExhausted, "{} bytes are queued", queued_bytes_));
  }
  largest_frame_bytes_ = std::max(frames_.empty() ? 0 : largest_frame_bytes_, frame->size());
  queued_bytes_ += frame->size();
  frames_.push_back(std::move(frame));
  if (state_ == State::kIdle) Dial();
  ScheduleFlush();
}

void Link::EnqueueBulk(std::shared_ptr<const BulkMessage> message) {
  if (!bulk_queue_) bulk_queue_.emplace();
  const size_t limit =
      stalled_check_count_ > kMaxStalledCheckCount ? kStalledQueueBytes : kMaxFrameBytes;
  if (bulk_queue_->byte_count() >= limit) return;
  bulk_queue_->PushMessage(std::move(message));
  if (state_ == State::kIdle) Dial();
  ScheduleFlush();
}

void Link::ScheduleFlush() {
  if (state_ != State::kOpen || is_congested_ || !HasOutput()) return;
  if (!std::exchange(is_flush_scheduled_, true)) context_.unflushed_peers.push_back(peer_);
}

bool Link::CanSendFrame() const {
  return !frames_.empty() && !(frames_.front()->size() > kMaxFrameBytes && bulk_queue_ &&
                               bulk_queue_->has_partial_message());
}

void Link::AppendFrames() {
  for (size_t space = kMaxFlushBytes; space > 0 && CanSendFrame();) {
    const std::string_view bytes = std::string_view(*frames_.front()).substr(front_offset_, space);
    stream_->Append(bytes);
    space -= bytes.size();
    queued_bytes_ -= bytes.size();
    front_offset_ += bytes.size();
    if (front_offset_ < frames_.front()->size()) break;
    frames_.pop_front();
    front_offset_ = 0;
    ++context_.counters.sent_frames;
  }
}

size_t Link::AppendBulkFrames() {
  size_t byte_count = 0;
  while (byte_count < kBulkWriteBytes && HasBulkOutput() && !CanSendFrame()) {
    if (!std::exchange(has_unsent_limit_, true)) stream_->LimitUnsentBytes(kBulkWriteBytes);
    byte_count += bulk_queue_->PopFrame(*stream_);
    ++context_.counters.sent_frames;
  }
  return byte_count;
}

void Link::Flush() {
  is_flush_scheduled_ = false;
  if (state_ != State::kOpen) return;
  AppendFrames();
  size_t bulk_byte_count = 0;
  do {
    bulk_byte_count += AppendBulkFrames();
    stream_->Flush();
  } while (HasBulkOutput() && frames_.empty() && bulk_byte_count < kMaxBulkFlushBytes &&
           stream_->GetQueuedByteCount() == 0);
  is_congested_ = stream_->GetQueuedByteCount() > 0;
  may_have_pending_bytes_ = true;
  stalled_check_count_ = 0;
  keepalive_time_ = BootClock::now() + kMinKeepaliveInterval +
                    Duration(context_.random.DrawBelow(kKeepaliveJitter.count()));
  ScheduleFlush();
}

void Link::HandleDrained() {
  is_congested_ = false;
  ScheduleFlush();
}

void Link::ApplyReplacementCounts(const std::shared_ptr<const std::string>& counts_frame) {
  if (state_ == State::kOpen &&
      peer_replacement_count_ < context_.options.replacement_counts[peer_.value()]) {
    // The process learns of its replacement from the next handshake.
    return Fail(Status(StatusCode::kFailedPrecondition, "that process was replaced"));
  }
  // In the other states, the handshake is not sent yet, and will have the counts.
  if (state_ == State::kOpen || state_ == State::kAwaitingReply) Enqueue(counts_frame);
}

void Link::ApplyConfiguration(const std::shared_ptr<const std::string>& changes_frame) {
  if (!context_.options.topology.IsMember(peer_)) {
    is_kept_connected_ = false;
    // The process learns of its removal from the next handshake.
    if (stream_ || HasOutput()) Fail(OkStatus());
  } else if (state_ == State::kOpen || state_ == State::kAwaitingReply) {
    Enqueue(changes_frame);
  }
}

void Link::ApplyClusterVersion(const std::shared_ptr<const std::string>& version_frame) {
  if (state_ == State::kOpen) {
    // The peer learns the version from the next handshake.
    const Status status = runtime::CheckClusterVersion(
        peer_cluster_versions_, context_.cluster_version, context_.options.topology.GetName(peer_));
    if (!status.ok()) return Fail(status);
  }
  if (state_ == State::kOpen || state_ == State::kAwaitingReply) Enqueue(version_frame);
}

std::optional<uint32_t> Link::FindMaxClusterVersion() const {
  return state_ == State::kOpen ? std::optional(peer_cluster_versions_.max) : std::nullopt;
}

bool Link::DialIfKeptConnected() {
  if (!is_kept_connected_ || state_ != State::kIdle) return false;
  Dial();
  return true;
}

// The first large transfer on a path is where windows adapt, and where tunnels lose packets and
// take a retransmission timeout. No pass should wait for that.
bool Link::WarmUpIfKeptConnected() {
  if (!is_kept_connected_ || state_ != State::kOpen || std::exchange(is_warm_, true) ||
      context_.options.topology.GetRole(peer_) != runtime::Role::kServer ||
      context_.options.addresses[peer_.value()].IsLoopback()) {
    return false;
  }
  wire::Envelope message;
  message.mutable_padding()->resize(kWarmUpBytes);
  Enqueue(std::make_shared<std::string>(*EncodeFrame(message, context_.has_checksums())));
  return true;
}

void Link::Dial() {
  state_ = State::kConnecting;
  dial_time_ = BootClock::now();
  // The certificate is checked against the node's name, because a node may change its host.
  stream_ = Stream::Connect(context_.io_context, context_.options.addresses[peer_.value()],
                            {.tls = context_.tls, .verify_host_name = false});
  stream_->Start({.on_open =
                      [this] {
                        state_ = State::kAwaitingReply;
                        context_.AppendHandshake(*stream_, peer_);
                        stream_->Flush();
                      },
                  .on_data = [this](std::string_view input) { return HandleData(input); },
                  .on_drained = [this] { HandleDrained(); },
                  .on_close = [this](Status cause) { Fail(cause); }},
                 &context_.counters);
}

void Link::Offer(std::unique_ptr<Stream>& stream, const wire::Handshake& handshake) {
  // The peer abandoned this dial when it accepted one from this node.
  if (handshake.incarnation() == peer_incarnation_ && handshake.sequence() < peer_sequence_) return;
  // If both handshakes are under way, both sides keep the dial of the lower node id.
  if (state_ == State::kAwaitingReply && context_.options.self < peer_) return;

  if (state_ == State::kOpen) DropFrames();
  stream_ = std::move(stream);
  context_.AppendHandshake(*stream_, peer_);
  Open(handshake);
}

void Link::Open(const wire::Handshake& handshake) {
  state_ = State::kOpen;
  peer_incarnation_ = handshake.incarnation();
  peer_sequence_ = handshake.sequence();
  peer_replacement_count_ = GetReplacementCount(handshake, peer_);
  if (!handshake.host().empty()) context_.options.topology.SetHost(peer_, handshake.host());
  peer_cluster_versions_ = GetClusterVersions(handshake);
  backoff_ = kMinBackoff;
  failure_count_ = 0;
  is_warm_ = false;
  has_unsent_limit_ = false;
  unacknowledged_since_ = kDistantFuture;
  is_congested_ = false;
  if (!std::exchange(is_flush_scheduled_, true)) context_.unflushed_peers.push_back(peer_);
}

size_t Link::HandleData(std::string_view input) {
  const size_t size = input.size();
  if (const Status status = ConsumeFrames(input); !status.ok()) Fail(status);
  return size - input.size();
}

Status Link::ConsumeFrames(std::string_view& input) {
  if (state_ == State::kAwaitingReply) {
    ASSIGN_OR_RETURN(const auto handshake, context_.ParseHandshake(*stream_, input));
    if (!handshake) return OkStatus();
    const Status status = context_.VerifyHandshake(*handshake, *stream_);
    // New counts overflowed the queue, or a new configuration has removed the peer.
    if (state_ != State::kAwaitingReply) return OkStatus();
    RETURN_IF_ERROR(status);
    if (handshake->sender() != peer_.value()) {
      return MakeError(StatusCode::kFailedPrecondition, "node id {} answered", handshake->sender());
    }
    Open(*handshake);
  }
  // The node's reply to a frame can overflow the queue, which closes the link.
  while (state_ == State::kOpen) {
    ASSIGN_OR_RETURN(const auto payload,
                     ParseFrame(input, kMaxFrameBytes, context_.has_checksums()));
    if (!payload) break;
    ++context_.counters.received_frames;
    if (!payload->empty()) RETURN_IF_ERROR(HandlePayload(*payload));
  }
  return OkStatus();
}

Status Link::HandlePayload(std::string_view payload) {
  wire::Envelope message;
  if (!message.ParseFromArray(payload.data(), payload.size())) {
    return Status(StatusCode::kDataLoss, "a message is malformed");
  }
  if (message.has_fragment()) {
    ASSIGN_OR_RETURN(auto assembled, assembler_.AddFragment(message.fragment()));
    if (!assembled) return OkStatus();
    message = *std::move(assembled);
  }
  if (message.has_configuration()) return context_.on_configuration(message.configuration());
  if (message.has_cluster_version()) return context_.AdoptPeerVersion(message.cluster_version());
  if (message.has_replacement_counts()) {
    const auto& counts = message.replacement_counts().counts();
    context_.on_replacement_counts(ReplacementCounts(counts.begin(), counts.end()));
  } else {
    context_.on_message(peer_, message);
  }
  return OkStatus();
}

void Link::DropFrames() {
  frames_.clear();
  bulk_queue_.reset();
  front_offset_ = 0;
  queued_bytes_ = 0;
  stalled_check_count_ = 0;
  assembler_ = MessageAssembler();
  ++context_.counters.link_failures;
  context_.failed_peers.push_back(peer_);
}

void Link::Fail(const Status& cause) {
  // Peers stop and start in any order, so a clean close and an early failed dial are not logged.
  const bool is_routine = cause.ok() || (absl::IsUnavailable(cause) && state_ != State::kOpen &&
                                         backoff_ < kMaxBackoff);
  // A dead peer is dialled twice a second for as long as it stays down.
  if (!is_routine && std::has_single_bit(++failure_count_)) {
    context_.LogWarning(
        fmt::format("link to {} at {} failed: {}", context_.options.topology.GetName(peer_),
                    context_.options.addresses[peer_.value()].ToString(), GetMessage(cause)));
  }
  DropFrames();
  stream_.reset();
  state_ = State::kBackingOff;
  unacknowledged_since_ = kDistantFuture;
  backoff_timer_.expires_after(std::exchange(backoff_, std::min(2 * backoff_, kMaxBackoff)));
  backoff_timer_.async_wait([this](boost::system::error_code error) {
    if (error || state_ != State::kBackingOff) return;
    state_ = State::kIdle;
    if (HasOutput()) Dial();
  });
}

// TCP_USER_TIMEOUT would also close the link to a paused peer whose window is full.
bool Link::IsStalled(TimePoint now) {
  if (state_ == State::kOpen && !may_have_pending_bytes_) return false;
  const TransmitState transmit = stream_->GetTransmitState();
  may_have_pending_bytes_ = transmit.has_pending_bytes || is_congested_;
  unacknowledged_since_ =
      transmit.is_awaiting_acknowledgement ? std::min(unacknowledged_since_, now) : kDistantFuture;
  return std::min(now - unacknowledged_since_, transmit.time_since_acknowledgement) >=
         kAcknowledgementTimeout;
}

void Link::CheckHealth(TimePoint now) {
  if (HasOutput()) ++stalled_check_count_;
  if (!stream_) return;
  if (IsStalled(now)) {
    Fail(Status(StatusCode::kUnavailable, "the peer acknowledges no TCP segment"));
  } else if (state_ != State::kOpen && now - dial_time_ > kHandshakeTimeout) {
    Fail(Status(StatusCode::kDeadlineExceeded, "the handshake timed out"));
  } else if (state_ == State::kOpen && !HasOutput() &&
             now >= keepalive_time_ + (is_kept_connected_ ? 0s : kUnneededKeepaliveDelay)) {
    Enqueue(
        std::make_shared<std::string>(*EncodeFrame(wire::Envelope(), context_.has_checksums())));
  }
}

}  // namespace neurocut::transport
