#include "tools/cli/inspect_command.h"

#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <numeric>

#include "base/notes.h"
#include "base/thread_pool.h"
#include "cluster/cluster_config.h"
#include "cluster/hosts_file.h"
#include "model/load_network.h"
#include "plan/sizing.h"
#include "tools/cli/command.h"
#include "tools/cli/file_options.h"
#include "tools/inspect/capacity.h"
#include "tools/inspect/sample_activity.h"

namespace neurocut::tools {
namespace {

constexpr uint32_t kMaxSampleRowCount = 100'000;

struct InspectOptions {
  std::string model;
  SampleOptions sample;
  CapacityRequest capacity;
  std::string server_memory = "32G";
};

void PrintLayers(const model::ModelSettings& settings,
                 const std::optional<SampleActivity>& activity) {
  constexpr std::string_view kFormat = "{:>5} {:>12} {:>16} {:>14}\n";
  fmt::print(kFormat, "Layer", "Neurons", "Active in a row", "Target");
  for (size_t index = 0; index < settings.layers.size(); ++index) {
    const model::LayerSettings& layer = settings.layers[index];
    fmt::print(kFormat, index, layer.size(),
               activity ? fmt::format("{:.1f}", activity->mean_active_neurons[index]) : "-",
               layer.is_regulated() ? fmt::to_string(layer.target_active) : "-");
  }
}

void PrintVisits(const SampleActivity& activity) {
  const std::vector<uint64_t>& counts = activity.visit_counts;
  fmt::print("\nSample:      {} rows, at the initial version\n", activity.row_count);
  fmt::print("Visits:      mean {:.0f} connections a row; median {}, p99 {}, maximum {}\n",
             activity.mean_visit_count, counts[counts.size() / 2], counts[counts.size() * 99 / 100],
             counts.back());
  if (activity.over_limit_row_count > 0) {
    fmt::print("Refused:     {} rows exceed the work limit, and are not in these figures\n",
               activity.over_limit_row_count);
  }
}

void PrintEstimate(const plan::ModelProfile& model, const CapacityRequest& request,
                   const CapacityEstimate& estimate) {
  const plan::Placement& placement = estimate.placement;
  fmt::print("\nEstimate for {:.0f} scored and {:.0f} trained rows a second\n",
             request.scored_rows_per_second, request.trained_rows_per_second);
  fmt::print("Servers:     {} = {} partitions x {} replicas, each with {} cores and {}\n",
             placement.CountServers(), placement.partition_count(),
             plan::FormatReplicaCounts(placement.replica_counts), request.server_core_count,
             plan::FormatBytes(request.server_bytes));
  for (const plan::PartitionRange& range :
       plan::ListPartitionRanges(placement.assignment, placement.replica_counts)) {
    fmt::print("Placement:   {}\n", plan::FormatPartitionRange(range));
  }
  fmt::print("CPU:         about {:.1f} of their {} cores are busy\n", estimate.busy_core_count,
             placement.CountServers() * request.server_core_count);
  fmt::print("Memory:      a server needs up to {}\n",
             plan::FormatBytes(plan::EstimateLargestServerBytes(model, placement.assignment)));
  fmt::print(
      "Controllers and gateways are additional. The CPU cost is from other hardware, and training\n"
      "moves activity toward the targets: confirm the estimate with `neurocut bench`.\n");
}

Status RunInspect(InspectOptions options) {
  ASSIGN_OR_RETURN(options.capacity.server_bytes, cluster::ParseMemorySize(options.server_memory));
  ASSIGN_OR_RETURN(const auto network, model::LoadNetwork(options.model));
  std::optional<SampleActivity> activity;
  if (!options.sample.path.empty()) {
    options.sample.thread_count = CountAvailableCores();
    options.sample.on_note = PrintNote;
    ASSIGN_OR_RETURN(activity, MeasureActivity(*network, options.sample));
  }
  const plan::ModelProfile model = plan::ProfileNetwork(*network);
  const plan::ModelSize size = model.GetTotalSize();
  fmt::print("Model:       {} neurons, about {} connections; {} as one partition\n\n",
             network->settings().neuron_count(), network->EstimateConnectionCount(),
             plan::FormatBytes(plan::EstimateServerBytes(size, size)));
  PrintLayers(network->settings(), activity);
  if (!activity) return WriteOutput("\nGive --sample FILE for activity and the servers needed.\n");
  PrintVisits(*activity);
  const std::vector<double>& active_counts = activity->mean_active_neurons;
  const RowWork work{activity->mean_visit_count,
                     std::reduce(active_counts.begin(), active_counts.end())};
  ASSIGN_OR_RETURN(const CapacityEstimate estimate,
                   EstimateCapacity(model, work, options.capacity));
  PrintEstimate(model, options.capacity, estimate);
  return OkStatus();
}

}  // namespace

void AddInspectCommand(CLI::App& app) {
  CLI::App& command = *app.add_subcommand(
      "inspect", "Report a model's size and activity, and estimate the servers for a load");
  const auto options = std::make_shared<InspectOptions>();
  CapacityRequest& capacity = options->capacity;
  command.add_option("MODEL", options->model, "Model file or network directory")->required();
  command.add_option("--sample", options->sample.path,
                     "CSV or JSON Lines file of typical rows, or - for standard input");
  AddNumberFormatOptions(command, options->sample.table);
  command.option_defaults()->always_capture_default();
  command.add_option("--rows", options->sample.max_row_count, "Rows to read from the sample")
      ->check(CLI::Range(1U, kMaxSampleRowCount));
  command.add_option("--score-rate", capacity.scored_rows_per_second, "Scored rows a second")
      ->check(CLI::Range(0, 1'000'000'000));
  command.add_option("--train-rate", capacity.trained_rows_per_second, "Trained rows a second")
      ->check(CLI::Range(0, 1'000'000'000));
  command.add_option("--memory", options->server_memory, "Memory of each server");
  command.add_option("--cores", capacity.server_core_count, "Cores of each server")
      ->check(CLI::Range(1, 1024));
  command.add_option("--replicas", capacity.min_replica_count, "Fewest replicas to accept")
      ->check(CLI::Range(1, 24));
  command
      .add_option("--partitions", capacity.partition_count, "Partitions (default: as init chooses)")
      ->check(CLI::Range(1U, cluster::kMaxNodeCount));
  SetCommandAction(command, [options] { return RunInspect(*options); });
}

}  // namespace neurocut::tools
