#include "plan/partitioner/quality.h"

#include <algorithm>
#include <numeric>

#include "model/slices.h"
#include "plan/partitioner/row_stream.h"

namespace neurocut::plan {
namespace {

struct alignas(64) Totals {
  double crossing_count = 0;
  double pair_count = 0;
  std::vector<double> loads;                  // By layer, and then by partition.
  std::vector<model::NeuronId> last_sources;  // By partition: the last source that reached it.
  std::vector<uint32_t> row_partitions;       // Of the current row's targets.
};

double ComputeImbalance(std::span<const double> loads, size_t partition_count) {
  const double sum = std::reduce(loads.begin(), loads.end());
  return sum > 0 ? std::ranges::max(loads) * partition_count / sum - 1 : 0;
}

}  // namespace

StatusOr<AssignmentQuality> MeasureAssignment(const model::Network& network,
                                              const Assignment& assignment,
                                              std::span<const float> activity,
                                              ThreadPool& threads) {
  const model::ModelSettings& settings = network.settings();
  const size_t partition_count = assignment.partition_count;
  std::vector<Totals> thread_totals(
      threads.thread_count(),
      {.loads = std::vector(settings.layers.size() * partition_count, 0.0),
       .last_sources = std::vector(partition_count, settings.neuron_count())});
  ASSIGN_OR_RETURN(const RowStream stream, RowStream::Open(network));
  RETURN_IF_ERROR(stream.VisitRows(
      threads,
      [&](model::NeuronId source, std::span<const model::Connection> row, size_t thread_index) {
        Totals& totals = thread_totals[thread_index];
        const double weight = activity.empty() ? 1 : activity[source];
        totals.row_partitions.resize(row.size());
        std::ranges::transform(row, totals.row_partitions.begin(),
                               [&](const model::Connection& connection) {
                                 return assignment.partitions[connection.target];
                               });
        size_t layer_index = model::FindLayerIndex(settings, row.front().target);
        for (size_t index = 0; index < row.size(); ++index) {
          while (row[index].target >= settings.layers[layer_index].end) ++layer_index;
          const uint32_t partition = totals.row_partitions[index];
          totals.loads[layer_index * partition_count + partition] += weight;
          if (partition == assignment.partitions[source]) continue;
          totals.crossing_count += weight;
          if (std::exchange(totals.last_sources[partition], source) != source)
            totals.pair_count += weight;
        }
      }));

  const model::LayerAssignment layers = DeriveLayerAssignment(assignment, settings.layers);
  AssignmentQuality quality;
  std::vector<double> partition_loads(partition_count);
  for (size_t layer_index = 0; layer_index < settings.layers.size(); ++layer_index) {
    std::vector<double> loads(partition_count);
    for (size_t partition = 0; partition < partition_count; ++partition) {
      for (const Totals& totals : thread_totals) {
        loads[partition] += totals.loads[layer_index * partition_count + partition];
      }
      partition_loads[partition] += loads[partition];
      quality.connection_count += loads[partition];
    }
    quality.layer_imbalance =
        std::max(quality.layer_imbalance,
                 ComputeImbalance(loads, layers.layer_partitions[layer_index].size()));
  }
  quality.imbalance = ComputeImbalance(partition_loads, partition_count);
  for (const Totals& totals : thread_totals) {
    if (totals.crossing_count > 0)
      quality.crossing_share += totals.crossing_count / quality.connection_count;
    quality.remote_pair_count += totals.pair_count;
  }
  return quality;
}

std::string FormatQuality(const AssignmentQuality& quality) {
  return fmt::format(
      "{:.0f} connections, crossing share {:.2f}%, {:.0f} remote pairs, imbalance {:.2f}% "
      "({:.2f}% in the worst layer)\n",
      quality.connection_count, 100 * quality.crossing_share, quality.remote_pair_count,
      100 * quality.imbalance, 100 * quality.layer_imbalance);
}

}  // namespace neurocut::plan
