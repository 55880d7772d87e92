#pragma once

#include "tools/export/exporter.h"

namespace neurocut::tools {

// Snapshot files number the parameters by partition, so no new cluster can use them. Fails with
// kInvalidArgument and `advice` if the cluster has manual snapshots.
Status CheckNoManualSnapshots(const std::vector<Endpoint>& endpoints, std::string_view advice);

// Fails with kInvalidArgument and `advice` if the cluster has a final pause, which no export keeps.
Status CheckNoFinalPause(const std::vector<Endpoint>& endpoints, std::string_view advice);

// Like ExportNetwork, for a cluster that a new one replaces. It first commits a final pause, which
// the export omits, so the old cluster acknowledges nothing that the new one lacks. The pause
// remains, also after a failure. A cluster with manual snapshots is refused.
StatusOr<model::ModelFile> ExportFinalNetwork(const std::vector<Endpoint>& endpoints,
                                              const std::filesystem::path& directory,
                                              ExportLimits limits);

}  // namespace neurocut::tools
