#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <optional>
#include <set>
#include <vector>

#include "runtime/directory.h"
#include "state/replica.h"
#include "storage/delta_log_files.h"

namespace neurocut::state {

// The replica's recent committed steps on this server's disk. A peer that has been absent reads
// them instead of the whole state, and so does this server after a restart.
//
// The log is one contiguous chain of steps with a bounded size. Nothing waits for it: if a step
// does not continue the chain, or the disk fails or hangs, the log starts again.
class DeltaLog {
 public:
  // The arguments must outlive this object.
  DeltaLog(runtime::Environment& environment, runtime::Directory& directory, Replica& replica);

  // The last state that the files lead to from `version`, if they have that version's successor.
  std::optional<wire::StateId> FindLastState(Version version) const;

  // Sends `reader` the steps of one file, or a refusal. Returns false and sends nothing if the
  // request is outside the log, or an earlier one of `reader` is still being read.
  bool HandleDeltaRequest(NodeId reader, const wire::DeltaRequest& request);
  // Copies the steps that the replica has committed since the last call, and starts the writes that
  // are due. While `is_suspended`, the log takes no disk space.
  TimePoint Advance(bool is_suspended);
  // Call before the replica closes.
  void ReleaseReplica();
  void Clear();

 private:
  struct WriteResult {
    uint64_t file_size = 0;
    uint64_t free_bytes = 0;
  };

  uint64_t GetMaxBytes() const;
  void AddStep(const ReplicaState& base, const ReplicaState& state);
  void StartWrite();
  void FinishWrite(Version base_version, const wire::StateId& last_state, const WriteResult& result,
                   uint64_t max_bytes);
  void HandleWriteError(const Status& error);
  void RemoveOldestFile();
  void HandleReadError(Version base_version, const Status& error);

  runtime::Environment& environment_;
  runtime::Directory& directory_;
  Replica& replica_;
  const PartitionId partition_;
  storage::DeltaLogWriter writer_;  // Only disk jobs use it.
  bool is_scanned_ = false;

  StateHandle position_;  // The newest state that Advance has seen.
  // The steps up to this version have come from the log itself.
  Version replayed_version_;

  // By base version, the size. A file ends where the next begins, and the last at written_state_.
  std::map<Version, uint64_t> files_;
  uint64_t file_bytes_ = 0;                  // The sum of files_.
  uint64_t space_limit_bytes_ = UINT64_MAX;  // From the free space after the last write.
  wire::StateId written_state_;
  bool can_extend_last_file_ = false;
  // The steps that follow those of the files and of the write in progress.
  std::deque<wire::DeltaReply> pending_steps_;
  uint64_t pending_bytes_ = 0;
  std::optional<wire::StateId> last_state_;  // Of all steps. Absent if the log is empty.

  std::vector<Version> obsolete_files_;  // They await their removal.
  uint64_t clear_count_ = 0;             // The result of a job is outdated if this has changed.
  bool is_writing_ = false;
  bool has_write_failed_ = false;
  TimePoint next_write_time_ = kDistantPast;
  std::set<NodeId> readers_;  // Each has one read in progress.
};

}  // namespace neurocut::state
