#pragma once

#include <cstddef>
#include <functional>
#include <optional>

#include "model/network.h"
#include "runtime/directory.h"
#include "state/checkpoint_store.h"
#include "state/checkpoint_writer.h"
#include "state/delta_log.h"
#include "state/export_source.h"
#include "state/memory_repairer.h"
#include "state/replica.h"
#include "state/rollback_preparer.h"
#include "state/scrubber.h"
#include "state/snapshot_copier.h"
#include "state/state_source.h"
#include "state/synchronizer.h"

namespace neurocut::roles {

// Owns a server's parts that load, copy, check and store its replica: state transfers, checkpoints,
// scrubs, rollbacks and exports. Only they may replace the replica, and they release it first.
class ServerStorage {
 public:
  // All are called on the node's thread, and none by the constructor.
  struct Callbacks {
    std::function<void()> release_replica;  // Must drop every other handle to the replica.
    std::function<void()> request_status;
    std::function<void()> on_loaded;  // See ServerNode. May be empty.
  };

  // The reference arguments must outlive this object.
  ServerStorage(runtime::Environment& environment, const model::Network& network,
                runtime::Directory& checkpoints, state::Replica& replica, size_t thread_count,
                const Callbacks& callbacks);

  // The version that a checkpoint keeps in the undo log. Its old values outlive the write until the
  // next DiscardExpiredStates.
  std::optional<Version> GetHeldVersion() const {
    return held_version_at_trim_ ? held_version_at_trim_ : checkpoint_writer_.GetHeldVersion();
  }
  // A status would otherwise omit checkpoints that are on the disk.
  bool is_ready_to_report() const { return checkpoint_store_.is_scanned(); }
  void FillStatus(wire::ServerStatus& status) const;

  // Ignores the messages of other subsystems.
  void HandleMessage(NodeId sender, wire::Envelope& message);
  void HandleFullHistory() { checkpoint_writer_.HandleFullHistory(); }
  void HandleLinkFailure(NodeId peer) { checkpoint_writer_.HandleLinkFailure(peer); }
  void HandleDesiredState(const wire::DesiredState& desired_state);
  // Removes `state`, whose commit was lost, from the disk and from memory.
  void DiscardLostState(const wire::StateId& state);
  void ObservePass() { chunk_pacer_.ObservePass(environment_.GetTime()); }
  void ObserveTrainingPass(Version base_version) { scrubber_.ObserveTrainingPass(base_version); }
  void ObserveCommittedVersion(Version version) { synchronizer_.ObserveCommittedVersion(version); }

  void DiscardExpiredStates();
  TimePoint AdvanceScrub() { return scrubber_.Advance(); }
  // Of states to and from peers, and of checkpoints and deltas to disks.
  TimePoint AdvanceTransfers();
  // These return false if there was no work.
  bool ComputeCatchUpSlice() { return synchronizer_.ComputeSlice(); }
  bool ComputeRollbackSlice() { return rollback_.ComputeSlice(); }
  bool ComputeExportSlice(bool is_idle) { return export_source_.ComputeSlice(is_idle); }

 private:
  void ReleaseReplica();
  void StartRepair();
  void FinishRepair(const Status& status, std::unique_ptr<engine::Partition> corrupt_partition);
  // The own checkpoint to keep whether or not the coordinator needs it.
  std::optional<Version> FindResumeVersion(const wire::DesiredState& desired_state) const;

  runtime::Environment& environment_;
  state::Replica& replica_;
  const std::function<void()> release_replica_;
  state::DeltaLog delta_log_;  // Its scan precedes that of checkpoint_store_.
  state::ChunkPacer chunk_pacer_;
  state::StateSource state_source_;
  state::ExportSource export_source_;
  state::CheckpointStore checkpoint_store_;
  state::Synchronizer synchronizer_;
  state::CheckpointWriter checkpoint_writer_;
  state::SnapshotCopier snapshot_copier_;
  state::RollbackPreparer rollback_;
  state::Scrubber scrubber_;
  state::MemoryRepairer repairer_;
  std::optional<Version> held_version_at_trim_;
  // A partial replay reads the states from this one on, however long it takes. The expiry bounds
  // the memory of a server that gets steps, but no more desired states.
  state::StateHandle desired_state_handle_;
  TimePoint desired_state_expiry_time_ = kDistantPast;
};

}  // namespace neurocut::roles
