#pragma once

#include <deque>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/status.h"
#include "base/time.h"
#include "engine/partition.h"
#include "runtime/environment.h"
#include "runtime/identifiers.h"

namespace neurocut::state {

// A committed state of one partition.
struct ReplicaState {
  wire::StateId id;
  model::Digest digest = 0;          // The partition's share.
  wire::RangeChanges range_changes;  // Of the deltas that made this state, if any did.
  // Their sum is `digest`. Prepare derives them from `range_changes`.
  std::vector<model::Digest> range_digests;
  std::optional<wire::AttemptId> rollback_id;  // If this server prepared it for a RollbackTarget.
  bool is_from_local_checkpoint = false;       // Loading it has verified that checkpoint's digest.

  Version version() const { return Version(id.version()); }
};

wire::RangeChanges MakeRangeChanges(std::span<const model::Digest> digest_changes,
                                    std::span<const uint64_t> overwritten_hashes);
// Adds one shard's `changes` to `sum`.
void AddRangeChanges(const wire::RangeChanges& changes, wire::RangeChanges& sum);

// The id of a state that comes from a committed record, directly or through other messages.
class CommittedStateId {
 public:
  // `id` must outlive this object.
  explicit CommittedStateId(const wire::StateId& id) : id_(id) {}

  const wire::StateId& value() const { return id_; }

 private:
  const wire::StateId& id_;
};

// Keeps its state readable for as long as it exists, unless the replica is closed.
using StateHandle = std::shared_ptr<const ReplicaState>;

// A server's copy of its partition: the last few committed states, and at most one prepared state.
class Replica {
 public:
  // The arguments must outlive it. The background work of `threads` may read the committed states
  // for which it has handles, and is paused while the partition changes.
  Replica(runtime::Environment& environment, ThreadPool& threads)
      : environment_(environment), threads_(threads) {}

  ThreadPool& threads() { return threads_; }
  bool is_open() const { return partition_ != nullptr; }
  // The cells that deltas have overwritten since construction.
  uint64_t change_count() const { return change_count_; }
  // These require is_open().
  engine::Partition& partition() { return *partition_; }
  const StateHandle& newest() const { return undo_log_.back().state; }
  const StateHandle& oldest() const { return undo_log_.front().state; }
  Version oldest_version() const { return undo_log_.front().state->version(); }
  const std::optional<ReplicaState>& prepared() const { return prepared_; }
  // The partition's share of the initial network's digest.
  model::Digest initial_digest() const { return initial_digest_; }
  // Whether a state from before a rollback that this server prepared is still readable.
  bool HoldsRolledBackState() const;
  // The limit for the old values of all exports, and again for those of a rollback.
  uint64_t GetSpareMemoryBytes() const;
  // The memory of the committed steps that TrimUndoLog keeps for their age, or that follow
  // `held_version`. It omits those that only other handles keep.
  uint64_t GetUndoLogBytes(std::optional<Version> held_version) const;

  void Open(std::unique_ptr<engine::Partition> partition, ReplicaState state);
  // No user of the partition or of a handle may remain.
  std::unique_ptr<engine::Partition> Close();

  // Promotes the prepared state if it is of the attempt of `id`. No commit message exists: whatever
  // names a committed state proves that its attempt committed. The state takes the version of `id`,
  // which is later than the prepared one if empty steps have committed during the preparation.
  // It computes all remaining slices of the preparation.
  void CommitThrough(const CommittedStateId& id);
  // Like CommitThrough, but leaves the remaining slices, if any, to ComputeCatchUpSlice.
  void StartCommit(const CommittedStateId& id);
  // Whether the prepared state is committed, and has remaining slices.
  bool is_catching_up() const { return is_prepared_state_committed_; }
  bool IsCatchingUpTo(const wire::StateId& id) const {
    return is_catching_up() && prepared_->id == id;
  }
  // Requires is_catching_up(). Promotes the state after its last slice. Fails like
  // ComputePreparationSlice.
  Status ComputeCatchUpSlice();
  // Returns nullptr if the state is not readable. A prepared state never is.
  StateHandle FindCommitted(const wire::StateId& id) const;
  // The state that followed `id`, or nullptr.
  StateHandle FindSuccessor(const wire::StateId& id) const;
  // The time from the successor of `state`, which must be readable, to the newest state.
  Duration GetLag(const ReplicaState& state) const;

  // Holds `deltas` to the newest state, invisibly. This discards an earlier prepared state: a later
  // attempt on the same base starts only once the earlier one can no longer commit.
  void Prepare(ReplicaState state, std::vector<std::string> deltas);
  // Writes a part of the prepared changes, so that promoting them takes no time, and returns true
  // once all are written. Discards the prepared state and fails if the changes are malformed, or
  // with kAborted if they were computed from other values than this replica holds, or if its memory
  // is corrupt.
  StatusOr<bool> ComputePreparationSlice();
  // The range of cells in which such values were last found.
  uint32_t mismatched_range() const { return mismatched_range_; }
  // Requires a prepared state. `id` must be of the same or a later attempt, on the same base.
  void RenamePreparedState(const wire::StateId& id);
  // Requires a state that was prepared for an earlier rollback from the same base to the same
  // snapshot.
  void ReassignPreparedRollback(const wire::AttemptId& id) { prepared_->rollback_id = id; }
  void DiscardPreparedState();

  // Frees the states that are old and have no handle.
  void TrimUndoLog();

  // Aborts unless the undo log, the prepared state and the partition agree. It reads no cell.
  void CheckInvariants() const;

 private:
  struct UndoLogEntry {
    StateHandle state;
    TimePoint creation_time;
    uint64_t cumulative_bytes = 0;  // Of the steps from the opened state to this one.
  };

  Status PromotePreparedState();

  runtime::Environment& environment_;
  ThreadPool& threads_;
  std::unique_ptr<engine::Partition> partition_;
  std::deque<UndoLogEntry> undo_log_;      // Oldest first. Not empty while the replica is open.
  std::optional<ReplicaState> prepared_;   // Always based on the newest state.
  TimePoint trim_horizon_ = kDistantPast;  // Of the last TrimUndoLog.
  // Both are false without a prepared state.
  bool is_prepared_state_complete_ = false;
  bool is_prepared_state_committed_ = false;
  model::Digest initial_digest_ = 0;
  uint32_t mismatched_range_ = 0;
  uint64_t change_count_ = 0;
};

}  // namespace neurocut::state
