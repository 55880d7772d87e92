#include "replication/log_replica.h"

#include <algorithm>

#include "replication/applied_batch_table_migration.h"
#include "replication/lineage.h"

namespace neurocut::replication {
namespace {

constexpr uint64_t kMaxQueuedBytes = 256 << 20;
constexpr int kMaxRequestedRecords = 512;
constexpr int kMaxRequestedSegments = 32;
// No record is trimmed from memory while a write hangs, so the process halts beyond both limits. A
// pause of the process exceeds only the first, and a catch-up only the second.
constexpr std::chrono::seconds kWriteTimeout = 300s;
constexpr size_t kMaxQueuedBlockCount = 4096;
constexpr Duration kBlockCheckInterval = 5s;

Status CheckArithmeticVersion(const wire::Record& record) {
  if (model::IsKnownArithmeticVersion(record.arithmetic_version())) return OkStatus();
  return MakeError(StatusCode::kUnimplemented,
                   "version {} uses arithmetic version {}; this build has {}", record.version(),
                   record.arithmetic_version(), model::kArithmeticVersion);
}

}  // namespace

LogReplica::LogReplica(runtime::Environment& environment, runtime::Directory& directory,
                       AppliedBatchTable initial_applied_batch_table)
    : environment_(environment),
      files_(directory),
      initial_version_(initial_applied_batch_table.version()),
      applied_batch_table_(std::move(initial_applied_batch_table)),
      stored_applied_batch_table_version_(initial_version_) {
  runtime::RunJobWithResult(
      environment_, runtime::JobQueue::kDiskWrite, [this] { return files_.Open(); },
      [this](StatusOr<storage::LogContents> contents) {
        if (!contents.ok()) return environment_.Halt(contents.status());
        Load(*std::move(contents));
      });
}

void LogReplica::Load(storage::LogContents contents) {
  for (const std::string& report : contents.damage_reports) {
    environment_.Log(runtime::Severity::kWarning,
                     report + "; peers will supply whatever is missing");
  }
  if (contents.has_read_error)
    next_block_check_time_ = environment_.GetTime() + kBlockCheckInterval;
  if (contents.applied_batch_table) {
    InstallStoredSnapshot(*std::move(contents.applied_batch_table));
    stored_applied_batch_table_version_ = applied_batch_table_.version();
  } else if (contents.incomplete_applied_batch_table) {
    incomplete_snapshot_.emplace(*std::move(contents.incomplete_applied_batch_table));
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
    const runtime::SegmentKey key = runtime::GetSegmentKey(header);
    segments_[key] = {.header = std::move(header), .location = location};
  }
  if (!records_.empty()) newest_stored_record_version_ = records_.rbegin()->first;
  is_open_ = true;
  AdvanceAppliedBatchTable();
}

void LogReplica::InstallStoredSnapshot(wire::AppliedBatchTableSnapshot snapshot) {
  if (NeedsMigration(snapshot)) {
    if (Status status = MigrateSnapshot(snapshot, &applied_batch_table_); !status.ok()) {
      return environment_.Halt(AddContext(status, "cannot migrate the applied batch table"));
    }
  }
  InstallAppliedBatchTable(snapshot);
}

const wire::Record* LogReplica::head() const {
  return records_.empty() ? nullptr : &records_.rbegin()->second.record;
}

const wire::Record* LogReplica::FindRecord(Version version) const {
  const auto found = records_.find(version);
  return found == records_.end() ? nullptr : &found->second.record;
}

const wire::Record* LogReplica::FindRecordAtOrAfter(Version version) const {
  const auto found = records_.lower_bound(version);
  return found == records_.end() ? nullptr : &found->second.record;
}

std::optional<uint64_t> LogReplica::FindHash(Version version) const {
  const auto found = records_.find(version);
  return found == records_.end() ? std::nullopt : std::optional(found->second.hash);
}

const wire::Segment* LogReplica::FindSegmentHeader(runtime::SegmentKey key) const {
  const auto found = segments_.find(key);
  return found == segments_.end() ? nullptr : &found->second.header;
}

bool LogReplica::IsSegmentDurable(runtime::SegmentKey key) const {
  const auto found = segments_.find(key);
  return found != segments_.end() && found->second.location.has_value();
}

Version LogReplica::GetOldestNeededVersion() const {
  return records_.empty() ? initial_version_ : Version(head()->previous_checkpoint().version());
}

Version LogReplica::GetOldestKeptVersion() const {
  return std::min(GetOldestNeededVersion(), stored_applied_batch_table_version_);
}

void LogReplica::AddRecord(const wire::Record& record) {
  has_received_record_ = true;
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
  QueueBlock(storage::BlockType::kRecord, version, record.SerializeAsString(), {});
  AdvanceAppliedBatchTable();
}

void LogReplica::AddSegment(const wire::Segment& segment, std::optional<NodeId> writer) {
  const Version version(segment.last_version());
  if (version < GetOldestKeptVersion()) return;
  const runtime::SegmentKey key = runtime::GetSegmentKey(segment);
  const auto [found, is_new] = segments_.try_emplace(key);
  SegmentEntry& entry = found->second;
  if (is_new) entry.header = storage::CopyWithoutRows(segment);
  if (writer) entry.writer = writer;
  if (entry.location) {
    if (writer) ReportStored(key, *writer);
  } else if (!entry.is_queued && queued_byte_count_ < kMaxQueuedBytes) {
    entry.is_queued = true;
    QueueBlock(storage::BlockType::kSegment, version, segment.SerializeAsString(), key);
  }
  AdvanceAppliedBatchTable();
}

void LogReplica::AddAppliedBatchTablePage(std::string_view bytes) {
  if (incomplete_snapshot_ && incomplete_snapshot_->AddPage(bytes)) {
    if (!incomplete_snapshot_->missing_page_hashes().empty()) return;
    return InstallStoredSnapshot(
        std::exchange(incomplete_snapshot_, std::nullopt).value().TakeSnapshot());
  }
  if (applied_batch_table_.version() >= GetOldestNeededVersion()) return;
  const auto page = AppliedBatchTablePage::FromBytes(bytes);
  if (!page.ok()) return environment_.Log(runtime::Severity::kWarning, GetMessage(page.status()));
  received_pages_.emplace((*page)->hash(), *page);
}

std::optional<std::string_view> LogReplica::FindAppliedBatchTablePage(uint64_t hash) const {
  if (const AppliedBatchTablePage* page = applied_batch_table_.FindPage(hash)) return page->bytes();
  return incomplete_snapshot_ ? incomplete_snapshot_->FindPage(hash) : std::nullopt;
}

void LogReplica::SerializeAppliedBatchTable(std::move_only_function<void(std::string)> on_done) {
  runtime::RunJobWithResult(
      environment_, runtime::JobQueue::kCompute,
      [make_snapshot = applied_batch_table_.CaptureSnapshot()]() mutable {
        return std::exchange(make_snapshot, nullptr)().SerializeAsString();
      },
      std::move(on_done));
}

AppliedBatchTablePagesByHash LogReplica::ListKnownPages() const {
  AppliedBatchTablePagesByHash pages = received_pages_;
  for (const auto& page : applied_batch_table_.pages()) pages.emplace(page->hash(), page);
  return pages;
}

void LogReplica::InstallAppliedBatchTable(const wire::AppliedBatchTableSnapshot& snapshot) {
  if (Version(snapshot.version()) <= applied_batch_table_.version()) return;
  StatusOr<AppliedBatchTable> applied_batch_table =
      AppliedBatchTable::FromSnapshot(snapshot, ListKnownPages());
  if (!applied_batch_table.ok())
    return environment_.Log(runtime::Severity::kWarning, GetMessage(applied_batch_table.status()));
  applied_batch_table_ = *std::move(applied_batch_table);
  received_pages_.clear();
  stored_page_count_ = 0;
  AdvanceAppliedBatchTable();
}

void LogReplica::AdvanceAppliedBatchTable() {
  while (const wire::Record* record = FindRecord(applied_batch_table_.version().GetNext())) {
    std::vector<const wire::Segment*> headers;
    for (const wire::SegmentReference& reference : record->segments()) {
      const auto found = segments_.find(runtime::GetSegmentKey(reference));
      if (found == segments_.end()) return;
      headers.push_back(&found->second.header);
    }
    applied_batch_table_.ApplyRecord(*record, headers);
  }
}

void LogReplica::QueueBlock(storage::BlockType type, Version version, std::string payload,
                            runtime::SegmentKey key) {
  queued_byte_count_ += payload.size();
  queued_blocks_.push_back({type, version, std::move(payload)});
  queued_keys_.push_back(key);
}

void LogReplica::Advance() {
  if (has_failed_write_) return FreeSpaceAndHaltIfDue();
  if (is_writing_ && queued_blocks_.size() > kMaxQueuedBlockCount &&
      environment_.GetTime() - write_start_time_ > kWriteTimeout) {
    return environment_.Halt(
        MakeError(StatusCode::kUnavailable,
                  "cannot write the training log: the disk has not answered for {} s",
                  kWriteTimeout.count()));
  }
  CheckUnreadableBlocksIfDue();
  if (incomplete_snapshot_ &&
      Version(incomplete_snapshot_->version()) <= applied_batch_table_.version()) {
    incomplete_snapshot_.reset();
  }
  // HaltAfterFailedWrite must know whether the stored log is obsolete.
  if (newest_stored_record_version_ && !has_received_record_) return AdvanceDurableVersion();
  if (!is_writing_ && !queued_blocks_.empty()) WriteQueuedBlocks();
  StoreAppliedBatchTableAndTrim();
  AdvanceDurableVersion();
}

// If no peer completes the log, a block that was unreadable at the start may be its only copy.
void LogReplica::CheckUnreadableBlocksIfDue() {
  if (environment_.GetTime() < next_block_check_time_) return;
  next_block_check_time_ = environment_.GetTime() + kBlockCheckInterval;
  const std::optional<Version> version =
      std::min(durable_version_, std::optional(applied_batch_table_.version()));
  // A write that stalls is no sign of a missing block.
  if (std::exchange(last_complete_version_, version) != version || is_writing_ ||
      (!records_.empty() && version >= records_.rbegin()->first)) {
    return;
  }
  next_block_check_time_ = kDistantFuture;
  runtime::RunJobWithResult(
      environment_, runtime::JobQueue::kDiskWrite,
      [this, version] { return files_.CheckUnreadableBlocks(version); },
      [this](const Status& status) {
        next_block_check_time_ = environment_.GetTime() + kBlockCheckInterval;
        if (!status.ok()) environment_.Halt(status);
      });
}

void LogReplica::WriteQueuedBlocks() {
  is_writing_ = true;
  write_start_time_ = environment_.GetTime();
  queued_byte_count_ = 0;
  auto blocks = std::make_shared<std::vector<storage::LogBlock>>(std::exchange(queued_blocks_, {}));
  runtime::RunJobWithResult(
      environment_, runtime::JobQueue::kDiskWrite,
      [this, blocks, limit = GetRetentionLimit()] { return files_.Append(*blocks, limit); },
      [this, blocks, keys = std::exchange(queued_keys_, {})](
          StatusOr<std::vector<storage::LogLocation>> locations) {
        if (!locations.ok()) {
          return HaltAfterFailedWrite(
              AddContext(locations.status(), "cannot write the training log"));
        }
        is_writing_ = false;
        for (size_t index = 0; index < blocks->size(); ++index) {
          const storage::LogBlock& block = (*blocks)[index];
          if (block.type == storage::BlockType::kSegment) {
            MarkSegmentDurable(keys[index], (*locations)[index]);
          } else if (const auto found = records_.find(block.version); found != records_.end()) {
            found->second.is_durable = true;
            newest_stored_record_version_ =
                std::max(newest_stored_record_version_, {block.version});
          }
        }
      });
}

void LogReplica::MarkSegmentDurable(runtime::SegmentKey key, storage::LogLocation location) {
  const auto found = segments_.find(key);
  if (found == segments_.end()) return;
  found->second.is_queued = false;
  found->second.location = location;
  if (found->second.writer) ReportStored(key, *found->second.writer);
}

void LogReplica::ReportStored(runtime::SegmentKey key, NodeId writer) {
  wire::Envelope message;
  runtime::SetSegmentKey(*message.mutable_segment_stored(), key);
  environment_.Send(writer, message);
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
    return IsSegmentDurable(runtime::GetSegmentKey(reference));
  };
  for (auto next = records_.upper_bound(*durable_version_);
       next != records_.end() && next->first == durable_version_->GetNext() &&
       next->second.is_durable && std::ranges::all_of(next->second.record.segments(), is_durable);
       ++next) {
    durable_version_ = next->first;
  }
}

