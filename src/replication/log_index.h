#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <span>

#include "runtime/identifiers.h"
#include "storage/log_files.h"

namespace neurocut::replication {

// The records and segment headers of a LogReplica, and which of them are on its disk. It may have
// holes. It does no I/O.
class LogIndex {
 public:
  struct SegmentEntry {
    wire::Segment header;  // Without rows.
    bool is_queued = false;
    std::optional<storage::LogLocation> location;             // Present once it is durable.
    std::optional<storage::LogLocation> unreadable_location;  // Its read error may be transient.
    std::optional<NodeId> writer;
    uint64_t memory_bytes = 0;
  };

  // `initial_version` is that of the network with which the cluster started.
  explicit LogIndex(Version initial_version) : initial_version_(initial_version) {}

  // The newest record, or nullptr.
  const wire::Record* head() const;
  const wire::Record* FindRecord(Version version) const;
  const wire::Record* FindRecordAtOrAfter(Version version) const;
  // The record of `version`, or else one that supersedes it; see runtime/idle_records.h.
  const wire::Record* FindCoveringRecord(Version version) const;
  std::optional<uint64_t> FindHash(Version version) const;
  const SegmentEntry* FindSegment(runtime::SegmentKey key) const;
  SegmentEntry* FindMutableSegment(runtime::SegmentKey key);
  bool IsSegmentDurable(runtime::SegmentKey key) const;
  // Replay needs the log from here on.
  Version GetOldestNeededVersion() const;
  std::optional<Version> durable_version() const { return durable_version_; }
  // Absent if the disk has no record.
  std::optional<Version> newest_stored_version() const { return newest_stored_version_; }
  // Of the records and segment headers. It falls with each trim, unlike the process's resident
  // size.
  uint64_t memory_bytes() const { return memory_bytes_; }

  // Whether the hash chain excludes `record`, whose hash is `hash`.
  bool ContradictsRecord(const wire::Record& record, uint64_t hash) const;
  void InsertRecord(wire::Record record, uint64_t hash);
  // Removes the records that it supersedes. Has no effect if the record has been removed.
  void MarkRecordDurable(Version version);
  // Returns the entry of `segment`, which may have existed before.
  SegmentEntry& InsertSegment(const wire::Segment& segment);
  void InsertStoredSegment(wire::Segment header, storage::LogLocation location);
  // `oldest` is the first version that the log keeps.
  void AdvanceDurableVersion(Version oldest);
  void ResetDurableVersion() { durable_version_.reset(); }
  void RemoveBefore(Version oldest);

  // Adds the first few records and segments that are needed and missing. Requires a head.
  void ListMissing(std::span<const runtime::SegmentKey> open_segments,
                   wire::LogRequest& request) const;

  void CheckInvariants() const;

 private:
  struct RecordEntry {
    wire::Record record;
    uint64_t hash = 0;
    bool is_durable = false;
    uint64_t memory_bytes = 0;
  };

  // Replaces the share of `entry`, which holds `message`, in memory_bytes_.
  template <typename Entry>
  void CountMemory(Entry& entry, const google::protobuf::Message& message);

  const Version initial_version_;
  std::map<Version, RecordEntry> records_;  // Neighbours form a hash chain.
  std::map<runtime::SegmentKey, SegmentEntry> segments_;
  std::optional<Version> durable_version_;  // That of a durable record.
  std::optional<Version> newest_stored_version_;
  uint64_t memory_bytes_ = 0;  // The sum over all entries.
};

}  // namespace neurocut::replication
