#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "replication/log_replica.h"
#include "replication/peer_tracker.h"

namespace neurocut::replication {

// LogRepairer fetches only what recovery needs. If an archive has set a retention limit, this
// copies the older steps that a peer has and this disk lacks, so that replacing the controllers'
// disks in turn loses none. Each process reads its own files and then each peer's, once, or
// until no I/O error hides a block.
class RetainedLogRepairer {
 public:
  // The reference arguments must outlive this object. A segment's last_version exceeds the
  // versions that refer to it by at most `max_segment_lifetime`.
  RetainedLogRepairer(runtime::Environment& environment, LogReplica& log, const PeerTracker& peers,
                      uint64_t max_segment_lifetime);

  // Whether a peer may have such steps.
  bool is_incomplete() const;
  void HandleReply(NodeId peer, const wire::ExportReply& reply);
  // `has_current_head` tells whether this process has read the head from the consensus register.
  TimePoint Advance(bool has_current_head);

 private:
  struct RecentSegment {
    uint64_t last_version = 0;
    std::string bytes;
  };
  struct IncompleteStep {
    std::string record_bytes;
    uint64_t first_idle_version = 0;
    std::set<runtime::SegmentKey> segment_keys;
  };
  // The reading of one controller's files.
  struct Source {
    NodeId node;
    wire::LogCursor cursor;
    std::map<runtime::SegmentKey, RecentSegment> segments;
    // The last_version and key of each copied segment that a reader of the copy still holds.
    std::set<std::pair<uint64_t, runtime::SegmentKey>> copied_segments;
    std::map<uint64_t, IncompleteStep> steps;  // By version.
    int error_count = 0;                       // Of the reads since the last successful one.
    bool has_skipped_blocks = false;           // After I/O errors, which may be transient.
  };
  struct Reread {
    Duration delay{};
    TimePoint time;
  };

  bool HasRetentionLimit() const;
  bool IsReadable(NodeId controller) const;
  void RequestBlocks();
  void HandleBlocks(const wire::LogReadReply& reply);
  // Returns the blocks of the missing steps that `reply` completes. Each record precedes its
  // segments, because a reader drops the segments that are much older than its last record. For the
  // same reason, a shared segment is repeated after a much newer record.
  std::vector<storage::LogBlock> TakeMissingBlocks(const wire::LogReadReply& reply);
  void RemoveMissingVersions(uint64_t first_version, uint64_t last_version);
  bool IsAnyMissing(uint64_t first_version, uint64_t last_version) const;
  void FinishSource(bool is_at_end);
  void ScheduleReread(NodeId peer);
  void HandleWriteError(const Status& error);

  runtime::Environment& environment_;
  LogReplica& log_;
  const PeerTracker& peers_;
  const uint64_t max_segment_lifetime_;
  bool has_started_ = false;
  std::vector<NodeId> unread_sources_;             // This controller is the first.
  std::map<uint64_t, uint64_t> missing_versions_;  // The first of each range, by its last.
  // Has those of unread_sources_ that were read to the end, but with skipped blocks.
  std::map<NodeId, Reread> rereads_;
  std::optional<Source> source_;
  uint64_t request_id_ = 0;  // Of the read that awaits a peer's reply, or 0.
  // It doubles with each timeout, since a reply has a megabyte or more and a link may be slow. A
  // reply sets it to twice the time since the first send of its request.
  Duration reply_timeout_ = environment_.tuning().GetReplyTimeout();
  // The reply_timeout_ when a silent peer was last abandoned. The next read starts from the
  // beginning, where fast, empty replies would otherwise undo the doubling.
  Duration min_reply_timeout_ = reply_timeout_;
  TimePoint first_send_time_;
  std::string last_read_error_;
  bool has_running_job_ = false;
  TimePoint next_request_time_ = kDistantPast;
};

}  // namespace neurocut::replication
