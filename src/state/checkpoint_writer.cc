#include "state/checkpoint_writer.h"

#include <algorithm>
#include <cmath>

#include "state/checkpoint_retention.h"

namespace neurocut::state {
namespace {

// Reading a chunk takes 0.3 to 1 ms, so even an urgent stream leaves most of the time to passes.
constexpr Duration kMinChunkInterval = 2ms;
// The first rate of a paced stream.
constexpr int kChunksPerPacingPeriod = 100;
constexpr int kWriterStartsPerPacingPeriod = 4;
constexpr uint32_t kMaxUnansweredPollCount = 4;
// A disk is slow if it takes this for the mean chunk, which is under 13 MB/s, and if a stream has
// waited for it for the reply timeout in all.
constexpr Duration kSlowChunkDuration = 10 * kMinChunkInterval;
// It then counts as slow for this long, unless it completes a file faster.
constexpr Duration kSlowDiskDuration = 30s;

}  // namespace

std::optional<Version> CheckpointWriter::GetHeldVersion() const {
  if (!is_writing()) return std::nullopt;
  return (stream_ ? stream_->request : *request_).state->version();
}

const wire::StateId* CheckpointWriter::ChooseTarget(const wire::DesiredState& desired_state) const {
  uint64_t written_version = own_checkpoint_version_.value();
  if (last_file_) written_version = last_file_->state.version();
  if (stream_) written_version = stream_->request.state->id.version();
  for (const wire::StateId& snapshot : desired_state.storage().recent_snapshots()) {
    if (snapshot.version() > written_version && replica_.FindCommitted(snapshot)) return &snapshot;
  }
  return desired_state.storage().has_checkpoint_target()
             ? &desired_state.storage().checkpoint_target()
             : nullptr;
}

void CheckpointWriter::AddOwnFile(const wire::StateId& state, uint64_t stream_id) {
  const Version version(state.version());
  own_checkpoint_version_ = version;
  const OwnFile file{stream_id, environment_.GetTime(), state};
  OwnFile& entry = own_files_.try_emplace(version, file).first->second;
  if (entry.stream_id != stream_id) entry = file;
}

void CheckpointWriter::HandleDesiredState(const wire::DesiredState& desired_state) {
  pacing_period_ = desired_state.storage().pacing_period_ms() * 1ms;
  writer_index_ = desired_state.storage().writer_index();
  may_omit_slow_disks_ = desired_state.storage().may_omit_slow_disks();
  const CheckpointRetention retention(desired_state.retention());
  std::erase_if(sent_versions_, [&](Version version) { return !retention.Contains(version); });
  std::erase_if(own_files_, [&](const auto& entry) { return !retention.Contains(entry.first); });
  // A copy that was waiting for a hung disk can replace an own file. No scrub here covers it.
  std::erase_if(own_files_, [this](const auto& entry) {
    const OwnFile& file = entry.second;
    const PartitionId partition = environment_.topology().GetPartition(environment_.self());
    return !store_.has_disk_error() && !store_.HasPendingWrite(partition, entry.first) &&
           store_.FindStreamId(partition, file.state).value_or(file.stream_id) != file.stream_id;
  });
  const wire::StateId* chosen_target = ChooseTarget(desired_state);
  if (chosen_target == nullptr || runtime::IsInitialState(*chosen_target)) return;
  const wire::StateId& target = *chosen_target;
  const NodeId self = environment_.self();
  if (stream_ && stream_->request.state->id.version() >= target.version()) return;
  if (last_file_ && (target.version() < last_file_->state.version() ||
                     (target == last_file_->state &&
                      environment_.GetTime() <
                          last_file_->end_time + environment_.tuning().GetPropagationTimeout()))) {
    return;
  }
  replica_.CommitThrough(CommittedStateId(target));
  StateHandle state = replica_.FindCommitted(target);
  if (!state) return;
  std::vector<NodeId> checkpoint_replicas(
      desired_state.storage().remote_checkpoint_replicas().begin(),
      desired_state.storage().remote_checkpoint_replicas().end());
  checkpoint_replicas.push_back(self);
  std::ranges::sort(checkpoint_replicas);
  Request request{std::move(state), std::move(checkpoint_replicas)};
  if (desired_state.storage().has_checkpoint_relay()) {
    request.relay = NodeId(desired_state.storage().checkpoint_relay());
  }
  // Only a write can show that a disk works again, and an idle cluster names no new state.
  if (HasOwnCheckpoint(request) && !desired_state.storage().remote_replica_lacks_checkpoint() &&
      !store_.has_disk_error()) {
    return AddOwnFile(request.state->id,
                      *store_.FindStreamId(environment_.topology().GetPartition(self), target));
  }
  request_ = std::move(request);
}

void CheckpointWriter::HandleAck(NodeId checkpoint_replica, const wire::CheckpointAck& ack) {
  if (!stream_ || stream_->id != ack.stream_id()) return;
  if (ack.is_failed()) return DropCheckpointReplica(checkpoint_replica);
  const auto entry = stream_->awaited_checkpoint_replicas.find(checkpoint_replica);
  if (entry == stream_->awaited_checkpoint_replicas.end()) return;
  if (ack.is_pending()) {
    entry->second = 0;
  } else {
    stream_->awaited_checkpoint_replicas.erase(entry);
    stream_->write_durations[checkpoint_replica] += environment_.GetTime() - stream_->send_time;
  }
  if (checkpoint_replica != environment_.self() || !HasSlowDisk()) return;
  if (IsSlow(checkpoint_replica)) {
    slow_disk_end_time_ = environment_.GetTime() + kSlowDiskDuration;
  } else if (stream_->has_sent_last_chunk && !ack.is_pending()) {
    slow_disk_end_time_ = kDistantPast;
  }
}

bool CheckpointWriter::IsSlow(NodeId checkpoint_replica) const {
  const auto found = stream_->write_durations.find(checkpoint_replica);
  Duration duration = found == stream_->write_durations.end() ? Duration() : found->second;
  if (stream_->awaited_checkpoint_replicas.contains(checkpoint_replica)) {
    duration += environment_.GetTime() - stream_->send_time;
  }
  return duration > std::max(stream_->chunk_count * kSlowChunkDuration,
                             environment_.tuning().GetReplyTimeout());
}

void CheckpointWriter::HandleFullHistory() {
  if (!stream_) return;
  for (const NodeId checkpoint_replica : std::vector(stream_->request.checkpoint_replicas)) {
    const bool is_local = checkpoint_replica == environment_.self();
    const bool is_slow = IsSlow(checkpoint_replica);
    if (is_local && is_slow) slow_disk_end_time_ = environment_.GetTime() + kSlowDiskDuration;
    if (!may_omit_slow_disks_ || !(is_local ? HasSlowDisk() : is_slow)) continue;
    environment_.Log(runtime::Severity::kWarning,
                     fmt::format("the slow disk of {} holds back training; abandoning its copy of "
                                 "the checkpoint of version {}",
                                 environment_.topology().GetName(checkpoint_replica),
                                 stream_->request.state->id.version()));
    DropCheckpointReplica(checkpoint_replica);
  }
}

void CheckpointWriter::HandleLinkFailure(NodeId peer) {
  if (!stream_) return;
  for (const NodeId checkpoint_replica : std::vector(stream_->request.checkpoint_replicas)) {
    if (checkpoint_replica != environment_.self() &&
        stream_->request.relay.value_or(checkpoint_replica) == peer) {
      DropCheckpointReplica(checkpoint_replica);
    }
  }
}

void CheckpointWriter::SendWrite(std::span<const NodeId> checkpoint_replicas,
                                 wire::Envelope& message) {
  const std::optional<NodeId>& relay = stream_->request.relay;
  if (!relay) return environment_.Multicast(checkpoint_replicas, message);
  for (const NodeId checkpoint_replica : checkpoint_replicas) {
    const bool is_local = checkpoint_replica == environment_.self();
    message.mutable_checkpoint_write()->clear_relayed_server();
    if (!is_local)
      message.mutable_checkpoint_write()->set_relayed_server(checkpoint_replica.value());
    environment_.Send(is_local ? checkpoint_replica : *relay, message);
  }
}

void CheckpointWriter::DropCheckpointReplica(NodeId checkpoint_replica) {
  if (!stream_) return;
  stream_->awaited_checkpoint_replicas.erase(checkpoint_replica);
  std::erase(stream_->request.checkpoint_replicas, checkpoint_replica);
}

void CheckpointWriter::Reset() {
  request_.reset();
  stream_.reset();
  last_file_.reset();
  loaded_file_.reset();
  sent_versions_.clear();
  own_files_.clear();
  own_checkpoint_version_ = Version();
}

TimePoint CheckpointWriter::Advance() {
  if (!stream_ && !last_file_ && !loaded_file_) AdoptLoadedFile();
  if (!stream_ && request_) StartStream();
  if (!stream_) return kDistantFuture;
  const TimePoint now = environment_.GetTime();
  if (now >= stream_->next_poll_time) PollCheckpointReplicas();
  if (!stream_->awaited_checkpoint_replicas.empty()) return stream_->next_poll_time;
  if (stream_->has_sent_last_chunk || stream_->request.checkpoint_replicas.empty()) {
    EndStream();
    return now;
  }
  if (!replica_.partition().ComputeCutSlice()) return now;
  if (stream_->image_planner && !stream_->image_planner->ComputeSlice()) return now;
  if (const TimePoint time = GetNextChunkTime(); now < time) return time;
  stream_->send_time = now;
  SendChunk();
  return now + kMinChunkInterval;
}

// A small file is spread thinly, and a large one soon reaches the full rate. So the delay has a
// bound, although the size is unknown.
TimePoint CheckpointWriter::GetNextChunkTime() const {
  const TimePoint earliest_time = stream_->send_time + kMinChunkInterval;
  // A later state is waiting, or the steps since this one would soon hold back training.
  if (pacing_period_ == Duration() || request_ ||
      replica_.GetUndoLogBytes(GetHeldVersion()) > replica_.GetSpareMemoryBytes() / 4) {
    return earliest_time;
  }
  const TimePoint start_time =
      stream_->start_time + writer_index_ * pacing_period_ / kWriterStartsPerPacingPeriod;
  if (stream_->send_time < start_time) return std::max(earliest_time, start_time);
  const double period_count =
      ToSeconds(stream_->send_time - start_time) / ToSeconds(pacing_period_);
  const auto interval = std::chrono::duration_cast<Duration>(
      pacing_period_ / kChunksPerPacingPeriod * std::exp2(-period_count));
  return std::max(earliest_time, stream_->send_time + interval);
}

bool CheckpointWriter::IsLastFileStoredOn(const std::vector<NodeId>& checkpoint_replicas) const {
  const PartitionId partition = environment_.topology().GetPartition(environment_.self());
  return last_file_ && store_.FindStreamId(partition, last_file_->state) == last_file_->stream_id &&
         std::ranges::includes(last_file_->checkpoint_replicas, checkpoint_replicas);
}

bool CheckpointWriter::HasOwnCheckpoint(const Request& request) const {
  const wire::StateId& state = request.state->id;
  if (last_file_ && last_file_->state == state)
    return IsLastFileStoredOn(request.checkpoint_replicas);
  return request.state->is_from_local_checkpoint &&
         store_.Holds(environment_.topology().GetPartition(environment_.self()), state);
}

void CheckpointWriter::AdoptLoadedFile() {
  if (!replica_.is_open() || !replica_.newest()->is_from_local_checkpoint) return;
  const ReplicaState& state = *replica_.newest();
  const NodeId self = environment_.self();
  const auto stream_id = store_.FindStreamId(environment_.topology().GetPartition(self), state.id);
  if (!stream_id) return;
  loaded_file_ = {state.id, *stream_id, {self}};
  replica_.partition().CutIncrement(state.version());
}

void CheckpointWriter::StartStream() {
  if (loaded_file_) last_file_ = std::exchange(loaded_file_, std::nullopt);
  stream_.emplace(Stream{.id = environment_.DrawRandomBits(),
                         .request = *std::exchange(request_, {}),
                         .start_time = environment_.GetTime()});
  if (IsLastFileStoredOn(stream_->request.checkpoint_replicas) &&
      last_file_->state.version() < stream_->request.state->id.version()) {
    stream_->parent = last_file_->state;
    const PartitionId partition = environment_.topology().GetPartition(environment_.self());
    stream_->image_planner.emplace(replica_.partition().dirty_cells(),
                                   store_.GetHeader(partition, last_file_->state).image(),
                                   last_file_->increment_cell_count);
  }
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
    header.set_needs_scrub(true);
    if (stream_->parent) {
      *header.mutable_parent() = *stream_->parent;
      *header.mutable_image() = stream_->image_planner->image();
    }
  }
  engine::ChunkOptions options;
  if (stream_->parent) {
    const wire::ImageRange& image = stream_->image_planner->image();
    options.image_begin = image.begin() % image.word_count();
    options.image_end = options.image_begin + image.end() - image.begin();
  }
  engine::StateChunk chunk = replica_.partition().ReadStateChunk(
      state.version(),
      stream_->parent ? engine::ChunkScope::kSinceLastCut : engine::ChunkScope::kSinceLoad,
      stream_->cursor, options);
  if (replica_.partition().is_corrupt()) return;  // The scrubber discards the replica.
  stream_->cursor = chunk.next_cursor;
  stream_->cell_count += chunk.cell_count;
  ++stream_->chunk_count;
  stream_->has_sent_last_chunk = chunk.is_last;
  for (const NodeId checkpoint_replica : stream_->request.checkpoint_replicas)
    stream_->awaited_checkpoint_replicas[checkpoint_replica] = 0;
  stream_->next_poll_time = stream_->send_time + environment_.tuning().ping_timeout / 2;
  write.set_chunk(std::move(chunk.bytes));
  write.set_is_last(chunk.is_last);
  SendWrite(stream_->request.checkpoint_replicas, message);
}

