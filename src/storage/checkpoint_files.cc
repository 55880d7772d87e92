#include "storage/checkpoint_files.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

namespace neurocut::storage {
namespace {

constexpr std::string_view kCheckpointPrefix = "checkpoint-";
constexpr std::string_view kTemporaryPrefix = "incomplete-";
constexpr std::string_view kScrubMarkerPrefix = "scrubbed-";

std::optional<wire::CheckpointHeader> ParseCheckpointName(const std::string& name) {
  const std::vector<std::string> parts = absl::StrSplit(name, '-');
  uint32_t partition = 0;
  uint64_t version = 0;
  if (parts.size() != 3 || !absl::SimpleAtoi(parts[1], &partition) ||
      !absl::SimpleAtoi(parts[2], &version)) {
    return std::nullopt;
  }
  wire::CheckpointHeader header;
  header.set_partition(partition);
  header.mutable_state()->set_version(version);
  if (GetCheckpointName(header) != name) return std::nullopt;
  return header;
}

// Returns the offset of the first chunk.
StatusOr<uint64_t> CheckHeader(runtime::Directory& directory,
                               const wire::CheckpointHeader& expected) {
  const std::string name = GetCheckpointName(expected);
  ASSIGN_OR_RETURN(const auto header, ReadCheckpointHeader(directory, name));
  if (header.first.SerializeAsString() != expected.SerializeAsString()) {
    return MakeError(StatusCode::kDataLoss, "{} has been replaced by another file", name);
  }
  return header.second;
}

}  // namespace

std::string GetCheckpointName(const wire::CheckpointHeader& header) {
  return fmt::format("{}{:05}-{:012}", kCheckpointPrefix, header.partition(),
                     header.state().version());
}

std::string GetScrubMarkerName(uint64_t stream_id) {
  return fmt::format("{}{:016x}", kScrubMarkerPrefix, stream_id);
}

StatusOr<std::pair<wire::CheckpointHeader, uint64_t>> ReadCheckpointHeader(
    runtime::Directory& directory, const std::string& name) {
  RETURN_IF_ERROR(CheckFileHeader(directory, name, kCheckpointFormatVersion));
  ASSIGN_OR_RETURN(const Block block, ReadBlock(directory, name, kFirstBlockOffset));
  wire::CheckpointHeader header;
  if (block.type != BlockType::kCheckpointHeader || !header.ParseFromString(block.payload) ||
      GetCheckpointName(header) != name ||
      (header.has_parent() && header.parent().version() >= header.state().version()) ||
      (header.has_image() &&
       (header.image().word_count() == 0 || header.image().begin() > header.image().end()))) {
    return MakeError(StatusCode::kDataLoss, "{} does not hold the checkpoint that it is named for",
                     name);
  }
  return std::pair(std::move(header), block.next_offset);
}

StatusOr<CheckpointListing> ScanCheckpoints(runtime::Directory& directory) {
  CheckpointListing listing;
  ASSIGN_OR_RETURN(const std::vector<std::string> names, directory.ListFiles());
  for (const std::string& name : names) {
    if (name.starts_with(kTemporaryPrefix)) RETURN_IF_ERROR(directory.RemoveFile(name));
    if (uint64_t stream_id = 0;
        name.starts_with(kScrubMarkerPrefix) &&
        absl::SimpleHexAtoi(name.substr(kScrubMarkerPrefix.size()), &stream_id)) {
      listing.scrubbed_stream_ids.push_back(stream_id);
    }
    listing.has_suspicion_marker |= name == kSuspicionMarkerName;
    if (!name.starts_with(kCheckpointPrefix)) continue;
    auto header = ReadCheckpointHeader(directory, name);
    if (header.ok()) {
      listing.headers.push_back(std::move(header->first));
      ASSIGN_OR_RETURN(listing.byte_counts.emplace_back(), directory.GetFileSize(name));
    } else if (absl::IsDataLoss(header.status())) {
      listing.damage_reports.emplace_back(GetMessage(header.status()));
      // A read error may be transient, and this may be the last copy.
      if (auto partial_header = ParseCheckpointName(name)) {
        listing.partial_headers.push_back(*std::move(partial_header));
      }
    } else {
      return header.status();
    }
  }
  // A killed process may have left a rename that is not durable yet.
  RETURN_IF_ERROR(directory.Sync());
  return listing;
}

StatusOr<CheckpointChunk> ReadCheckpointChunk(runtime::Directory& directory,
                                              const wire::CheckpointHeader& expected,
                                              uint64_t offset, uint64_t min_bytes) {
  const std::string name = GetCheckpointName(expected);
  if (offset == 0) {
    ASSIGN_OR_RETURN(offset, CheckHeader(directory, expected));
  }
  CheckpointChunk result{.next_offset = offset};
  uint64_t byte_count = 0;
  do {
    ASSIGN_OR_RETURN(Block block, ReadBlock(directory, name, result.next_offset));
    const bool is_last = block.type == BlockType::kLastCheckpointChunk;
    if (!is_last && block.type != BlockType::kCheckpointChunk) {
      return MakeError(StatusCode::kDataLoss, "{} has no chunk at offset {}", name,
                       result.next_offset);
    }
    (byte_count == 0 ? result.bytes : result.later_chunks.emplace_back()) =
        std::move(block.payload);
    byte_count = block.next_offset - offset;
    result.next_offset = is_last ? 0 : block.next_offset;
  } while (result.next_offset != 0 && byte_count < min_bytes);
  // A new file of the same checkpoint may have a valid block at the same offset.
  RETURN_IF_ERROR(CheckHeader(directory, expected).status());
  return result;
}

CheckpointFileWriter::CheckpointFileWriter(runtime::Directory& directory,
                                           wire::CheckpointHeader header, uint64_t stream_id)
    : directory_(directory),
      header_(std::move(header)),
      temporary_name_(fmt::format("{}{:016x}", kTemporaryPrefix, stream_id)) {}

Status CheckpointFileWriter::AppendChunk(std::string_view chunk, bool is_last) {
  if (!writer_) {
    ASSIGN_OR_RETURN(writer_,
                     BlockWriter::Create(directory_, temporary_name_, kCheckpointFormatVersion));
    RETURN_IF_ERROR(
        writer_->Append(BlockType::kCheckpointHeader, header_.SerializeAsString()).status());
  }
  const BlockType type = is_last ? BlockType::kLastCheckpointChunk : BlockType::kCheckpointChunk;
  RETURN_IF_ERROR(writer_->Append(type, chunk).status());
  return is_last ? writer_->Publish(GetCheckpointName(header_)) : OkStatus();
}

Status CheckpointFileWriter::Discard() {
  writer_.reset();
  return directory_.RemoveFile(temporary_name_);
}

}  // namespace neurocut::storage
