// The lineage of a cluster from before its resizes, which start empty logs. It is a file beside the
// cluster file, by which gateways check older commit tokens. All calls block.
#pragma once

#include <filesystem>
#include <vector>

#include "base/status.h"
#include "wire/log.pb.h"

namespace neurocut::roles {

// Returns a record with only a version and a lineage. It is empty if the file is absent or damaged.
wire::Record ReadEarlierLineage(const std::filesystem::path& config_directory);

// Returns the newest record in the logs of stopped controllers, or an empty one.
wire::Record ReadNewestRecord(const std::vector<std::filesystem::path>& controller_directories);

// Writes the file for a resized cluster. The old one's controllers must have stopped.
Status WriteEarlierLineage(const std::filesystem::path& old_config_directory,
                           const std::vector<std::filesystem::path>& old_controller_directories,
                           const std::filesystem::path& config_directory);

}  // namespace neurocut::roles
