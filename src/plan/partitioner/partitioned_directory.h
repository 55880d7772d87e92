// The form of a network directory that a cluster keeps.
#pragma once

#include <filesystem>

#include "base/thread_pool.h"
#include "model/network.h"
#include "plan/partitioner/assignment.h"

namespace neurocut::plan {

// Writes `network` durably into the empty `directory`, with partition p's neurons and their
// incoming connections in part p. A server then needs only model.toml, its own part and that
// part's destination file. Streams the network twice.
Status WritePartitionedDirectory(const model::Network& network, const Assignment& assignment,
                                 const std::filesystem::path& directory, ThreadPool& threads);

}  // namespace neurocut::plan
