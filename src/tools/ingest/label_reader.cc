#include "tools/ingest/label_reader.h"

#include <algorithm>
#include <ctime>

namespace neurocut::tools::ingest {
namespace {

constexpr size_t kMaxMessagesPerRead = 20'000;
// Heartbeats close windows, so a feed whose labels all became dead letters would teach negatives.
constexpr int64_t kMaxMalformedRunLength = 100;
// A longer gap between messages is a pause, and its backlog gets as long to arrive.
constexpr int64_t kMaxBacklogSeconds = 3600;

}  // namespace

LabelReader::LabelReader(IngestContext& context, KafkaClient& client, LabelTable& table,
                         int32_t index, LabelProgress progress)
    : context_(context),
      client_(client),
      table_(table),
      partition_{context.options.labels_topic, index},
      skipped_offsets_(context.options.GetSkippedOffsets(partition_)),
      progress_(progress) {}

StatusOr<bool> LabelReader::ReadLabels(TimePoint now) {
  if (is_stopped() || now < retry_time_) return false;
  const int64_t previous_offset = progress_.next_offset;
  Status status = cursor_ ? OkStatus() : OpenCursor();
  if (status.ok()) status = ReadMessages();
  if (!status.ok() && !IsTransient(status)) return status;
  if (!is_stopped()) status_ = status;
  if (!status_.ok()) {
    cursor_.reset();
    retry_time_ = BootClock::now() + kRetryDelay;
  }
  return progress_.next_offset != previous_offset;
}

int64_t LabelReader::GetLag() const {
  const int64_t end_offset = std::max(catch_up_offset_, cursor_ ? cursor_->GetEndOffset() : 0);
  return std::max<int64_t>(0, end_offset - progress_.next_offset);
}

int64_t LabelReader::GetCompleteTime() const {
  if (!IsCaughtUp() || progress_.incomplete_time == kUnknownTime) return 0;
  return IsAwaitingBacklog() ? progress_.time_before_pause : progress_.latest_time;
}

Status LabelReader::OpenCursor() {
  RETURN_IF_ERROR(context_.record.CheckBrokerCluster());
  ASSIGN_OR_RETURN(is_identified_, context_.record.CheckPartitionIdentity(partition_));
  RETURN_IF_ERROR(
      context_.record.CheckReadMark(partition_, progress_.read_mark, progress_.next_offset));
  ASSIGN_OR_RETURN(const OffsetRange retained, context_.brokers.FetchRetainedOffsets(partition_));
  if (progress_.next_offset > retained.end) {
    return context_.record.MakeRecreatedError(
        partition_, fmt::format("ends before offset {}", progress_.next_offset - 1));
  }
  if (!SubtractRanges({{progress_.next_offset, retained.begin}}, skipped_offsets_).empty()) {
    progress_.incomplete_time = kUnknownTime;
  }
  progress_.next_offset = std::max(progress_.next_offset, retained.begin);
  catch_up_offset_ = retained.end;
  ASSIGN_OR_RETURN(cursor_, PartitionCursor::Open(client_, partition_, progress_.next_offset));
  return OkStatus();
}

Status LabelReader::ReadMessages() {
  // After an error the same labels are added again, which changes nothing.
  LabelProgress progress = progress_;
  std::vector<DeadLetter> letters;
  unix_time_ = std::time(nullptr);
  for (size_t count = 0; count < kMaxMessagesPerRead; ++count) {
    ASSIGN_OR_RETURN(std::optional<KafkaMessage> message, cursor_->ReadMessage());
    if (!message) {
      progress.next_offset = cursor_->position();
      break;
    }
    if (!is_identified_) {
      ASSIGN_OR_RETURN(is_identified_, context_.record.CheckPartitionIdentity(partition_));
    }
    progress.read_mark = ReadMark::Create(&*message);
    ASSIGN_OR_RETURN(const bool is_added, AddMessage(*std::move(message), progress, letters));
    if (!is_added) break;
    progress.next_offset = cursor_->position();
  }
  if (!letters.empty()) {
    RETURN_IF_ERROR(context_.dead_letters->WriteLetters(letters));
    context_.NoteDeadLetters(letters);
  }
  progress_ = progress;
  return OkStatus();
}

StatusOr<bool> LabelReader::AddMessage(KafkaMessage message, LabelProgress& progress,
                                       std::vector<DeadLetter>& letters) {
  IngestCounts& counts = context_.counts;
  const int64_t offset = message.offset();
  const auto is_skipped = [offset](OffsetRange range) {
    return range.begin <= offset && offset < range.end;
  };
  if (std::ranges::any_of(skipped_offsets_, is_skipped)) {
    ++counts.skipped_offsets;
    return true;
  }
  if (IsEmptyMessage(message.value())) {
    ++counts.empty_messages;
    return true;
  }
  const StatusOr<LabelEvent> event = context_.parsers.parser().ParseLabelEvent(
      message.value(), message.timestamp_ms(), unix_time_);
  if (!event.ok()) {
    DeadLetter letter{std::move(message), std::string(GetMessage(event.status()))};
    if (context_.dead_letters == nullptr) {
      status_ = MakeMalformedError(letter);
    } else if (progress.malformed_run_length >= kMaxMalformedRunLength) {
      status_ = MakeError(StatusCode::kInvalidArgument,
                          "over {} consecutive labels are malformed; at offset {}: {}. To train "
                          "without them, give their range as --skip-offsets {}:FIRST-LAST",
                          kMaxMalformedRunLength, offset, letter.cause, partition_.ToString());
    } else {
      ++progress.malformed_run_length;
      letters.push_back(std::move(letter));
    }
    return !is_stopped();
  }
  const int64_t backlog_seconds =
      std::min(context_.options.label_delay_seconds, kMaxBacklogSeconds);
  if (!event->id) {
    if (event->time >= progress.latest_time) progress.backlog_end_time = 0;
  } else if (event->time > progress.latest_time + backlog_seconds) {
    if (unix_time_ >= progress.backlog_end_time) progress.time_before_pause = progress.latest_time;
    progress.backlog_end_time = std::min(event->time, unix_time_) + backlog_seconds;
  }
  if (progress.earliest_time == 0 || event->time < progress.earliest_time) {
    progress.earliest_time = event->time;
  }
  progress.latest_time = std::max(progress.latest_time, event->time);
  if (progress.incomplete_time == kUnknownTime) progress.incomplete_time = progress.latest_time;
  if (!event->id) {
    ++counts.heartbeats;
    return true;
  }
  progress.malformed_run_length = 0;
  table_.AddLabel(*event->id, event->time, event->label);
  ASSIGN_OR_RETURN(const bool is_late, table_.IsLearned(*event->id));
  ++counts.labels;
  counts.late_labels += is_late ? 1 : 0;
  return true;
}

}  // namespace neurocut::tools::ingest
