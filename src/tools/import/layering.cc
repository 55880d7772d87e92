// Bellman-Ford for longest paths. Each neuron remembers the source that last raised its depth. A
// cycle among those links is a cycle of the network, and one appears if the network has any.
#include "tools/import/layering.h"

#include <fmt/format.h>

#include <algorithm>

#include "model/settings_checks.h"

namespace neurocut::tools {
namespace {

constexpr uint32_t kNoNeuron = UINT32_MAX;

struct PathEnd {
  uint32_t depth = 0;
  uint32_t predecessor = kNoNeuron;
};

// Returns the neurons of one cycle in the direction of their connections, or none.
std::vector<uint32_t> FindCycle(const std::vector<PathEnd>& paths) {
  std::vector<uint32_t> first_visitors(paths.size(), kNoNeuron);
  for (uint32_t start = 0; start < paths.size(); ++start) {
    uint32_t index = start;
    for (; index != kNoNeuron && first_visitors[index] == kNoNeuron;
         index = paths[index].predecessor) {
      first_visitors[index] = start;
    }
    if (index == kNoNeuron || first_visitors[index] != start) continue;
    std::vector<uint32_t> cycle = {index};
    do {
      cycle.push_back(paths[cycle.back()].predecessor);
    } while (cycle.back() != index);
    std::ranges::reverse(cycle);
    return cycle;
  }
  return {};
}

Status MakeCycleError(const std::vector<uint32_t>& cycle, const NeuronTable& table) {
  constexpr size_t kMaxListedCount = 50;
  std::vector<std::string> names;
  for (size_t index = 0; index < std::min(cycle.size(), kMaxListedCount); ++index) {
    names.push_back(table.DescribeNeuron(cycle[index]));
  }
  if (names.size() < cycle.size()) names.emplace_back("...");
  return MakeError(StatusCode::kInvalidArgument, "the network has a cycle of length {}: neurons {}",
                   cycle.size() - 1, fmt::join(names, " -> "));
}

}  // namespace

Status ComputeLayers(EdgeSpool& edges, NeuronTable& table) {
  std::vector<PathEnd> paths(table.neurons().size());
  bool has_changed = !paths.empty();
  for (bool is_reversed = false; std::exchange(has_changed, false); is_reversed = !is_reversed) {
    RETURN_IF_ERROR(edges.VisitChunks(is_reversed, [&](std::span<model::Edge> chunk) {
      for (const model::Edge& edge : chunk) {
        const uint32_t depth = std::min(paths[edge.source].depth, UINT32_MAX - 1) + 1;
        if (depth <= paths[edge.target].depth) continue;
        paths[edge.target] = {depth, edge.source};
        has_changed = true;
      }
      return OkStatus();
    }));
    if (const auto cycle = FindCycle(paths); !cycle.empty()) return MakeCycleError(cycle, table);
    const auto deepest = std::ranges::max_element(paths, {}, &PathEnd::depth);
    if (deepest->depth >= model::kMaxLayerCount) {
      return MakeError(StatusCode::kInvalidArgument,
                       "a path of {} connections ends in neuron {}, so the network has a cycle or "
                       "more than the limit of {} layers",
                       deepest->depth, table.DescribeNeuron(deepest - paths.begin()),
                       model::kMaxLayerCount);
    }
  }
  for (size_t index = 0; index < paths.size(); ++index) {
    table.neurons()[index].layer_index = paths[index].depth;
  }
  return OkStatus();
}

}  // namespace neurocut::tools
