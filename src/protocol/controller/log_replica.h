#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <string_view>
#include <vector>

#include "protocol/controller/ledger.h"
#include "protocol/identifiers.h"
#include "runtime/environment.h"
#include "storage/log_files.h"

namespace neurocut {

// One controller's copy of the training log, and the ledger that follows from it.
//
// Every record has been committed, so records may arrive from anyone, in any order, and none is
// ever withdrawn. The copy may have holes; LogRepairer fills them. A failed write halts the node.
class LogReplica {
 public:
  using SegmentHandler = std::move_only_function<void(std::vector<wire::Segment>)>;

  // The reference arguments must outlive this object.
  LogReplica(Environment& environment, Directory& directory, Ledger initial_ledger);

  // The other methods may be called only once the files have been read.
  bool is_open() const { return is_open_; }
  // The newest known record, or nullptr.
  const wire::Record* head() const;
  const wire::Record* FindRecord(Version version) const;
  std::optional<uint64_t> FindHash(Version version) const;
  const Ledger& ledger() const { return ledger_; }
  // The disk alone suffices to recover the ledger and to replay up to this version.
  std::optional<Version> durable_version() const { return durable_version_; }

  // Halts the node if `record` contradicts a known one.
  void AddRecord(const wire::Record& record);
  // Tells `proposer`, if any, once the segment is durable. May drop it while the disk lags.
  void AddSegment(const wire::Segment& segment, std::optional<NodeId> proposer);
  // Keeps the page for a later InstallLedger.
  void AddLedgerPage(std::string_view bytes);
  void InstallLedger(const wire::LedgerSnapshot& snapshot);

  // Passes on, in order, those of `keys` that are on the disk and intact. A damaged one becomes a
  // hole.
  void ReadSegments(const std::vector<SegmentKey>& keys, SegmentHandler on_done);
  // The first few things that are needed and missing.
  wire::LogRequest ListMissing() const;

  void Advance();

 private:
  struct RecordEntry {
    wire::Record record;
    uint64_t hash = 0;
    bool is_durable = false;
  };
  struct SegmentEntry {
    wire::Segment header;  // Without rows.
    bool is_queued = false;
    std::optional<LogLocation> location;  // Present once it is durable.
    std::optional<NodeId> proposer;
  };

  void Load(LogContents contents);
  // Replay needs the log from here on.
  Version GetOldestNeededVersion() const;
  // The copy is kept from here on, which also covers the stored ledger.
  Version GetOldestKeptVersion() const;
  void QueueBlock(BlockType type, Version version, std::string payload, SegmentKey key);
  void WriteQueuedBlocks();
  void MarkSegmentDurable(SegmentKey key, LogLocation location);
  void ReportStored(SegmentKey key, NodeId proposer);
  void AdvanceLedger();
  void AdvanceDurableVersion();
  LedgerPagesByHash ListKnownPages() const;
  // Writes one file, so that log blocks do not wait long: a page, or else a due snapshot.
  void StoreNextLedgerFile();
  void StoreLedgerAndTrim();

  Environment& environment_;
  LogFiles files_;  // Used by disk jobs only.
  const Version initial_version_;
  bool is_open_ = false;
  std::map<Version, RecordEntry> records_;
  std::map<SegmentKey, SegmentEntry> segments_;
  Ledger ledger_;
  Version stored_ledger_version_;
  size_t stored_page_count_ = 0;  // The first pages of ledger_; the last may be in progress.
  LedgerPagesByHash received_pages_;
  bool is_storing_ledger_ = false;
  Version trimmed_version_;
  std::optional<Version> durable_version_;

  std::vector<LogBlock> queued_blocks_;
  std::vector<SegmentKey> queued_keys_;  // One for each block; used for segments only.
  uint64_t queued_byte_count_ = 0;
  bool is_writing_ = false;
};

}  // namespace neurocut
