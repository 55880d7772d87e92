#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "model/network.h"
#include "state/checkpoint_store.h"
#include "state/delta_fetcher.h"
#include "state/delta_log.h"
#include "state/export_source.h"
#include "state/replica.h"
#include "state/resume_probe.h"
#include "state/state_fetcher.h"

namespace neurocut::state {

// Brings the replica to the state that the coordinator directs: it loads the initial network, and
// then copies deltas, a peer's state or a checkpoint. A replica in the view copies only the deltas
// of the steps that have committed without it.
class Synchronizer {
 public:
  // The reference arguments must outlive this object. `release_replica` must discard every user of
  // the replica's partition but `exports`, and `report_progress` asks for a status message soon.
  // The memory is overwritten only after `check_replica`, which is Scrubber::CheckBeforeOverwrite.
  // `on_loaded`, if set, is called after each load of the initial network.
  Synchronizer(runtime::Environment& environment, const model::Network& network, Replica& replica,
               const CheckpointStore& checkpoints, const DeltaLog& log, ExportSource& exports,
               size_t thread_count, std::function<bool()> check_replica,
               std::function<void()> release_replica, std::function<void()> report_progress,
               std::function<void()> on_loaded);

  // See wire::SyncStatus.
  bool IsFollowing() const { return fetcher_.IsFollowing(); }
  bool IsLagging() const;
  // Whether the open replica is about to advance from its own files.
  bool IsResuming() const { return fetcher_.IsReadingLocalLog(); }

  // `version` is that of a committed state which the view holds.
  void ObserveCommittedVersion(Version version);

  void HandleDesiredState(const wire::DesiredState& desired_state);
  void HandleDeltaReply(NodeId source, wire::DeltaReply& reply);
  void HandleStateTransferReply(wire::StateTransferReply& reply);
  TimePoint Advance();
  // Applies a part of a committed step. Returns false if there was none.
  bool ComputeSlice();
  // Closes the replica, frees its memory and starts again. No job may be running, and none is while
  // the replica is open.
  void LoadInitialNetwork();
  // Releases the open replica, for a MemoryRepairer, and does nothing until Resume.
  void Suspend();
  // `corrupt_partition` is null if the replica is open again.
  void Resume(std::unique_ptr<engine::Partition> corrupt_partition);

 private:
  struct LoadedPartition {
    std::unique_ptr<engine::Partition> partition;
    std::vector<model::Digest> range_digests;
  };

  void ReleaseReplica();
  // Ends transfer_ if it is no longer needed, or if `plan` offers a better source.
  void ReviewTransfer(const wire::SyncPlan& plan);
  // LoadInitialNetwork, without discarding the leases of exports.
  void StartLoading();
  // Returns false if it must be called again at once, to continue the check of the replica.
  bool ChooseRequest();
  // Starts the transfer that a replica needs outside a restore, once it knows from where.
  void ChooseTransfer();
  // Loads the newest own checkpoint, and then the own delta log, for a partial replay.
  void ResumeFromOwnFiles();
  void ExtendLeaseAfterPause();
  bool HasLocalCheckpoint(const wire::StateId& state) const;
  bool IsInView() const { return desired_state_ && desired_state_->sync().is_in_view(); }
  bool IsBehindView() const;
  void StartCheckpointTransfer(NodeId source, const wire::StateId& checkpoint);
  void StartPeerTransfer();
  void StartTransfer(StateFetcher::Options options);
  // Closes the replica, for the chunks of transfer_. It may end the transfer instead.
  void PrepareOverwrite();
  TimePoint AdvanceTransfer();
  void FailTransfer();
  void VerifyTransfer();
  // Returns when to call it again.
  TimePoint RenewLease();
  // `error` says what is wrong with the copy that `transfer` has delivered.
  void RejectCopy(StateFetcher& transfer, const Status& error);
  NodeId ChooseSource(const google::protobuf::RepeatedField<uint32_t>& candidates) const;

  runtime::Environment& environment_;
  const model::Network& network_;
  Replica& replica_;
  const CheckpointStore& checkpoints_;
  const DeltaLog& log_;
  ExportSource& exports_;
  size_t thread_count_;
  std::function<bool()> check_replica_;
  std::function<void()> release_replica_;
  std::function<void()> report_progress_;
  std::function<void()> on_loaded_;

  DeltaFetcher fetcher_;
  std::optional<wire::DesiredState> desired_state_;
  bool is_job_running_ = false;  // Also from Suspend to Resume.
  // The partition while the replica is closed and no job has it. It may mix several versions.
  std::unique_ptr<engine::Partition> unfinished_partition_;
  // No parameter in unfinished_partition_ is newer. A transfer of this version or a later one
  // overwrites everything that differs from the initial network.
  Version newest_written_version_;
  // Set while exports save the values of unfinished_partition_, before a load replaces it.
  std::optional<engine::CellScanner> export_scanner_;
  std::unique_ptr<StateFetcher> transfer_;
  std::unique_ptr<StateFetcher> completed_transfer_;  // While a job computes its copy's digest.
  TimePoint renewal_time_;
  bool has_rejected_copy_ = false;  // Since the last correct one.
  int stalled_transfer_count_ = 0;  // Likewise.
  // Outside a restore each process tries that once, because its disk may hang.
  bool has_tried_local_checkpoint_ = false;
  // The last states that ResumeFromOwnFiles has tried to reach.
  wire::StateId resumed_checkpoint_;
  wire::StateId resumed_log_state_;
  // Until the first transfer or reload. After a memory error, the own files may be its cause.
  bool may_resume_ = true;
  std::optional<ResumeProbe> probe_;  // Until its result, or the end of the load that it confirms.
  // Whether the open replica has been up to date. A restarted server is not merely lagging.
  bool has_been_current_ = false;
  // For the next transfer. Set from the first transfer from a peer until the replica is in the
  // view.
  std::optional<Duration> lease_extension_;
  TimePoint last_advance_time_ = environment_.GetTime();
  Version committed_version_;  // The newest that the view is known to hold.
  uint64_t source_rotation_;
  // After a failed transfer, the next one waits until then.
  TimePoint retry_time_ = kDistantPast;
};

}  // namespace neurocut::state
