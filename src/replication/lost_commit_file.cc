#include "replication/lost_commit_file.h"

#include "storage/block_file.h"

namespace neurocut::replication {
namespace {

constexpr char kFileName[] = "lost-commit";
constexpr char kTemporaryFileName[] = "lost-commit.tmp";

}  // namespace

StatusOr<std::optional<wire::LostCommit>> ReadLostCommit(runtime::Directory& directory) {
  const auto block = storage::ReadBlock(directory, kFileName, storage::kFirstBlockOffset);
  if (storage::IsBlockReadError(block.status())) return block.status();
  if (!absl::IsNotFound(block.status()) && !absl::IsDataLoss(block.status()))
    RETURN_IF_ERROR(block.status());
  wire::LostCommit lost_commit;
  if (!block.ok() || !lost_commit.ParseFromString(block->payload)) return std::nullopt;
  return lost_commit;
}

Status StoreLostCommit(runtime::Directory& directory,
                       const std::optional<wire::LostCommit>& lost_commit) {
  if (!lost_commit) return directory.RemoveFile(kFileName);
  ASSIGN_OR_RETURN(auto writer, storage::BlockWriter::Create(directory, kTemporaryFileName));
  RETURN_IF_ERROR(
      writer.Append(storage::BlockType::kLostCommit, lost_commit->SerializeAsString()).status());
  return writer.Publish(kFileName);
}

}  // namespace neurocut::replication
