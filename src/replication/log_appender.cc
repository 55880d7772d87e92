#include "replication/log_appender.h"

namespace neurocut::replication {
namespace {

constexpr uint64_t kMaxQueuedBytes = 256 << 20;
constexpr size_t kMinLargeSegmentBytes = 8 << 20;
constexpr size_t kMaxLargeSegmentCount = 4;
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
  queued_blocks_.push_back({{storage::BlockType::kRecord, Version(record.version()),
                             record.SerializeAsString(), Version(record.first_idle_version())}});
  queued_byte_count_ += queued_blocks_.back().block.payload.size();
}

void LogAppender::AddSegment(wire::Segment segment, std::optional<NodeId> writer) {
  const runtime::SegmentKey key = runtime::GetSegmentKey(segment);
  LogIndex::SegmentEntry& entry = index_.InsertSegment(segment);
  if (writer) entry.writer = writer;
  if (entry.location) {
    if (writer) ReportStored(key, *writer);
    return;
  }
  const size_t byte_count = segment.ByteSizeLong();
  const bool is_large = byte_count >= kMinLargeSegmentBytes;
  if (entry.is_queued || (is_large ? large_segments_.size() >= kMaxLargeSegmentCount
                                   : queued_byte_count_ >= kMaxQueuedBytes)) {
    return;
  }
  entry.is_queued = true;
  const Version last_version(segment.last_version());
  QueuedBlock block{{storage::BlockType::kSegment, last_version}, key, std::move(segment)};
  if (is_large) return large_segments_.push_back(std::make_shared<QueuedBlock>(std::move(block)));
  queued_byte_count_ += byte_count;
  queued_blocks_.push_back(std::move(block));
}

StatusOr<std::vector<storage::LogLocation>> LogAppender::WriteBlocks(std::span<QueuedBlock> blocks,
                                                                     storage::LogFiles& files,
                                                                     uint64_t retention_limit) {
  std::vector<storage::LogBlock> serialized_blocks;
  for (auto& [block, key, segment] : blocks) {
    serialized_blocks.push_back({block.type, block.version,
                                 segment ? segment->SerializeAsString() : std::move(block.payload),
                                 block.first_idle_version});
    segment.reset();
  }
  return files.Append(serialized_blocks, retention_limit);
}

void LogAppender::WriteQueuedBlocks(uint64_t retention_limit) {
  if (is_writing_ || (queued_blocks_.empty() && large_segments_.empty())) return;
  is_writing_ = true;
  write_start_time_ = environment_.GetTime();
  has_written_part_last_ =
      queued_blocks_.empty() || (!large_segments_.empty() && !has_written_part_last_);
  if (has_written_part_last_) return WriteSegmentPart();
  queued_byte_count_ = 0;
  auto blocks = std::make_shared<std::vector<QueuedBlock>>(std::exchange(queued_blocks_, {}));
  runtime::RunJobWithResult(
      environment_, runtime::JobQueue::kDiskWrite,
      [this, blocks, retention_limit] { return WriteBlocks(*blocks, files_, retention_limit); },
      [this, blocks](StatusOr<std::vector<storage::LogLocation>> locations) {
        if (!locations.ok()) {
          return on_error_(AddContext(locations.status(), "cannot write the training log"));
        }
        is_writing_ = false;
        for (size_t index = 0; index < blocks->size(); ++index) {
          const storage::LogBlock& block = (*blocks)[index].block;
          if (block.type == storage::BlockType::kSegment) {
            MarkSegmentDurable((*blocks)[index].key, (*locations)[index]);
          } else {
            index_.MarkRecordDurable(block.version);
          }
        }
      });
}

void LogAppender::WriteSegmentPart() {
  using Result = StatusOr<std::optional<storage::LogLocation>>;
  const auto write_part = [this, queued = large_segments_.front()] {
    if (queued->segment) queued->block.payload = queued->segment->SerializeAsString();
    queued->segment.reset();
    Result location = files_.AppendBlockPart(queued->block);
    if (location.ok() && *location) std::string().swap(queued->block.payload);
    return location;
  };
  runtime::RunJobWithResult(
      environment_, runtime::JobQueue::kDiskWrite, write_part, [this](const Result& location) {
        if (!location.ok()) {
          return on_error_(AddContext(location.status(), "cannot write the training log"));
        }
        is_writing_ = false;
        if (!*location) return;
        MarkSegmentDurable(large_segments_.front()->key, **location);
        large_segments_.pop_front();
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
  NEUROCUT_CHECK(queued_blocks_.empty() == (queued_byte_count_ == 0));
  // A head that is neither stored nor on its way would never be acknowledged.
  if (const wire::Record* head = index_.head(); head != nullptr && !is_writing_) {
    NEUROCUT_CHECK(index_.newest_stored_version() == Version(head->version()) ||
                   !queued_blocks_.empty());
  }
}

}  // namespace neurocut::replication
