// Loads one partition as a server does, and prints the time and the memory.
//
//   model_load examples/large.toml 48
#include <sys/resource.h>

#include <CLI/CLI.hpp>
#include <ctime>

#include "engine/partition.h"
#include "model/load_network.h"

namespace neurocut {
namespace {

double GetCpuSeconds() { return static_cast<double>(std::clock()) / CLOCKS_PER_SEC; }

Status MeasureLoad(const std::string& model_path, PartitionId id, uint32_t partition_count) {
  ASSIGN_OR_RETURN(const auto network, LoadNetwork(model_path, ParameterAccess::kSlicesOnly));
  ThreadPool threads(CountAvailableCores());
  ASSIGN_OR_RETURN(const auto partition, Partition::Load(*network, id, partition_count, threads));
  const double load_seconds = GetCpuSeconds();
  const Digest digest = partition->ComputeDigest(threads);
  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  fmt::print(
      "{} connections in {:.2f} CPU s; digest {:016x} in {:.2f} CPU s; {} MiB, peak resident {} "
      "MiB\n",
      partition->connection_count(), load_seconds, digest, GetCpuSeconds() - load_seconds,
      partition->GetMemoryBytes() >> 20, usage.ru_maxrss >> 10);
  return OkStatus();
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
  CLI11_PARSE(app, argument_count, arguments);
  const Status status = MeasureLoad(model_path, PartitionId(partition), partition_count);
  if (!status.ok()) fmt::print(stderr, "{}\n", GetMessage(status));
  return status.ok() ? 0 : 1;
}
