#include "replication/witness_file.h"

namespace neurocut::replication {
namespace {

constexpr char kFileName[] = "witness";
constexpr char kTemporaryFileName[] = "witness.tmp";
constexpr uint64_t kMaxFileBytes = 64 << 10;

}  // namespace

StatusOr<wire::RecordId> WitnessFile::ReadRecordId(runtime::Directory& directory) {
  if (Status status = storage::CheckFileHeader(directory, kFileName);
      absl::IsUnimplemented(status)) {
    return status;
  }
  wire::RecordId newest_id;
  StatusOr<uint64_t> size_result = directory.GetFileSize(kFileName);
  if (absl::IsNotFound(size_result.status())) return newest_id;
  ASSIGN_OR_RETURN(const uint64_t file_size, std::move(size_result));
  for (uint64_t offset = storage::kFirstBlockOffset; offset < file_size;) {
    const StatusOr<storage::Block> block = storage::ReadBlock(directory, kFileName, offset);
    if (wire::RecordId id; block.ok() && id.ParseFromString(block->payload)) newest_id = id;
    if (!block.ok() && !storage::IsDamagedBlockError(block.status())) return block.status();
    bool has_read_error = false;
    ASSIGN_OR_RETURN(offset, block.ok() ? block->next_offset
                                        : storage::FindNextBlock(directory, kFileName, offset,
                                                                 file_size, &has_read_error));
    if (has_read_error) return absl::DataLossError("cannot read witness: Input/output error");
  }
  return newest_id;
}

TimePoint WitnessFile::StoreRecordId(const wire::RecordId& id) {
  const bool is_new = id.hash() != written_id_.hash() ||
                      id.accepted_loss().epoch() != written_id_.accepted_loss().epoch();
  if (is_writing_ || (!is_new && is_synced_)) return kDistantFuture;
  const TimePoint now = environment_.GetTime();
  const bool syncs = now >= next_sync_time_;
  if (!syncs && (!is_new || has_failed_)) return next_sync_time_;
  if (syncs) next_sync_time_ = now + sync_interval_;
  written_id_ = id;
  is_writing_ = true;
  runtime::RunJobWithResult(
      environment_, runtime::JobQueue::kDiskWrite,
      [this, id, syncs] {
        Status status = AppendRecordId(id, syncs);
        if (!status.ok()) writer_.reset();
        return status;
      },
      [this, syncs](const Status& status) {
        is_writing_ = false;
        is_synced_ = syncs && status.ok();
        if (!std::exchange(has_failed_, !status.ok()) && has_failed_) {
          environment_.Log(runtime::Severity::kWarning, GetMessage(status));
        }
      });
  return kDistantFuture;
}

Status WitnessFile::AppendRecordId(const wire::RecordId& id, bool syncs) {
  const bool starts_file = !writer_ || writer_->size() >= kMaxFileBytes;
  if (starts_file) {
    ASSIGN_OR_RETURN(writer_, storage::BlockWriter::Create(directory_, kTemporaryFileName));
  }
  RETURN_IF_ERROR(writer_->Append(storage::BlockType::kRecordId, id.SerializeAsString()).status());
  if (starts_file) return writer_->Publish(kFileName);
  return syncs ? writer_->Sync() : OkStatus();
}

}  // namespace neurocut::replication
