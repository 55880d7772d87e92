// A controller's files: the training log and the applied batch table snapshot. All calls block on
// the disk.
#pragma once

#include <cstdint>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "base/ids.h"
#include "base/status.h"
#include "runtime/directory.h"
#include "storage/block_file.h"
#include "storage/retained_log.h"
#include "wire/log.pb.h"

namespace neurocut::storage {

// A reader of format 1 would ignore the pages, and so forget applied batches. One of format 2 would
// forget the admin state, and one of format 3 would misread the pages.
inline constexpr uint32_t kAppliedBatchTableFormatVersion = 5;

// In format 1, a record uses every batch of its segments. Format 3 adds admin actions and rates.
// A reader of format 3 would cut long metadata and ignore the newer fields.
inline constexpr uint32_t kLogFormatVersion = 5;

// Of the names of the log's files, without the retained ones.
inline constexpr std::string_view kLogPrefix = "log-";

struct LogLocation {
  uint64_t file_number = 0;
  uint64_t offset = 0;
};

struct LogBlock {
  BlockType type = BlockType::kRecord;
  Version version;
  std::string payload;
  Version first_idle_version;  // That of a record.
};

// Returns a header, which has the sizes of each batch's rows and labels instead of their bytes.
wire::Batch CopyWithoutRows(const wire::Batch& batch);
wire::Segment CopyWithoutRows(const wire::Segment& segment);

struct LogContents {
  std::optional<wire::AppliedBatchTableSnapshot> applied_batch_table;  // With all its pages.
  // In its place, if a page is damaged or missing: the snapshot with its intact pages.
  std::optional<wire::AppliedBatchTableSnapshot> incomplete_applied_batch_table;
  std::vector<wire::Record> records;
  // The batches have no rows or labels here; ReadSegment returns those.
  std::vector<std::pair<wire::Segment, LogLocation>> segments;
  std::vector<std::string> damage_reports;
  bool has_read_error = false;
};

// Files are only appended to, and never after a restart, so damage is skipped and nothing is ever
// truncated. One thread may use the writing methods while others call the const ones. After a write
// error no writing method but RemoveBefore may be called again.
class LogFiles {
 public:
  // `directory` must outlive this object.
  explicit LogFiles(runtime::Directory& directory) : directory_(directory) {}

  // Call first. What it returns is durable, even if the last process never synced it.
  StatusOr<LogContents> Open();
  // Returns once all `blocks` are durable. Retained files are removed whole, so a file ends at a
  // small share of `retention_limit`, unless that is 0. It then removes the files that hold only
  // records which `blocks` supersede.
  StatusOr<std::vector<LogLocation>> Append(std::span<const LogBlock> blocks,
                                            uint64_t retention_limit = 0);
  // Syncs the next part of `block` to a temporary file, so that Append can be called in between.
  // Repeat it with the same block until it returns a location: that file is then part of the log.
  StatusOr<std::optional<LogLocation>> AppendBlockPart(const LogBlock& block);
  // Writes nothing if the page is already stored.
  Status StoreAppliedBatchTablePage(std::string_view page);
  // `snapshot` is a serialized wire::AppliedBatchTableSnapshot. The pages that it names,
  // `page_hashes`, must be stored. Removes all others.
  Status StoreAppliedBatchTable(std::string_view snapshot, std::span<const uint64_t> page_hashes);
  // Removes or retains the files that hold nothing of `version` or later. A file with an unreadable
  // block may hold any version.
  Status RemoveBefore(Version version);
  // Stores the limit on the retained files, and removes the oldest ones beyond it.
  Status SetRetentionLimit(uint64_t byte_count) { return retained_.SetLimit(byte_count); }
  uint64_t GetRetentionLimit() const { return retained_.max_byte_count(); }  // Thread-safe.
  // Writes blocks of a peer's retained log to temporary files. After an error, the log's other
  // writing methods may still be called.
  Status StageCopies(std::span<const LogBlock> blocks);
  // Turns those files into retained ones with consecutive numbers, which keeps their order.
  Status RetainCopies();
  Status DiscardCopies();
  // Fails if a block that Open could not read has become readable, unless its file holds nothing
  // after `complete_version`, up to which the caller has the log.
  Status CheckUnreadableBlocks(std::optional<Version> complete_version = std::nullopt);
  // Returns the files for ReadBlocks.
  StatusOr<LogFileSummaries> PrepareRead(const wire::LogRead& read);

  StatusOr<wire::Segment> ReadSegment(LogLocation location) const;
  StatusOr<wire::LogReadReply> ReadBlocks(const LogFileSummaries& files,
                                          const wire::LogRead& read) const {
    ASSIGN_OR_RETURN(wire::LogReadReply reply, ReadLogBlocks(directory_, files, read));
    reply.set_retention_bytes(retained_.max_byte_count());
    return reply;
  }

 private:
  // A part of a file that was skipped, and gave a read error.
  struct UnreadableRange {
    uint64_t offset = 0;
    uint64_t end_offset = 0;  // 0 in a file of one block.
  };

  bool HasBecomeReadable(const std::string& name, UnreadableRange range) const;
  StatusOr<Block> ReadBlockAndRecordError(const std::string& name);
  Status ScanFile(uint64_t file_number, LogContents& contents);
  Status RemoveSupersededFiles(const LogBlock& idle_record);
  void PropagateHeadVersions();
  Status ReadAppliedBatchTable(std::span<const std::string> file_names, LogContents& contents);
  StatusOr<std::string> ReadAppliedBatchTablePage(std::span<const std::string> file_names,
                                                  uint64_t hash);
  Status WriteAppliedBatchTableFile(const std::string& name, BlockType type,
                                    std::string_view payload);

  runtime::Directory& directory_;
  LogFileSummaries files_;
  RetainedLog retained_{directory_};
  std::set<std::string> intact_page_names_;
  std::multimap<std::string, UnreadableRange> unreadable_ranges_;  // By file name.
  uint64_t file_number_ = 0;
  std::optional<BlockWriter> writer_;
  size_t idle_record_count_ = 0;            // In the file of writer_.
  std::optional<BlockWriter> part_writer_;  // Of the block that AppendBlockPart has begun.
  size_t part_offset_ = 0;                  // In its payload.
  std::vector<LogFileSummary> copies_;
  uint64_t copy_count_ = 0;  // Numbers the temporary files.
};

}  // namespace neurocut::storage
