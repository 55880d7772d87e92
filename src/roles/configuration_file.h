// What a data directory knows of the changes of the configuration (docs/disk-formats.md). All
// calls block.
#pragma once

#include <filesystem>

#include "base/status.h"
#include "cluster/cluster_config.h"
#include "wire/configuration.pb.h"

namespace neurocut::roles {

// Advances `config` to the stored configuration, if that is newer. A missing or damaged file is
// ignored, because every handshake repeats the configuration. So is the file in a directory that
// does not belong to the node `name`.
Status LoadConfiguration(const std::filesystem::path& data_directory, std::string_view name,
                         cluster::ClusterConfig& config);
Status StoreConfiguration(const std::filesystem::path& data_directory,
                          const wire::Configuration& configuration);

// Empties the checkpoint directory of a server that has moved since it was last used. The move was
// committed only after other servers had enough copies.
Status DiscardFilesOfEarlierId(const std::filesystem::path& data_directory,
                               const cluster::ClusterConfig& config, NodeId self);

}  // namespace neurocut::roles
