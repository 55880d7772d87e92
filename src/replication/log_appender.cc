#include "replication/log_appender.h"

namespace neurocut::replication {
namespace {

constexpr uint64_t kMaxQueuedBytes = 256 << 20;
// No record is trimmed from memory while a write hangs, so the process halts beyond both limits. A
// pause of the process exceeds only the first, and a catch-up only the second.
constexpr std::chrono::seconds kWriteTimeout = 300s;
constexpr size_t kMaxQueuedBlockCount = 4096;

}  // namespace

Status LogAppender::CheckProgress() const {
  if (!is_writing_ || queued_blocks_.size() <= kMaxQueuedBlockCount ||
      environment_.GetTime() - write_start_time_ <= kWriteTimeout) {
    return OkStatus();
  }
  return MakeError(StatusCode::kUnavailable,
                   "cannot write the training log: the disk has not answered for {} s",
                   kWriteTimeout.count());
}

void LogAppender::QueueRecord(const wire::Record& record) {
  QueueBlock(storage::BlockType::kRecord, Version(record.version()), record.SerializeAsString(),
             {});
}

void LogAppender::AddSegment(const wire::Segment& segment, std::optional<NodeId> writer) {
  const runtime::SegmentKey key = runtime::GetSegmentKey(segment);
  LogIndex::SegmentEntry& entry = index_.InsertSegment(segment);
  if (writer) entry.writer = writer;
  if (entry.location) {
    if (writer) ReportStored(key, *writer);
  } else if (!entry.is_queued && queued_byte_count_ < kMaxQueuedBytes) {
    entry.is_queued = true;
    QueueBlock(storage::BlockType::kSegment, Version(segment.last_version()),
               segment.SerializeAsString(), key);
  }
}

void LogAppender::QueueBlock(storage::BlockType type, Version version, std::string payload,
                             runtime::SegmentKey key) {
  queued_byte_count_ += payload.size();
  queued_blocks_.push_back({type, version, std::move(payload)});
  queued_keys_.push_back(key);
}

void LogAppender::WriteQueuedBlocks(uint64_t retention_limit) {
  if (is_writing_ || queued_blocks_.empty()) return;
  is_writing_ = true;
  write_start_time_ = environment_.GetTime();
  queued_byte_count_ = 0;
  auto blocks = std::make_shared<std::vector<storage::LogBlock>>(std::exchange(queued_blocks_, {}));
  runtime::RunJobWithResult(
      environment_, runtime::JobQueue::kDiskWrite,
      [this, blocks, retention_limit] { return files_.Append(*blocks, retention_limit); },
      [this, blocks, keys = std::exchange(queued_keys_, {})](
          StatusOr<std::vector<storage::LogLocation>> locations) {
        if (!locations.ok()) {
          return on_error_(AddContext(locations.status(), "cannot write the training log"));
        }
        is_writing_ = false;
        for (size_t index = 0; index < blocks->size(); ++index) {
          const storage::LogBlock& block = (*blocks)[index];
          if (block.type == storage::BlockType::kSegment) {
            MarkSegmentDurable(keys[index], (*locations)[index]);
          } else {
            index_.MarkRecordDurable(block.version);
          }
        }
      });
}

void LogAppender::MarkSegmentDurable(runtime::SegmentKey key, storage::LogLocation location) {
  LogIndex::SegmentEntry* entry = index_.FindMutableSegment(key);
  if (entry == nullptr) return;
  entry->is_queued = false;
  entry->location = location;
  if (entry->writer) ReportStored(key, *entry->writer);
}

void LogAppender::ReportStored(runtime::SegmentKey key, NodeId writer) {
  wire::Envelope message;
  runtime::SetSegmentKey(*message.mutable_segment_stored(), key);
  environment_.Send(writer, message);
}

void LogAppender::CheckInvariants() const {
  NEUROCUT_CHECK(queued_blocks_.size() == queued_keys_.size());
  NEUROCUT_CHECK(queued_blocks_.empty() == (queued_byte_count_ == 0));
  // A head that is neither stored nor on its way would never be acknowledged.
  if (const wire::Record* head = index_.head(); head != nullptr && !is_writing_) {
    NEUROCUT_CHECK(index_.newest_stored_version() == Version(head->version()) ||
                   !queued_blocks_.empty());
  }
}

}  // namespace neurocut::replication
