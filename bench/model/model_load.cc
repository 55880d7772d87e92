// Loads one partition as a server does, and prints the time, the memory and the cost of a scrub.
//
//   model_load examples/large.toml 48
#include <sys/resource.h>

#include <CLI/CLI.hpp>
#include <ctime>

#include "engine/partition.h"
#include "engine/range_digests.h"
#include "model/load_network.h"
#include "plan/layer_cut.h"

namespace neurocut {
namespace {

double GetCpuSeconds() { return static_cast<double>(std::clock()) / CLOCKS_PER_SEC; }

Status MeasureScrub(const engine::Partition& partition) {
  const double start_seconds = GetCpuSeconds();
  const engine::CellStore& store = partition.store();
  uint64_t slice_count = 0;
  engine::IndexChecker checker(store);
  for (bool is_complete = false; !is_complete; ++slice_count) {
    ASSIGN_OR_RETURN(is_complete, checker.ComputeSlice());
  }
  for (size_t range_index = 0; range_index < store.range_count(); ++range_index, ++slice_count) {
    engine::RangeHasher hasher(store, range_index);
    while (!hasher.ComputeSlice(partition.OpenVersion(partition.newest_version()))) ++slice_count;
  }
  const double seconds = GetCpuSeconds() - start_seconds;
  fmt::print("scrub in {:.2f} CPU s: {} slices of {:.0f} us\n", seconds, slice_count,
             1e6 * seconds / slice_count);
  return OkStatus();
}

Status MeasureLoad(const std::string& model_path, PartitionId id, uint32_t partition_count,
                   bool is_uniform) {
  ASSIGN_OR_RETURN(
      const auto network,
      model::LoadNetwork(model_path, is_uniform ? model::ParameterAccess::kSlicesOnly
                                                : model::ParameterAccess::kWholeNetwork));
  const model::LayerAssignment assignment =
      is_uniform ? model::MakeUniformAssignment(*network, partition_count)
                 : plan::AssignLayers(plan::ProfileNetwork(*network), partition_count);
  const double start_seconds = GetCpuSeconds();
  ThreadPool threads(CountAvailableCores());
  ASSIGN_OR_RETURN(const auto partition,
                   engine::Partition::Load(*network, id, assignment, threads));
  const double load_seconds = GetCpuSeconds() - start_seconds;
  const model::Digest digest = partition->ComputeDigest(threads);
  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  fmt::print(
      "{} connections in {:.2f} CPU s; digest {:016x} in {:.2f} CPU s; {} MiB, peak resident {} "
      "MiB\n",
      partition->connection_count(), load_seconds, digest,
      GetCpuSeconds() - start_seconds - load_seconds, partition->GetMemoryBytes() >> 20,
      usage.ru_maxrss >> 10);
  return MeasureScrub(*partition);
}

}  // namespace
}  // namespace neurocut

int main(int argument_count, char** arguments) {  // NOLINT(bugprone-exception-escape)
  using namespace neurocut;
  CLI::App app("Measures the loading of one partition, on all available cores");
  std::string model_path;
  uint32_t partition_count = 1;
  uint32_t partition = 0;
  app.add_option("MODEL", model_path)->required();
  app.add_option("PARTITION_COUNT", partition_count)->required();
  app.add_option("PARTITION", partition);
  bool is_uniform = false;
  app.add_flag("--uniform", is_uniform, "A slice of every layer, instead of the layer cut");
  CLI11_PARSE(app, argument_count, arguments);
  const Status status =
      MeasureLoad(model_path, PartitionId(partition), partition_count, is_uniform);
  if (!status.ok()) fmt::print(stderr, "{}\n", GetMessage(status));
  return status.ok() ? 0 : 1;
}
