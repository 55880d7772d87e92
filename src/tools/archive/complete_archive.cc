#include "tools/archive/complete_archive.h"

#include <functional>
#include <numeric>

#include "base/notes.h"
#include "tools/archive/archive.h"
#include "tools/archive/archiver.h"
#include "tools/archive/retention_limit.h"

namespace neurocut::tools {
namespace {

Status CheckNothingRetained(const std::vector<Endpoint>& endpoints, uint32_t controller_count) {
  std::vector<uint32_t> controller_indices(controller_count);
  std::iota(controller_indices.begin(), controller_indices.end(), 0);
  BlockingClient client(endpoints);
  ASSIGN_OR_RETURN(const uint64_t megabytes,
                   FetchRetentionLimit(endpoints, controller_indices,
                                       std::bind_front(FetchLogBlocks, std::ref(client))));
  if (megabytes == 0) return OkStatus();
  return MakeError(StatusCode::kFailedPrecondition,
                   "a change of the partitions deletes the log, of which the controllers retain {} "
                   "MB for an archive. Add --archive DIR to complete that archive first. To end "
                   "the retention instead, start the cluster with its old layout, and run "
                   "`neurocut archive DIR --retain-mb 0`",
                   megabytes);
}

}  // namespace

Status CompleteArchive(const std::vector<Endpoint>& endpoints, uint32_t controller_count,
                       const std::filesystem::path& path) {
  if (path.empty()) return CheckNothingRetained(endpoints, controller_count);
  // A mistyped path would get a new archive, which may lack the snapshot that the steps follow.
  RETURN_IF_ERROR(Archive::Open(path).status());
  ASSIGN_OR_RETURN(const ArchiverResult result,
                   UpdateArchive(endpoints, {.path = path,
                                             .snapshot_row_count = kDefaultSnapshotRowCount,
                                             .is_stop_requested = [] { return false; },
                                             .on_note = PrintNote}));
  PrintNote(result.description);
  if (!result.has_new_gap) return OkStatus();
  return absl::DataLossError(
      "the archive has a new gap, so nothing was resized; run the command again to resize anyway");
}

}  // namespace neurocut::tools
