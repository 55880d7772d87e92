// The container of every file that neurocut's nodes write: a header, then checksummed blocks
// (docs/disk-formats.md). All calls block on the disk.
#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <string_view>

#include "base/status.h"
#include "runtime/directory.h"

namespace neurocut::storage {

inline constexpr uint32_t kDiskFormatVersion = 1;
inline constexpr uint64_t kFirstBlockOffset = 16;

enum class BlockType : uint32_t {
  kSegment = 1,
  kRecord = 2,
  kAppliedBatchTable = 3,
  kCheckpointHeader = 4,
  kCheckpointChunk = 5,
  kLastCheckpointChunk = 6,
  kAppliedBatchTablePage = 7,
  kRetentionLimit = 8,
  kArchiveManifest = 9,
  kStepFileHeader = 10,
  kArchivedStep = 11,
  kDeltaLogStep = 12,
  kRecordId = 20,
  kLostCommit = 21,
};

struct Block {
  BlockType type = BlockType::kSegment;
  std::string payload;
  uint64_t next_offset = 0;
};

// Not thread-safe. After an error it must not be used again.
class BlockWriter {
 public:
  // `directory` must outlive the writer.
  static StatusOr<BlockWriter> Create(runtime::Directory& directory, std::string name,
                                      uint32_t format_version = kDiskFormatVersion);

  const std::string& name() const { return name_; }
  uint64_t size() const { return size_; }

  // Returns the block's offset.
  StatusOr<uint64_t> Append(BlockType type, std::string_view payload);
  // Append in parts: AppendBytes must then get all of `payload`, in order.
  Status AppendHeader(BlockType type, std::string_view payload);
  Status AppendBytes(std::string_view bytes);
  Status Sync();
  // Makes the file durable under `final_name`. After a crash that name has the whole file or what
  // it had before.
  Status Publish(const std::string& final_name);

 private:
  BlockWriter(runtime::Directory& directory, std::string name,
              std::unique_ptr<runtime::WritableFile> file)
      : directory_(&directory), name_(std::move(name)), file_(std::move(file)) {}

  runtime::Directory* directory_;
  std::string name_;
  std::unique_ptr<runtime::WritableFile> file_;
  uint64_t size_ = kFirstBlockOffset;
};

// Fails with kDataLoss for a damaged header, and with kUnimplemented for a newer format.
Status CheckFileHeader(runtime::Directory& directory, const std::string& name,
                       uint32_t max_format_version = kDiskFormatVersion);

// Fails with kDataLoss if the block is cut short, damaged or was written for another offset.
StatusOr<Block> ReadBlock(runtime::Directory& directory, const std::string& name, uint64_t offset);
// Whether ReadBlock's kDataLoss came from the disk and not from the content. It may be transient.
bool IsBlockReadError(const Status& status);
// Whether ReadBlock has read the bytes, and found no intact block in them.
bool IsDamagedBlockError(const Status& status);

// Returns the offset of the first intact block header after `offset`, or `file_size`. Sets
// `*has_read_error` if it passed an unreadable sector, which may hide an earlier header.
StatusOr<uint64_t> FindNextBlock(runtime::Directory& directory, const std::string& name,
                                 uint64_t offset, uint64_t file_size,
                                 bool* has_read_error = nullptr);

}  // namespace neurocut::storage
