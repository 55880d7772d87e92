// The files of a partitioned network directory that say where each neuron's activation is sent. A
// server cannot derive that from its own part, which has only incoming connections.
#pragma once

#include <cstdint>
#include <filesystem>
#include <span>
#include <vector>

#include "model/directory/model_file.h"

namespace neurocut::model {

std::filesystem::path GetDestinationPath(const std::filesystem::path& directory, size_t part_index);

// `destinations` has NetworkSlice::GetDestinations for each neuron of the part. They are followed
// by a checksum that also covers `part_index` and every part's digest. Syncs the file.
Status WriteDestinationFile(const std::filesystem::path& directory,
                            const DirectoryContents& contents, size_t part_index,
                            std::span<const uint64_t> destinations);

// Fails with kDataLoss if the file is damaged, or is that of another part, assignment or network.
StatusOr<std::vector<uint64_t>> ReadDestinationFile(const std::filesystem::path& directory,
                                                    const DirectoryContents& contents,
                                                    size_t part_index, size_t neuron_count);

}  // namespace neurocut::model
