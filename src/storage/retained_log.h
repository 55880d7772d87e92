// The log files that a controller no longer needs, and keeps for an archive (docs/audit.md). All
// calls block on the disk.
#pragma once

#include <algorithm>
#include <atomic>
#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <utility>
#include <vector>

#include "base/status.h"
#include "runtime/directory.h"
#include "storage/block_file.h"
#include "wire/export.pb.h"

namespace neurocut::storage {

inline constexpr uint64_t kBytesPerMegabyte = 1'000'000;
inline constexpr std::string_view kRetainedPrefix = "retained-";
inline constexpr uint64_t kFilesPerRetentionLimit = 16;

// The version of a block is that of its record, or the last_version of its segment.
struct LogFileSummary {
  void AddBlock(BlockType type, uint64_t version, uint64_t first_idle_version = 0);
  // Files expire in the order of this value. An earlier release stored no head_version, and its
  // files without a block expire first.
  uint64_t GetExpiryVersion() const {
    return head_version.value_or(std::min(oldest_version, newest_version));
  }
  bool IsNeededBy(const wire::LogRead& read) const;

  std::string name;
  uint64_t size = 0;                     // Of its durable part.
  uint64_t oldest_version = UINT64_MAX;  // An idle record counts for all versions that it covers.
  uint64_t newest_version = 0;
  // Of the log's newest record at the file's last write. It orders files more exactly than
  // newest_version, which a segment raises by its lifetime.
  std::optional<uint64_t> head_version;
  bool has_segments = false;  // Not known for a retained file.
};

using LogFileSummaries = std::map<uint64_t, LogFileSummary>;  // By file number.

// Keeps the newest files that fit a stored limit, which is 0 at first. Not thread-safe.
class RetainedLog {
 public:
  // `directory` must outlive this object.
  explicit RetainedLog(runtime::Directory& directory) : directory_(directory) {}

  const LogFileSummaries& files() const { return files_; }
  uint64_t max_byte_count() const { return max_byte_count_; }  // Thread-safe.

  // Call first. After kDataLoss, the limit is the size of the present files.
  Status Open(std::span<const std::string> file_names);
  // Fails until the stored limit has been read or SetLimit is called. No file is removed meanwhile.
  Status RereadLimitIfUnknown();
  Status SetLimit(uint64_t byte_count);
  // Takes the file out of the log, by renaming or removing it.
  Status RetainFile(uint64_t file_number, LogFileSummary file);
  // Removes the oldest of the retained files and of `staged_files`, until they fit the limit
  // together. A file stays if its removal would leave more than 1 / kFilesPerRetentionLimit of the
  // limit unused, however full the disk is.
  Status RemoveExcessFiles(std::vector<LogFileSummary>& staged_files);

 private:
  Status ReadLimit();
  void AddFile(uint64_t file_number, LogFileSummary file);
  Status RemoveExcessFiles();

  runtime::Directory& directory_;
  LogFileSummaries files_;
  // The expiry version and the number of each. A copy from a peer is older than its number says.
  std::set<std::pair<uint64_t, uint64_t>> files_by_age_;
  uint64_t byte_count_ = 0;
  std::atomic<uint64_t> max_byte_count_ = 0;
  bool is_limit_unknown_ = false;
};

// Returns the needed blocks among about the next megabyte of `files` after the cursor, and skips
// damage. Fails if a file has been renamed or removed since `files` was listed. Thread-safe.
StatusOr<wire::LogReadReply> ReadLogBlocks(runtime::Directory& directory,
                                           const LogFileSummaries& files,
                                           const wire::LogRead& read);

// ReadLogBlocks reads at most this many files, and is at the end only if it was given fewer.
inline constexpr size_t kMaxFilesPerLogRead = 64;

}  // namespace neurocut::storage
