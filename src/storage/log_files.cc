#include "storage/log_files.h"

#include <absl/strings/numbers.h>

#include <algorithm>

#include "base/bytes.h"

namespace neurocut::storage {
namespace {

constexpr std::string_view kPagePrefix = "ledger-page-";
constexpr const char* kAppliedBatchTableName = "ledger";
constexpr const char* kTemporaryAppliedBatchTableName = "ledger.tmp";
constexpr std::string_view kCopyPrefix = "copy-";
constexpr const char* kPartialBlockName = "copy-block.tmp";  // Open removes it, by its prefix.
constexpr size_t kBlockPartBytes = 4 << 20;
constexpr uint64_t kMaxFileSize = 64 << 20;
// Superseded records are removed with their whole file, so a file ends after this many idle ones.
constexpr size_t kMaxIdleRecordCount = 16;

bool IsFileFull(const BlockWriter& writer, uint64_t retention_limit) {
  return writer.size() >= kMaxFileSize ||
         (retention_limit > 0 && writer.size() >= retention_limit / kFilesPerRetentionLimit);
}

std::string GetLogName(uint64_t file_number) {
  return fmt::format("{}{:012}", kLogPrefix, file_number);
}

std::optional<uint64_t> ParseLogNumber(const std::string& name) {
  uint64_t file_number = 0;
  if (!name.starts_with(kLogPrefix) ||
      !absl::SimpleAtoi(name.substr(kLogPrefix.size()), &file_number)) {
    return std::nullopt;
  }
  return file_number;
}

std::string GetPageName(uint64_t hash) { return fmt::format("{}{:016x}", kPagePrefix, hash); }

// Returns `status` unless it reports damage, which the controller repairs from its peers.
Status TolerateDamage(const Status& status, LogContents& contents) {
  if (!absl::IsDataLoss(status)) return status;
  contents.damage_reports.emplace_back(GetMessage(status));
  return OkStatus();
}

}  // namespace

StatusOr<LogContents> LogFiles::Open() {
  LogContents contents;
  ASSIGN_OR_RETURN(const std::vector<std::string> names, directory_.ListFiles());
  for (const std::string& name : names) {
    if (name == kAppliedBatchTableName) {
      RETURN_IF_ERROR(TolerateDamage(ReadAppliedBatchTable(names, contents), contents));
    } else if (const std::optional<uint64_t> file_number = ParseLogNumber(name)) {
      RETURN_IF_ERROR(ScanFile(*file_number, contents));
      file_number_ = std::max(file_number_, *file_number);
    } else if (name.starts_with(kCopyPrefix)) {
      RETURN_IF_ERROR(directory_.RemoveFile(name));
    }
  }
  RETURN_IF_ERROR(TolerateDamage(retained_.Open(names), contents));
  if (!retained_.files().empty())
    file_number_ = std::max(file_number_, retained_.files().rbegin()->first);
  RETURN_IF_ERROR(directory_.Sync());
  contents.has_read_error = !unreadable_ranges_.empty();
  return contents;
}

StatusOr<Block> LogFiles::ReadBlockAndRecordError(const std::string& name) {
  StatusOr<Block> block = ReadBlock(directory_, name, kFirstBlockOffset);
  if (IsBlockReadError(block.status())) unreadable_ranges_.insert({name, {kFirstBlockOffset}});
  return block;
}

bool LogFiles::HasBecomeReadable(const std::string& name, UnreadableRange range) const {
  const Status status = ReadBlock(directory_, name, range.offset).status();
  if (status.ok() || IsBlockReadError(status)) return status.ok();
  // The first block is damaged, but later ones may be intact.
  const StatusOr<uint64_t> offset = FindNextBlock(directory_, name, range.offset, range.end_offset);
  return offset.ok() && *offset < range.end_offset;
}

Status LogFiles::CheckUnreadableBlocks(std::optional<Version> complete_version) {
  for (auto entry = unreadable_ranges_.begin(); entry != unreadable_ranges_.end();) {
    const auto [name, range] = *entry++;
    if (!HasBecomeReadable(name, range)) continue;
    if (const std::optional<uint64_t> number = ParseLogNumber(name); number && complete_version) {
      unreadable_ranges_.erase(name);
      LogContents contents;
      RETURN_IF_ERROR(ScanFile(*number, contents));
      entry = unreadable_ranges_.upper_bound(name);
      if (Version(files_[*number].newest_version) <= *complete_version) continue;
    }
    return MakeError(StatusCode::kUnavailable,
                     "{} was unreadable at offset {} when this process started, and is readable "
                     "now; restart the controller to load it",
                     name, range.offset);
  }
  return OkStatus();
}

Status LogFiles::ReadAppliedBatchTable(std::span<const std::string> file_names,
                                       LogContents& contents) {
  RETURN_IF_ERROR(TolerateDamage(
      CheckFileHeader(directory_, kAppliedBatchTableName, kAppliedBatchTableFormatVersion),
      contents));
  ASSIGN_OR_RETURN(const Block block, ReadBlockAndRecordError(kAppliedBatchTableName));
  wire::AppliedBatchTableSnapshot applied_batch_table;
  if (block.type != BlockType::kAppliedBatchTable ||
      !applied_batch_table.ParseFromString(block.payload)) {
    return absl::DataLossError("the file \"ledger\" does not hold an applied batch table");
  }
  for (const uint64_t hash : applied_batch_table.page_hashes()) {
    StatusOr<std::string> page = ReadAppliedBatchTablePage(file_names, hash);
    RETURN_IF_ERROR(TolerateDamage(page.status(), contents));
    if (page.ok()) applied_batch_table.add_pages(*std::move(page));
  }
  const bool is_complete =
      applied_batch_table.pages_size() >= applied_batch_table.page_hashes_size();
  (is_complete ? contents.applied_batch_table : contents.incomplete_applied_batch_table) =
      std::move(applied_batch_table);
  return OkStatus();
}

StatusOr<std::string> LogFiles::ReadAppliedBatchTablePage(std::span<const std::string> file_names,
                                                          uint64_t hash) {
  const std::string name = GetPageName(hash);
  if (std::ranges::find(file_names, name) == file_names.end()) {
    return MakeError(StatusCode::kDataLoss, "{} is missing", name);
  }
  ASSIGN_OR_RETURN(Block page, ReadBlockAndRecordError(name));
  if (HashBytes(page.payload) != hash) {
    return MakeError(StatusCode::kDataLoss, "the content of {} has another hash", name);
  }
  intact_page_names_.insert(name);
  return std::move(page.payload);
}

Status LogFiles::ScanFile(uint64_t file_number, LogContents& contents) {
  const std::string name = GetLogName(file_number);
  // A killed process may have left blocks that only the page cache holds.
  RETURN_IF_ERROR(directory_.SyncFile(name));
  RETURN_IF_ERROR(TolerateDamage(CheckFileHeader(directory_, name, kLogFormatVersion), contents));
  ASSIGN_OR_RETURN(const uint64_t file_size, directory_.GetFileSize(name));
  LogFileSummary& file = files_[file_number] = {name, file_size};
  for (uint64_t offset = kFirstBlockOffset; offset < file_size;) {
    const StatusOr<Block> block = ReadBlock(directory_, name, offset);
    if (!block.ok()) {
      RETURN_IF_ERROR(TolerateDamage(block.status(), contents));
      bool has_read_error = IsBlockReadError(block.status());
      ASSIGN_OR_RETURN(const uint64_t next_offset,
                       FindNextBlock(directory_, name, offset, file_size, &has_read_error));
      if (has_read_error) unreadable_ranges_.insert({name, {offset, next_offset}});
      offset = next_offset;
      continue;
    }
    wire::Record record;
    wire::Segment segment;
    if (block->type == BlockType::kRecord && record.ParseFromString(block->payload)) {
      file.AddBlock(block->type, record.version(), record.first_idle_version());
      contents.records.push_back(std::move(record));
    } else if (block->type == BlockType::kSegment && segment.ParseFromString(block->payload)) {
      file.AddBlock(block->type, segment.last_version());
      contents.segments.emplace_back(CopyWithoutRows(segment), LogLocation{file_number, offset});
    } else {
      contents.damage_reports.push_back(
          fmt::format("{} has an unreadable block at offset {}", name, offset));
    }
    offset = block->next_offset;
  }
  return OkStatus();
}

StatusOr<std::vector<LogLocation>> LogFiles::Append(std::span<const LogBlock> blocks,
                                                    uint64_t retention_limit) {
  if (!writer_ || IsFileFull(*writer_, retention_limit) ||
      idle_record_count_ >= kMaxIdleRecordCount) {
    idle_record_count_ = 0;
    ASSIGN_OR_RETURN(
        writer_, BlockWriter::Create(directory_, GetLogName(++file_number_), kLogFormatVersion));
    RETURN_IF_ERROR(directory_.Sync());
  }
  std::vector<LogLocation> locations;
  LogFileSummary& file = files_[file_number_];
  file.name = writer_->name();
  for (const LogBlock& block : blocks) {
    ASSIGN_OR_RETURN(const uint64_t offset, writer_->Append(block.type, block.payload));
    locations.push_back({file_number_, offset});
    file.AddBlock(block.type, block.version.value(), block.first_idle_version.value());
  }
  RETURN_IF_ERROR(writer_->Sync());
  file.size = writer_->size();
  for (const LogBlock& block : blocks) {
    if (block.first_idle_version == Version()) continue;
    ++idle_record_count_;
    RETURN_IF_ERROR(RemoveSupersededFiles(block));
  }
  return locations;
}

Status LogFiles::RemoveSupersededFiles(const LogBlock& idle_record) {
  for (auto entry = files_.begin(); entry != files_.end();) {
    const LogFileSummary& file = entry->second;
    if (file.has_segments || Version(file.oldest_version) != idle_record.first_idle_version ||
        Version(file.newest_version) >= idle_record.version ||
        unreadable_ranges_.contains(file.name)) {
      ++entry;
      continue;
    }
    RETURN_IF_ERROR(directory_.RemoveFile(file.name));
    entry = files_.erase(entry);
  }
  return OkStatus();
}

StatusOr<std::optional<LogLocation>> LogFiles::AppendBlockPart(const LogBlock& block) {
  if (!part_writer_) {
    ASSIGN_OR_RETURN(part_writer_,
                     BlockWriter::Create(directory_, kPartialBlockName, kLogFormatVersion));
    RETURN_IF_ERROR(part_writer_->AppendHeader(block.type, block.payload));
    part_offset_ = 0;
  }
  const std::string_view part =
      std::string_view(block.payload).substr(part_offset_, kBlockPartBytes);
  RETURN_IF_ERROR(part_writer_->AppendBytes(part));
  part_offset_ += part.size();
  if (part_offset_ < block.payload.size()) {
    RETURN_IF_ERROR(part_writer_->Sync());
    return std::nullopt;
  }
  writer_.reset();  // The open file must have the highest number.
  RETURN_IF_ERROR(part_writer_->Publish(GetLogName(++file_number_)));
  LogFileSummary& file = files_[file_number_];
  file.name = part_writer_->name();
  file.size = part_writer_->size();
  file.AddBlock(block.type, block.version.value());
  part_writer_.reset();
  return LogLocation{file_number_, kFirstBlockOffset};
}

Status LogFiles::WriteAppliedBatchTableFile(const std::string& name, BlockType type,
                                            std::string_view payload) {
  ASSIGN_OR_RETURN(BlockWriter writer,
                   BlockWriter::Create(directory_, kTemporaryAppliedBatchTableName,
                                       kAppliedBatchTableFormatVersion));
  RETURN_IF_ERROR(writer.Append(type, payload).status());
  unreadable_ranges_.erase(name);
  return writer.Publish(name);
}

Status LogFiles::StoreAppliedBatchTablePage(std::string_view page) {
  const std::string name = GetPageName(HashBytes(page));
  if (!intact_page_names_.insert(name).second) return OkStatus();
  return WriteAppliedBatchTableFile(name, BlockType::kAppliedBatchTablePage, page);
}

Status LogFiles::StoreAppliedBatchTable(std::string_view snapshot,
                                        std::span<const uint64_t> page_hashes) {
  std::set<std::string> page_names;
  for (const uint64_t hash : page_hashes) page_names.insert(GetPageName(hash));
  NEUROCUT_CHECK(std::ranges::includes(intact_page_names_, page_names));
  RETURN_IF_ERROR(
      WriteAppliedBatchTableFile(kAppliedBatchTableName, BlockType::kAppliedBatchTable, snapshot));
  intact_page_names_ = std::move(page_names);
  ASSIGN_OR_RETURN(const std::vector<std::string> names, directory_.ListFiles());
  for (const std::string& name : names) {
    if (name.starts_with(kPagePrefix) && !intact_page_names_.contains(name)) {
      RETURN_IF_ERROR(directory_.RemoveFile(name));
    }
  }
  return OkStatus();
}

// A file may have only segments, or only old records from a peer.
void LogFiles::PropagateHeadVersions() {
  const auto first_file = std::ranges::find_if(
      files_, [](const auto& entry) { return entry.second.head_version.has_value(); });
  if (first_file == files_.end()) return;
  std::optional<uint64_t> head_version = first_file->second.head_version;
  for (auto& [file_number, file] : files_) {
    file.head_version = head_version = std::max(head_version, file.head_version);
  }
}

Status LogFiles::RemoveBefore(Version version) {
  PropagateHeadVersions();
  // Ending the open file here lets a later call remove it, however slowly the log grows.
  writer_.reset();
  for (auto file = files_.begin(); file != files_.end();) {
    if (Version(file->second.newest_version) >= version ||
        unreadable_ranges_.contains(file->second.name)) {
      ++file;
      continue;
    }
    RETURN_IF_ERROR(retained_.RetainFile(file->first, file->second));
    file = files_.erase(file);
  }
  return OkStatus();
}

Status LogFiles::StageCopies(std::span<const LogBlock> blocks) {
  for (auto block = blocks.begin(); block != blocks.end();) {
    LogFileSummary& file =
        copies_.emplace_back(fmt::format("{}{}.tmp", kCopyPrefix, copy_count_++));
    ASSIGN_OR_RETURN(BlockWriter writer,
                     BlockWriter::Create(directory_, file.name, kLogFormatVersion));
    // A record's segments follow it, and stay in its file.
    do {
      RETURN_IF_ERROR(writer.Append(block->type, block->payload).status());
      file.AddBlock(block->type, block->version.value(), block->first_idle_version.value());
      ++block;
    } while (block != blocks.end() &&
             (block->type != BlockType::kRecord || !IsFileFull(writer, GetRetentionLimit())));
    file.size = writer.size();
    RETURN_IF_ERROR(writer.Sync());
    RETURN_IF_ERROR(retained_.RemoveExcessFiles(copies_));
  }
  return OkStatus();
}

Status LogFiles::RetainCopies() {
  if (copies_.empty()) return OkStatus();
  writer_.reset();  // The open file must have the highest number.
  for (const LogFileSummary& file : copies_) {
    RETURN_IF_ERROR(retained_.RetainFile(++file_number_, file));
  }
  copies_.clear();
  return directory_.Sync();
}

Status LogFiles::DiscardCopies() {
  for (const LogFileSummary& file : std::exchange(copies_, {})) {
    RETURN_IF_ERROR(directory_.RemoveFile(file.name));
  }
  return OkStatus();
}

StatusOr<LogFileSummaries> LogFiles::PrepareRead(const wire::LogRead& read) {
  // The reply has the limit, which `neurocut archive` commits after an upgrade.
  RETURN_IF_ERROR(retained_.RereadLimitIfUnknown());
  LogFileSummaries needed_files;
  for (const LogFileSummaries* files : {&retained_.files(), &std::as_const(files_)}) {
    for (auto file = files->lower_bound(read.cursor().file_number()); file != files->end();
         ++file) {
      if (file->second.IsNeededBy(read) || unreadable_ranges_.contains(file->second.name)) {
        needed_files.insert(*file);
      }
      if (needed_files.size() > kMaxFilesPerLogRead &&
          needed_files.extract(std::prev(needed_files.end())).key() == file->first) {
        break;
      }
    }
  }
  return needed_files;
}

StatusOr<wire::Segment> LogFiles::ReadSegment(LogLocation location) const {
  const std::string name = GetLogName(location.file_number);
  ASSIGN_OR_RETURN(const Block block, ReadBlock(directory_, name, location.offset));
  wire::Segment segment;
  if (block.type != BlockType::kSegment || !segment.ParseFromString(block.payload)) {
    return MakeError(StatusCode::kDataLoss, "{} has no segment at offset {}", name,
                     location.offset);
  }
  return segment;
}

wire::Batch CopyWithoutRows(const wire::Batch& batch) {
  wire::Batch header;
  header.set_producer_id(batch.producer_id());
  header.set_sequence(batch.sequence());
  if (batch.has_last_sequence()) header.set_last_sequence(batch.last_sequence());
  if (batch.has_no_rollback_after()) header.set_no_rollback_after(batch.no_rollback_after());
  if (batch.has_previous_metadata()) header.set_previous_metadata(batch.previous_metadata());
  if (!batch.unless_claimed_by().empty()) header.set_unless_claimed_by(batch.unless_claimed_by());
  header.set_content_hash(batch.content_hash());
  header.set_only_if_first(batch.only_if_first());
  if (!batch.producer_metadata().empty()) header.set_producer_metadata(batch.producer_metadata());
  *header.mutable_format_4_anchors() = batch.format_4_anchors();
  if (batch.has_file_rows()) *header.mutable_file_rows() = batch.file_rows();
  header.set_row_count(batch.labels().size());
  header.set_row_byte_count(batch.rows().size());
  return header;
}

wire::Segment CopyWithoutRows(const wire::Segment& segment) {
  wire::Segment copy;
  copy.set_writer(segment.writer());
  copy.set_number(segment.number());
  copy.set_last_version(segment.last_version());
  for (const wire::Batch& batch : segment.batches()) *copy.add_batches() = CopyWithoutRows(batch);
  return copy;
}

}  // namespace neurocut::storage
