// The copy of the model that a cluster keeps beside its cluster file. The original may then move or
// change.
#pragma once

#include <filesystem>
#include <span>
#include <string>

#include "base/ids.h"
#include "base/status.h"
#include "model/network.h"

namespace neurocut::cluster {

// Writes the copy into `directory` and returns its name. `network` is LoadNetwork(model). The
// copy states its defaults.version, so later releases read the same settings from it.
//
// A network directory is rewritten with one part for each partition, by the assignment that it has
// for that partition count. If it has none, this runs the partitioner within `layers` on all cores
// and says so on standard error.
StatusOr<std::string> InstallModel(const std::filesystem::path& model,
                                   const model::Network& network,
                                   const model::LayerAssignment& layers,
                                   const std::filesystem::path& directory);

// Gives `directory` the files of the copy `installed_model` that a host with the servers of
// `partitions` needs, as hard links where possible.
Status LinkModel(const std::filesystem::path& installed_model,
                 std::span<const PartitionId> partitions, const std::filesystem::path& directory);
// Adds the missing files of `partitions` to such a copy of a network directory.
Status LinkPartFiles(const std::filesystem::path& installed_model,
                     std::span<const PartitionId> partitions,
                     const std::filesystem::path& directory);

}  // namespace neurocut::cluster
