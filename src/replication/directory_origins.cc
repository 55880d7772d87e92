#include "replication/directory_origins.h"

#include <fmt/format.h>

#include <algorithm>

namespace neurocut::replication {

bool AreMostDirectoriesCopied(std::span<const wire::DirectoryOrigin> origins) {
  return std::ranges::count(origins, wire::COPIED_DIRECTORY) >
         std::ranges::count(origins, wire::ORIGINAL_DIRECTORY);
}

std::string DescribeCopiedDirectories(std::string_view present_id) {
  return fmt::format(
      "most controllers' data directories are copies, which may lack commits that clients have "
      "seen. If they were moved, and the cluster has not run since they were copied, stop the "
      "controllers and run `neurocut confirm-move --data-dir DIR` for each. If they were restored "
      "from a backup, start with --accept-lost-commits {}; see \"Moved or restored data "
      "directories\" in docs/operations.md",
      present_id);
}

}  // namespace neurocut::replication
