// Partitions a whole network in memory with METIS, as a baseline for `neurocut partition`.
#include <metis.h>

#include <CLI/CLI.hpp>

#include "model/load_network.h"
#include "model/slices.h"
#include "plan/partitioner/layer_loads.h"
#include "plan/partitioner/partitioner.h"
#include "plan/partitioner/quality.h"

namespace neurocut {
namespace {

// A neuron weighs as much as its incoming connections, and at least 1.
Status RunMetis(const std::string& model, idx_t partition_count, bool balances_layers) {
  ASSIGN_OR_RETURN(const auto network, model::LoadNetwork(model));
  const model::ModelSettings& settings = network->settings();
  idx_t vertex_count = settings.neuron_count();
  idx_t constraint_count = balances_layers ? settings.layers.size() : 1;
  std::vector<std::vector<idx_t>> lists(vertex_count);
  std::vector<idx_t> weights(size_t{settings.neuron_count()} * constraint_count);
  std::vector<idx_t> offsets = {0};
  std::vector<idx_t> neighbors;
  std::vector<model::Connection> connections;
  for (model::NeuronId neuron = 0; neuron < settings.neuron_count(); ++neuron) {
    const std::vector<idx_t> sources = std::move(lists[neuron]);
    weights[size_t{neuron} * constraint_count +
            model::FindLayerIndex(settings, neuron) % constraint_count] =
        std::max<idx_t>(sources.size(), 1);
    neighbors.insert(neighbors.end(), sources.begin(), sources.end());
    network->GetConnections(neuron, connections);
    for (const model::Connection& connection : connections) {
      neighbors.push_back(connection.target);
      lists[connection.target].push_back(neuron);
    }
    offsets.push_back(neighbors.size());
  }
  std::vector<real_t> max_imbalances(constraint_count, 1 + plan::PartitionOptions().imbalance);
  if (balances_layers)
    max_imbalances[0] = 1 + plan::GetLayerImbalance(0, plan::PartitionOptions().imbalance);
  std::vector<idx_t> partitions(vertex_count);
  idx_t cut = 0;
  if (METIS_PartGraphKway(&vertex_count, &constraint_count, offsets.data(), neighbors.data(),
                          weights.data(), nullptr, nullptr, &partition_count, nullptr,
                          max_imbalances.data(), nullptr, &cut, partitions.data()) != METIS_OK) {
    return MakeError(StatusCode::kInternal, "METIS failed");
  }
  ThreadPool threads(1);
  const plan::Assignment assignment{static_cast<uint32_t>(partition_count),
                                    {partitions.begin(), partitions.end()}};
  ASSIGN_OR_RETURN(const auto quality, plan::MeasureAssignment(*network, assignment, {}, threads));
  fmt::print("{}", plan::FormatQuality(quality));
  return OkStatus();
}

}  // namespace
}  // namespace neurocut

// NOLINTNEXTLINE(bugprone-exception-escape): an unexpected exception aborts with its message.
int main(int argc, char** argv) {
  CLI::App app("Reports the cut that METIS finds.");
  std::string model;
  idx_t partition_count = 0;
  bool balances_layers = false;
  app.add_option("MODEL", model)->required();
  app.add_option("--partitions", partition_count)->required()->check(CLI::Range(2, 4096));
  app.add_flag("--balance-layers", balances_layers, "Balance each layer, and not only the total");
  CLI11_PARSE(app, argc, argv);
  const neurocut::Status status = neurocut::RunMetis(model, partition_count, balances_layers);
  if (!status.ok()) fmt::print(stderr, "{}\n", neurocut::GetMessage(status));
  return status.ok() ? 0 : 1;
}
