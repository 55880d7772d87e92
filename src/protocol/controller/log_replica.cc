#include "protocol/controller/log_replica.h"

#include <algorithm>

#include "protocol/lineage.h"

namespace neurocut {
namespace {

constexpr uint64_t kMaxQueuedBytes = 256 << 20;
constexpr int kMaxRequestedRecords = 512;
constexpr int kMaxRequestedSegments = 32;

Status CheckArithmeticVersion(const wire::Record& record) {
  if (record.arithmetic_version() == kArithmeticVersion) return OkStatus();
  return MakeError(StatusCode::kUnimplemented,
                   "version {} uses arithmetic version {}; this build has {}", record.version(),
                   record.arithmetic_version(), kArithmeticVersion);
}

}  // namespace

LogReplica::LogReplica(Environment& environment, Directory& directory, Ledger initial_ledger)
    : environment_(environment),
      files_(directory),
      initial_version_(initial_ledger.version()),
      ledger_(std::move(initial_ledger)),
      stored_ledger_version_(initial_version_) {
  RunJobWithResult(
      environment_, JobQueue::kDiskWrite, [this] { return files_.Open(); },
      [this](StatusOr<LogContents> contents) {
        if (!contents.ok()) return environment_.Halt(contents.status());
        Load(*std::move(contents));
      });
}

void LogReplica::Load(LogContents contents) {
  for (const std::string& report : contents.damage_reports) {
    environment_.Log(Severity::kWarning, report + "; peers will supply whatever is missing");
  }
  if (contents.ledger) {
    InstallLedger(*contents.ledger);
    stored_ledger_version_ = ledger_.version();
  }
  for (wire::Record& record : contents.records) {
    if (Status status = CheckArithmeticVersion(record); !status.ok()) {
      return environment_.Halt(status);
    }
    const Version version(record.version());
    const uint64_t hash = HashRecord(record);
    records_[version] = {std::move(record), hash, true};
  }
  for (auto& [header, location] : contents.segments) {
    const SegmentKey key = GetSegmentKey(header);
    segments_[key] = {.header = std::move(header), .location = location};
  }
  is_open_ = true;
  AdvanceLedger();
}

const wire::Record* LogReplica::head() const {
  return records_.empty() ? nullptr : &records_.rbegin()->second.record;
}

const wire::Record* LogReplica::FindRecord(Version version) const {
  const auto found = records_.find(version);
  return found == records_.end() ? nullptr : &found->second.record;
}

std::optional<uint64_t> LogReplica::FindHash(Version version) const {
  const auto found = records_.find(version);
  return found == records_.end() ? std::nullopt : std::optional(found->second.hash);
}

Version LogReplica::GetOldestNeededVersion() const {
  return records_.empty() ? initial_version_ : Version(head()->previous_checkpoint().version());
}

Version LogReplica::GetOldestKeptVersion() const {
  return std::min(GetOldestNeededVersion(), stored_ledger_version_);
}

void LogReplica::AddRecord(const wire::Record& record) {
  const Version version(record.version());
  if (version < GetOldestKeptVersion()) return;
  const uint64_t hash = HashRecord(record);
  const auto same = records_.find(version);
  const auto previous = records_.find(Version(version.value() - 1));
  const wire::Record* next = FindRecord(version.GetNext());
  if ((same != records_.end() && same->second.hash != hash) ||
      (previous != records_.end() && previous->second.hash != record.previous_record_hash()) ||
      (next != nullptr && next->previous_record_hash() != hash)) {
    return environment_.Halt(MakeError(
        StatusCode::kDataLoss,
        "the history has forked at version {}: a record contradicts this controller's log",
        record.version()));
  }
  if (same != records_.end()) return;
  if (Status status = CheckArithmeticVersion(record); !status.ok())
    return environment_.Halt(status);
  records_[version] = {record, hash};
  QueueBlock(BlockType::kRecord, version, record.SerializeAsString(), {});
  AdvanceLedger();
}

void LogReplica::AddSegment(const wire::Segment& segment, std::optional<NodeId> proposer) {
  const Version version(segment.version());
  if (version < GetOldestKeptVersion()) return;
  const SegmentKey key = GetSegmentKey(segment);
  const auto [found, is_new] = segments_.try_emplace(key);
  SegmentEntry& entry = found->second;
  if (is_new) entry.header = CopyWithoutRows(segment);
  if (proposer) entry.proposer = proposer;
  if (entry.location) {
    if (proposer) ReportStored(key, *proposer);
  } else if (!entry.is_queued && queued_byte_count_ < kMaxQueuedBytes) {
    entry.is_queued = true;
    QueueBlock(BlockType::kSegment, version, segment.SerializeAsString(), key);
  }
  AdvanceLedger();
}

void LogReplica::AddLedgerPage(std::string_view bytes) {
  if (ledger_.version() >= GetOldestNeededVersion()) return;
  const auto page = LedgerPage::FromBytes(bytes);
  if (!page.ok()) return environment_.Log(Severity::kWarning, GetMessage(page.status()));
  received_pages_.emplace((*page)->hash(), *page);
}

LedgerPagesByHash LogReplica::ListKnownPages() const {
  LedgerPagesByHash pages = received_pages_;
  for (const auto& page : ledger_.pages()) pages.emplace(page->hash(), page);
  return pages;
}

void LogReplica::InstallLedger(const wire::LedgerSnapshot& snapshot) {
  if (Version(snapshot.version()) <= ledger_.version()) return;
  StatusOr<Ledger> ledger = Ledger::FromSnapshot(snapshot, ListKnownPages());
  if (!ledger.ok()) return environment_.Log(Severity::kWarning, GetMessage(ledger.status()));
  ledger_ = *std::move(ledger);
  received_pages_.clear();
  stored_page_count_ = 0;
  AdvanceLedger();
}

void LogReplica::AdvanceLedger() {
  while (const wire::Record* record = FindRecord(ledger_.version().GetNext())) {
    std::vector<const wire::Segment*> headers;
    for (const wire::SegmentReference& reference : record->segments()) {
      const auto found = segments_.find(GetSegmentKey(reference));
      if (found == segments_.end()) return;
      headers.push_back(&found->second.header);
    }
    ledger_.ApplyRecord(*record, headers);
  }
}

void LogReplica::QueueBlock(BlockType type, Version version, std::string payload, SegmentKey key) {
  queued_byte_count_ += payload.size();
  queued_blocks_.push_back({type, version, std::move(payload)});
  queued_keys_.push_back(key);
}

void LogReplica::Advance() {
  if (!is_writing_ && !queued_blocks_.empty()) WriteQueuedBlocks();
  StoreLedgerAndTrim();
  AdvanceDurableVersion();
}

void LogReplica::WriteQueuedBlocks() {
  is_writing_ = true;
  queued_byte_count_ = 0;
  auto blocks = std::make_shared<std::vector<LogBlock>>(std::exchange(queued_blocks_, {}));
  RunJobWithResult(
      environment_, JobQueue::kDiskWrite, [this, blocks] { return files_.Append(*blocks); },
      [this, blocks,
       keys = std::exchange(queued_keys_, {})](StatusOr<std::vector<LogLocation>> locations) {
        if (!locations.ok()) {
          return environment_.Halt(AddContext(locations.status(), "cannot write the training log"));
        }
        is_writing_ = false;
        for (size_t index = 0; index < blocks->size(); ++index) {
          const LogBlock& block = (*blocks)[index];
          if (block.type == BlockType::kSegment) {
            MarkSegmentDurable(keys[index], (*locations)[index]);
          } else if (const auto found = records_.find(block.version); found != records_.end()) {
            found->second.is_durable = true;
          }
        }
      });
}

void LogReplica::MarkSegmentDurable(SegmentKey key, LogLocation location) {
  const auto found = segments_.find(key);
  if (found == segments_.end()) return;
  found->second.is_queued = false;
  found->second.location = location;
  if (found->second.proposer) ReportStored(key, *found->second.proposer);
}

void LogReplica::ReportStored(SegmentKey key, NodeId proposer) {
  wire::Envelope message;
  SetSegmentKey(*message.mutable_segment_stored(), key);
  environment_.Send(proposer, message);
}

void LogReplica::AdvanceDurableVersion() {
  const Version oldest = GetOldestKeptVersion();
  // Replay starts after the oldest record, so that record's own segments are not needed.
  if (!durable_version_ || *durable_version_ < oldest) {
    const auto first = records_.find(oldest);
    if (first == records_.end() || !first->second.is_durable) return;
    durable_version_ = oldest;
  }
  const auto is_durable = [this](const wire::SegmentReference& reference) {
    const auto found = segments_.find(GetSegmentKey(reference));
    return found != segments_.end() && found->second.location.has_value();
  };
  for (auto next = records_.upper_bound(*durable_version_);
       next != records_.end() && next->first == durable_version_->GetNext() &&
       next->second.is_durable && std::ranges::all_of(next->second.record.segments(), is_durable);
       ++next) {
    durable_version_ = next->first;
  }
}

void LogReplica::StoreNextLedgerFile() {
  const auto start_write = [this](auto write, auto on_stored) {
    is_storing_ledger_ = true;
    RunJobWithResult(environment_, JobQueue::kDiskWrite, std::move(write),
                     [this, on_stored](const Status& status) {
                       if (!status.ok())
                         return environment_.Halt(AddContext(status, "cannot store the ledger"));
                       is_storing_ledger_ = false;
                       on_stored();
                     });
  };
  if (stored_page_count_ < ledger_.pages().size()) {
    const auto& page = ledger_.pages()[stored_page_count_++];
    return start_write([this, page] { return files_.StoreLedgerPage(page->bytes()); }, [] {});
  }
  const Version needed = GetOldestNeededVersion();
  if (stored_ledger_version_ < needed && needed <= ledger_.version()) {
    start_write([this, snapshot = ledger_.MakeSnapshot()] { return files_.StoreLedger(snapshot); },
                [this, version = ledger_.version()] { stored_ledger_version_ = version; });
  }
}

void LogReplica::StoreLedgerAndTrim() {
  if (!is_storing_ledger_) StoreNextLedgerFile();
  // The record that permits the trim must be on this disk first, or a restart would not know of it.
  const Version oldest = GetOldestKeptVersion();
  if (oldest <= trimmed_version_ || !durable_version_) return;
  const wire::Record* durable_record = FindRecord(*durable_version_);
  if (durable_record == nullptr ||
      Version(durable_record->previous_checkpoint().version()) < oldest) {
    return;
  }
  trimmed_version_ = oldest;
  records_.erase(records_.begin(), records_.lower_bound(oldest));
  std::erase_if(segments_, [oldest](const auto& entry) {
    return Version(entry.second.header.version()) < oldest;
  });
  RunJobWithResult(
      environment_, JobQueue::kDiskWrite, [this, oldest] { return files_.RemoveBefore(oldest); },
      [this](const Status& status) {
        if (!status.ok()) environment_.Halt(AddContext(status, "cannot trim the training log"));
      });
}

void LogReplica::ReadSegments(const std::vector<SegmentKey>& keys, SegmentHandler on_done) {
  using Read = std::pair<SegmentKey, StatusOr<wire::Segment>>;
  std::vector<std::pair<SegmentKey, LogLocation>> locations;
  for (const SegmentKey& key : keys) {
    const auto found = segments_.find(key);
    if (found != segments_.end() && found->second.location) {
      locations.emplace_back(key, *found->second.location);
    }
  }
  RunJobWithResult(
      environment_, JobQueue::kDiskRead,
      [this, locations = std::move(locations)] {
        std::vector<Read> reads;
        reads.reserve(locations.size());
        for (const auto& [key, location] : locations) {
          reads.emplace_back(key, files_.ReadSegment(location));
        }
        return reads;
      },
      [this, on_done = std::move(on_done)](std::vector<Read> reads) mutable {
        std::vector<wire::Segment> segments;
        for (auto& [key, segment] : reads) {
          if (segment.ok() && GetSegmentKey(*segment) == key) {
            segments.push_back(*std::move(segment));
          } else if (const auto found = segments_.find(key); found != segments_.end()) {
            environment_.Log(Severity::kWarning, fmt::format("cannot read a log segment: {}",
                                                             GetMessage(segment.status())));
            found->second.location.reset();
            durable_version_.reset();
          }
        }
        on_done(std::move(segments));
      });
}

wire::LogRequest LogReplica::ListMissing() const {
  wire::LogRequest request;
  if (records_.empty()) return request;
  // Peers may have trimmed what lies before `needed`, so a ledger that is older is replaced.
  const Version needed = GetOldestNeededVersion();
  if (ledger_.version() < needed) {
    request.set_min_ledger_version(needed.value());
    for (const auto& [hash, page] : ListKnownPages()) request.add_known_page_hashes(hash);
  }
  for (Version version = std::max(needed, durable_version_.value_or(needed));
       version <= records_.rbegin()->first && request.versions_size() < kMaxRequestedRecords &&
       request.segments_size() < kMaxRequestedSegments;
       version = version.GetNext()) {
    const wire::Record* record = FindRecord(version);
    if (record == nullptr) {
      request.add_versions(version.value());
      continue;
    }
    if (version == needed) continue;
    for (const wire::SegmentReference& reference : record->segments()) {
      const auto found = segments_.find(GetSegmentKey(reference));
      if (found == segments_.end() || !(found->second.location || found->second.is_queued)) {
        SetSegmentKey(*request.add_segments(), GetSegmentKey(reference));
      }
    }
  }
  return request;
}

}  // namespace neurocut