void LogReplica::StoreNextAppliedBatchTableFile() {
  const auto start_write = [this](auto write, std::optional<Version> snapshot_version) {
    runtime::RunJobWithResult(
        environment_, runtime::JobQueue::kDiskWrite, std::move(write),
        [this, snapshot_version](const Status& status) {
          if (!status.ok())
            return HaltAfterFailedWrite(AddContext(status, "cannot store the applied batch table"));
          is_storing_applied_batch_table_ = false;
          if (snapshot_version) stored_applied_batch_table_version_ = *snapshot_version;
        });
  };
  const auto& pages = applied_batch_table_.pages();
  const size_t dropped_count = applied_batch_table_.dropped_page_count();
  stored_page_count_ = std::max(stored_page_count_, dropped_count);
  if (stored_page_count_ - dropped_count < pages.size()) {
    is_storing_applied_batch_table_ = true;
    const auto& page = pages[stored_page_count_++ - dropped_count];
    return start_write([this, page] { return files_.StoreAppliedBatchTablePage(page->bytes()); },
                       std::nullopt);
  }
  const Version needed = GetOldestNeededVersion();
  const Version version = applied_batch_table_.version();
  if (needed <= stored_applied_batch_table_version_ || version < needed) return;
  is_storing_applied_batch_table_ = true;
  std::vector<uint64_t> hashes(pages.size());
  std::ranges::transform(pages, hashes.begin(), &AppliedBatchTablePage::hash);
  SerializeAppliedBatchTable([this, start_write, hashes, version](std::string snapshot) {
    start_write(
        [this, hashes, snapshot = std::move(snapshot)] {
          return files_.StoreAppliedBatchTable(snapshot, hashes);
        },
        version);
  });
}

