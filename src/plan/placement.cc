#include "plan/placement.h"

#include <fmt/format.h>

#include <algorithm>
#include <numeric>

namespace neurocut::plan {
namespace {

std::string FormatInterval(uint32_t first, uint32_t last) {
  return first == last ? std::to_string(first) : fmt::format("{}-{}", first, last);
}

}  // namespace

uint32_t Placement::CountServers() const {
  return std::reduce(replica_counts.begin(), replica_counts.end());
}

std::vector<PartitionRange> ListPartitionRanges(const model::LayerAssignment& assignment,
                                                std::span<const uint32_t> replica_counts) {
  std::vector<PartitionRange> ranges;
  for (uint32_t partition = 0; partition < replica_counts.size(); ++partition) {
    std::vector<uint32_t> layers = assignment.ListLayers(PartitionId(partition));
    if (ranges.empty() || ranges.back().layers != layers) {
      ranges.push_back({partition, std::move(layers)});
    }
    ranges.back().replica_counts.push_back(replica_counts[partition]);
  }
  return ranges;
}

std::string FormatLayers(std::span<const uint32_t> layers) {
  std::string text;
  for (size_t first = 0, last = 0; first < layers.size(); first = ++last) {
    while (last + 1 < layers.size() && layers[last + 1] == layers[last] + 1) ++last;
    text += (text.empty() ? "" : ",") + FormatInterval(layers[first], layers[last]);
  }
  return text;
}

std::string FormatReplicaCounts(std::span<const uint32_t> replica_counts) {
  if (replica_counts.empty()) return "0";
  return FormatInterval(std::ranges::min(replica_counts), std::ranges::max(replica_counts));
}

std::string FormatPartitionRange(const PartitionRange& range) {
  const uint32_t last_partition = range.first_partition + range.replica_counts.size() - 1;
  return fmt::format("partitions {}: layers {}, replicas {}",
                     FormatInterval(range.first_partition, last_partition),
                     FormatLayers(range.layers), FormatReplicaCounts(range.replica_counts));
}

}  // namespace neurocut::plan
