#include "tools/ingest/label_reader.h"

#include <algorithm>
#include <ctime>
#include <utility>

namespace neurocut::tools::ingest {
namespace {

constexpr size_t kMaxMessagesPerRead = 20'000;
// Heartbeats close windows, so a feed whose labels all became dead letters would teach negatives.
constexpr int64_t kMaxMalformedRunLength = 100;

// The messages that follow bound the times of the lost labels.
void RecordLostLabels(LabelProgress& progress) {
  progress.incomplete_time = kUnknownTime;
  progress.deletion.StartSample();
}

}  // namespace

LabelReader::LabelReader(IngestContext& context, KafkaClient& client, LabelTable& table,
                         int32_t index, LabelProgress progress)
    : context_(context),
      client_(client),
      table_(table),
      partition_{context.options.labels_topic, index},
      skipped_offsets_(context.options.GetSkippedOffsets(partition_)),
      progress_(progress) {
  if (progress_.latest_time == 0) {
    progress_.backlog = LabelBacklog(context.options.label_delay_seconds);
  }
}

StatusOr<bool> LabelReader::ReadLabels(TimePoint now) {
  if (is_stopped() || now < retry_time_) return false;
  const int64_t previous_offset = progress_.next_offset;
  Status status = cursor_ ? OkStatus() : OpenCursor();
  if (status.ok()) status = ReadMessages();
  const StatusOr<bool> has_checked = status.ok() ? CheckBacklog() : false;
  status.Update(has_checked.status());
  if (!status.ok() && !IsTransient(status)) {
    cursor_.reset();
    retry_time_ = BootClock::now() + kRetryDelay;
    return status;
  }
  if (!is_stopped()) status_ = status;
  if (!status_.ok()) {
    cursor_.reset();
    retry_time_ = BootClock::now() + kRetryDelay;
  }
  return progress_.next_offset != previous_offset || has_checked.value_or(false);
}

int64_t LabelReader::GetLag() const {
  const int64_t end_offset = std::max(catch_up_offset_, cursor_ ? cursor_->GetEndOffset() : 0);
  return std::max<int64_t>(0, end_offset - progress_.next_offset);
}

int64_t LabelReader::GetCompleteTime() const {
  if (!IsCaughtUp() || progress_.incomplete_time == kUnknownTime) return 0;
  const LabelBacklog& backlog = progress_.backlog;
  return backlog.is_pending() ? backlog.time_before_pause() : progress_.latest_time;
}

Status LabelReader::OpenCursor() {
  RETURN_IF_ERROR(context_.record.CheckBrokerCluster());
  ASSIGN_OR_RETURN(is_identified_, context_.record.CheckPartitionIdentity(partition_));
  RETURN_IF_ERROR(
      context_.record.CheckReadMark(partition_, progress_.read_mark, progress_.next_offset));
  const int64_t query_time = std::time(nullptr);
  ASSIGN_OR_RETURN(const OffsetRange retained, context_.brokers.FetchRetainedOffsets(partition_));
  if (progress_.next_offset > retained.end) {
    return context_.record.MakeRecreatedError(
        partition_, fmt::format("ends before offset {}", progress_.next_offset - 1));
  }
  if (!SubtractRanges({{progress_.next_offset, retained.begin}}, skipped_offsets_).empty()) {
    RecordLostLabels(progress_);
  }
  progress_.next_offset = std::max(progress_.next_offset, retained.begin);
  catch_up_offset_ = queried_end_offset_ = retained.end;
  end_query_time_ = query_time;
  ASSIGN_OR_RETURN(cursor_, PartitionCursor::Open(client_, partition_, progress_.next_offset));
  is_cursor_checked_ = false;
  monitor_.Reset();
  return OkStatus();
}

Status LabelReader::ReadMessages() {
  // After an error the same labels are added again, which changes nothing.
  LabelProgress progress = progress_;
  std::vector<DeadLetter> letters;
  unix_time_ = std::time(nullptr);
  for (size_t count = 0; count < kMaxMessagesPerRead; ++count) {
    const uint64_t corruption_count = cursor_->corruption_count();
    ASSIGN_OR_RETURN(std::optional<KafkaMessage> message, cursor_->ReadMessage());
    if (cursor_->corruption_count() > corruption_count) RecordLostLabels(progress);
    if (!message) {
      progress.next_offset = cursor_->position();
      monitor_.RecordEmptyRead(progress.next_offset, BootClock::now());
      break;
    }
    monitor_.Reset();
    // The leader may have changed since the cursor opened. From here on, the cursor would fail.
    if (!std::exchange(is_cursor_checked_, true)) {
      RETURN_IF_ERROR(
          context_.record.CheckReadMark(partition_, progress_.read_mark, progress_.next_offset));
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

StatusOr<bool> LabelReader::CheckBacklog() {
  if (progress_.next_offset < queried_end_offset_) return false;
  LabelBacklog& backlog = progress_.backlog;
  if (end_query_time_ > backlog.observed_time()) {
    backlog.ObserveEnd(end_query_time_);
    return true;
  }
  // An empty fetch queue proves no silence, since this process or its connection may have stalled.
  if (unix_time_ > end_query_time_ && backlog.IsCheckDue(unix_time_)) {
    ASSIGN_OR_RETURN(const OffsetRange retained, context_.brokers.FetchRetainedOffsets(partition_));
    queried_end_offset_ = retained.end;
    end_query_time_ = unix_time_;
  }
  return false;
}

StatusOr<bool> LabelReader::AddMessage(KafkaMessage message, LabelProgress& progress,
                                       std::vector<DeadLetter>& letters) {
  IngestCounts& counts = context_.counts;
  const int64_t offset = message.offset();
  const bool is_skipped = std::ranges::any_of(skipped_offsets_, [offset](OffsetRange range) {
    return range.begin <= offset && offset < range.end;
  });
  if (IsEmptyMessage(message.value())) {
    ++(is_skipped ? counts.skipped_offsets : counts.empty_messages);
    return true;
  }
  const StatusOr<LabelEvent> event = context_.parsers.parser().ParseLabelEvent(
      message.value(), message.timestamp_ms(), unix_time_);
  const MalformedLabel malformed = event.ok()
                                       ? MalformedLabel()
                                       : context_.parsers.parser().InspectMalformedLabel(
                                             message.value(), message.timestamp_ms(), unix_time_);
  if (is_skipped) {
    if (!event.ok()) AddMalformedLabel(malformed, progress.latest_time, StoredLabel::kSkipped);
    ++counts.skipped_offsets;
    return true;
  }
  if (!event.ok()) {
    DeadLetter letter{std::move(message), std::string(GetMessage(event.status()))};
    if (malformed.lacks_id) {
      status_ = MakeError(
          StatusCode::kInvalidArgument,
          "the label at offset {0} is malformed: {1}. Its id cannot be read, so its row could get "
          "the default label. Send that label again with its id, if you can, and give "
          "--skip-offsets {2}:{0}",
          offset, letter.cause, context_.options.FormatSkipOption(partition_));
    } else if (context_.dead_letters == nullptr) {
      status_ = context_.MakeMalformedError(letter);
    } else if (progress.malformed_run_length >= kMaxMalformedRunLength) {
      status_ =
          MakeError(StatusCode::kInvalidArgument,
                    "over {} consecutive labels are malformed; at offset {}: {}. To train "
                    "without them and their rows, give their range as --skip-offsets {}:FIRST-LAST",
                    kMaxMalformedRunLength, offset, letter.cause,
                    context_.options.FormatSkipOption(partition_));
    } else {
      ++progress.malformed_run_length;
      AddMalformedLabel(malformed, progress.latest_time, StoredLabel::kMalformed);
      letters.push_back(std::move(letter));
    }
    return !is_stopped();
  }
  AddEventTime(message, *event, progress);
  if (!event->id) {
    ++counts.heartbeats;
    return true;
  }
  progress.malformed_run_length = 0;
  table_.AddLabel(*event->id, event->time.first,
                  event->label ? StoredLabel::kPositive : StoredLabel::kNegative);
  ASSIGN_OR_RETURN(const bool is_late, table_.IsLearned(*event->id));
  ++counts.labels;
  counts.late_labels += is_late ? 1 : 0;
  return true;
}

void LabelReader::AddEventTime(const KafkaMessage& message, const LabelEvent& event,
                               LabelProgress& progress) const {
  const int64_t timestamp = std::max<int64_t>(0, message.timestamp_ms() / 1000);
  // A label's date leaves open when the feed began, whereas a heartbeat vouches for its date.
  if (progress.begin_time == 0) progress.begin_time = event.id ? event.time.last : event.time.first;
  if (progress.incomplete_time == kUnknownTime) progress.incomplete_time = progress.latest_time;
  progress.incomplete_time =
      std::max(progress.incomplete_time, progress.deletion.AddMessage(event.time, timestamp));

  // A producer may set any timestamp, so it counts only for a message that predates the cursor.
  int64_t arrival_time = unix_time_;
  if (message.offset() < catch_up_offset_ && timestamp > 0) {
    arrival_time = std::min(end_query_time_, std::max(timestamp, progress.backlog.observed_time()));
    progress.backlog.ObserveEnd(std::min(arrival_time, end_query_time_ - 1));
  }
  // A time that was in the future when it was sent must close no window for a later reader either.
  const bool was_in_future = timestamp > 0 && event.time.IsInFuture(timestamp);
  const EventTime time = was_in_future ? EventTime{timestamp, timestamp} : event.time;
  if (event.id) {
    progress.backlog.AddLabel(time, progress.latest_time, arrival_time);
  } else {
    progress.backlog.AddHeartbeat(time, progress.latest_time);
  }
  progress.latest_time = std::max(progress.latest_time, time.first);
}

void LabelReader::AddMalformedLabel(const MalformedLabel& malformed, int64_t latest_time,
                                    StoredLabel label) {
  // A resent copy has the same time, and so replaces this one. A Unix time that has lost digits is
  // decades too early, and would let the labels before it count instead.
  const bool is_plausible =
      malformed.damaged_time >= latest_time - context_.options.label_delay_seconds;
  const int64_t time =
      malformed.time.value_or(is_plausible ? *malformed.damaged_time : latest_time);
  for (const Hash128 id : malformed.ids) table_.AddLabel(id, time, label);
}

}  // namespace neurocut::tools::ingest
