// A Network that reads its parameters from a network directory.
#pragma once

#include <filesystem>
#include <memory>

#include "model/load_network.h"

namespace neurocut::model {

// See LoadNetwork. Connections stay on the disk; kWholeNetwork keeps 12 bytes for each neuron in
// memory, and GetConnections aborts if a file that it has checked can no longer be read.
//
// A directory without a [contents] table is first sorted into temporary files of the same size.
// The fingerprint depends on the settings and parameters only, and not on their division into
// parts.
//
// If the directory is partitioned for the requested partition_count, a slice reads only its own
// part. Otherwise it reads all parts, and holds one consecutive range of each of its layers.
StatusOr<std::unique_ptr<Network>> LoadNetworkDirectory(const std::filesystem::path& directory,
                                                        ParameterAccess access);

}  // namespace neurocut::model
