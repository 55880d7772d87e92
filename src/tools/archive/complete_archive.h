#pragma once

#include <cstdint>
#include <filesystem>
#include <vector>

#include "base/status.h"
#include "tools/client/endpoint.h"

namespace neurocut::tools {

// For a cluster without clients, whose log a resize is about to delete. Extends the existing
// archive at `path` to the present version, and fails if that leaves a new gap. If `path` is empty,
// it fails unless the controllers retain nothing for an archive. Blocks.
Status CompleteArchive(const std::vector<Endpoint>& endpoints, uint32_t controller_count,
                       const std::filesystem::path& path);

}  // namespace neurocut::tools
