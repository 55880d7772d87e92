#pragma once

#include "tools/export/exporter.h"

namespace neurocut::tools {

// Like ExportNetwork, for a cluster that a new one replaces. It first commits a final pause, which
// the export omits, so the old cluster acknowledges nothing that the new one lacks. The pause
// remains, also after a failure.
StatusOr<model::ModelFile> ExportFinalNetwork(const std::vector<Endpoint>& endpoints,
                                              const std::filesystem::path& directory,
                                              ExportLimits limits);

}  // namespace neurocut::tools
