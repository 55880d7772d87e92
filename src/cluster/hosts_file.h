// The input of `neurocut init`. Each line describes one node, and a host may have several lines:
//   HOST ZONE [role=server|controller|gateway] [memory=64G] [cores=8]   # comment
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/status.h"
#include "runtime/topology.h"

namespace neurocut::cluster {

struct HostEntry {
  std::string host;
  std::string zone;
  std::optional<runtime::Role> role;
  // The node's share of its host; 0 if not given.
  uint64_t memory_bytes = 0;
  uint32_t core_count = 0;
};

// Fails with kInvalidArgument, naming the line.
StatusOr<std::vector<HostEntry>> ParseHostsFile(std::string_view text);

// Accepts a positive number and a unit: M, G or T with an optional B for powers of 1000, and MiB,
// GiB or TiB for powers of 1024.
StatusOr<uint64_t> ParseMemorySize(const std::string& text);

// Succeeds for a valid host that can also name a directory.
Status ValidateDeploymentHost(const std::string& host);

}  // namespace neurocut::cluster
