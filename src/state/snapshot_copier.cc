#include "state/snapshot_copier.h"

#include <utility>

namespace neurocut::state {

void SnapshotCopier::HandleDesiredState(const wire::DesiredState& desired_state) {
  const wire::CheckpointLocation& snapshot = desired_state.storage().missing_snapshot();
  const std::span sources(snapshot.sources().data(), snapshot.sources_size());
  if (reader_ &&
      (!reader_->Supervise(sources, failure_count_) || environment_.GetTime() >= ack_deadline_)) {
    reader_.reset();
    ++failure_count_;
  }
  const PartitionId partition(snapshot.partition());
  if (reader_ || snapshot.sources().empty() || store_.HoldsScrubbed(partition, snapshot.state())) {
    return;
  }
  reader_.emplace(environment_, partition, snapshot.state(), sources);
  stream_id_ = environment_.DrawRandomBits();
  header_.emplace().set_partition(snapshot.partition());
  *header_->mutable_state() = snapshot.state();
  ack_deadline_ = kDistantFuture;
}

void SnapshotCopier::HandleStateTransferReply(wire::StateTransferReply& reply) {
  if (!reader_) return;
  reader_->HandleReply(reply);
  if (ack_deadline_ == kDistantFuture) WriteNextChunk();
}

void SnapshotCopier::HandleAck(const wire::CheckpointAck& ack) {
  if (!reader_ || ack.stream_id() != stream_id_) return;
  ack_deadline_ = kDistantFuture;
  if (ack.is_failed()) return reader_.reset();
  if (!has_written_last_chunk_) return WriteNextChunk();
  failure_count_ = 0;
  environment_.Log(runtime::Severity::kInfo,
                   fmt::format("replaced a lost copy of a snapshot from {}",
                               environment_.topology().GetName(reader_->source())));
  reader_.reset();
}

void SnapshotCopier::WriteNextChunk() {
  std::optional<wire::StateTransferReply> chunk = reader_->TakeChunk();
  if (!chunk) return;
  // A writer is replacing the snapshot, so the source may be the corrupt one.
  if ((chunk->is_unscrubbed() && store_.Holds(reader_->partition(), chunk->state())) ||
      store_.HasPendingWrite(reader_->partition(), Version(chunk->state().version()))) {
    return reader_.reset();
  }
  wire::CheckpointWrite write;
  write.set_stream_id(stream_id_);
  if (header_) {
    header_->set_digest(chunk->digest());
    header_->set_needs_scrub(chunk->is_unscrubbed());
    *write.mutable_header() = *std::exchange(header_, std::nullopt);
  }
  write.set_chunk(std::move(*chunk->mutable_chunk()));
  write.set_is_last(chunk->is_last());
  has_written_last_chunk_ = chunk->is_last();
  ack_deadline_ = environment_.GetTime() + environment_.tuning().storage.disk_timeout;
  store_.HandleWrite(environment_.self(), write);
}

}  // namespace neurocut::state
