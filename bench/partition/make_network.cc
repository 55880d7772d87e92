// Writes test input for `neurocut partition` and `neurocut import`, with the neuron ids shuffled
// inside each layer: a generated model, or a geometric network that has no communities.
#include <fmt/os.h>

#include <CLI/CLI.hpp>
#include <cmath>
#include <numeric>
#include <random>
#include <set>

#include "model/directory/network_writer.h"
#include "model/directory/sorted_parts.h"
#include "model/load_network.h"
#include "tests/support/explicit_network.h"

namespace neurocut {
namespace {

struct Options {
  std::string model;
  uint32_t grid_side = 0;
  std::string output;
  bool is_csv = false;
};

// Four square layers on one torus. Each neuron connects to up to 16 neurons of the next layer, at a
// log-normal distance with a median of 3 cells.
std::unique_ptr<model::Network> CreateGeometricNetwork(uint32_t side) {
  constexpr uint32_t kLayerCount = 4;
  constexpr int kDrawCount = 16;
  const uint32_t layer_size = side * side;
  ExplicitNetworkData data;
  for (uint32_t index = 0; index < kLayerCount; ++index) {
    data.settings.layers.push_back({.begin = index * layer_size, .end = (index + 1) * layer_size});
  }
  std::mt19937_64 random(1);
  std::lognormal_distribution draw_distance(std::log(3.0), 1.0);
  std::uniform_real_distribution draw_angle(0.0, 2 * std::numbers::pi);
  const auto wrap = [&](double value) {
    return static_cast<uint32_t>((std::llround(value) % side + side) % side);
  };
  for (model::NeuronId source = 0; source < (kLayerCount - 1) * layer_size; ++source) {
    const uint32_t row = source % layer_size / side;
    std::set<model::NeuronId> targets;
    for (int draw = 0; draw < kDrawCount; ++draw) {
      const double distance = draw_distance(random);
      const double angle = draw_angle(random);
      targets.insert((source / layer_size + 1) * layer_size +
                     wrap(row + distance * std::sin(angle)) * side +
                     wrap(source % side + distance * std::cos(angle)));
    }
    for (const model::NeuronId target : targets) data.edges.push_back({source, target, 0.125F});
  }
  return CreateExplicitNetwork(std::move(data)).value();
}

Status WriteShuffled(const model::Network& network, const Options& options) {
  const model::ModelSettings& settings = network.settings();
  std::vector<model::NeuronId> old_ids(settings.neuron_count());
  std::iota(old_ids.begin(), old_ids.end(), 0);
  std::mt19937_64 random(2);
  for (const model::LayerSettings& layer : settings.layers) {
    std::shuffle(old_ids.begin() + layer.begin, old_ids.begin() + layer.end, random);
  }
  std::vector<model::NeuronId> new_ids(old_ids.size());
  for (model::NeuronId id = 0; id < old_ids.size(); ++id) new_ids[old_ids[id]] = id;

  std::optional<fmt::ostream> csv;
  if (options.is_csv) {
    csv.emplace(fmt::output_file(options.output));
  } else {
    std::filesystem::create_directories(options.output);
  }
  model::NetworkWriter writer(options.output, {.settings = settings});
  constexpr size_t kBatchSize = 1 << 16;
  std::vector<std::vector<model::Edge>> rows(kBatchSize);
  ThreadPool threads(std::min<size_t>(CountAvailableCores(), 8));
  for (size_t first = 0; first < old_ids.size(); first += kBatchSize) {
    const size_t row_count = std::min(kBatchSize, old_ids.size() - first);
    threads.RunTasks(row_count, [&](size_t index, size_t) {
      const model::NeuronId source = first + index;
      std::vector<model::Connection> connections;
      network.GetConnections(old_ids[source], connections);
      std::vector<model::Edge> edges(connections.size());
      std::ranges::transform(connections, edges.begin(), [&](const model::Connection& connection) {
        return model::Edge{source, new_ids[connection.target], connection.weight};
      });
      model::SortEdges(edges);
      rows[index] = std::move(edges);
    });
    for (model::NeuronId id = first; id < first + row_count; ++id) {
      if (csv) {
        for (const model::Edge& edge : rows[id - first])
          csv->print("{},{},{}\n", id, edge.target, edge.weight);
        continue;
      }
      RETURN_IF_ERROR(
          writer.AddNeurons(std::array{model::NeuronRecord{id, network.GetNeuron(old_ids[id])}}));
      RETURN_IF_ERROR(writer.AddEdges(rows[id - first]));
    }
  }
  return csv ? OkStatus() : writer.Finish().status();
}

Status MakeNetwork(const Options& options) {
  if (options.grid_side > 0)
    return WriteShuffled(*CreateGeometricNetwork(options.grid_side), options);
  ASSIGN_OR_RETURN(const auto network, model::LoadNetwork(options.model));
  return WriteShuffled(*network, options);
}

}  // namespace
}  // namespace neurocut

// NOLINTNEXTLINE(bugprone-exception-escape): an unexpected exception aborts with its message.
int main(int argc, char** argv) {
  neurocut::Options options;
  CLI::App app("Writes a network with shuffled neuron ids.");
  app.add_option("OUTPUT", options.output, "The network directory or CSV file")->required();
  app.add_option("--model", options.model, "A model file");
  app.add_option("--grid-side", options.grid_side, "The side of a geometric network's layers");
  app.add_flag("--csv", options.is_csv, "Write an edge list");
  CLI11_PARSE(app, argc, argv);
  const neurocut::Status status = neurocut::MakeNetwork(options);
  if (!status.ok()) fmt::print(stderr, "{}\n", neurocut::GetMessage(status));
  return status.ok() ? 0 : 1;
}