void CheckpointWriter::PollCheckpointReplicas() {
  const TimePoint now = environment_.GetTime();
  stream_->next_poll_time = now + environment_.tuning().ping_timeout / 2;
  wire::Envelope message;
  message.mutable_checkpoint_write()->set_stream_id(stream_->id);
  message.mutable_checkpoint_write()->set_is_poll(true);
  for (auto entry = stream_->awaited_checkpoint_replicas.begin();
       entry != stream_->awaited_checkpoint_replicas.end();) {
    auto& [checkpoint_replica, poll_count] = *entry++;
    if (++poll_count > kMaxUnansweredPollCount ||
        now - stream_->send_time > environment_.tuning().storage.disk_timeout) {
      DropCheckpointReplica(checkpoint_replica);
    } else {
      SendWrite({&checkpoint_replica, 1}, message);
    }
  }
}

void CheckpointWriter::EndStream() {
  if (std::ranges::any_of(stream_->request.checkpoint_replicas,
                          [this](NodeId server) { return server != environment_.self(); })) {
    sent_versions_.insert(stream_->request.state->version());
  }
  if (!stream_->request.checkpoint_replicas.empty()) {
    AddOwnFile(stream_->request.state->id, stream_->id);
  }
  last_file_ = LastFile();
  if (stream_->parent) {
    last_file_->increment_cell_count =
        stream_->cell_count - std::min(stream_->cell_count, stream_->image_planner->cell_count());
  }
  last_file_->state = stream_->request.state->id;
  last_file_->stream_id = stream_->id;
  last_file_->checkpoint_replicas = std::move(stream_->request.checkpoint_replicas);
  last_file_->end_time = environment_.GetTime();
  stream_.reset();
}

}  // namespace neurocut::state
