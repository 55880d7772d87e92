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

  // `version` is that of a committed state which the view holds.
  void ObserveCommittedVersion(Version version);

  void HandleDesiredState(const wire::DesiredState& desired_state);
  void HandleDeltaReply(NodeId source, wire::DeltaReply& reply);
  void HandleStateTransferReply(const wire::StateTransferReply& reply);
  TimePoint Advance();
  // Applies a part of a committed step. Returns false if there was none.
  bool ComputeSlice();
  // Closes the replica, frees its memory and starts again. No job may be running, and none is while
  // the replica is open.
  void LoadInitialNetwork();

 private:
  struct LoadedPartition {
    std::unique_ptr<engine::Partition> partition;
    std::vector<model::Digest> range_digests;
  };
  struct Transfer {
    NodeId source;
    wire::Envelope request;
  };

  // LoadInitialNetwork, without discarding the leases of exports.
  void StartLoading();
  // Returns false if it must be called again at once, to continue the check of the replica.
  bool ChooseRequest();
  // Starts the transfer that a replica needs outside a restore, once it knows from where.
  void ChooseTransfer();
  bool HasLocalCheckpoint(const wire::StateId& state) const;
  bool IsInView() const { return desired_state_ && desired_state_->sync().is_in_view(); }
  bool IsBehindView() const;
  // Reads the source's memory unless `checkpoint` is set.
  void StartTransfer(NodeId source, const wire::StateId* checkpoint = nullptr);
  void SendTransferRequest();
  void FailTransfer();
  void VerifyTransfer(ReplicaState state);
  // Returns when to call it again.
  TimePoint RenewLease();
  // `error` says what is wrong with the copy of `state` that `transfer` has delivered.
  void RejectCopy(Transfer transfer, const wire::StateId& state, const Status& error);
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
  bool is_job_running_ = false;
  // The partition while the replica is closed and no job has it. It may mix several versions.
  std::unique_ptr<engine::Partition> unfinished_partition_;
  // No parameter in unfinished_partition_ is newer. A transfer of this version or a later one
  // overwrites everything that differs from the initial network.
  Version newest_written_version_;
  // Set while exports save the values of unfinished_partition_, before a load replaces it.
  std::optional<engine::CellScanner> export_scanner_;
  std::optional<Transfer> transfer_;
  // Set while a job computes the digest of its copy. Its request is for the end of the transfer.
  std::optional<Transfer> completed_transfer_;
  TimePoint renewal_time_;
  bool has_rejected_copy_ = false;  // Since the last correct one.
  // Outside a restore each process tries that once, because its disk may hang.
  bool has_tried_local_checkpoint_ = false;
  // Until the first transfer or reload. After a memory error, the own files may be its cause.
  bool may_resume_ = true;
  std::optional<ResumeProbe> probe_;  // Until its result, or the end of the load that it confirms.
  // Whether the open replica has been up to date. A restarted server is not merely lagging.
  bool has_been_current_ = false;
  Version committed_version_;  // The newest that the view is known to hold.
  uint64_t source_rotation_;
  // A request of a transfer is outstanding, or has failed, until then.
  TimePoint retry_time_ = kDistantPast;
};

}  // namespace neurocut::state
