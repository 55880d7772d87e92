#include "replication/log_replica.h"

#include <algorithm>
#include <map>

#include "replication/lineage.h"
#include "runtime/cluster_version.h"

namespace neurocut::replication {
namespace {

// Fails if this release cannot use `record`. The environment learns its cluster version.
Status AdoptVersions(runtime::Environment& environment, const wire::Record& record) {
  const uint32_t cluster_version = runtime::GetClusterVersion(record);
  if (const runtime::VersionRange range = runtime::GetSupportedClusterVersions();
      cluster_version > range.max) {
    return runtime::CheckClusterVersion(range, cluster_version,
                                        environment.topology().GetName(environment.self()));
  }
  environment.AdoptClusterVersion(cluster_version);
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
      index_(initial_applied_batch_table.version()),
      table_(environment, files_, index_, std::move(initial_applied_batch_table),
             [this](Status error) { faults_.HandleFailedWrite(std::move(error)); }),
      appender_(environment, files_, index_,
                [this](Status error) { faults_.HandleFailedWrite(std::move(error)); }),
      faults_(environment, files_, index_, table_.table()) {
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
  if (contents.has_read_error) faults_.HandleUnreadableBlocks();
  table_.LoadSnapshot(contents);
  for (wire::Record& record : contents.records) {
    if (Status status = AdoptVersions(environment_, record); !status.ok()) {
      return environment_.Halt(status);
    }
    const Version version(record.version());
    const uint64_t hash = HashRecord(record);
    index_.InsertRecord(std::move(record), hash);
    index_.MarkRecordDurable(version);
  }
  for (auto& [header, location] : contents.segments) {
    index_.InsertStoredSegment(std::move(header), location);
  }
  is_open_ = true;
  table_.ApplyRecords();
}

const wire::Segment* LogReplica::FindSegmentHeader(runtime::SegmentKey key) const {
  const LogIndex::SegmentEntry* entry = index_.FindSegment(key);
  return entry == nullptr ? nullptr : &entry->header;
}

Version LogReplica::GetOldestKeptVersion() const {
  return std::min(index_.GetOldestNeededVersion(), table_.stored_version());
}

void LogReplica::AddRecord(const wire::Record& record) {
  has_received_record_ = true;
  const Version version(record.version());
  if (version < GetOldestKeptVersion()) return;
  const uint64_t hash = HashRecord(record);
  if (index_.ContradictsRecord(record, hash)) {
    return environment_.Halt(MakeError(
        StatusCode::kDataLoss,
        "the history has forked at version {}: a record contradicts this controller's log",
        record.version()));
  }
  if (FindCoveringRecord(version) != nullptr) return;
  if (Status status = AdoptVersions(environment_, record); !status.ok())
    return environment_.Halt(status);
  index_.InsertRecord(record, hash);
  appender_.QueueRecord(record);
  table_.ApplyRecords();
}

void LogReplica::AddSegment(wire::Segment segment, std::optional<NodeId> writer) {
  if (Version(segment.last_version()) < GetOldestKeptVersion()) return;
  appender_.AddSegment(std::move(segment), writer);
  table_.ApplyRecords();
}

void LogReplica::Advance() {
  if (faults_.has_failed_write()) return faults_.FreeSpaceAndHaltIfDue();
  if (Status status = appender_.CheckProgress(); !status.ok()) {
    return environment_.Halt(std::move(status));
  }
  faults_.CheckUnreadableBlocksIfDue(appender_.is_writing());
  table_.DropObsoleteSnapshot();
  // After a failed write, LogFaultHandler must know whether the stored log is obsolete.
  if (!index_.newest_stored_version() || has_received_record_) {
    appender_.WriteQueuedBlocks(GetRetentionLimit());
    table_.StoreNextFile();
    TrimIfPermitted();
  }
  index_.AdvanceDurableVersion(GetOldestKeptVersion());
}

// The record that permits the trim must be on this disk first, or a restart would not know of it.
void LogReplica::TrimIfPermitted() {
  const Version oldest = GetOldestKeptVersion();
  const std::optional<Version> version = durable_version();
  if (oldest <= trimmed_version_ || !version) return;
  const wire::Record* durable_record = FindRecord(*version);
  if (durable_record == nullptr ||
      Version(durable_record->previous_checkpoint().version()) < oldest) {
    return;
  }
  trimmed_version_ = oldest;
  index_.RemoveBefore(oldest);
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
      [this, write = std::move(write), state = applied_batch_table().admin_state()]() mutable {
        if (state.has_retention_megabytes()) {
          RETURN_IF_ERROR(
              files_.SetRetentionLimit(state.retention_megabytes() * storage::kBytesPerMegabyte));
        }
        return write(files_);
      },
      std::move(on_done));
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
    const LogIndex::SegmentEntry* entry = index_.FindSegment(key);
    if (entry == nullptr) continue;
    if (const auto& location = entry->location ? entry->location : entry->unreadable_location) {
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
          LogIndex::SegmentEntry* entry = index_.FindMutableSegment(key);
          if (entry == nullptr) continue;
          if (entry->location && storage::IsBlockReadError(error)) {
            entry->unreadable_location = entry->location;
          }
          environment_.Log(runtime::Severity::kWarning,
                           fmt::format("cannot read a log segment: {}", GetMessage(error)));
          entry->location.reset();
          index_.ResetDurableVersion();
        }
        on_done();
      });
}

void LogReplica::ReadBlocks(const wire::LogRead& read,
                            std::move_only_function<void(wire::LogReadReply)> on_done) {
  std::optional<uint64_t> limit;  // The stored one follows it only at the next trim.
  if (const wire::AdminState& state = applied_batch_table().admin_state();
      state.has_retention_megabytes()) {
    limit = state.retention_megabytes() * storage::kBytesPerMegabyte;
  }
  const auto read_files = [this, read, limit, version = durable_version()](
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
  table_.ListMissing(request);
  if (head() != nullptr) index_.ListMissing(open_segments, request);
  return request;
}

void LogReplica::CheckInvariants() const {
  if (!is_open_) return;
  index_.CheckInvariants();
  table_.CheckInvariants();
  appender_.CheckInvariants();
  faults_.CheckInvariants();
  // A restart rebuilds the table from its stored snapshot and the records after it.
  NEUROCUT_CHECK(trimmed_version_ <= table_.stored_version());
}

}  // namespace neurocut::replication
