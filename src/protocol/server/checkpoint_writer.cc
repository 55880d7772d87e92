#include "protocol/server/checkpoint_writer.h"

#include <algorithm>

namespace neurocut {
namespace {

// Reading a chunk takes about 0.3 ms, so this leaves most of the time to passes.
constexpr Duration kChunkInterval = 2ms;
// Polls tell a slow disk, which gets kDiskTimeout, from a lost message or a silent holder.
constexpr Duration kPollInterval = 250ms;
constexpr uint32_t kMaxUnansweredPollCount = 4;
constexpr Duration kDiskTimeout = 20s;
// Long enough for a holder's new checkpoint to show in a directive.
constexpr Duration kRewriteDelay = 2s;
// These bound disk use and restore time, and how long undetected damage can stay in a chain.
constexpr uint32_t kMaxIncrementCount = 30;
constexpr uint64_t kMaxIncrementsToFullRatio = 3;
// Each chain ends at a random share of those limits, so that the writers, which all begin together,
// write their full files at different checkpoints.
constexpr uint32_t kMinLimitPercent = 50;

}  // namespace

void CheckpointWriter::HandleDirective(const wire::Directive& directive) {
  if (!directive.has_checkpoint_target() || IsInitialState(directive.checkpoint_target())) return;
  const wire::StateId& target = directive.checkpoint_target();
  const NodeId self = environment_.self();
  if (stream_ && stream_->request.state->id.version() >= target.version()) return;
  // Only a write can show that a disk works again, and an idle cluster names no new state.
  if (store_.Holds(environment_.topology().GetPartition(self), target) &&
      !directive.partner_lacks_checkpoint() && !store_.has_disk_error()) {
    return;
  }
  if (chain_ &&
      (target.version() < chain_->state.version() ||
       (target == chain_->state && environment_.GetTime() < chain_->end_time + kRewriteDelay))) {
    return;
  }
  StateHandle state = replica_.Acquire(target);
  if (!state) return;
  std::vector<NodeId> holders(directive.checkpoint_partners().begin(),
                              directive.checkpoint_partners().end());
  holders.push_back(self);
  std::ranges::sort(holders);
  request_ = {std::move(state), std::move(holders)};
}

void CheckpointWriter::HandleAck(NodeId holder, const wire::CheckpointAck& ack) {
  if (!stream_ || stream_->id != ack.stream_id()) return;
  if (ack.is_failed()) return DropHolder(holder);
  const auto entry = stream_->awaited_holders.find(holder);
  if (entry == stream_->awaited_holders.end()) return;
  if (ack.is_pending()) {
    entry->second = 0;
  } else {
    stream_->awaited_holders.erase(entry);
  }
}

void CheckpointWriter::DropHolder(NodeId holder) {
  if (!stream_) return;
  stream_->awaited_holders.erase(holder);
  std::erase(stream_->request.holders, holder);
}

void CheckpointWriter::Reset() {
  request_.reset();
  stream_.reset();
  chain_.reset();
}

TimePoint CheckpointWriter::Advance() {
  if (!stream_ && request_) StartStream();
  if (!stream_) return kDistantFuture;
  const TimePoint now = environment_.GetTime();
  if (now >= stream_->next_poll_time) PollHolders();
  if (!stream_->awaited_holders.empty()) return stream_->next_poll_time;
  if (stream_->has_sent_last_chunk || stream_->request.holders.empty()) {
    EndStream();
    return now;
  }
  if (!replica_.partition().ComputeCutSlice()) return now;
  if (now >= stream_->send_time + kChunkInterval) {
    stream_->send_time = now;
    SendChunk();
  }
  return stream_->send_time + kChunkInterval;
}

bool CheckpointWriter::CanExtendChain(const Request& request) const {
  return chain_ && chain_->state.version() < request.state->id.version() &&
         store_.Holds(environment_.topology().GetPartition(environment_.self()), chain_->state) &&
         std::ranges::includes(chain_->holders, request.holders) &&
         chain_->increment_count < chain_->max_increment_count &&
         chain_->increment_byte_count <= chain_->max_increment_byte_count;
}

void CheckpointWriter::StartStream() {
  stream_ = {.id = environment_.DrawRandomBits(), .request = *std::exchange(request_, {})};
  if (CanExtendChain(stream_->request)) stream_->parent = chain_->state;
  replica_.partition().CutIncrement(stream_->request.state->version());
}

void CheckpointWriter::SendChunk() {
  const ReplicaState& state = *stream_->request.state;
  wire::Envelope message;
  wire::CheckpointWrite& write = *message.mutable_checkpoint_write();
  write.set_stream_id(stream_->id);
  if (!std::exchange(stream_->has_sent_header, true)) {
    wire::CheckpointHeader& header = *write.mutable_header();
    header.set_partition(environment_.topology().GetPartition(environment_.self()).value());
    *header.mutable_state() = state.id;
    header.set_digest(state.digest);
    if (stream_->parent) *header.mutable_parent() = *stream_->parent;
  }
  SnapshotChunk chunk = replica_.partition().ReadSnapshotChunk(
      state.version(), stream_->parent ? SnapshotScope::kSinceLastCut : SnapshotScope::kSinceLoad,
      stream_->cursor);
  stream_->cursor = chunk.next_cursor;
  stream_->byte_count += chunk.bytes.size();
  stream_->has_sent_last_chunk = chunk.is_last;
  for (const NodeId holder : stream_->request.holders) stream_->awaited_holders[holder] = 0;
  stream_->next_poll_time = stream_->send_time + kPollInterval;
  write.set_chunk(std::move(chunk.bytes));
  write.set_is_last(chunk.is_last);
  environment_.Multicast(stream_->request.holders, message);
}

void CheckpointWriter::PollHolders() {
  const TimePoint now = environment_.GetTime();
  stream_->next_poll_time = now + kPollInterval;
  wire::Envelope message;
  message.mutable_checkpoint_write()->set_stream_id(stream_->id);
  message.mutable_checkpoint_write()->set_is_poll(true);
  for (auto entry = stream_->awaited_holders.begin(); entry != stream_->awaited_holders.end();) {
    auto& [holder, poll_count] = *entry++;
    if (++poll_count > kMaxUnansweredPollCount || now - stream_->send_time > kDiskTimeout) {
      DropHolder(holder);
    } else {
      environment_.Send(holder, message);
    }
  }
}

void CheckpointWriter::EndStream() {
  if (stream_->parent) {
    ++chain_->increment_count;
    chain_->increment_byte_count += stream_->byte_count;
  } else {
    const uint32_t percent =
        100 - ScaleToRange(environment_.DrawRandomBits(), 101 - kMinLimitPercent);
    chain_ = {.max_increment_count = kMaxIncrementCount * percent / 100,
              .max_increment_byte_count =
                  kMaxIncrementsToFullRatio * stream_->byte_count * percent / 100};
  }
  chain_->state = stream_->request.state->id;
  chain_->holders = std::move(stream_->request.holders);
  chain_->end_time = environment_.GetTime();
  stream_.reset();
}

}  // namespace neurocut
