#include "storage/block_file.h"

#include <algorithm>
#include <array>

#include "base/bytes.h"
#include "base/random.h"

namespace neurocut::storage {
namespace {

constexpr std::string_view kDamagedBlockText = "has a damaged or incomplete block";
constexpr std::array<char, 8> kMagic = {'n', 'e', 'u', 'r', 'o', 'c', 'u', 't'};

struct FileHeader {
  std::array<char, 8> magic = kMagic;
  uint32_t format_version = kDiskFormatVersion;
  uint32_t inverted_format_version = ~kDiskFormatVersion;
};
static_assert(sizeof(FileHeader) == kFirstBlockOffset);

struct BlockHeader {
  uint32_t size = 0;
  BlockType type = BlockType::kSegment;
  uint64_t payload_checksum = 0;
  uint64_t header_checksum = 0;

  uint64_t ComputeChecksum(uint64_t offset) const {
    return CombineHashes(CombineHashes(offset, payload_checksum),
                         uint64_t{size} << 32 | static_cast<uint32_t>(type));
  }
};

std::optional<BlockHeader> ParseBlockHeader(std::string_view bytes, uint64_t offset) {
  ByteReader reader(bytes);
  const auto header = reader.ReadValue<BlockHeader>();
  if (!reader.ok() || header.header_checksum != header.ComputeChecksum(offset)) return std::nullopt;
  return header;
}

// Unreadable sectors read as zeros, and lower `first_error_offset`.
StatusOr<std::string> ReadAroundBadSectors(runtime::Directory& directory, const std::string& name,
                                           uint64_t offset, uint64_t size,
                                           uint64_t& first_error_offset) {
  constexpr uint64_t kSectorBytes = 512;
  StatusOr<std::string> bytes = directory.ReadFile(name, offset, size);
  if (!absl::IsDataLoss(bytes.status())) return bytes;
  const uint64_t first_sector = offset / kSectorBytes;
  const uint64_t end_sector = (offset + size + kSectorBytes - 1) / kSectorBytes;
  if (end_sector - first_sector <= 1) {
    first_error_offset = std::min(first_error_offset, offset);
    return std::string(size, '\0');
  }
  const uint64_t middle = (first_sector + end_sector) / 2 * kSectorBytes;
  ASSIGN_OR_RETURN(std::string left, ReadAroundBadSectors(directory, name, offset, middle - offset,
                                                          first_error_offset));
  ASSIGN_OR_RETURN(
      const std::string right,
      ReadAroundBadSectors(directory, name, middle, offset + size - middle, first_error_offset));
  return std::move(left) + right;
}

}  // namespace

StatusOr<BlockWriter> BlockWriter::Create(runtime::Directory& directory, std::string name,
                                          uint32_t format_version) {
  ASSIGN_OR_RETURN(std::unique_ptr<runtime::WritableFile> file, directory.CreateFile(name));
  const FileHeader header{kMagic, format_version, ~format_version};
  RETURN_IF_ERROR(file->Append(ViewBytes(std::array{header})));
  return BlockWriter(directory, std::move(name), std::move(file));
}

StatusOr<uint64_t> BlockWriter::Append(BlockType type, std::string_view payload) {
  const uint64_t offset = size_;
  RETURN_IF_ERROR(AppendHeader(type, payload));
  RETURN_IF_ERROR(AppendBytes(payload));
  return offset;
}

Status BlockWriter::AppendHeader(BlockType type, std::string_view payload) {
  BlockHeader header{static_cast<uint32_t>(payload.size()), type, HashBytes(payload)};
  header.header_checksum = header.ComputeChecksum(size_);
  return AppendBytes(ViewBytes(std::array{header}));
}

Status BlockWriter::AppendBytes(std::string_view bytes) {
  RETURN_IF_ERROR(file_->Append(bytes));
  size_ += bytes.size();
  return OkStatus();
}

Status BlockWriter::Sync() { return file_->Sync(); }

Status BlockWriter::Publish(const std::string& final_name) {
  RETURN_IF_ERROR(Sync());
  RETURN_IF_ERROR(directory_->RenameFile(name_, final_name));
  name_ = final_name;
  return directory_->Sync();
}

Status CheckFileHeader(runtime::Directory& directory, const std::string& name,
                       uint32_t max_format_version) {
  ASSIGN_OR_RETURN(const std::string bytes, directory.ReadFile(name, 0, sizeof(FileHeader)));
  ByteReader reader(bytes);
  const auto header = reader.ReadValue<FileHeader>();
  if (!reader.ok() || header.magic != kMagic ||
      header.inverted_format_version != ~header.format_version) {
    return MakeError(StatusCode::kDataLoss, "{} has a damaged file header", name);
  }
  if (header.format_version == 0 || header.format_version > max_format_version) {
    return MakeError(StatusCode::kUnimplemented, "{} has format version {}; this build reads {}",
                     name, header.format_version, max_format_version);
  }
  return OkStatus();
}

StatusOr<Block> ReadBlock(runtime::Directory& directory, const std::string& name, uint64_t offset) {
  ASSIGN_OR_RETURN(const std::string bytes, directory.ReadFile(name, offset, sizeof(BlockHeader)));
  if (const std::optional<BlockHeader> header = ParseBlockHeader(bytes, offset)) {
    const uint64_t payload_offset = offset + sizeof(BlockHeader);
    ASSIGN_OR_RETURN(std::string payload, directory.ReadFile(name, payload_offset, header->size));
    if (payload.size() == header->size && HashBytes(payload) == header->payload_checksum) {
      return Block{header->type, std::move(payload), payload_offset + header->size};
    }
  }
  return MakeError(StatusCode::kDataLoss, "{} {} at offset {}", name, kDamagedBlockText, offset);
}

bool IsDamagedBlockError(const Status& status) {
  return absl::IsDataLoss(status) && GetMessage(status).contains(kDamagedBlockText);
}

bool IsBlockReadError(const Status& status) {
  return absl::IsDataLoss(status) && !IsDamagedBlockError(status);
}

StatusOr<uint64_t> FindNextBlock(runtime::Directory& directory, const std::string& name,
                                 uint64_t offset, uint64_t file_size, bool* has_read_error) {
  constexpr uint64_t kWindowSize = 1 << 20;
  uint64_t first_error_offset = UINT64_MAX;
  const auto finish_search = [&](uint64_t next_offset) {
    if (has_read_error != nullptr && first_error_offset < next_offset) *has_read_error = true;
    return next_offset;
  };
  for (uint64_t start = offset + 1; start < file_size; start += kWindowSize) {
    ASSIGN_OR_RETURN(
        const std::string window,
        ReadAroundBadSectors(directory, name, start, kWindowSize + sizeof(BlockHeader) - 1,
                             first_error_offset));
    for (size_t index = 0; index + sizeof(BlockHeader) <= window.size(); ++index) {
      if (ParseBlockHeader(std::string_view(window).substr(index), start + index)) {
        return finish_search(start + index);
      }
    }
  }
  return finish_search(file_size);
}

}  // namespace neurocut::storage
