#include "replication/log_index.h"

#include <algorithm>

#include "runtime/idle_records.h"

namespace neurocut::replication {
namespace {

constexpr int kMaxRequestedRecords = 512;
constexpr int kMaxRequestedSegments = 32;
// Of a map's node and of the allocator.
constexpr uint64_t kEntryOverheadBytes = 64;

}  // namespace

template <typename Entry>
void LogIndex::CountMemory(Entry& entry, const google::protobuf::Message& message) {
  memory_bytes_ -= entry.memory_bytes;
  entry.memory_bytes = sizeof(entry) + kEntryOverheadBytes + message.SpaceUsedLong();
  memory_bytes_ += entry.memory_bytes;
}

const wire::Record* LogIndex::head() const {
  return records_.empty() ? nullptr : &records_.rbegin()->second.record;
}

const wire::Record* LogIndex::FindRecord(Version version) const {
  const auto found = records_.find(version);
  return found == records_.end() ? nullptr : &found->second.record;
}

const wire::Record* LogIndex::FindRecordAtOrAfter(Version version) const {
  const auto found = records_.lower_bound(version);
  return found == records_.end() ? nullptr : &found->second.record;
}

const wire::Record* LogIndex::FindCoveringRecord(Version version) const {
  const wire::Record* record = FindRecordAtOrAfter(version);
  return record != nullptr && Version(runtime::GetFirstCoveredVersion(*record)) <= version
             ? record
             : nullptr;
}

std::optional<uint64_t> LogIndex::FindHash(Version version) const {
  const auto found = records_.find(version);
  return found == records_.end() ? std::nullopt : std::optional(found->second.hash);
}

const LogIndex::SegmentEntry* LogIndex::FindSegment(runtime::SegmentKey key) const {
  const auto found = segments_.find(key);
  return found == segments_.end() ? nullptr : &found->second;
}

LogIndex::SegmentEntry* LogIndex::FindMutableSegment(runtime::SegmentKey key) {
  const auto found = segments_.find(key);
  return found == segments_.end() ? nullptr : &found->second;
}

bool LogIndex::IsSegmentDurable(runtime::SegmentKey key) const {
  const SegmentEntry* entry = FindSegment(key);
  return entry != nullptr && entry->location.has_value();
}

Version LogIndex::GetOldestNeededVersion() const {
  return records_.empty() ? initial_version_ : Version(head()->previous_checkpoint().version());
}

bool LogIndex::ContradictsRecord(const wire::Record& record, uint64_t hash) const {
  const Version version(record.version());
  const uint64_t previous_hash = record.previous_record_hash();
  const wire::Record* next = FindRecord(version.GetNext());
  return FindHash(version).value_or(hash) != hash ||
         FindHash(Version(version.value() - 1)).value_or(previous_hash) != previous_hash ||
         (next != nullptr && next->previous_record_hash() != hash);
}

void LogIndex::InsertRecord(wire::Record record, uint64_t hash) {
  const Version version(record.version());
  RecordEntry& entry = records_[version];
  entry = {.record = std::move(record), .hash = hash, .memory_bytes = entry.memory_bytes};
  CountMemory(entry, entry.record);
}

void LogIndex::MarkRecordDurable(Version version) {
  const auto found = records_.find(version);
  if (found == records_.end()) return;
  found->second.is_durable = true;
  newest_stored_version_ = std::max(newest_stored_version_, {version});
  const Version first_version(runtime::GetFirstCoveredVersion(found->second.record));
  for (auto entry = records_.lower_bound(first_version); entry != found;) {
    if (durable_version_ == entry->first) durable_version_ = version;
    memory_bytes_ -= records_.extract(entry++).mapped().memory_bytes;
  }
}

LogIndex::SegmentEntry& LogIndex::InsertSegment(const wire::Segment& segment) {
  const auto [found, is_new] = segments_.try_emplace(runtime::GetSegmentKey(segment));
  if (is_new) {
    found->second.header = storage::CopyWithoutRows(segment);
    CountMemory(found->second, found->second.header);
  }
  return found->second;
}

void LogIndex::InsertStoredSegment(wire::Segment header, storage::LogLocation location) {
  SegmentEntry& entry = segments_[runtime::GetSegmentKey(header)];
  entry = {.header = std::move(header), .location = location, .memory_bytes = entry.memory_bytes};
  CountMemory(entry, entry.header);
}

void LogIndex::AdvanceDurableVersion(Version oldest) {
  // Replay starts after the oldest record, so that record's own segments are not needed.
  if (!durable_version_ || *durable_version_ < oldest) {
    const wire::Record* first = FindCoveringRecord(oldest);
    if (first == nullptr || !records_.at(Version(first->version())).is_durable) return;
    durable_version_ = Version(first->version());
  }
  const auto is_durable = [this](const wire::SegmentReference& reference) {
    return IsSegmentDurable(runtime::GetSegmentKey(reference));
  };
  for (auto next = records_.upper_bound(*durable_version_);
       next != records_.end() &&
       Version(runtime::GetFirstCoveredVersion(next->second.record)) <=
           durable_version_->GetNext() &&
       next->second.is_durable && std::ranges::all_of(next->second.record.segments(), is_durable);
       ++next) {
    durable_version_ = next->first;
  }
}

void LogIndex::RemoveBefore(Version oldest) {
  while (!records_.empty() && records_.begin()->first < oldest) {
    memory_bytes_ -= records_.extract(records_.begin()).mapped().memory_bytes;
  }
  std::erase_if(segments_, [&](const auto& entry) {
    if (Version(entry.second.header.last_version()) >= oldest) return false;
    memory_bytes_ -= entry.second.memory_bytes;
    return true;
  });
}

void LogIndex::ListMissing(std::span<const runtime::SegmentKey> open_segments,
                           wire::LogRequest& request) const {
  const auto add_if_missing = [&](runtime::SegmentKey key) {
    const SegmentEntry* entry = FindSegment(key);
    if (entry == nullptr || !(entry->location || entry->is_queued)) {
      runtime::SetSegmentKey(*request.add_segments(), key);
    }
  };
  const Version needed = GetOldestNeededVersion();
  for (Version version = std::max(needed, durable_version_.value_or(needed));
       version <= records_.rbegin()->first && request.versions_size() < kMaxRequestedRecords &&
       request.segments_size() < kMaxRequestedSegments;
       version = version.GetNext()) {
    const wire::Record* record = FindCoveringRecord(version);
    if (record == nullptr) {
      request.add_versions(version.value());
      continue;
    }
    version = Version(record->version());
    if (version == needed) continue;
    for (const wire::SegmentReference& reference : record->segments()) {
      add_if_missing(runtime::GetSegmentKey(reference));
    }
  }
  // Committed segments come first, and may include the open ones of an older heartbeat.
  if (!request.segments().empty()) return;
  for (const runtime::SegmentKey& key : open_segments) {
    if (request.segments_size() < kMaxRequestedSegments) add_if_missing(key);
  }
}

// Only the head's link is checked, because this runs after every simulated event.
void LogIndex::CheckInvariants() const {
  if (records_.empty()) {
    NEUROCUT_CHECK(!durable_version_ && !newest_stored_version_);
    return;
  }
  const auto& [head_version, head_entry] = *records_.rbegin();
  NEUROCUT_CHECK(!ContradictsRecord(head_entry.record, head_entry.hash));
  NEUROCUT_CHECK(newest_stored_version_ <= head_version);
  NEUROCUT_CHECK(durable_version_ <= newest_stored_version_);
  if (!durable_version_) return;
  const auto durable = records_.find(*durable_version_);
  NEUROCUT_CHECK(durable != records_.end() && durable->second.is_durable);
}

}  // namespace neurocut::replication
