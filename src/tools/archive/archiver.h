// What `neurocut archive` does.
#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "base/status.h"
#include "tools/client/blocking_client.h"
#include "wire/export.pb.h"

namespace neurocut::tools {

inline constexpr uint64_t kDefaultSnapshotRowCount = 100'000'000;

struct ArchiverOptions {
  std::filesystem::path path;
  std::optional<uint64_t> retention_megabytes;  // See RaiseRetentionLimit.
  uint64_t snapshot_row_count = 0;  // The applied rows after which the next snapshot is due.
  bool is_following = false;        // Go on until is_stop_requested returns true.
  std::function<bool()> is_stop_requested;
  std::function<void(const std::string&)> on_note;
};

struct ArchiverResult {
  std::string description;  // See Archive::DescribeVersions.
  // Whether a version is missing after one that was reproducible when this run began, or later.
  bool has_new_gap = false;
};

// One read of a controller's log. Blocks.
StatusOr<wire::LogReadReply> FetchLogBlocks(BlockingClient& client, wire::LogRead read);

// Creates or extends the archive, at least to the version that is current at the call. Blocks.
StatusOr<ArchiverResult> UpdateArchive(const std::vector<Endpoint>& endpoints,
                                       const ArchiverOptions& options);

}  // namespace neurocut::tools
