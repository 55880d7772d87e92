#include "state/state_source.h"

#include "engine/memory_repair.h"
#include "state/step_messages.h"

namespace neurocut::state {
namespace {

// After a state transfer the reader computes its digest, which may delay its renewals of the lease.
constexpr Duration kDigestTimePerConnection = 100ns;
// A reply has several steps, so that a reader catches up although its round trip exceeds a step.
constexpr size_t kMaxReplyBytes = 4 << 20;
constexpr int kMaxLaterStepCount = 255;
// The last of these is answered well within transfer_reply_timeout. Further ones are not paced.
constexpr size_t kMaxQueuedRequestCount = 64;

}  // namespace

// States within state_retention_duration are kept for every server, with or without a lease.
bool StateSource::ExceedsMemoryLimit(const ReplicaState& state) {
  const engine::Partition& partition = replica_.partition();
  return replica_.GetLag(state) > environment_.tuning().storage.state_retention_duration &&
         partition.GetMemoryBytes() - partition.store().GetMemoryBytes() >
             replica_.GetSpareMemoryBytes();
}

bool StateSource::RenewDeltaLease(NodeId reader, const wire::StateId& after) {
  replica_.CommitThrough(CommittedStateId(after));
  StateHandle state = replica_.FindCommitted(after);
  if (!state) return false;
  const Duration retention = environment_.tuning().storage.state_retention_duration;
  const Duration lag = replica_.GetLag(*state);
  const Lease& lease = leases_[reader];
  // The extension covers one pause. A reader that is merely slow must not fall further behind.
  const bool has_used_extension =
      lease.extension != Duration() && environment_.GetTime() > lease.expiry_time;
  const Duration min_lag = has_used_extension ? lag : std::min(lag, lease.min_lag);
  const Duration extension =
      has_used_extension || state == replica_.newest() ? Duration() : lease.extension;
  if (lag - min_lag > retention || ExceedsMemoryLimit(*state)) {
    leases_.erase(reader);
    return false;
  }
  leases_[reader] = {std::move(state), environment_.GetTime() + retention, true, min_lag,
                     extension};
  return true;
}

void StateSource::HandleDeltaRequest(NodeId reader, const wire::DeltaRequest& request) {
  const bool is_local = reader == environment_.self();
  if (!is_local && RenewDeltaLease(reader, request.after())) return;
  // From the initial state, a transfer sends each changed cell once, and the log many times.
  if (log_ != nullptr && !runtime::IsInitialState(request.after()) &&
      log_->HandleDeltaRequest(reader, request)) {
    return;
  }
  if (is_local ||
      (replica_.is_open() && replica_.newest()->id.version() > request.after().version())) {
    wire::Envelope message;
    *message.mutable_delta_reply()->mutable_after() = request.after();
    environment_.Send(reader, message);
  }
}

void StateSource::HandleStateTransferRequest(NodeId reader,
                                             const wire::StateTransferRequest& request) {
  const bool has_other_readers = leases_.size() > leases_.count(reader);
  if (pacer_ == nullptr || request.has_lines() || !has_other_readers ||
      chunk_requests_.size() == kMaxQueuedRequestCount) {
    return AnswerStateTransferRequest(reader, request);
  }
  chunk_requests_.emplace_back(reader, request);
}

TimePoint StateSource::SendChunkIfDue() {
  if (chunk_requests_.empty()) return kDistantFuture;
  if (const TimePoint now = environment_.GetTime(); now >= pacer_->next_chunk_time()) {
    AnswerStateTransferRequest(chunk_requests_.front().first, chunk_requests_.front().second);
    chunk_requests_.pop_front();
    environment_.FlushMessages();
    pacer_->RecordChunk(now, environment_.GetTime());
  }
  return chunk_requests_.empty() ? kDistantFuture : pacer_->next_chunk_time();
}

void StateSource::AnswerStateTransferRequest(NodeId reader,
                                             const wire::StateTransferRequest& request) {
  wire::Envelope message;
  wire::StateTransferReply& reply = *message.mutable_state_transfer_reply();
  reply.set_transfer_id(request.transfer_id());
  StateHandle state;
  if (replica_.is_open() && PartitionId(request.partition()) ==
                                environment_.topology().GetPartition(environment_.self())) {
    if (request.has_state()) replica_.CommitThrough(CommittedStateId(request.state()));
    state = request.has_state() ? replica_.FindCommitted(request.state()) : replica_.newest();
  }
  if (state && ExceedsMemoryLimit(*state)) {
    leases_.erase(reader);
  } else if (state) {
    const engine::Partition& partition = replica_.partition();
    if (request.has_lines()) {
      const auto& indices = request.lines().indices();
      reply.set_lines(engine::CopyLines(partition.OpenLines(state->version()),
                                        {indices.data(), static_cast<size_t>(indices.size())})
                          .value_or(""));
    } else {
      engine::StateChunk chunk = partition.ReadStateChunk(
          state->version(), engine::ChunkScope::kSinceLoad, request.cursor(),
          {.end_cursor = request.has_end_cursor() ? request.end_cursor() : UINT64_MAX});
      if (partition.is_corrupt()) return environment_.Send(reader, message);
      reply.set_chunk(std::move(chunk.bytes));
      reply.set_next_cursor(chunk.next_cursor);
      reply.set_is_last(chunk.is_last);
    }
    *reply.mutable_state() = state->id;
    reply.set_digest(state->digest);
    const Duration digest_time =
        static_cast<int64_t>(partition.connection_count()) * kDigestTimePerConnection;
    leases_[reader] = {.state = std::move(state),
                       .expiry_time = environment_.GetTime() +
                                      environment_.tuning().storage.state_retention_duration +
                                      digest_time,
                       .extension = request.lease_extension_ms() * 1ms};
  }
  environment_.Send(reader, message);
}

size_t StateSource::FillStep(const ReplicaState& base, const ReplicaState& next,
                             wire::DeltaReply& reply) {
  *reply.mutable_after() = base.id;
  const size_t byte_count = CountDeltaBytes(replica_, next);
  if (next.rollback_id && byte_count > kMaxCopiedDeltaBytes) return byte_count;
  CopyStep(replica_, base, next, reply);
  reply.set_is_newest(next.id == replica_.newest()->id);
  return byte_count;
}

TimePoint StateSource::Advance() {
  SendDeltas();
  return SendChunkIfDue();
}

void StateSource::SendDeltas() {
  if (leases_.empty()) return;
  const TimePoint now = environment_.GetTime();
  std::erase_if(leases_, [&](const auto& entry) {
    const Lease& lease = entry.second;
    return lease.expiry_time < now &&
           (lease.expiry_time + lease.extension < now || ExceedsMemoryLimit(*lease.state));
  });
  for (auto& [reader, lease] : leases_) {
    if (!lease.awaits_delta) continue;
    StateHandle next = replica_.FindSuccessor(lease.state->id);
    if (!next) continue;
    wire::Envelope message;
    wire::DeltaReply& reply = *message.mutable_delta_reply();
    size_t byte_count = FillStep(*lease.state, *next, reply);
    while (next != replica_.newest() && byte_count < kMaxReplyBytes &&
           reply.later_steps_size() < kMaxLaterStepCount) {
      const StateHandle base = std::exchange(next, replica_.FindSuccessor(next->id));
      byte_count += FillStep(*base, *next, *reply.add_later_steps());
    }
    environment_.Send(reader, message);
    lease.awaits_delta = false;
  }
}

}  // namespace neurocut::state