void LogReplica::StoreAppliedBatchTableAndTrim() {
  if (!is_storing_applied_batch_table_) StoreNextAppliedBatchTableFile();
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
    return Version(entry.second.header.last_version()) < oldest;
  });
  WriteRetainedFiles([oldest](storage::LogFiles& files) { return files.RemoveBefore(oldest); },
                     [this](const Status& status) {
                       if (!status.ok())
                         environment_.Halt(AddContext(status, "cannot trim the training log"));
                     });
}

void LogReplica::WriteRetainedFiles(std::move_only_function<Status(storage::LogFiles&)> write,
                                    std::move_only_function<void(Status)> on_done) {
  runtime::RunJobWithResult(
      environment_, runtime::JobQueue::kDiskWrite,
      [this, write = std::move(write), state = applied_batch_table_.admin_state()]() mutable {
        if (state.has_retention_megabytes()) {
          RETURN_IF_ERROR(
              files_.SetRetentionLimit(state.retention_megabytes() * storage::kBytesPerMegabyte));
        }
        return write(files_);
      },
      std::move(on_done));
}

// Trimming needs writes, so a disk that its own log has filled would stay full. Once a majority has
// committed past the fallback checkpoint without this disk, no recovery needs its log files.
void LogReplica::HaltAfterFailedWrite(Status error) {
  if (has_failed_write_) return;
  const Version needed = GetOldestNeededVersion();
  PendingHalt halt{.error = std::move(error),
                   .deadline = environment_.GetTime() + environment_.tuning().request_timeout};
  // A record shows only that a majority has stored its predecessor, and a rollback's record is its
  // own fallback checkpoint.
  if (newest_stored_record_version_ && *newest_stored_record_version_ < needed &&
      records_.upper_bound(needed) != records_.end()) {
    halt.trim_version = needed;
  }
  // The limit may have been lowered while this controller was down.
  if (files_.GetRetentionLimit() > 0 && !records_.empty()) {
    halt.head_version = records_.rbegin()->first;
  }
  if (!halt.trim_version && !halt.head_version) return environment_.Halt(std::move(halt.error));
  has_failed_write_ = true;
  durable_version_.reset();
  pending_halt_ = std::move(halt);
  FreeSpaceAndHaltIfDue();
}

