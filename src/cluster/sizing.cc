#include "cluster/sizing.h"

#include <algorithm>
#include <cstdlib>

#include "base/cgroup_limits.h"
#include "cluster/cluster_config.h"
#include "cluster/files.h"

namespace neurocut::cluster {
namespace {

constexpr StatusCode kInvalid = StatusCode::kInvalidArgument;

constexpr uint64_t kBytesPerConnection = 10;
constexpr uint64_t kBytesPerNeuron = 24;
constexpr uint64_t kBytesPerProcess = 10'000'000;
// For old versions, buffers, uneven partitions and the operating system.
constexpr double kSlackFactor = 1.3;
// The engine indexes a partition's parameters with 32 bits, and partitions differ by about 2%.
constexpr uint64_t kMaxParametersPerPartition = 4'100'000'000;
// Every member of a replica group exchanges deltas with every other in each step.
constexpr uint32_t kMaxAutomaticReplicaCount = 24;
constexpr uint32_t kLocalReplicaCount = 3;

uint32_t GetMinPartitionCount(ModelSize model) {
  return (model.connection_count + 3 * model.neuron_count) / kMaxParametersPerPartition + 1;
}

Status CheckPartitionCount(ModelSize model, uint32_t partition_count) {
  if (partition_count >= GetMinPartitionCount(model)) return OkStatus();
  return MakeError(
      kInvalid, "the model needs at least {} partitions, not {}: one holds at most {} parameters",
      GetMinPartitionCount(model), partition_count, kMaxParametersPerPartition);
}

// Returns the number that follows `prefix` in a file.
std::optional<uint64_t> ReadNumber(const char* path, std::string_view prefix) {
  const StatusOr<std::string> text = ReadWholeFile(path);
  if (!text.ok() || !text->contains(prefix)) return std::nullopt;
  const char* start = text->c_str() + text->find(prefix) + prefix.size();
  char* end = nullptr;
  const uint64_t number = std::strtoull(start, &end, 10);
  return end == start ? std::nullopt : std::optional(number);
}

}  // namespace

ModelSize GetModelSize(const model::Network& network) {
  return {network.settings().neuron_count(), network.EstimateConnectionCount()};
}

uint64_t EstimateServerBytes(ModelSize model, uint32_t partition_count) {
  const uint64_t model_bytes =
      model.connection_count * kBytesPerConnection + model.neuron_count * kBytesPerNeuron;
  // Each server also has four bits for every neuron of the whole network.
  return model_bytes / partition_count + model.neuron_count / 2 + kBytesPerProcess;
}

StatusOr<ServerLayout> ChooseClusterLayout(ModelSize model, uint32_t server_count,
                                           uint64_t server_bytes, LayoutRequest request) {
  uint32_t replica_count = 1;
  if (request.replica_count) {
    replica_count = *request.replica_count;
  } else if (request.partition_count) {
    replica_count = std::max(1U, server_count / *request.partition_count);
  } else {
    uint32_t needed_count = GetMinPartitionCount(model);
    while (needed_count < server_count &&
           kSlackFactor * EstimateServerBytes(model, needed_count) > server_bytes) {
      ++needed_count;
    }
    replica_count = std::clamp(server_count / needed_count, 1U, kMaxAutomaticReplicaCount);
  }
  const uint32_t partition_count =
      request.partition_count.value_or(std::max(1U, server_count / replica_count));
  if (uint64_t{partition_count} * replica_count > server_count) {
    return MakeError(kInvalid, "{} partitions times {} replicas need more than the {} servers",
                     partition_count, replica_count, server_count);
  }
  RETURN_IF_ERROR(CheckPartitionCount(model, partition_count));
  // An explicit choice may use up the slack.
  const double factor = request.partition_count || request.replica_count ? 1 : kSlackFactor;
  const uint64_t needed_bytes = factor * EstimateServerBytes(model, partition_count);
  if (needed_bytes > server_bytes) {
    return MakeError(kInvalid,
                     "with {} partitions a server needs {} of memory, and the smallest has {}; add "
                     "servers or memory",
                     partition_count, FormatBytes(needed_bytes), FormatBytes(server_bytes));
  }
  return ServerLayout{partition_count, replica_count};
}

StatusOr<ServerLayout> ChooseLocalLayout(ModelSize model, std::optional<uint32_t> server_count,
                                         LayoutRequest request, uint64_t memory_bytes,
                                         size_t core_count) {
  ServerLayout layout{.replica_count = request.replica_count.value_or(kLocalReplicaCount)};
  if (request.partition_count) {
    layout.partition_count = *request.partition_count;
    if (server_count && !request.replica_count) {
      layout.replica_count = std::max(1U, *server_count / layout.partition_count);
    }
  } else if (server_count) {
    while (!request.replica_count && *server_count % layout.replica_count != 0) {
      --layout.replica_count;
    }
    layout.partition_count = std::max(1U, *server_count / layout.replica_count);
  } else {
    // Up to 4 partitions: each server gets two cores, and each partition a million connections.
    const uint64_t useful_count = std::min<uint64_t>(
        {4, core_count / (2 * layout.replica_count), model.connection_count / 1'000'000});
    layout.partition_count = std::max<uint32_t>(useful_count, GetMinPartitionCount(model));
  }
  if (server_count && *server_count != layout.server_count()) {
    return MakeError(kInvalid, "--servers {} is not a multiple of {} replicas{}", *server_count,
                     layout.replica_count,
                     request.partition_count
                         ? fmt::format(" that gives {} partitions", layout.partition_count)
                         : "");
  }
  if (layout.server_count() > kMaxNodeCount) {
    return MakeError(kInvalid, "{} servers exceed the limit of {} nodes", layout.server_count(),
                     kMaxNodeCount);
  }
  RETURN_IF_ERROR(CheckPartitionCount(model, layout.partition_count));
  const uint64_t needed_bytes =
      layout.server_count() * EstimateServerBytes(model, layout.partition_count);
  if (needed_bytes > memory_bytes) {
    return MakeError(kInvalid,
                     "{} servers with {} replicas of this model need {} of memory, and {} is "
                     "available; use fewer --replicas or a smaller model",
                     layout.server_count(), layout.replica_count, FormatBytes(needed_bytes),
                     FormatBytes(memory_bytes));
  }
  return layout;
}

StatusOr<uint64_t> GetAvailableMemoryBytes() {
  const std::optional<uint64_t> kibibytes = ReadNumber("/proc/meminfo", "MemAvailable:");
  if (!kibibytes) return MakeError(StatusCode::kInternal, "/proc/meminfo has no MemAvailable");
  return std::min(*kibibytes << 10, ReadCgroupLimits().memory_bytes);
}

std::string FormatBytes(uint64_t bytes) {
  return bytes < 1'000'000'000 ? fmt::format("{:.0f} MB", bytes / 1e6)
                               : fmt::format("{:.1f} GB", bytes / 1e9);
}

}  // namespace neurocut::cluster
