#include "plan/sizing.h"

#include <algorithm>
#include <cstdlib>

#include "base/cgroup_limits.h"
#include "base/files.h"
#include "engine/cell_store.h"

namespace neurocut::plan {
namespace {

constexpr uint64_t kBytesPerConnection = 10;
constexpr uint64_t kBytesPerNeuron = 24;
constexpr uint64_t kBytesPerProcess = 10'000'000;

double CountParameters(ModelSize size) {
  return size.connection_count + kParametersPerNeuron * size.neuron_count;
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

const uint64_t kMaxHiddenNeuronsPerPartition = engine::CellStore::kMaxHiddenNeuronCount * 98 / 100;

uint32_t GetMinPartitionCount(ModelSize model) {
  return static_cast<uint32_t>(
             std::max(CountParameters(model) / kMaxParametersPerPartition,
                      model.hidden_neuron_count / kMaxHiddenNeuronsPerPartition)) +
         1;
}

std::vector<ModelSize> ListPartitionSizes(const ModelProfile& model,
                                          const model::LayerAssignment& assignment) {
  std::vector<ModelSize> sizes(assignment.partition_count);
  for (size_t index = 0; index < model.layers.size(); ++index) {
    const std::vector<PartitionId>& partitions = assignment.layer_partitions[index];
    for (const PartitionId partition : partitions) {
      ModelSize& size = sizes[partition.value()];
      size = size + model.layers[index].size / partitions.size();
    }
  }
  return sizes;
}

uint64_t EstimateServerBytes(ModelSize partition, ModelSize model) {
  // Each server also has four bits for every neuron of the whole network.
  return partition.connection_count * kBytesPerConnection +
         partition.neuron_count * kBytesPerNeuron + model.neuron_count / 2 + kBytesPerProcess;
}

uint64_t EstimateLargestServerBytes(const ModelProfile& model,
                                    const model::LayerAssignment& assignment) {
  const ModelSize total_size = model.GetTotalSize();
  uint64_t max_bytes = 0;
  for (const ModelSize size : ListPartitionSizes(model, assignment)) {
    max_bytes = std::max(max_bytes, EstimateServerBytes(size, total_size));
  }
  return max_bytes;
}

bool FitsServer(ModelSize partition, ModelSize model, uint64_t max_server_bytes) {
  return CountParameters(partition) < kMaxParametersPerPartition &&
         partition.hidden_neuron_count < kMaxHiddenNeuronsPerPartition &&
         EstimateServerBytes(partition, model) <= max_server_bytes;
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

}  // namespace neurocut::plan
