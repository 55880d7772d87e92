#include "cluster/model_copy.h"

#include "base/notes.h"
#include "cluster/files.h"
#include "model/directory/applied_batch_table_file.h"
#include "model/directory/destination_file.h"
#include "model/directory/model_file.h"
#include "model/directory/part_file.h"
#include "plan/partitioner/partitioned_directory.h"
#include "plan/partitioner/partitioner.h"
#include "plan/partitioner/quality.h"
#include "transport/posix_directory.h"

namespace neurocut::cluster {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kDirectoryName = "model";

bool IsDirectory(const fs::path& path) {
  std::error_code ignored;
  return fs::is_directory(path, ignored);
}

StatusOr<plan::Assignment> ChooseAssignment(const fs::path& model, const model::Network& network,
                                            const model::LayerAssignment& layers,
                                            const plan::PartitionOptions& options,
                                            ThreadPool& threads) {
  const fs::path path = plan::GetAssignmentPath(model, layers.partition_count);
  if (PathExists(path)) {
    return plan::ReadAssignment(path, network.settings().neuron_count(), layers.partition_count);
  }
  if (layers.partition_count == 1) return plan::PartitionNetwork(network, layers, options, threads);
  PrintNote(fmt::format("Partitioning the network, because {} does not exist.", path.string()));
  ASSIGN_OR_RETURN(plan::Assignment assignment,
                   plan::PartitionNetwork(network, layers, options, threads));
  ASSIGN_OR_RETURN(const auto quality, plan::MeasureAssignment(network, assignment, {}, threads));
  WriteStandardError(
      fmt::format("{} partitions: {}", layers.partition_count, plan::FormatQuality(quality)));
  return assignment;
}

}  // namespace

StatusOr<std::string> InstallModel(const fs::path& model, const model::Network& network,
                                   const model::LayerAssignment& layers,
                                   const fs::path& directory) {
  if (!IsDirectory(model)) {
    // The caller has read it once, and a pipe has no content for a second read.
    if (std::error_code ignored; !fs::is_regular_file(model, ignored)) {
      return MakeError(StatusCode::kInvalidArgument,
                       "the model {} is not a regular file or a directory; save it in a file first",
                       model.string());
    }
    ASSIGN_OR_RETURN(const std::string text, ReadWholeFile(model));
    ASSIGN_OR_RETURN(const std::string pinned_text,
                     model::PinDefaultsVersion(text, network.settings().defaults_version));
    RETURN_IF_ERROR(WriteFileAtomically(directory / model::kModelFileName, pinned_text));
    return std::string(model::kModelFileName);
  }
  const fs::path copy = directory / kDirectoryName;
  RETURN_IF_ERROR(transport::OpenPosixDirectory(copy).status());
  if (network.settings().initial_applied_batch_table_hash) {
    ASSIGN_OR_RETURN(const std::string applied_batch_table,
                     model::ReadAppliedBatchTableFile(model, network.settings()));
    RETURN_IF_ERROR(model::WriteAppliedBatchTableFile(copy, applied_batch_table).status());
  }
  ThreadPool threads(CountAvailableCores());
  ASSIGN_OR_RETURN(
      const plan::Assignment assignment,
      ChooseAssignment(model, network, layers, {.temporary_directory = copy}, threads));
  RETURN_IF_ERROR(plan::WritePartitionedDirectory(network, assignment, copy, threads));
  return std::string(kDirectoryName);
}

Status LinkPartFiles(const fs::path& installed_model, std::span<const PartitionId> partitions,
                     const fs::path& directory) {
  for (const PartitionId partition : partitions) {
    for (const fs::path& source : {model::GetPartPath(installed_model, partition.value()),
                                   model::GetDestinationPath(installed_model, partition.value())}) {
      const fs::path copy = directory / installed_model.filename() / source.filename();
      if (!PathExists(copy)) RETURN_IF_ERROR(LinkOrCopyFile(source, copy));
    }
  }
  return OkStatus();
}

Status LinkModel(const fs::path& installed_model, std::span<const PartitionId> partitions,
                 const fs::path& directory) {
  const fs::path copy = directory / installed_model.filename();
  if (!IsDirectory(installed_model)) return LinkOrCopyFile(installed_model, copy);
  RETURN_IF_ERROR(LinkPartFiles(installed_model, partitions, directory));
  if (const fs::path table = installed_model / model::kAppliedBatchTableFileName;
      PathExists(table) && !PathExists(copy / table.filename())) {
    RETURN_IF_ERROR(LinkOrCopyFile(table, copy / table.filename()));
  }
  return LinkOrCopyFile(installed_model / model::kModelFileName, copy / model::kModelFileName);
}

}  // namespace neurocut::cluster
