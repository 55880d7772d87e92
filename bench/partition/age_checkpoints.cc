// Makes the checkpoints of a stopped cluster with one partition as large as after months of
// training. Each file without a parent gets the initial value of every second cell before its own
// chunks. The digest stays the same, but a server that loads the file treats those cells as
// changed.
#include <CLI/CLI.hpp>

#include "engine/partition.h"
#include "model/load_network.h"
#include "storage/checkpoint_files.h"
#include "transport/posix_directory.h"

namespace neurocut {
namespace {

Status AgeCheckpoint(const engine::Partition& partition, const engine::DirtyCells& aged_cells,
                     runtime::Directory& directory, const wire::CheckpointHeader& header) {
  storage::CheckpointFileWriter writer(directory, header, header.stream_id());
  for (engine::StateChunk chunk; !chunk.is_last;) {
    chunk = engine::EncodeStateChunk(partition.OpenVersion(partition.newest_version()), aged_cells,
                                     engine::ChunkScope::kSinceLoad, chunk.next_cursor);
    RETURN_IF_ERROR(writer.AppendChunk(chunk.bytes, /*is_last=*/false));
  }
  storage::CheckpointChunk chunk;
  do {
    ASSIGN_OR_RETURN(chunk, storage::ReadCheckpointChunk(directory, header, chunk.next_offset));
    RETURN_IF_ERROR(writer.AppendChunk(chunk.bytes, chunk.next_offset == 0));
  } while (chunk.next_offset != 0);
  return OkStatus();
}

Status AgeCheckpoints(const std::string& model_path, const std::vector<std::string>& directories) {
  ASSIGN_OR_RETURN(const auto network, model::LoadNetwork(model_path));
  ThreadPool threads(CountAvailableCores());
  const auto assignment = model::LayerAssignment::MakeUniform(network->settings().layers.size(), 1);
  ASSIGN_OR_RETURN(const auto partition,
                   engine::Partition::Load(*network, PartitionId(0), assignment, threads));
  engine::DirtyCells aged_cells(partition->store().cell_count());
  for (engine::ParameterIndex index = 0; index < partition->connection_count(); index += 2) {
    aged_cells.MarkCells(std::array{engine::Change{index, 0}});
  }
  for (const std::string& path : directories) {
    ASSIGN_OR_RETURN(const auto directory, transport::OpenPosixDirectory(path));
    ASSIGN_OR_RETURN(const auto listing, storage::ScanCheckpoints(*directory));
    for (const wire::CheckpointHeader& header : listing.headers) {
      if (header.has_parent()) continue;
      RETURN_IF_ERROR(AgeCheckpoint(*partition, aged_cells, *directory, header));
    }
  }
  return OkStatus();
}

}  // namespace
}  // namespace neurocut

// NOLINTNEXTLINE(bugprone-exception-escape): an unexpected exception aborts with its message.
int main(int argc, char** argv) {
  std::string model_path;
  std::vector<std::string> directories;
  CLI::App app("Marks half of the connections as changed in a stopped cluster's checkpoints.");
  app.add_option("MODEL", model_path, "The cluster's model file")->required();
  app.add_option("DIRECTORY", directories, "Each server's checkpoint directory")->required();
  CLI11_PARSE(app, argc, argv);
  const neurocut::Status status = neurocut::AgeCheckpoints(model_path, directories);
  if (!status.ok()) fmt::print(stderr, "{}\n", neurocut::GetMessage(status));
  return status.ok() ? 0 : 1;
}
