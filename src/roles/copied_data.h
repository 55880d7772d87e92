// Copy tools do not sync what they write. A node that counted such files as durable would lose
// them at a power failure. All calls block.
#pragma once

#include <filesystem>

#include "base/status.h"

namespace neurocut::roles {

// Syncs every file and directory under `root`, also behind symbolic links, and the path to `root`.
Status SyncDirectoryTree(const std::filesystem::path& root);

// Syncs a claimed data directory, unless its file `synced` shows that it is no copy.
Status SyncIfCopied(const std::filesystem::path& data_directory);
// Writes that file. It is not durable, since its loss costs only another sync.
void MarkAsSynced(const std::filesystem::path& data_directory);

}  // namespace neurocut::roles
