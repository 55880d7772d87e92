#include "replication/table_replica.h"

#include <algorithm>

#include "replication/applied_batch_table_migration.h"

namespace neurocut::replication {

TableReplica::TableReplica(runtime::Environment& environment, storage::LogFiles& files,
                           const LogIndex& index, AppliedBatchTable initial_table,
                           std::move_only_function<void(Status)> on_error)
    : environment_(environment),
      files_(files),
      index_(index),
      on_error_(std::move(on_error)),
      table_(std::move(initial_table)),
      stored_version_(table_.version()) {}

void TableReplica::LoadSnapshot(storage::LogContents& contents) {
  if (contents.applied_batch_table) {
    InstallStoredSnapshot(*std::exchange(contents.applied_batch_table, std::nullopt));
    stored_version_ = table_.version();
  } else if (contents.incomplete_applied_batch_table) {
    incomplete_snapshot_.emplace(
        *std::exchange(contents.incomplete_applied_batch_table, std::nullopt));
  }
}

void TableReplica::InstallStoredSnapshot(wire::AppliedBatchTableSnapshot snapshot) {
  if (NeedsMigration(snapshot)) {
    if (Status status = MigrateSnapshot(snapshot, &table_); !status.ok()) {
      return environment_.Halt(AddContext(status, "cannot migrate the applied batch table"));
    }
  }
  InstallSnapshot(snapshot);
}

void TableReplica::AddPage(std::string_view bytes) {
  if (incomplete_snapshot_ && incomplete_snapshot_->AddPage(bytes)) {
    if (!incomplete_snapshot_->missing_page_hashes().empty()) return;
    return InstallStoredSnapshot(
        std::exchange(incomplete_snapshot_, std::nullopt).value().TakeSnapshot());
  }
  if (table_.version() >= index_.GetOldestNeededVersion()) return;
  const auto page = AppliedBatchTablePage::FromBytes(bytes);
  if (!page.ok()) return environment_.Log(runtime::Severity::kWarning, GetMessage(page.status()));
  received_pages_.emplace((*page)->hash(), *page);
}

std::optional<std::string_view> TableReplica::FindPage(uint64_t hash) const {
  if (const AppliedBatchTablePage* page = table_.FindPage(hash)) return page->bytes();
  return incomplete_snapshot_ ? incomplete_snapshot_->FindPage(hash) : std::nullopt;
}

void TableReplica::SerializeTable(std::move_only_function<void(std::string)> on_done) {
  runtime::RunJobWithResult(
      environment_, runtime::JobQueue::kCompute,
      [make_snapshot = table_.CaptureSnapshot()]() mutable {
        return std::exchange(make_snapshot, nullptr)().SerializeAsString();
      },
      std::move(on_done));
}

AppliedBatchTablePagesByHash TableReplica::ListKnownPages() const {
  AppliedBatchTablePagesByHash pages = received_pages_;
  for (const auto& page : table_.pages()) pages.emplace(page->hash(), page);
  return pages;
}

void TableReplica::InstallSnapshot(const wire::AppliedBatchTableSnapshot& snapshot) {
  if (Version(snapshot.version()) <= table_.version()) return;
  StatusOr<AppliedBatchTable> table = AppliedBatchTable::FromSnapshot(snapshot, ListKnownPages());
  if (!table.ok()) return environment_.Log(runtime::Severity::kWarning, GetMessage(table.status()));
  table_ = *std::move(table);
  received_pages_.clear();
  stored_page_count_ = 0;
  ApplyRecords();
}

const wire::Record* TableReplica::FindApplicableRecord() const {
  const wire::Record* record = index_.FindCoveringRecord(table_.version().GetNext());
  const auto has_header = [this](const wire::SegmentReference& reference) {
    return index_.FindSegment(runtime::GetSegmentKey(reference)) != nullptr;
  };
  return record != nullptr && std::ranges::all_of(record->segments(), has_header) ? record
                                                                                  : nullptr;
}

void TableReplica::ApplyRecords() {
  while (const wire::Record* record = FindApplicableRecord()) {
    std::vector<const wire::Segment*> headers;
    for (const wire::SegmentReference& reference : record->segments()) {
      headers.push_back(&index_.FindSegment(runtime::GetSegmentKey(reference))->header);
    }
    table_.ApplyRecord(*record, headers);
  }
}

void TableReplica::DropObsoleteSnapshot() {
  if (incomplete_snapshot_ && Version(incomplete_snapshot_->version()) <= table_.version()) {
    incomplete_snapshot_.reset();
  }
}

void TableReplica::StoreNextFile() {
  if (is_storing_) return;
  const auto start_write = [this](auto write, std::optional<Version> snapshot_version) {
    runtime::RunJobWithResult(
        environment_, runtime::JobQueue::kDiskWrite, std::move(write),
        [this, snapshot_version](const Status& status) {
          if (!status.ok())
            return on_error_(AddContext(status, "cannot store the applied batch table"));
          is_storing_ = false;
          if (snapshot_version) stored_version_ = *snapshot_version;
        });
  };
  const auto& pages = table_.pages();
  const size_t dropped_count = table_.dropped_page_count();
  stored_page_count_ = std::max(stored_page_count_, dropped_count);
  if (stored_page_count_ - dropped_count < pages.size()) {
    is_storing_ = true;
    const auto& page = pages[stored_page_count_++ - dropped_count];
    return start_write([this, page] { return files_.StoreAppliedBatchTablePage(page->bytes()); },
                       std::nullopt);
  }
  const Version needed = index_.GetOldestNeededVersion();
  const Version version = table_.version();
  if (needed <= stored_version_ || version < needed) return;
  is_storing_ = true;
  std::vector<uint64_t> hashes(pages.size());
  std::ranges::transform(pages, hashes.begin(), &AppliedBatchTablePage::hash);
  SerializeTable([this, start_write, hashes, version](std::string snapshot) {
    start_write(
        [this, hashes, snapshot = std::move(snapshot)] {
          return files_.StoreAppliedBatchTable(snapshot, hashes);
        },
        version);
  });
}

void TableReplica::ListMissing(wire::LogRequest& request) const {
  if (incomplete_snapshot_) {
    const std::set<uint64_t>& hashes = incomplete_snapshot_->missing_page_hashes();
    request.mutable_page_hashes()->Assign(hashes.begin(), hashes.end());
  }
  // Peers may have trimmed what lies before `needed`, so a table that is older is replaced.
  const Version needed = index_.GetOldestNeededVersion();
  if (table_.version() >= needed) return;
  request.set_min_applied_batch_table_version(needed.value());
  for (const auto& [hash, page] : ListKnownPages()) request.add_known_page_hashes(hash);
}

void TableReplica::CheckInvariants() const {
  NEUROCUT_CHECK(stored_version_ <= table_.version());
  NEUROCUT_CHECK(stored_page_count_ <= table_.dropped_page_count() + table_.pages().size());
  NEUROCUT_CHECK(FindApplicableRecord() == nullptr);
}

}  // namespace neurocut::replication
