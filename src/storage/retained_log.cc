#include "storage/retained_log.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <array>

#include "base/bytes.h"
#include "runtime/idle_records.h"

namespace neurocut::storage {
namespace {

constexpr const char* kLimitFileName = "retention";
// A smaller file still takes one block of the disk.
constexpr uint64_t kMinChargedBytes = 4 << 10;
constexpr uint64_t kTargetReadBytes = 1 << 20;

uint64_t GetChargedBytes(const LogFileSummary& file) {
  return std::max(file.size, kMinChargedBytes);
}

bool OverlapsRead(const wire::LogRead& read, uint64_t first_version, uint64_t last_version) {
  return std::ranges::any_of(read.versions(), [&](const wire::SequenceRange& range) {
    return range.first() <= last_version && first_version <= range.last();
  });
}

void AddBlockIfNeeded(Block block, const wire::LogRead& read, wire::LogReadReply& reply) {
  if (wire::Record record;
      block.type == BlockType::kRecord && record.ParseFromString(block.payload) &&
      OverlapsRead(read, runtime::GetFirstCoveredVersion(record), record.version())) {
    reply.add_records(std::move(block.payload));
  } else if (wire::Segment segment;
             block.type == BlockType::kSegment && segment.ParseFromString(block.payload) &&
             OverlapsRead(read, segment.last_version(), segment.last_version())) {
    reply.add_segments(std::move(block.payload));
  }
}

}  // namespace

void LogFileSummary::AddBlock(BlockType type, uint64_t version, uint64_t first_idle_version) {
  has_segments |= type == BlockType::kSegment;
  if (type == BlockType::kRecord) head_version = std::max(head_version.value_or(0), version);
  oldest_version = std::min(oldest_version, first_idle_version != 0 ? first_idle_version : version);
  newest_version = std::max(newest_version, version);
}

bool LogFileSummary::IsNeededBy(const wire::LogRead& read) const {
  return OverlapsRead(read, oldest_version, newest_version);
}

Status RetainedLog::Open(std::span<const std::string> file_names) {
  for (const std::string& name : file_names) {
    const std::vector<std::string> parts = absl::StrSplit(name, '-');
    uint64_t file_number = 0;
    LogFileSummary file{name};
    if (parts.size() < 4 || parts.size() > 5 || !name.starts_with(kRetainedPrefix) ||
        !absl::SimpleAtoi(parts[1], &file_number) ||
        !absl::SimpleAtoi(parts[2], &file.oldest_version) ||
        !absl::SimpleAtoi(parts[3], &file.newest_version) ||
        (parts.size() == 5 && !absl::SimpleAtoi(parts[4], &file.head_version.emplace()))) {
      continue;
    }
    ASSIGN_OR_RETURN(file.size, directory_.GetFileSize(name));
    AddFile(file_number, std::move(file));
  }
  max_byte_count_ = byte_count_;
  if (std::ranges::find(file_names, kLimitFileName) == file_names.end()) return OkStatus();
  return ReadLimit();
}

Status RetainedLog::RereadLimitIfUnknown() {
  if (!is_limit_unknown_) return OkStatus();
  const Status status = ReadLimit();
  return is_limit_unknown_ ? status : OkStatus();
}

Status RetainedLog::ReadLimit() {
  // The block has its own checksum, so only an unknown format makes the header matter.
  if (Status status = CheckFileHeader(directory_, kLimitFileName); absl::IsUnimplemented(status)) {
    return status;
  }
  StatusOr<Block> result = ReadBlock(directory_, kLimitFileName, kFirstBlockOffset);
  is_limit_unknown_ = !result.ok() && !IsDamagedBlockError(result.status());
  ASSIGN_OR_RETURN(const Block block, std::move(result));
  if (block.type != BlockType::kRetentionLimit || block.payload.size() != sizeof(uint64_t)) {
    return absl::DataLossError("the file \"retention\" does not hold a limit");
  }
  max_byte_count_ = ByteReader(block.payload).ReadValue<uint64_t>();
  return OkStatus();
}

Status RetainedLog::SetLimit(uint64_t byte_count) {
  const bool was_unknown = std::exchange(is_limit_unknown_, false);
  if (max_byte_count_.exchange(byte_count) == byte_count && !was_unknown) return OkStatus();
  // First, because a lower limit may be the remedy for a full disk.
  RETURN_IF_ERROR(RemoveExcessFiles());
  ASSIGN_OR_RETURN(BlockWriter writer, BlockWriter::Create(directory_, "retention.tmp"));
  RETURN_IF_ERROR(
      writer.Append(BlockType::kRetentionLimit, ViewBytes(std::array{byte_count})).status());
  return writer.Publish(kLimitFileName);
}

Status RetainedLog::RetainFile(uint64_t file_number, LogFileSummary file) {
  if (RereadLimitIfUnknown().ok() && max_byte_count_ == 0) return directory_.RemoveFile(file.name);
  const std::string log_name = std::exchange(
      file.name, fmt::format("{}{:012}-{}-{}-{}", kRetainedPrefix, file_number, file.oldest_version,
                             file.newest_version, file.GetExpiryVersion()));
  RETURN_IF_ERROR(directory_.RenameFile(log_name, file.name));
  AddFile(file_number, std::move(file));
  return RemoveExcessFiles();
}

void RetainedLog::AddFile(uint64_t file_number, LogFileSummary file) {
  if (files_.contains(file_number)) return;
  byte_count_ += GetChargedBytes(file);
  files_by_age_.emplace(file.GetExpiryVersion(), file_number);
  files_[file_number] = std::move(file);
}

Status RetainedLog::RemoveExcessFiles() {
  std::vector<LogFileSummary> no_files;
  return RemoveExcessFiles(no_files);
}

Status RetainedLog::RemoveExcessFiles(std::vector<LogFileSummary>& staged_files) {
  if (is_limit_unknown_) return OkStatus();
  uint64_t staged_byte_count = 0;
  for (const LogFileSummary& file : staged_files) staged_byte_count += GetChargedBytes(file);
  // One large write, or a higher limit at the time, can put the newest steps in a large file.
  const auto is_needed = [&](const LogFileSummary& file) {
    const uint64_t remaining_bytes = byte_count_ + staged_byte_count - GetChargedBytes(file);
    return remaining_bytes +
               std::max(max_byte_count_ / kFilesPerRetentionLimit, kMinChargedBytes) <=
           max_byte_count_;
  };
  while (byte_count_ + staged_byte_count > max_byte_count_) {
    if (const auto staged =
            std::ranges::min_element(staged_files, {}, &LogFileSummary::GetExpiryVersion);
        staged != staged_files.end() &&
        (files_.empty() || staged->GetExpiryVersion() < files_by_age_.begin()->first)) {
      if (is_needed(*staged)) break;
      RETURN_IF_ERROR(directory_.RemoveFile(staged->name));
      staged_byte_count -= GetChargedBytes(*staged);
      staged_files.erase(staged);
      continue;
    }
    const auto file = files_.find(files_by_age_.begin()->second);
    if (is_needed(file->second)) break;
    RETURN_IF_ERROR(directory_.RemoveFile(file->second.name));
    byte_count_ -= GetChargedBytes(file->second);
    files_.erase(file);
    files_by_age_.erase(files_by_age_.begin());
  }
  return OkStatus();
}

StatusOr<wire::LogReadReply> ReadLogBlocks(runtime::Directory& directory,
                                           const LogFileSummaries& files,
                                           const wire::LogRead& read) {
  NEUROCUT_CHECK(files.size() <= kMaxFilesPerLogRead);
  wire::LogReadReply reply;
  wire::LogCursor& cursor = *reply.mutable_cursor() = read.cursor();
  uint64_t byte_count = 0;
  for (const auto& [file_number, file] : files) {
    NEUROCUT_CHECK(file_number >= cursor.file_number());
    if (file_number != cursor.file_number()) cursor.set_offset(kFirstBlockOffset);
    cursor.set_file_number(file_number);
    while (cursor.offset() < file.size) {
      if (byte_count >= kTargetReadBytes) return reply;
      StatusOr<Block> block = ReadBlock(directory, file.name, cursor.offset());
      if (!block.ok() && !absl::IsDataLoss(block.status())) return block.status();
      bool has_read_error = IsBlockReadError(block.status());
      ASSIGN_OR_RETURN(const uint64_t next_offset,
                       block.ok() ? block->next_offset
                                  : FindNextBlock(directory, file.name, cursor.offset(), file.size,
                                                  &has_read_error));
      if (has_read_error) reply.set_durable_version(0);
      if (block.ok()) AddBlockIfNeeded(*std::move(block), read, reply);
      byte_count += next_offset - cursor.offset();
      cursor.set_offset(next_offset);
    }
  }
  reply.set_is_at_end(files.size() < kMaxFilesPerLogRead);
  return reply;
}

}  // namespace neurocut::storage
