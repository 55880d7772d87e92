// Counts every connection of a generated network, and times its generation on one core.
//
//   model_shape examples/stand-in.toml 8 40 400
#include <CLI/CLI.hpp>
#include <algorithm>
#include <ranges>
#include <vector>

#include "base/time.h"
#include "model/load_network.h"
#include "model/slices.h"
#include "reference/reference.h"
#include "tools/traffic/traffic_generator.h"

namespace neurocut {
namespace {

constexpr uint32_t kSourcesPerRead = 65'536;
constexpr uint32_t kSampleRowCount = 2000;

void PrintRowTime(const model::Network& network) {
  const TimePoint start = BootClock::now();
  std::vector<model::Connection> connections;
  uint64_t count = 0;
  size_t max_fan_out = 0;
  for (model::NeuronId source = 0; source < network.settings().neuron_count(); ++source) {
    network.GetConnections(source, connections);
    count += connections.size();
    max_fan_out = std::max(max_fan_out, connections.size());
  }
  fmt::print("{} connections (estimate {}), largest fan-out {}, {:.2f} ns for each connection\n",
             count, network.EstimateConnectionCount(), max_fan_out,
             ToSeconds(BootClock::now() - start) * 1e9 / count);
}

double MeasureSliceSeconds(const model::Network& network, uint32_t partition_count) {
  const TimePoint start = BootClock::now();
  const auto slice =
      network.OpenSlice(PartitionId(0), model::MakeUniformAssignment(network, partition_count))
          .value();
  model::SourceRows rows;
  const uint64_t neuron_count = network.settings().neuron_count();
  for (uint64_t begin = 0; begin < neuron_count; begin += kSourcesPerRead) {
    const model::NeuronId end = std::min(begin + kSourcesPerRead, neuron_count);
    NEUROCUT_CHECK(slice->ReadConnections(begin, end, rows).ok());
  }
  return ToSeconds(BootClock::now() - start);
}

// Records the sources whose connections are read. Not thread-safe.
class RecordingNetwork final : public model::Network {
 public:
  RecordingNetwork(const model::Network& network, std::vector<model::NeuronId>& sources)
      : network_(network), sources_(sources) {}

  const model::ModelSettings& settings() const override { return network_.settings(); }
  uint64_t GetFingerprint() const override { return network_.GetFingerprint(); }
  uint64_t EstimateConnectionCount() const override { return network_.EstimateConnectionCount(); }
  model::NeuronParameters GetNeuron(model::NeuronId neuron) const override {
    return network_.GetNeuron(neuron);
  }
  void GetConnections(model::NeuronId source,
                      std::vector<model::Connection>& connections) const override {
    sources_.push_back(source);
    network_.GetConnections(source, connections);
  }
  StatusOr<std::unique_ptr<model::NetworkSlice>> OpenSlice(
      PartitionId partition, const model::LayerAssignment& assignment) const override {
    return network_.OpenSlice(partition, assignment);
  }

 private:
  const model::Network& network_;
  std::vector<model::NeuronId>& sources_;
};

// The active sources of kSampleRowCount generated rows at the initial version, with repetitions.
std::vector<model::NeuronId> ListVisitedSources(const model::Network& network) {
  const model::ModelSettings& settings = network.settings();
  std::vector<model::NeuronId> sources;
  if (!settings.features) return sources;
  const RecordingNetwork recording_network(network, sources);
  ThreadPool threads(1);
  // Without a cache, each call reads the connections of every active neuron once.
  reference::Reference reference(recording_network, threads, 0);
  const tools::TrafficGenerator traffic(*settings.features, settings.input_count(), 1);
  uint64_t visit_count = 0;
  for (uint32_t index = 0; index < kSampleRowCount; ++index) {
    model::RowBatch rows;
    traffic.AppendRows({}, index, 1, rows);
    visit_count += reference.Score(rows).front().visit_count;
  }
  fmt::print("{} visits for each row, from {} active neurons\n", visit_count / kSampleRowCount,
             sources.size() / kSampleRowCount);
  return sources;
}

void PrintCrossingShare(const model::Network& network, std::string_view name, const auto& sources,
                        uint32_t partition_count) {
  const model::ModelSettings& settings = network.settings();
  const auto find_partition = [&](model::NeuronId id) {
    return model::FindLayerPart(settings.layers[model::FindLayerIndex(settings, id)], id,
                                partition_count);
  };
  std::vector<uint64_t> partition_sizes(partition_count);
  std::vector<model::Connection> connections;
  uint64_t count = 0;
  uint64_t crossing_count = 0;
  for (const model::NeuronId source : sources) {
    network.GetConnections(source, connections);
    count += connections.size();
    const uint32_t source_partition = find_partition(source);
    for (const model::Connection& connection : connections) {
      const uint32_t partition = find_partition(connection.target);
      ++partition_sizes[partition];
      crossing_count += partition == source_partition ? 0 : 1;
    }
  }
  fmt::print("  {} {}: {:.2f}% crossing, largest partition {:.3f} times the mean\n", count, name,
             100.0 * crossing_count / count,
             1.0 * std::ranges::max(partition_sizes) * partition_count / count);
}

}  // namespace
}  // namespace neurocut

int main(int argument_count, char** arguments) {  // NOLINT(bugprone-exception-escape)
  using namespace neurocut;
  CLI::App app("Measures the shape of a generated network");
  std::string model_path;
  std::vector<uint32_t> partition_counts;
  app.add_option("MODEL", model_path)->required();
  app.add_option("PARTITION_COUNTS", partition_counts)->check(CLI::PositiveNumber);
  CLI11_PARSE(app, argument_count, arguments);

  const TimePoint start = BootClock::now();
  const auto network = model::LoadNetwork(model_path);
  if (!network.ok()) {
    fmt::print(stderr, "{}\n", GetMessage(network.status()));
    return 1;
  }
  fmt::print("opened in {:.1f} ms\n", ToMilliseconds(BootClock::now() - start));
  for (const model::LayerSettings& layer : (*network)->settings().layers) {
    fmt::print("layer of {} neurons, threshold {:.3f}\n", layer.size(), layer.initial_threshold);
  }
  PrintRowTime(**network);
  const std::vector<model::NeuronId> visited_sources = ListVisitedSources(**network);
  const auto all_sources = std::views::iota(0U, (*network)->settings().neuron_count());
  for (const uint32_t count : partition_counts) {
    fmt::print("{} partitions: one slice in {:.2f} s\n", count,
               MeasureSliceSeconds(**network, count));
    PrintCrossingShare(**network, "stored", all_sources, count);
    PrintCrossingShare(**network, "visited", visited_sources, count);
  }
  return 0;
}
