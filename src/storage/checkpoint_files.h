// A server's checkpoint files. All calls block on the disk.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "base/status.h"
#include "runtime/directory.h"
#include "storage/block_file.h"
#include "wire/checkpoint.pb.h"

namespace neurocut::storage {

// Format 1 has no stream_id, and format 2 no needs_scrub or image.
inline constexpr uint32_t kCheckpointFormatVersion = 3;

// An empty file: this server has trained with memory that it then found corrupt.
inline constexpr char kSuspicionMarkerName[] = "unverified-steps";

struct CheckpointListing {
  std::vector<wire::CheckpointHeader> headers;
  std::vector<uint64_t> byte_counts;  // One for each header.
  // Of the files whose header cannot be read. They have only the partition and the version.
  std::vector<wire::CheckpointHeader> partial_headers;
  std::vector<std::string> damage_reports;
  std::vector<uint64_t> scrubbed_stream_ids;  // Those that have a scrub marker.
  bool has_suspicion_marker = false;
};

struct CheckpointChunk {
  std::string bytes;
  std::vector<std::string> later_chunks;
  uint64_t next_offset = 0;  // 0 after the file's last chunk.
};

std::string GetCheckpointName(const wire::CheckpointHeader& header);
// Of an empty file: the memory that wrote this stream has since passed a scrub.
std::string GetScrubMarkerName(uint64_t stream_id);

// Reads the header of every checkpoint, and removes the files that were never completed.
StatusOr<CheckpointListing> ScanCheckpoints(runtime::Directory& directory);

// Returns the header and the offset of the first chunk.
StatusOr<std::pair<wire::CheckpointHeader, uint64_t>> ReadCheckpointHeader(
    runtime::Directory& directory, const std::string& name);

// The first chunk is at offset 0. Fails with kDataLoss if the file is damaged or cut short, or if
// it does not have the header `expected`. It reads later chunks until it has `min_bytes`.
StatusOr<CheckpointChunk> ReadCheckpointChunk(runtime::Directory& directory,
                                              const wire::CheckpointHeader& expected,
                                              uint64_t offset, uint64_t min_bytes = 0);

// Writes one file under a temporary name. It gets its own name, durably, with the last chunk.
// Not thread-safe. After an error only Discard may be called.
class CheckpointFileWriter {
 public:
  // `directory` must outlive the writer, and `stream_id` must be unique among its writers.
  CheckpointFileWriter(runtime::Directory& directory, wire::CheckpointHeader header,
                       uint64_t stream_id);

  const wire::CheckpointHeader& header() const { return header_; }
  // Requires a successful AppendChunk.
  uint64_t byte_count() const { return writer_->size(); }

  Status AppendChunk(std::string_view chunk, bool is_last);
  Status Discard();

 private:
  runtime::Directory& directory_;
  const wire::CheckpointHeader header_;
  const std::string temporary_name_;
  std::optional<BlockWriter> writer_;
};

}  // namespace neurocut::storage
