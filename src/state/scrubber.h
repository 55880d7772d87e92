#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "engine/range_digests.h"
#include "state/checkpoint_store.h"
#include "state/checkpoint_writer.h"
#include "state/replica.h"

namespace neurocut::state {

// Checks the replica's memory in paced slices while steps commit: each scan compares the indices
// with their hashes, and then each range of cells with its committed digest.
class Scrubber {
 public:
  // The reference arguments must outlive this object. `repair_replica` must close the replica, and
  // lead to a call of FinishRepair.
  Scrubber(runtime::Environment& environment, Replica& replica, CheckpointStore& checkpoints,
           const CheckpointWriter& writer, std::function<void()> repair_replica);

  uint64_t corruption_count() const { return corruption_count_; }
  // All memory has been checked since it wrote, or was loaded from, the checkpoint of this version.
  Version GetScrubbedCheckpointVersion() const;

  // No step up to this state has read corrupt memory of this server, unless unverified_steps_id()
  // is set.
  Version GetScrubbedStateVersion() const;
  // Not 0 from the discovery of corrupt memory that training may have read, until a replay. That
  // includes an earlier process's discovery, once the checkpoints are scanned.
  uint64_t unverified_steps_id() const {
    return unverified_steps_id_.value_or(checkpoints_.markers().inherited_steps_id());
  }

  void ObserveTrainingPass(Version base_version);
  void HandleDesiredState(const wire::DesiredState& desired_state);
  // Returns true if no training pass has read the memory since its last clean scan, so that it may
  // be overwritten. Otherwise computes a slice without pacing, which may close the replica.
  bool CheckBeforeOverwrite();
  // Checks the range without pacing, unless an earlier request is still being served.
  void HandleRequest(const wire::ScrubRequest& request);
  TimePoint Advance();
  // An OK `status` shows that no step and no checkpoint has used the corrupt memory.
  void FinishRepair(const Status& status);
  // Call before the replica closes. Blocks for the rest of a scan unless CheckBeforeOverwrite has
  // returned true.
  void Reset();

 private:
  struct RangeCheck {
    size_t range_index;
    StateHandle state;
    engine::RangeHasher hasher;
  };
  // Part 0 is the indices, and part r + 1 is the range r.
  struct Progress {
    // Checkpoints up to this version predate the replica's present memory.
    Version inherited_checkpoint_version;
    // By part, the writer's own_checkpoint_version() when its last successful check began.
    std::vector<Version> checkpoint_versions;
    std::vector<Version> state_versions;  // The same for the replica's newest state.
    std::vector<TimePoint> check_times;   // When that check began.
    size_t part_index = 0;
    Version pending_checkpoint_version;  // The same for the check in progress.
    Version pending_state_version;
    TimePoint pending_check_time;
    std::optional<engine::IndexChecker> index_check;
    std::optional<RangeCheck> range_check;
    TimePoint scan_start_time;
    TimePoint next_slice_time = kDistantPast;
    bool has_counted_bitmap_error = false;
  };

  // What a memory error may have affected, until its repair has succeeded or failed.
  struct Suspicion {
    bool has_trained = false;
    Version scrubbed_state_version;
    Version intact_checkpoint_version;
  };

  void InitializeProgress();
  // Marks the files of snapshot_versions_ that the replica has been scrubbed since, and returns
  // false if it has written any other.
  bool MarkScrubbedSnapshots();
  // The replica's newest state when the oldest of the parts' last successful checks began.
  Version GetScannedVersion() const;
  bool IsScannedSince(TimePoint time) const;
  bool HasUncheckedTraining() const;
  // Whether the scan goes on without pacing. Requires an open replica.
  bool IsScanAwaited() const;
  RangeCheck StartRangeCheck(size_t range_index);
  // Resets `check` once it has succeeded.
  Status ComputeRangeSlice(std::optional<RangeCheck>& check);
  Status ComputePacedSlice();
  void StoreSuspicion();
  void RecordCorruption(const Status& error);
  void HandleCorruption(const Status& error);

  runtime::Environment& environment_;
  Replica& replica_;
  CheckpointStore& checkpoints_;
  const CheckpointWriter& writer_;
  std::function<void()> repair_replica_;
  const PartitionId partition_;
  std::optional<Progress> progress_;
  std::optional<RangeCheck> requested_check_;
  std::optional<Suspicion> suspicion_;
  // The base of the replica's last training pass, until a whole scan has passed outside the view.
  std::optional<Version> training_version_;
  bool may_train_ = false;       // False from a desired state that says "not in the view".
  size_t idle_check_count_ = 0;  // The checks of parts that have begun since may_train_ was true.
  Version committed_version_;    // Of the last desired state.
  Version awaited_version_;      // Its awaited_scrub_version.
  std::vector<Version> snapshot_versions_;  // Its snapshot_versions.
  uint64_t corruption_count_ = 0;
  std::optional<uint64_t> unverified_steps_id_;
};

}  // namespace neurocut::state