// The applied batch table has the retention limit, and catches up without a disk.
void LogReplica::FreeSpaceAndHaltIfDue() {
  if (!pending_halt_) return;
  std::optional<uint64_t> limit;
  if (pending_halt_->head_version) {
    if (applied_batch_table_.version() >= *pending_halt_->head_version) {
      limit = GetRetentionLimit();
    } else if (environment_.GetTime() < pending_halt_->deadline) {
      return;
    }
  }
  PendingHalt halt = *std::exchange(pending_halt_, std::nullopt);
  runtime::RunJobWithResult(
      environment_, runtime::JobQueue::kDiskWrite,
      [this, limit, version = halt.trim_version] {
        if (limit) files_.SetRetentionLimit(*limit).IgnoreError();
        return version ? files_.RemoveBefore(*version) : OkStatus();
      },
      [this, error = std::move(halt.error)](const Status& /*status*/) {
        environment_.Halt(error);
      });
}

uint64_t LogReplica::GetRetentionLimit() const {
  const wire::AdminState& state = applied_batch_table_.admin_state();
  return state.has_retention_megabytes() ? state.retention_megabytes() * storage::kBytesPerMegabyte
                                         : files_.GetRetentionLimit();
}

void LogReplica::ReadSegments(const std::vector<runtime::SegmentKey>& keys,
                              SegmentHandler on_done) {
  auto segments = std::make_shared<std::vector<wire::Segment>>();
  RunReadJob(
      keys,
      [keys, segments](SegmentLoader load_segment) {
        for (const runtime::SegmentKey& key : keys) {
          if (auto segment = load_segment(key)) segments->push_back(*std::move(segment));
        }
      },
      [segments, on_done = std::move(on_done)]() mutable { on_done(std::move(*segments)); });
}

