#include "roles/server_storage.h"

#include <algorithm>
#include <utility>

#include "engine/input_usage.h"
#include "state/checkpoint_retention.h"

namespace neurocut::roles {

ServerStorage::ServerStorage(runtime::Environment& environment, const model::Network& network,
                             runtime::Directory& checkpoints, state::Replica& replica,
                             size_t thread_count, const Callbacks& callbacks)
    : environment_(environment),
      replica_(replica),
      release_replica_(callbacks.release_replica),
      delta_log_(environment, checkpoints, replica),
      state_source_(environment, replica, &delta_log_, &chunk_pacer_),
      export_source_(environment, replica, chunk_pacer_),
      checkpoint_store_(environment, checkpoints, callbacks.request_status),
      synchronizer_(
          environment, network, replica, checkpoint_store_, delta_log_, export_source_,
          thread_count, [this] { return scrubber_.CheckBeforeOverwrite(); },
          [this] { ReleaseReplica(); }, callbacks.request_status, callbacks.on_loaded),
      checkpoint_writer_(environment, replica, checkpoint_store_),
      snapshot_copier_(environment, checkpoint_store_),
      rollback_(environment, network, replica, callbacks.request_status),
      scrubber_(environment, replica, checkpoint_store_, checkpoint_writer_,
                [this] { StartRepair(); }),
      repairer_(environment, replica, std::bind_front(&ServerStorage::FinishRepair, this)) {}

void ServerStorage::HandleMessage(NodeId sender, wire::Envelope& message) {
  switch (message.body_case()) {
    case wire::Envelope::kDeltaRequest:
      return state_source_.HandleDeltaRequest(sender, message.delta_request());
    case wire::Envelope::kDeltaReply:
      repairer_.HandleDeltaReply(*message.mutable_delta_reply());
      return synchronizer_.HandleDeltaReply(sender, *message.mutable_delta_reply());
    case wire::Envelope::kStateTransferRequest: {
      const wire::StateTransferRequest& request = message.state_transfer_request();
      return request.reads_checkpoint()
                 ? checkpoint_store_.HandleStateTransferRequest(sender, request)
                 : state_source_.HandleStateTransferRequest(sender, request);
    }
    case wire::Envelope::kStateTransferReply:
      synchronizer_.HandleStateTransferReply(*message.mutable_state_transfer_reply());
      repairer_.HandleReply(*message.mutable_state_transfer_reply());
      snapshot_copier_.HandleStateTransferReply(*message.mutable_state_transfer_reply());
      return rollback_.HandleStateTransferReply(*message.mutable_state_transfer_reply());
    case wire::Envelope::kScrubRequest:
      return scrubber_.HandleRequest(message.scrub_request());
    case wire::Envelope::kExportLease:
      return export_source_.HandleLease(message.export_lease());
    case wire::Envelope::kExportRequest:
      return export_source_.HandleRead(sender, message.export_request());
    case wire::Envelope::kCheckpointWrite:
      return checkpoint_store_.HandleWrite(sender, *message.mutable_checkpoint_write());
    case wire::Envelope::kCheckpointAck: {
      const wire::CheckpointAck& ack = message.checkpoint_ack();
      snapshot_copier_.HandleAck(ack);
      return checkpoint_writer_.HandleAck(
          ack.has_relayed_server() ? NodeId(ack.relayed_server()) : sender, ack);
    }
    default:
      return;
  }
}

void ServerStorage::HandleDesiredState(const wire::DesiredState& desired_state) {
  synchronizer_.HandleDesiredState(desired_state);
  desired_state_handle_ = desired_state.sync().keeps_old_states() && replica_.is_open()
                              ? replica_.oldest()
                              : replica_.FindCommitted(desired_state.state());
  desired_state_expiry_time_ =
      environment_.GetTime() + environment_.tuning().GetStatusTimeout(environment_.topology());
  state::CheckpointRetention retention(desired_state.retention());
  checkpoint_store_.RemoveBefore(retention.first_version, std::move(retention.earlier_versions),
                                 FindResumeVersion(desired_state));
  for (const wire::CheckpointLocation& copy : desired_state.storage().surplus_snapshots()) {
    checkpoint_store_.RemoveSurplusCopy(PartitionId(copy.partition()), copy.state());
  }
  checkpoint_store_.ScrubNextChunkIfDue();
  checkpoint_writer_.HandleDesiredState(desired_state);
  snapshot_copier_.HandleDesiredState(desired_state);
  rollback_.HandleDesiredState(desired_state);
  scrubber_.HandleDesiredState(desired_state);
  repairer_.HandleDesiredState(desired_state);
}

void ServerStorage::DiscardLostState(const wire::StateId& state) {
  checkpoint_store_.SetAsideLostState(state);
  repairer_.HandleLostState(state);
  if (!replica_.is_open() || replica_.newest()->id != state) return;
  environment_.Log(runtime::Severity::kWarning,
                   fmt::format("discarding the lost version {}", state.version()));
  delta_log_.Clear();
  synchronizer_.LoadInitialNetwork();
}

void ServerStorage::StartRepair() {
  delta_log_.Clear();  // No checksum has covered the deltas in memory.
  if (environment_.topology().GetReplicaCount(
          environment_.topology().GetPartition(environment_.self())) == 1) {
    scrubber_.FinishRepair(absl::UnavailableError("its group has no other server"));
    return synchronizer_.LoadInitialNetwork();
  }
  synchronizer_.Suspend();
  repairer_.Start();
}

void ServerStorage::FinishRepair(const Status& status,
                                 std::unique_ptr<engine::Partition> corrupt_partition) {
  scrubber_.FinishRepair(status);
  synchronizer_.Resume(std::move(corrupt_partition));
}

// A server that has been absent resumes from its newest checkpoint, which becomes the parent of its
// next file. A disk that may be full needs the space more.
std::optional<Version> ServerStorage::FindResumeVersion(
    const wire::DesiredState& desired_state) const {
  if (checkpoint_store_.has_disk_error() ||
      (desired_state.sync().is_in_view() && replica_.FindCommitted(desired_state.state()) &&
       !desired_state.storage().has_checkpoint_target())) {
    return std::nullopt;
  }
  return checkpoint_store_
      .FindNewestState(environment_.topology().GetPartition(environment_.self()))
      .transform([](const wire::StateId& state) { return Version(state.version()); });
}

void ServerStorage::DiscardExpiredStates() {
  export_source_.DiscardExpiredLeases();
  if (environment_.GetTime() >= desired_state_expiry_time_) desired_state_handle_.reset();
  replica_.TrimUndoLog();
  held_version_at_trim_ = checkpoint_writer_.GetHeldVersion();
}

TimePoint ServerStorage::AdvanceTransfers() {
  return std::min({state_source_.Advance(), export_source_.GetNextReadTime(), repairer_.Advance(),
                   synchronizer_.Advance(), checkpoint_writer_.Advance(),
                   delta_log_.Advance(/*is_suspended=*/checkpoint_store_.has_disk_error())});
}

void ServerStorage::ReleaseReplica() {
  release_replica_();
  desired_state_handle_.reset();
  state_source_.DiscardLeases();
  delta_log_.ReleaseReplica();
  checkpoint_writer_.Reset();
  rollback_.Reset();
  scrubber_.Reset();
}

void ServerStorage::FillStatus(wire::ServerStatus& status) const {
  wire::NodeReport& report = *status.mutable_report();
  if (replica_.is_open()) {
    *status.mutable_state() = replica_.newest()->id;
    status.set_digest(replica_.newest()->digest);
    // A partial replay must not start from a state that the replica is about to leave.
    status.mutable_sync()->set_oldest_version(
        synchronizer_.IsResuming() ? UINT64_MAX : replica_.oldest_version().value());
    report.set_connection_count(replica_.partition().connection_count());
    report.set_parameter_bytes(replica_.partition().GetMemoryBytes() +
                               export_source_.GetMemoryBytes());
    const engine::InputUsage usage = engine::SampleInputUsage(replica_.partition());
    report.set_sampled_input_count(usage.sampled_count);
    report.set_used_input_count(usage.used_count);
  }
  status.mutable_sync()->set_is_following(synchronizer_.IsFollowing());
  status.mutable_sync()->set_is_lagging(synchronizer_.IsLagging());
  rollback_.FillStatus(status);

  wire::StorageStatus& storage = *status.mutable_storage();
  checkpoint_store_.ListCheckpoints(*storage.mutable_checkpoints());
  storage.set_is_writing_checkpoint(checkpoint_writer_.is_writing());
  storage.set_is_disk_slow(checkpoint_writer_.HasSlowDisk());
  storage.set_has_disk_error(checkpoint_store_.has_disk_error());
  for (const Version version : checkpoint_writer_.sent_versions()) {
    storage.add_sent_checkpoint_versions(version.value());
  }
  for (const Version version : checkpoint_writer_.own_versions()) {
    storage.add_own_checkpoint_versions(version.value());
  }

  wire::ScrubStatus& scrub = *status.mutable_scrub();
  scrub.set_scrubbed_checkpoint_version(scrubber_.GetScrubbedCheckpointVersion().value());
  scrub.set_scrubbed_state_version(scrubber_.GetScrubbedStateVersion().value());
  scrub.set_unverified_steps_id(scrubber_.unverified_steps_id());
  report.set_corruption_count(scrubber_.corruption_count());
}

}  // namespace neurocut::roles
