// Copying one committed version out of a running cluster.
#pragma once

#include <filesystem>
#include <vector>

#include "client/endpoint.h"
#include "model/directory/model_file.h"

namespace neurocut {

inline constexpr size_t kDefaultExportThreadCount = 4;

// Creates the network directory `directory`, which must be absent or empty, completely or not at
// all. Its version includes every batch that was acknowledged before the call. Each of the
// `thread_count` threads holds one part of 48 MiB. Blocks, and returns the content of model.toml.
StatusOr<ModelFile> ExportNetwork(const std::vector<Endpoint>& endpoints,
                                  const std::filesystem::path& directory,
                                  size_t thread_count = kDefaultExportThreadCount);

}  // namespace neurocut