void LogReplica::RunReadJob(const std::vector<runtime::SegmentKey>& keys,
                            std::move_only_function<void(SegmentLoader)> job,
                            runtime::Callback on_done) {
  using Errors = std::map<runtime::SegmentKey, Status>;
  std::map<runtime::SegmentKey, storage::LogLocation> locations;
  for (const runtime::SegmentKey& key : keys) {
    const auto found = segments_.find(key);
    if (found == segments_.end()) continue;
    const SegmentEntry& entry = found->second;
    if (const auto& location = entry.location ? entry.location : entry.unreadable_location) {
      locations.emplace(key, *location);
    }
  }
  if (locations.empty()) return on_done();
  runtime::RunJobWithResult(
      environment_, runtime::JobQueue::kDiskRead,
      [this, locations = std::move(locations), job = std::move(job)]() mutable {
        Errors errors;
        job([&](runtime::SegmentKey key) -> std::optional<wire::Segment> {
          if (!locations.contains(key)) return std::nullopt;
          StatusOr<wire::Segment> segment = files_.ReadSegment(locations.at(key));
          if (segment.ok() && runtime::GetSegmentKey(*segment) == key) return *std::move(segment);
          errors[key] = segment.status();
          return std::nullopt;
        });
        return errors;
      },
      [this, on_done = std::move(on_done)](const Errors& errors) mutable {
        for (const auto& [key, error] : errors) {
          const auto found = segments_.find(key);
          if (found == segments_.end()) continue;
          if (found->second.location && storage::IsBlockReadError(error)) {
            found->second.unreadable_location = found->second.location;
          }
          environment_.Log(runtime::Severity::kWarning,
                           fmt::format("cannot read a log segment: {}", GetMessage(error)));
          found->second.location.reset();
          durable_version_.reset();
        }
        on_done();
      });
}

