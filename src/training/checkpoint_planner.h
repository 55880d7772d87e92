#pragma once

#include <algorithm>
#include <optional>
#include <vector>

#include "replication/log_replica.h"
#include "training/checkpoint_inventory.h"
#include "training/replica_tracker.h"

namespace neurocut::training {

// Decides when the servers write a checkpoint, and when it is complete: once every partition is on
// disk in two failure domains, or in the only one. Three members of each group write their own
// copy, and a group that spans too few domains also sends it to remote replicas.
//
// A copy may hold corrupted values until its writer's memory has been scrubbed. Only then can the
// checkpoint become the record's previous_checkpoint, to which a recovery falls back.
class CheckpointPlanner {
 public:
  // Writing delays scoring passes, so a larger group leaves it to some of its trainers.
  static constexpr uint32_t kWriterCount = 3;

  // The reference arguments must outlive this object.
  CheckpointPlanner(runtime::Environment& environment, const ReplicaTracker& replicas,
                    Duration interval);

  // Continues the checkpoint of `record`, which an earlier coordinator has started. A new one in
  // each epoch would never complete while the epochs are shorter than a checkpoint.
  void ResumeCheckpoint(const wire::Record& record) { StartCheckpoint(record, /*is_paced=*/true); }
  // Continues the earlier coordinators' waits for the servers that are out of contact. Requires
  // that `log` has a head.
  void ResumeAbsences(const replication::LogReplica& log, const replication::ReportTable& reports);
  // The servers of `view` may train, so their scrubs are awaited.
  void ObserveView(const runtime::ServerSet& view);
  // Chooses the writers from the present view and disks. The other methods use this choice.
  void UpdateWriters();
  // `head` is the newest record, and the servers in the view hold its state.
  void Advance(const wire::Record& head);
  // Starts the next checkpoint at once, unless one of `version` or later has been started.
  void RequestCheckpoint(Version version) {
    requested_version_ = std::max(requested_version_, version);
    is_target_paced_ = false;
  }
  // The servers with a working disk that are to store the checkpoints of `partition`.
  std::vector<NodeId> ListCheckpointReplicas(PartitionId partition) const;
  // Whether `server` is to keep a copy of each checkpoint.
  bool IsWriter(NodeId server) const;
  // `desired_state` gets no target if `is_recovering`.
  void FillDesiredState(NodeId server, bool is_recovering, wire::DesiredState& desired_state) const;
  // Of the newest checkpoint that has been started, or 0.
  uint64_t GetTargetVersion() const { return target_ ? target_->version() : 0; }
  bool has_uncommitted_checkpoint() const { return is_target_complete_ && !is_target_committed_; }
  // Enters a checkpoint that has become complete, which lets controllers and servers trim.
  void FillRecord(wire::Record& record);
  // Tells a server which checkpoints to keep.
  void FillRetention(const wire::Record& head, wire::DesiredState& desired_state) const;
  // Whether no server can still find that a step up to `state` has read its corrupt memory.
  // A server that is out of contact is awaited for a limited time, since the log grows meanwhile.
  bool PrecedesUnverifiedSteps(const wire::StateId& state) const;
  // Whether `state` is no later than the fallback of `head`, or PrecedesUnverifiedSteps. If not,
  // the servers scrub without pacing until they have covered it.
  bool AwaitScrub(const wire::StateId& state, const wire::Record& head);
  // Has the servers scrub without pacing, once for each candidate for the fallback. A paced scan of
  // a large partition takes so long that the log could fill a disk before its next trim.
  void AwaitFallbackScrub(const wire::Record& head);
  // Forgets the checkpoints that the newest record does not name.
  void Reset();

 private:
  // The members of a group that write its checkpoints, ascending.
  std::vector<NodeId> ChooseWriters(PartitionId partition) const;
  Duration GetAbsenceTimeout() const;
  bool HasWorkingDisk(NodeId server, bool accepts_stalled_disk = false) const;
  // Unless `counts_busy_writers`, it ignores the servers that are still writing.
  bool IsMissingOnHealthyServer(const wire::StateId& state, bool counts_busy_writers) const;
  // Whether each group has a member whose present memory wrote `checkpoint` or was loaded from it,
  // that holds it or has sent it to a remote replica that does, and that has been scrubbed since if
  // `requires_scrub`.
  bool IsHeldInEveryGroup(const wire::Checkpoint& checkpoint, bool requires_scrub) const;
  // Whether `checkpoint` may become the fallback.
  bool IsScrubbed(const wire::Checkpoint& checkpoint) const;
  bool IsBeingWritten(const std::vector<PartitionId>& partitions) const;
  // Whether the same stream as `writer`'s file of the target is stored in the required domains.
  bool IsTargetFileReplicated(NodeId writer) const;
  bool RunsInRequiredDomains() const;
  // `is_paced` is false if a snapshot waits for it, or a partition has too few copies.
  void StartCheckpoint(const wire::Record& head, bool is_paced);
  // The one of `members`, a group's writers, that sends the remote copies. Requires a member.
  NodeId ChooseSender(const std::vector<NodeId>& members) const;
  // The servers of other groups that get a copy from it.
  std::vector<NodeId> ChooseRemoteReplicas(const std::vector<NodeId>& members) const;
  // A controller that has links to both servers. The coordinator is the last choice.
  std::optional<NodeId> FindRelay(NodeId sender, NodeId remote_replica) const;
  void ReplaceRemoteReplicas(PartitionId partition);

  runtime::Environment& environment_;
  const ReplicaTracker& replicas_;
  const CheckpointInventory inventory_{environment_.topology(), replicas_};
  const Duration interval_;
  std::vector<std::vector<NodeId>> writers_;  // By partition.
  // By server, when it was last in the view, or reporting and connected to this coordinator.
  // Absent if it has not been in the view since the fallback, and so has no steps to verify.
  runtime::NodeTable<std::optional<TimePoint>> contact_times_;
  // By server, the process that was last in the view, or else the first that has reported.
  runtime::NodeTable<std::optional<uint64_t>> incarnations_;
  // By server, the highest scrubbed_state_version that any of its processes has reported. It stays
  // true while the server is absent, and while a new process awaits its first scan.
  runtime::NodeTable<uint64_t> cleared_versions_;
  // For each partition, the server after which the search for remote replicas starts.
  std::vector<NodeId> remote_replica_search_starts_;
  // The next previous_checkpoint. It stays the same for as long as the scrubs take. Until this
  // coordinator has filled a record, it is that of the head.
  std::optional<wire::Checkpoint> fallback_candidate_;
  // State versions. The target before target_ is the parent of its increments.
  uint64_t previous_target_version_ = 0;
  uint64_t committing_version_ = 0;         // Of the last checkpoint that FillRecord entered.
  uint64_t awaited_scrub_version_ = 0;      // See ScrubPlan. It stays set after the wait.
  uint64_t awaited_candidate_version_ = 0;  // See AwaitFallbackScrub.
  std::optional<wire::Checkpoint> target_;
  TimePoint target_time_;
  Version requested_version_;
  std::optional<TimePoint> sufficient_time_;  // When the target first had enough copies.
  bool is_target_paced_ = false;
  bool is_target_complete_ = false;
  bool is_target_committed_ = true;
};

}  // namespace neurocut::training
