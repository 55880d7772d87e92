// The files of a server's delta log (docs/disk-formats.md). All calls block on the disk. Nothing is
// synced: no commit depends on the log, and a reader detects whatever a power loss has removed.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/ids.h"
#include "storage/block_file.h"
#include "wire/state_transfer.pb.h"

namespace neurocut::storage {

inline constexpr uint32_t kDeltaLogFormatVersion = 1;

struct DeltaLogListing {
  // By the version of the state before the file's first step, the file's size.
  std::map<Version, uint64_t> byte_counts;
  wire::StateId last_state;  // After the last intact step. Valid if there is a file.
};

std::string GetDeltaLogName(PartitionId partition, Version base_version);

// Reads only the newest file with an intact step. Removes the later ones, and those of other
// partitions. Fails with kUnimplemented if that file has a newer format.
StatusOr<DeltaLogListing> ScanDeltaLog(runtime::Directory& directory, PartitionId partition);

// Returns the steps of one file from the state `after` up to `end_version`, or up to the first
// damage. The result is empty if the file has another state at that version, or none. Fails if the
// file is missing, or is damaged or ends before it has given a step.
StatusOr<std::vector<wire::DeltaReply>> ReadDeltaLogSteps(runtime::Directory& directory,
                                                          const std::string& name,
                                                          const wire::StateId& after,
                                                          Version end_version);

// Not thread-safe.
class DeltaLogWriter {
 public:
  // `directory` must outlive the writer.
  DeltaLogWriter(runtime::Directory& directory, PartitionId partition)
      : directory_(directory), partition_(partition) {}

  // Appends consecutive steps to the file of `base_version`, and returns its size. It creates the
  // file if the first step follows that version. After an error, the next call must create one.
  StatusOr<uint64_t> AppendSteps(Version base_version, std::span<const wire::DeltaReply> steps);
  Status RemoveFiles(std::span<const Version> base_versions);

 private:
  runtime::Directory& directory_;
  const PartitionId partition_;
  std::optional<BlockWriter> file_;
};

}  // namespace neurocut::storage
