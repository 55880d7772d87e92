#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <set>
#include <utility>
#include <vector>

#include "runtime/directory.h"
#include "runtime/environment.h"
#include "runtime/identifiers.h"
#include "state/scrub_markers.h"
#include "storage/checkpoint_files.h"

namespace neurocut::state {

// The checkpoints on this server's disk, of its own partition and of any that it is a remote
// replica for. A disk error costs only this copy: the server goes on scoring and training.
class CheckpointStore {
 public:
  // The reference arguments must outlive this object. `report_change` asks for a status message.
  CheckpointStore(runtime::Environment& environment, runtime::Directory& directory,
                  std::function<void()> report_change);

  bool is_scanned() const { return is_scanned_; }
  ScrubMarkers& markers() { return markers_; }
  // Whether the last write failed.
  bool has_disk_error() const { return has_disk_error_; }
  // Whether all files of the checkpoint are on the disk.
  bool Holds(PartitionId partition, const wire::StateId& state) const;
  // Whether it is held, and a scrub has covered the memory that wrote it.
  bool HoldsScrubbed(PartitionId partition, const wire::StateId& state) const;
  // Whether a disk job is writing a file of that version, and so may have replaced the listed one.
  bool HasPendingWrite(PartitionId partition, Version version) const;
  // The stream that wrote the checkpoint's newest file. Absent unless the checkpoint is held.
  std::optional<uint64_t> FindStreamId(PartitionId partition, const wire::StateId& state) const;
  // The version of the newest file of `partition`, or 0.
  Version GetNewestVersion(PartitionId partition) const;
  // The newest checkpoint of `partition` that is held, whether or not it is listed.
  std::optional<wire::StateId> FindNewestState(PartitionId partition) const;
  // Requires that the checkpoint is held.
  const wire::CheckpointHeader& GetHeader(PartitionId partition, const wire::StateId& state) const;
  void ListCheckpoints(google::protobuf::RepeatedPtrField<wire::HeldCheckpoint>& output) const;

  void HandleWrite(NodeId sender, wire::CheckpointWrite& write);
  void HandleStateTransferRequest(NodeId reader, const wire::StateTransferRequest& request);
  // Records that the memory which wrote the stream has since passed a scrub.
  void MarkScrubbed(uint64_t stream_id);
  // Removes abandoned writes, and the files that only checkpoints before `version` need, unless
  // those are among `retained_versions`. The checkpoint of this server's partition at
  // `resume_version` stays too, but is not listed for that.
  void RemoveBefore(Version version, std::vector<Version> retained_versions = {},
                    std::optional<Version> resume_version = std::nullopt);
  // Removes that checkpoint although it is retained, unless a later one has it as an ancestor.
  void RemoveSurplusCopy(PartitionId partition, const wire::StateId& state);
  // Stops offering the checkpoints of `partition` after `version`. The files stay while they are
  // needed.
  void WithdrawAfter(PartitionId partition, Version version);
  // Renames the files of `state`, whose commit is lost, so that only an operator uses them again.
  void SetAsideLostState(const wire::StateId& state);
  // Reads one chunk a second, of each file in turn. A damaged file is no longer listed, so the
  // coordinator has it replaced before a recovery needs it. It also repeats the reads that have
  // failed, and lists a file again once that succeeds.
  void ScrubNextChunkIfDue();

 private:
  using Key = std::pair<PartitionId, Version>;
  struct File {
    wire::CheckpointHeader header;
    uint64_t byte_count = 0;
    bool is_header_partial = false;         // See storage::CheckpointListing.
    std::optional<uint64_t> failed_offset;  // Of a read that has not succeeded since it failed.
    TimePoint retry_time = kDistantPast;    // Of that read. kDistantFuture while it is repeated.
    bool is_withdrawn = false;              // Its values may be wrong.

    bool is_offered() const { return !failed_offset && !is_withdrawn; }
  };
  struct Stream {
    std::shared_ptr<storage::CheckpointFileWriter>
        file;  // Only disk jobs call its writing methods.
    TimePoint last_write_time;
    bool is_write_pending = false;
  };

  // An acknowledgement returns the way that its write came.
  struct ReturnPath {
    NodeId sender;
    std::optional<uint32_t> relayed_server;
  };

  static Key GetKey(const wire::CheckpointHeader& header);
  // The files that make up a checkpoint, oldest first, or nothing if one is missing.
  std::vector<const File*> FindFiles(PartitionId partition, const wire::StateId& state) const;
  bool IsListed(const wire::CheckpointHeader& header) const;
  bool IsNeeded(Version version) const;
  void HandlePoll(ReturnPath writer, uint64_t stream_id);
  void FinishWrite(ReturnPath writer, uint64_t stream_id, bool is_last, const Status& status);
  void Acknowledge(ReturnPath writer, uint64_t stream_id, bool is_failed, bool is_pending = false);
  // Ignores `error` if the file may have been removed or replaced during the read.
  void HandleReadError(const wire::CheckpointHeader& header, uint64_t offset, const Status& error);
  void ReportDamage(const Status& error);
  void RetryFailedRead(File& file);
  // Adds the file `key` and every file that its checkpoint may need, whether or not they are
  // offered.
  void AddNeededFiles(Key key, std::set<Key>& keys) const;
  void RemoveUnneededFiles();
  void DiscardStream(uint64_t stream_id);
  void RemoveFile(Key key);
  void RunRemoval(std::move_only_function<Status()> removal);

  runtime::Environment& environment_;
  runtime::Directory& directory_;
  std::function<void()> report_change_;
  ScrubMarkers markers_{environment_, directory_};
  bool is_scanned_ = false;
  bool has_disk_error_ = false;
  // The arguments of RemoveBefore.
  Version removal_version_;
  std::vector<Version> retained_versions_;
  std::optional<Version> resume_version_;
  std::map<Key, File> files_;
  std::map<uint64_t, Stream> streams_;  // By stream id.
  // The transfer ids and cursors of the reads in progress. Readers repeat a slow request.
  std::set<std::pair<uint64_t, uint64_t>> pending_reads_;

  // The rest of this pass. Later files wait for the next one, or a busy writer would never let the
  // scrub return to the old files.
  std::set<Key> unscrubbed_keys_;
  wire::CheckpointHeader scrubbed_header_;
  uint64_t scrub_offset_ = 0;                 // 0 between files.
  TimePoint next_scrub_time_ = kDistantPast;  // kDistantFuture during a read.
};

}  // namespace neurocut::state
