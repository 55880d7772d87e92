// A server's checkpoint files.
#include "storage/checkpoint_files.h"
#include "tests/fuzz/block_files.h"
#include "tests/fuzz/fuzzer.h"

namespace neurocut {

void TestInput(std::string_view input) {
  simulation::SimulatedDisk disk;
  ByteReader reader(input);
  WriteBlocks(reader, disk, "new");
  // The file gets the name that its first block implies.
  wire::CheckpointHeader written_header;
  if (const StatusOr<storage::Block> block =
          storage::ReadBlock(disk, "new", storage::kFirstBlockOffset);
      block.ok()) {
    std::ignore = written_header.ParseFromString(block->payload);
  }
  const std::string name = storage::GetCheckpointName(written_header);
  NEUROCUT_CHECK(disk.RenameFile("new", name).ok());
  DamageFile(reader, disk, name);

  const StatusOr<storage::CheckpointListing> listing = storage::ScanCheckpoints(disk);
  if (absl::IsUnimplemented(listing.status())) return;
  for (const wire::CheckpointHeader& header : listing.value().headers) {
    uint64_t offset = 0;
    do {
      const StatusOr<storage::CheckpointChunk> chunk =
          storage::ReadCheckpointChunk(disk, header, offset);
      if (absl::IsDataLoss(chunk.status())) break;
      NEUROCUT_CHECK(input.contains(chunk.value().bytes));
      NEUROCUT_CHECK(chunk->next_offset == 0 || chunk->next_offset > offset);
      offset = chunk->next_offset;
    } while (offset != 0);
  }
}

}  // namespace neurocut
