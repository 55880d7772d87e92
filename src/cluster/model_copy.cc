#include "cluster/model_copy.h"

#include "cluster/files.h"
#include "model/directory/destination_file.h"
#include "model/directory/ledger_file.h"
#include "model/directory/model_file.h"
#include "model/directory/part_file.h"
#include "partition/partitioned_directory.h"
#include "partition/partitioner.h"
#include "partition/quality.h"
#include "transport/posix_directory.h"

namespace neurocut {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kDirectoryName = "model";

bool IsDirectory(const fs::path& path) {
  std::error_code ignored;
  return fs::is_directory(path, ignored);
}

StatusOr<Assignment> ChooseAssignment(const fs::path& model, const Network& network,
                                      const PartitionOptions& options, ThreadPool& threads) {
  const fs::path path = GetAssignmentPath(model, options.partition_count);
  if (PathExists(path)) {
    return ReadAssignment(path, network.settings().neuron_count(), options.partition_count);
  }
  if (options.partition_count == 1) return PartitionNetwork(network, options, threads);
  fmt::print(stderr, "Partitioning the network, because {} does not exist.\n", path.string());
  ASSIGN_OR_RETURN(Assignment assignment, PartitionNetwork(network, options, threads));
  ASSIGN_OR_RETURN(const auto quality, MeasureAssignment(network, assignment, {}, threads));
  fmt::print(stderr, "{} partitions: {}", options.partition_count, FormatQuality(quality));
  return assignment;
}

}  // namespace

StatusOr<std::string> InstallModel(const fs::path& model, const Network& network,
                                   uint32_t partition_count, const fs::path& directory) {
  if (!IsDirectory(model)) {
    ASSIGN_OR_RETURN(const std::string text, ReadWholeFile(model));
    ASSIGN_OR_RETURN(const std::string pinned_text,
                     PinDefaultsVersion(text, network.settings().defaults_version));
    RETURN_IF_ERROR(WriteFileAtomically(directory / kModelFileName, pinned_text));
    return std::string(kModelFileName);
  }
  const fs::path copy = directory / kDirectoryName;
  RETURN_IF_ERROR(OpenPosixDirectory(copy).status());
  if (network.settings().initial_ledger_hash) {
    ASSIGN_OR_RETURN(const std::string ledger, ReadLedgerFile(model, network.settings()));
    RETURN_IF_ERROR(WriteLedgerFile(copy, ledger).status());
  }
  ThreadPool threads(CountAvailableCores());
  ASSIGN_OR_RETURN(
      const Assignment assignment,
      ChooseAssignment(model, network,
                       {.partition_count = partition_count, .temporary_directory = copy}, threads));
  RETURN_IF_ERROR(WritePartitionedDirectory(network, assignment, copy, threads));
  return std::string(kDirectoryName);
}

Status LinkModel(const fs::path& installed_model, std::span<const PartitionId> partitions,
                 const fs::path& directory) {
  const fs::path copy = directory / installed_model.filename();
  if (!IsDirectory(installed_model)) return LinkOrCopyFile(installed_model, copy);
  std::vector<fs::path> sources;
  for (const PartitionId partition : partitions) {
    sources.push_back(GetPartPath(installed_model, partition.value()));
    sources.push_back(GetDestinationPath(installed_model, partition.value()));
  }
  if (PathExists(installed_model / kLedgerFileName)) {
    sources.push_back(installed_model / kLedgerFileName);
  }
  for (const fs::path& source : sources) {
    if (PathExists(copy / source.filename())) continue;
    RETURN_IF_ERROR(LinkOrCopyFile(source, copy / source.filename()));
  }
  return LinkOrCopyFile(installed_model / kModelFileName, copy / kModelFileName);
}

}  // namespace neurocut
