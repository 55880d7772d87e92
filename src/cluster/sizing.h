// How many partitions and replicas a model gets (docs/operations.md).
#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "base/status.h"
#include "model/network.h"

namespace neurocut::cluster {

struct ModelSize {
  uint64_t neuron_count = 0;
  uint64_t connection_count = 0;
};

struct ServerLayout {
  uint32_t partition_count = 1;
  uint32_t replica_count = 1;

  uint32_t server_count() const { return partition_count * replica_count; }
  bool operator==(const ServerLayout&) const = default;
};

// The counts that the user gave.
struct LayoutRequest {
  std::optional<uint32_t> partition_count;
  std::optional<uint32_t> replica_count;
};

ModelSize GetModelSize(const model::Network& network);

// The memory of one server, without slack.
uint64_t EstimateServerBytes(ModelSize model, uint32_t partition_count);

// For servers on machines, each with `server_bytes` of memory: the most replicas that fit with
// slack. Fewer than `server_count` servers may be used.
StatusOr<ServerLayout> ChooseClusterLayout(ModelSize model, uint32_t server_count,
                                           uint64_t server_bytes, LayoutRequest request);

// For servers that share one machine's `memory_bytes` and `core_count`: 3 replicas by default, or
// fewer if `server_count` is not a multiple of 3.
StatusOr<ServerLayout> ChooseLocalLayout(ModelSize model, std::optional<uint32_t> server_count,
                                         LayoutRequest request, uint64_t memory_bytes,
                                         size_t core_count);

// The memory that this process could use now, within its control group's limit.
StatusOr<uint64_t> GetAvailableMemoryBytes();

// Such as "1.5 GB".
std::string FormatBytes(uint64_t bytes);

}  // namespace neurocut::cluster