void LogReplica::ReadBlocks(const wire::LogRead& read,
                            std::move_only_function<void(wire::LogReadReply)> on_done) {
  std::optional<uint64_t> limit;  // The stored one follows it only at the next trim.
  if (const wire::AdminState& state = applied_batch_table_.admin_state();
      state.has_retention_megabytes()) {
    limit = state.retention_megabytes() * storage::kBytesPerMegabyte;
  }
  const auto read_files = [this, read, limit, version = durable_version_](
                              const StatusOr<storage::LogFileSummaries>& files) {
    StatusOr<wire::LogReadReply> blocks =
        files.ok() ? files_.ReadBlocks(*files, read) : files.status();
    wire::LogReadReply reply = blocks.ok() ? std::move(*blocks) : wire::LogReadReply();
    reply.mutable_error()->assign(GetMessage(blocks.status()));
    if (limit) reply.set_retention_bytes(*limit);
    if (version && !reply.has_durable_version()) reply.set_durable_version(version->value());
    return reply;
  };
  runtime::RunJobWithResult(
      environment_, runtime::JobQueue::kDiskWrite,
      [this, read] { return files_.PrepareRead(read); },
      [this, read_files,
       on_done = std::move(on_done)](StatusOr<storage::LogFileSummaries> files) mutable {
        // Steps wait for both disk queues, but not for this one.
        runtime::RunJobWithResult(environment_, runtime::JobQueue::kCompute,
                                  std::bind_front(read_files, std::move(files)),
                                  std::move(on_done));
      });
}

wire::LogRequest LogReplica::ListMissing(std::span<const runtime::SegmentKey> open_segments) const {
  wire::LogRequest request;
  const auto add_if_missing = [&](runtime::SegmentKey key) {
    const auto found = segments_.find(key);
    if (found == segments_.end() || !(found->second.location || found->second.is_queued)) {
      runtime::SetSegmentKey(*request.add_segments(), key);
    }
  };
  if (incomplete_snapshot_) {
    const std::set<uint64_t>& hashes = incomplete_snapshot_->missing_page_hashes();
    request.mutable_page_hashes()->Assign(hashes.begin(), hashes.end());
  }
  if (records_.empty()) return request;
  // Peers may have trimmed what lies before `needed`, so an applied batch table that is older is
  // replaced.
  const Version needed = GetOldestNeededVersion();
  if (applied_batch_table_.version() < needed) {
    request.set_min_applied_batch_table_version(needed.value());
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
      add_if_missing(runtime::GetSegmentKey(reference));
    }
  }
  // Committed segments come first, and may include the open ones of an older heartbeat.
  if (!request.segments().empty()) return request;
  for (const runtime::SegmentKey& key : open_segments) {
    if (request.segments_size() < kMaxRequestedSegments) add_if_missing(key);
  }
  return request;
}

}  // namespace neurocut::replication
