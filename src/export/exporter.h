// Copying one committed version out of a running cluster.
#pragma once

#include <filesystem>
#include <vector>

#include "client/endpoint.h"
#include "model/directory/model_file.h"

namespace neurocut {

// Creates the network directory `directory`, which must be absent or empty, completely or not at
// all. Its version includes every batch that was acknowledged before the call. Memory is that of a
// NetworkWriter. Blocks, and returns the content of model.toml.
StatusOr<ModelFile> ExportNetwork(const std::vector<Endpoint>& endpoints,
                                  const std::filesystem::path& directory);

}  // namespace neurocut
