// Counts every connection of a generated network, and times its generation on one core.
//
//   model_shape examples/stand-in.toml 8 40 400
#include <CLI/CLI.hpp>
#include <algorithm>
#include <vector>

#include "base/time.h"
#include "model/load_network.h"
#include "model/slices.h"

namespace neurocut {
namespace {

constexpr uint32_t kSourcesPerRead = 65'536;

void PrintRowTime(const Network& network) {
  const TimePoint start = BootClock::now();
  std::vector<Connection> connections;
  uint64_t count = 0;
  size_t max_fan_out = 0;
  for (NeuronId source = 0; source < network.settings().neuron_count(); ++source) {
    network.GetConnections(source, connections);
    count += connections.size();
    max_fan_out = std::max(max_fan_out, connections.size());
  }
  fmt::print("{} connections (estimate {}), largest fan-out {}, {:.2f} ns for each connection\n",
             count, network.EstimateConnectionCount(), max_fan_out,
             ToSeconds(BootClock::now() - start) * 1e9 / count);
}

double MeasureSliceSeconds(const Network& network, uint32_t partition_count) {
  const TimePoint start = BootClock::now();
  const auto slice = network.OpenSlice(PartitionId(0), partition_count).value();
  SourceRows rows;
  const uint64_t neuron_count = network.settings().neuron_count();
  for (uint64_t begin = 0; begin < neuron_count; begin += kSourcesPerRead) {
    const NeuronId end = std::min(begin + kSourcesPerRead, neuron_count);
    NEUROCUT_CHECK(slice->ReadConnections(begin, end, rows).ok());
  }
  return ToSeconds(BootClock::now() - start);
}

void PrintPartitioning(const Network& network, uint32_t partition_count) {
  const ModelSettings& settings = network.settings();
  const auto find_partition = [&](NeuronId id) {
    return FindLayerPart(settings.layers[FindLayerIndex(settings, id)], id, partition_count);
  };
  std::vector<uint64_t> partition_sizes(partition_count);
  std::vector<Connection> connections;
  uint64_t count = 0;
  uint64_t crossing_count = 0;
  for (NeuronId source = 0; source < settings.neuron_count(); ++source) {
    network.GetConnections(source, connections);
    count += connections.size();
    const uint32_t source_partition = find_partition(source);
    for (const Connection& connection : connections) {
      const uint32_t partition = find_partition(connection.target);
      ++partition_sizes[partition];
      crossing_count += partition == source_partition ? 0 : 1;
    }
  }
  fmt::print("{} partitions: {:.2f}% crossing, largest {:.3f} times the mean, slice in {:.2f} s\n",
             partition_count, 100.0 * crossing_count / count,
             1.0 * std::ranges::max(partition_sizes) * partition_count / count,
             MeasureSliceSeconds(network, partition_count));
}

}  // namespace
}  // namespace neurocut

int main(int argument_count, char** arguments) {  // NOLINT(bugprone-exception-escape)
  using namespace neurocut;
  CLI::App app("Measures the stored shape of a generated network");
  std::string model_path;
  std::vector<uint32_t> partition_counts;
  app.add_option("MODEL", model_path)->required();
  app.add_option("PARTITION_COUNTS", partition_counts)->check(CLI::PositiveNumber);
  CLI11_PARSE(app, argument_count, arguments);

  const TimePoint start = BootClock::now();
  const auto network = LoadNetwork(model_path);
  if (!network.ok()) {
    fmt::print(stderr, "{}\n", GetMessage(network.status()));
    return 1;
  }
  fmt::print("opened in {:.1f} ms\n", ToMilliseconds(BootClock::now() - start));
  for (const LayerSettings& layer : (*network)->settings().layers) {
    fmt::print("layer of {} neurons, threshold {:.3f}\n", layer.size(), layer.initial_threshold);
  }
  PrintRowTime(**network);
  for (const uint32_t count : partition_counts) PrintPartitioning(**network, count);
  return 0;
}
