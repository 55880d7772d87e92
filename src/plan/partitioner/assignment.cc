#include "plan/partitioner/assignment.h"

#include <absl/strings/numbers.h>

#include <fstream>

#include "base/files.h"

namespace neurocut::plan {

model::LayerAssignment DeriveLayerAssignment(const Assignment& assignment,
                                             std::span<const model::LayerSettings> layers) {
  model::LayerAssignment result{.partition_count = assignment.partition_count};
  std::vector<bool> is_member(assignment.partition_count, true);
  for (const uint32_t partition : assignment.partitions) is_member[partition] = false;
  for (const model::LayerSettings& layer : layers) {
    for (model::NeuronId id = layer.begin; id < layer.end; ++id) {
      is_member[assignment.partitions[id]] = true;
    }
    std::vector<PartitionId>& partitions = result.layer_partitions.emplace_back();
    for (uint32_t partition = 0; partition < is_member.size(); ++partition) {
      if (is_member[partition]) partitions.emplace_back(partition);
    }
    is_member.assign(is_member.size(), false);
  }
  return result;
}

std::filesystem::path GetAssignmentPath(const std::filesystem::path& directory,
                                        uint32_t partition_count) {
  return directory / fmt::format("assignment-{}.txt", partition_count);
}

std::string FormatAssignment(const Assignment& assignment) {
  std::string text;
  for (const uint32_t partition : assignment.partitions) {
    text.append(std::to_string(partition)).push_back('\n');
  }
  return text;
}

StatusOr<Assignment> ReadAssignment(const std::filesystem::path& path, uint32_t neuron_count,
                                    uint32_t partition_count) {
  std::ifstream file(path);
  if (!file) return MakeSystemError("open", path);
  Assignment assignment{partition_count};
  uint64_t line_count = 0;
  for (std::string line; std::getline(file, line);) {
    if (++line_count > neuron_count) continue;
    uint32_t& partition = assignment.partitions.emplace_back();
    if (!absl::SimpleAtoi(line, &partition) || partition >= partition_count) {
      return MakeError(StatusCode::kInvalidArgument,
                       "{}, line {}: expected a partition from 0 to {}", path.string(), line_count,
                       partition_count - 1);
    }
  }
  if (file.bad()) return MakeSystemError("read", path);
  if (line_count == neuron_count) return assignment;
  return MakeError(StatusCode::kInvalidArgument,
                   "{} has {} lines; expected one for each of the {} neurons", path.string(),
                   line_count, neuron_count);
}

}  // namespace neurocut::plan
