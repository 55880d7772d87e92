#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <ranges>
#include <set>
#include <vector>

#include "state/checkpoint_store.h"
#include "state/image_planner.h"
#include "state/replica.h"

namespace neurocut::state {

// Streams the state that the coordinator names to this server's store and to any remote replicas,
// in paced chunks, while newer states go on being committed. Each file but the first has only the
// changes since its parent, and the image of one range of cells.
//
// It replaces a file of that state that
// other memory has written, since no scrub of the present memory can show that file to be intact.
class CheckpointWriter {
 public:
  struct OwnFile {
    uint64_t stream_id = 0;
    TimePoint time;  // The replica had been read into the file, or loaded from it, by then.
    wire::StateId state;
  };

  // The arguments must outlive this object.
  CheckpointWriter(runtime::Environment& environment, Replica& replica,
                   const CheckpointStore& store)
      : environment_(environment), replica_(replica), store_(store) {}

  bool is_writing() const { return stream_.has_value() || request_.has_value(); }
  bool HasSlowDisk() const { return environment_.GetTime() < slow_disk_end_time_; }
  // The oldest state that it keeps readable.
  std::optional<Version> GetHeldVersion() const;
  // The retained checkpoints that the present replica has stored on a remote replica.
  const std::set<Version>& sent_versions() const { return sent_versions_; }
  // Those that it has written or was loaded from.
  auto own_versions() const { return std::views::keys(own_files_); }
  // Their files. The disk may hold another one instead.
  const std::map<Version, OwnFile>& own_files() const { return own_files_; }
  // The newest version that own_versions() has had, or 0.
  Version own_checkpoint_version() const { return own_checkpoint_version_; }

  void HandleDesiredState(const wire::DesiredState& desired_state);
  void HandleAck(NodeId checkpoint_replica, const wire::CheckpointAck& ack);
  // Continues the present stream without the checkpoint replicas that need that link.
  void HandleLinkFailure(NodeId peer);
  // Call it while the old values of committed steps hold back training. Continues the present
  // stream without the slow disks, if the coordinator has allowed that.
  void HandleFullHistory();
  TimePoint Advance();
  // Makes the next file one without a parent. Call before the replica closes.
  void Reset();

 private:
  struct Request {
    StateHandle state;
    std::vector<NodeId> checkpoint_replicas;  // Sorted.
    std::optional<NodeId> relay;              // The controller between this server and the others.
  };
  struct Stream {
    uint64_t id = 0;
    Request request;  // Loses the checkpoint replicas that fail.
    std::optional<wire::StateId> parent;
    std::optional<ImagePlanner> image_planner;  // Set if `parent` is.
    std::map<NodeId, uint32_t>
        awaited_checkpoint_replicas;             // With the count of unanswered polls in a row.
    std::map<NodeId, Duration> write_durations;  // Of the chunks that each has acknowledged.
    int64_t chunk_count = 0;
    uint64_t cursor = 0;
    uint64_t cell_count = 0;  // Of the chunks so far.
    bool has_sent_header = false;
    bool has_sent_last_chunk = false;
    TimePoint start_time;
    TimePoint send_time = kDistantPast;
    TimePoint next_poll_time;
  };
  // The last stream that ended. Its state is the partition's last cut.
  struct LastFile {
    wire::StateId state;
    uint64_t stream_id = 0;
    std::vector<NodeId> checkpoint_replicas;
    uint64_t increment_cell_count = 0;  // Of the cells outside its image. 0 if unknown.
    TimePoint end_time;
  };

  // The oldest of the recent snapshots that a replay has passed and that is still to be written, or
  // else the checkpoint target. Returns nullptr if there is neither.
  const wire::StateId* ChooseTarget(const wire::DesiredState& desired_state) const;
  void AddOwnFile(const wire::StateId& state, uint64_t stream_id);
  // Whether the last stream has reached all of `checkpoint_replicas`, and the local store still
  // holds its file.
  bool IsLastFileStoredOn(const std::vector<NodeId>& checkpoint_replicas) const;
  // Whether the present replica has written the requested copies, or was loaded from the local one.
  bool HasOwnCheckpoint(const Request& request) const;
  // Lets the next file be an increment, if the replica has just been loaded from the local disk.
  void AdoptLoadedFile();
  // Whether the present stream has waited far longer for `checkpoint_replica` than is usual.
  bool IsSlow(NodeId checkpoint_replica) const;
  void DropCheckpointReplica(NodeId checkpoint_replica);
  void SendWrite(std::span<const NodeId> checkpoint_replicas, wire::Envelope& message);
  void StartStream();
  TimePoint GetNextChunkTime() const;
  void SendChunk();
  void PollCheckpointReplicas();
  void EndStream();

  runtime::Environment& environment_;
  Replica& replica_;
  const CheckpointStore& store_;
  // Of the last desired state; see StoragePlan.
  Duration pacing_period_{};
  uint32_t writer_index_ = 0;
  bool may_omit_slow_disks_ = false;
  TimePoint slow_disk_end_time_ = kDistantPast;
  std::optional<Request> request_;
  std::optional<Stream> stream_;
  std::optional<LastFile> last_file_;
  std::optional<LastFile> loaded_file_;  // It becomes last_file_ when the first stream starts.
  std::set<Version> sent_versions_;
  std::map<Version, OwnFile> own_files_;
  Version own_checkpoint_version_;
};

}  // namespace neurocut::state
