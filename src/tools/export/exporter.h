// Copying one committed version out of a running cluster.
#pragma once

#include <filesystem>
#include <limits>
#include <vector>

#include "model/directory/model_file.h"
#include "tools/client/endpoint.h"

namespace neurocut::tools {

struct ExportLimits {
  size_t thread_count = 4;  // Each holds one part of 48 MiB.
  double max_megabytes_per_second = std::numeric_limits<double>::infinity();
};

// The part of ExportNetwork that fills the existing, empty `directory`.
StatusOr<model::ModelFile> WriteExport(std::vector<Endpoint> endpoints,
                                       const std::filesystem::path& directory, ExportLimits limits);

// Creates the network directory `directory`, which must be absent or empty, completely or not at
// all. Its version includes every batch that was acknowledged before the call, and the servers have
// scrubbed the memory that computed it. Blocks, and returns the content of model.toml.
StatusOr<model::ModelFile> ExportNetwork(const std::vector<Endpoint>& endpoints,
                                         const std::filesystem::path& directory,
                                         ExportLimits limits = {});

}  // namespace neurocut::tools
