#include "tools/ingest/partition_feed.h"

#include <algorithm>
#include <ctime>

#include "base/error_name.h"

namespace neurocut::tools::ingest {
namespace {

constexpr Duration kIdleCheckInterval = 3s;
constexpr Duration kMaxFetchWait = 1500ms;
constexpr Duration kMaxPreparationWait = 5s;
// A write that takes longer lets the rows of other partitions pass.
constexpr Duration kMaxDeadLetterWait = 100ms;
// A smaller lag may consist of transaction markers.
constexpr int64_t kMinAwaitedLag = 100;
constexpr size_t kMaxBatchBytes = 8 << 20;
// Bounds the work of one call on messages without rows.
constexpr size_t kMaxMessagesPerPeek = 1000;
constexpr size_t kMaxDeadLettersPerBatch = 1000;

}  // namespace

Status PartitionFeed::UpdatePlan(TimePoint now) {
  preparation_time_ = NeedsPreparation() ? std::min(preparation_time_, now) : kDistantFuture;
  if (is_stopped()) monitor_.RecordEmptyRead(kUnboundedOffset, now);
  if (now < retry_time_) return OkStatus();
  WriteDeadLetters();
  // A plan would not include the batches that are not yet applied.
  if (in_flight_count_ > 0 || !unsent_batches_.empty()) return OkStatus();
  if (NeedsPreparation()) {
    return CloseAfterError(
        preparation_task_.Run([this] { return PrepareReading(); }).value_or(OkStatus()));
  }
  if (now < plan_time_ + kIdleCheckInterval) return OkStatus();
  plan_time_ = now;
  transient_error_ = CheckIdlePlan();
  return IsTransient(transient_error_) ? OkStatus() : transient_error_;
}

bool PartitionFeed::NeedsPreparation() const {
  if (segments_.empty()) return true;
  return !is_stopped() && (segments_.front().is_skipped ||
                           (cursor_ && cursor_->has_message() && !is_cursor_checked_));
}

Status PartitionFeed::PrepareReading() {
  if (segments_.empty()) return OpenFeed();
  if (const Segment segment = segments_.front(); segment.is_skipped) {
    ASSIGN_OR_RETURN(read_mark_, FetchReadMark(context_.brokers, partition_, segment.offsets.end));
    RETURN_IF_ERROR(
        context_.record.RecordSkippedOffsets(partition_.index, segment, no_rollback_after_));
    open_batch_.skipped_offset_count += segment.offsets.end - segment.offsets.begin;
    FinishBatchAt(segment.offsets.end);
    return OkStatus();
  }
  // The leader may have changed since the feed opened. From here on, the cursor would fail.
  if (!is_identified_) {
    ASSIGN_OR_RETURN(is_identified_, context_.record.CheckPartitionIdentity(partition_));
  }
  RETURN_IF_ERROR(context_.record.CheckLearnedMessages(partition_.index));
  is_cursor_checked_ = true;
  return OkStatus();
}

Status PartitionFeed::OpenFeed() {
  RETURN_IF_ERROR(context_.record.CheckBrokerCluster());
  ASSIGN_OR_RETURN(is_identified_, context_.record.CheckPartitionIdentity(partition_));
  RETURN_IF_ERROR(context_.record.CheckLearnedMessages(partition_.index));
  ASSIGN_OR_RETURN(CheckedPlan plan, FetchCheckedPlan(context_, partition_.index));
  // The plan's no_rollback_after covers any rollback after this query.
  ASSIGN_OR_RETURN(const bool is_undecided, context_.record.FetchHasUndecidedRollback());
  if (is_undecided) return MakeRollbackError(context_);
  segments_ = std::move(plan.segments);
  no_rollback_after_ = plan.no_rollback_after;
  unmarked_offset_ = acknowledged_metadata_offset_ = plan.unmarked_offset;
  acknowledged_metadata_ = std::move(plan.metadata);
  applied_end_offset_ = open_batch_end_ = segments_.front().offsets.begin;
  first_retained_offset_ = std::min(first_retained_offset_, plan.retained_offsets.begin);
  end_offset_ = plan.retained_offsets.end;
  plan_time_ = BootClock::now();
  transient_error_ = OkStatus();
  return OkStatus();
}

Status PartitionFeed::CheckIdlePlan() {
  ASSIGN_OR_RETURN(const PartitionPlan plan, context_.record.FetchPlan(partition_.index));
  const std::deque<Segment> segments =
      MarkSkippedSegments(plan, partition_.index, context_.options);
  // A refused row is in no segment of this feed, and each reopening would learn rows behind it.
  const OffsetRange next = segments.front().offsets;
  if (is_stopped() ? stop_offset_ < next.begin || stop_offset_ >= next.end
                   : segments != segments_) {
    CloseFeed();
  }
  return OkStatus();
}

Status PartitionFeed::CloseAfterError(const Status& error) {
  if (!IsTransient(error)) return error;
  CloseFeed();
  transient_error_ = error;
  retry_time_ = BootClock::now() + kRetryDelay;
  return OkStatus();
}

void PartitionFeed::CloseFeed() {
  preparation_task_.Cancel();
  dead_letter_task_.Cancel();
  unwritten_letters_.clear();
  monitor_.Reset();
  segments_.clear();
  field_check_offset_ = 0;
  next_row_.reset();
  open_batch_ = {};
  open_batch_bytes_ = 0;
  unsent_batches_.clear();
  cursor_.reset();
  read_mark_ = {};
  stop_cause_ = OkStatus();
}

void PartitionFeed::StopAt(int64_t offset, const Status& cause) {
  if (is_stopped() && stop_offset_ < offset) return;
  stop_offset_ = offset;
  stop_cause_ = cause;
  // Each prefetched message would keep a whole fetch response, with other partitions' messages.
  end_offset_ = GetEndOffset();
  cursor_.reset();
  monitor_.Reset();
}

StatusOr<std::optional<int64_t>> PartitionFeed::PeekRowTime() {
  if (!next_row_) RETURN_IF_ERROR(CloseAfterError(ReadNextRow()));
  if (!next_row_ || is_stopped() || !unsent_batches_.empty()) return std::nullopt;
  const Transaction& row = next_row_->transaction;
  if (const Status status = join_ ? join_->CheckLabelsAvailable(row) : OkStatus(); !status.ok()) {
    const int64_t offset = next_row_->message.offset();
    StopAt(offset, AddContext(status, fmt::format("offset {}", offset)));
    return std::nullopt;
  }
  return IsHeldByLabels() ? std::nullopt : std::optional(row.time);
}

std::optional<size_t> PartitionFeed::CountRowsUpTo(int64_t time, size_t max_count) {
  if (!cursor_ || !is_cursor_checked_ || (next_row_ && next_row_->transaction.time > time))
    return 0;
  return cursor_->CountMessagesUpTo(time, max_count).transform([&](size_t count) {
    return std::min(max_count, count + (next_row_ ? 1 : 0));
  });
}

Status PartitionFeed::ReadNextRow() {
  for (size_t count = 0; count < kMaxMessagesPerPeek; ++count) {
    if (next_row_ || NeedsPreparation() || is_stopped() || !unsent_batches_.empty()) break;
    const Segment segment = segments_.front();
    if (context_.options.stops_at_end && open_batch_end_ >= end_offset_) break;
    if (!cursor_) {
      ASSIGN_OR_RETURN(auto cursor,
                       PartitionCursor::Open(client_, partition_, segment.offsets.begin));
      cursor_.emplace(std::move(cursor), context_.parsers);
      is_cursor_checked_ = false;
    }
    ASSIGN_OR_RETURN(const bool has_message, cursor_->PollMessage());
    if (has_message) {
      monitor_.Reset();
      if (!is_cursor_checked_) break;
    } else {
      monitor_.RecordEmptyRead(cursor_->position(), BootClock::now());
    }
    open_batch_end_ = cursor_->position();
    if (open_batch_end_ >= segment.offsets.end) {
      FinishBatchAt(segment.offsets.end);
      break;
    }
    if (!has_message) break;
    ParsedMessage parsed = cursor_->TakeMessage();
    read_mark_ = ReadMark::Create(&parsed.message);
    AddMessage(std::move(parsed.message), std::move(parsed.transaction));
  }
  return OkStatus();
}

void PartitionFeed::AddMessage(KafkaMessage message, StatusOr<Transaction> transaction) {
  if (IsEmptyMessage(message.value())) {
    ++open_batch_.empty_message_count;
    ++open_batch_end_;
    return;
  }
  const int64_t start_time = context_.record.GetStartTime();
  const bool may_have_been_learned =
      segments_.front().generation > 0 && context_.record.HasUncertainStartTime();
  if (!transaction.ok()) {
    if (!may_have_been_learned &&
        context_.parsers.parser().PrecedesTime(message.value(), message.timestamp_ms(),
                                               std::time(nullptr), start_time)) {
      ++open_batch_.skipped_offset_count;
      ++open_batch_end_;
    } else {
      AddMalformedMessage({std::move(message), std::string(GetMessage(transaction.status()))});
    }
    return;
  }
  if (transaction->first_time >= start_time) {
    next_row_.emplace(std::move(message), *std::move(transaction));
  } else if (context_.options.time_field.empty() && message.timestamp_ms() <= 0) {
    // The parser knows only the options, and so not that the stream has a stored start time.
    AddMalformedMessage({std::move(message), kMissingTimestampCause});
  } else if (may_have_been_learned) {
    StopAt(
        message.offset(),
        MakeError(StatusCode::kInvalidArgument,
                  "offset {}: this undone row precedes the stream's last start time, but may have "
                  "been learned under an earlier one. To skip such rows, give --start-time {}. To "
                  "learn them, give --start-time {}, and --skip-offsets for any that were skipped",
                  message.offset(), FormatEventTime(start_time),
                  FormatEventTime(transaction->first_time)));
  } else if (transaction->time < start_time) {
    ++open_batch_.skipped_offset_count;
    ++open_batch_end_;
  } else {
    StopAt(message.offset(),
           MakeError(StatusCode::kInvalidArgument,
                     "offset {}: its time is too coarse to tell whether it precedes the start "
                     "time. To skip such rows, give --start-time {}. To learn them, give "
                     "--start-time {}",
                     message.offset(), FormatEventTime(transaction->time + 1),
                     FormatEventTime(transaction->first_time)));
  }
}

void PartitionFeed::AddMalformedMessage(DeadLetter letter) {
  if (context_.dead_letters == nullptr) {
    StopAt(letter.message.offset(), context_.MakeMalformedError(letter));
    return;
  }
  open_batch_bytes_ += letter.message.value().size();
  open_batch_.dead_letters.push_back(std::move(letter));
  ++open_batch_end_;
  if (open_batch_.dead_letters.size() >= kMaxDeadLettersPerBatch ||
      open_batch_bytes_ >= kMaxBatchBytes) {
    FinishBatch();
  }
}

Status PartitionFeed::TakeRow() {
  if (join_ != nullptr) {
    ASSIGN_OR_RETURN(const StoredLabel label, join_->SetLabel(next_row_->transaction));
    if (label == StoredLabel::kMalformed) {
      StreamRow row = *std::exchange(next_row_, std::nullopt);
      AddMalformedMessage({std::move(row.message), "its label in the labels topic is malformed"});
      return OkStatus();
    }
    if (label == StoredLabel::kSkipped) {
      next_row_.reset();
      ++open_batch_.skipped_offset_count;
      ++open_batch_end_;
      return OkStatus();
    }
  }
  open_batch_bytes_ += next_row_->message.value().size();
  open_batch_.rows.push_back(*std::exchange(next_row_, std::nullopt));
  ++open_batch_end_;
  if (open_batch_bytes_ >= kMaxBatchBytes) FinishBatch();
  return OkStatus();
}

void PartitionFeed::FinishBatch() {
  if (!segments_.empty() && open_batch_end_ > segments_.front().offsets.begin) {
    FinishBatchAt(open_batch_end_);
  }
}

void PartitionFeed::FinishBatchAt(int64_t end_offset) {
  Segment& segment = segments_.front();
  NEUROCUT_CHECK(segment.offsets.begin < end_offset && end_offset <= segment.offsets.end);
  StreamBatch& batch = unsent_batches_.emplace_back(std::exchange(open_batch_, {}));
  batch.partition_index = partition_.index;
  batch.segment = segment;
  batch.segment.offsets.end = segment.offsets.begin = end_offset;
  batch.no_rollback_after = no_rollback_after_;
  batch.read_mark = read_mark_;
  open_batch_bytes_ = 0;
  if (end_offset < segment.offsets.end) return;
  cursor_.reset();
  monitor_.Reset();
  segments_.pop_front();
  open_batch_end_ = segments_.front().offsets.begin;
  // A batch without messages may be applied first, so it keeps the mark of its predecessor.
  if (open_batch_end_ != end_offset) read_mark_ = {};
}

bool PartitionFeed::IsAwaitingFetch(TimePoint now) const {
  if (NeedsPreparation()) {
    return transient_error_.ok() && now - kMaxPreparationWait < preparation_time_;
  }
  return cursor_ && !next_row_ && unsent_batches_.empty() &&
         now - kMaxFetchWait < monitor_.starved_time() &&
         monitor_.starved_time() != kDistantFuture && !cursor_->is_at_end() &&
         GetEndOffset() - cursor_->position() >= kMinAwaitedLag;
}

void PartitionFeed::WriteDeadLetters() {
  if (unwritten_letters_.empty()) return;
  const std::optional<Status> result = dead_letter_task_.Run(
      [this] { return context_.dead_letters->WriteLetters(unwritten_letters_); },
      transient_error_.ok() ? kMaxDeadLetterWait : 0s);
  if (!result) return;
  if (result->ok()) {
    context_.NoteDeadLetters(std::exchange(unwritten_letters_, {}));
    return;
  }
  transient_error_ = *result;
  retry_time_ = BootClock::now() + kRetryDelay;
}

bool PartitionFeed::HasUnsentBatch(TimePoint now) const {
  const bool may_pipeline = !has_failed_batch_ && context_.record.UsesConditions(now);
  return !unsent_batches_.empty() && unwritten_letters_.empty() && now >= retry_time_ &&
         (in_flight_count_ == 0 || may_pipeline);
}

StatusOr<std::optional<StreamBatch>> PartitionFeed::TakeUnsentBatch(TimePoint now) {
  if (!HasUnsentBatch(now)) return std::nullopt;
  if (Status status =
          unsent_batches_.front().rows.empty() ? OkStatus() : context_.record.CheckFirstRows();
      !status.ok()) {
    if (!IsTransient(status)) return status;
    transient_error_ = status;
    retry_time_ = BootClock::now() + kRetryDelay;
    return std::nullopt;
  }
  unwritten_letters_ = std::exchange(unsent_batches_.front().dead_letters, {});
  WriteDeadLetters();
  if (!unwritten_letters_.empty()) return std::nullopt;
  StreamBatch batch = std::move(unsent_batches_.front());
  unsent_batches_.pop_front();
  batch.is_pipelined = in_flight_count_++ > 0;
  if (!batch.is_pipelined) {
    has_failed_batch_ = false;
    sent_metadata_ = acknowledged_metadata_;
  }
  batch.has_conditions = context_.record.UsesConditions(now);
  batch.previous_metadata.reset();
  if (batch.has_conditions && ReplacesMetadata(batch)) {
    batch.previous_metadata = std::exchange(sent_metadata_, batch.MakeMetadata(context_.options));
  }
  return batch;
}

Status PartitionFeed::HandleOutcome(StreamBatch batch, const Status& outcome, bool is_duplicate) {
  NEUROCUT_CHECK(in_flight_count_ > 0);
  --in_flight_count_;
  if (outcome.ok()) {
    // After a lost acknowledgement, the duplicate is this process's own batch.
    if (!is_duplicate || batch.is_resent) batch.AddToCounts(context_.counts);
    if (join_ != nullptr) {
      for (const StreamRow& row : batch.rows) join_->RecordLearnedRow(row.transaction);
    }
    if (ReplacesMetadata(batch) && batch.segment.offsets.end > acknowledged_metadata_offset_) {
      acknowledged_metadata_ = batch.MakeMetadata(context_.options);
      acknowledged_metadata_offset_ = batch.segment.offsets.end;
    }
    applied_end_offset_ = std::max(applied_end_offset_, batch.segment.offsets.end);
    if (!segments_.empty() && unsent_batches_.empty()) transient_error_ = OkStatus();
    plan_time_ = BootClock::now();
    return OkStatus();
  }
  if (segments_.empty()) return OkStatus();  // The next plan includes its offsets.
  has_failed_batch_ = true;
  if (IsTransient(outcome)) {
    batch.is_resent = true;
    DelayBatch(std::move(batch), outcome);
    return OkStatus();
  }
  if (batch.has_conditions && context_.record.HandleUnsupportedConditions(outcome)) {
    RequeueBatch(std::move(batch));
    return OkStatus();
  }
  // A gateway without cluster version 5 lacks that key, so this 400 says nothing of the rows.
  if (absl::IsInvalidArgument(outcome) &&
      GetMessage(outcome).ends_with(R"(unknown key "complete")")) {
    batch.is_complete = false;
    DelayBatch(std::move(batch), AddContext(outcome, "upgrade the gateways"));
    return OkStatus();
  }
  if (GetErrorName(outcome) == kLabelRunExceeded) {
    const OffsetRange offsets = batch.segment.offsets;
    StopAt(offsets.begin,
           MakeError(StatusCode::kFailedPrecondition,
                     "the cluster refused the offsets {} to {} for their labels: {}. For this "
                     "command, that declaration is --assume-complete",
                     offsets.begin, offsets.end - 1, GetMessage(outcome)));
    return OkStatus();
  }
  if (!absl::IsAlreadyExists(outcome)) {
    return CloseAfterError(HandleRefusal(std::move(batch), outcome));
  }
  if (!batch.is_pipelined || !batch.previous_metadata)
    return CloseAfterError(HandleConflict(batch));
  // Its predecessor may have failed, or have been overtaken.
  RequeueBatch(std::move(batch));
  return OkStatus();
}

Status PartitionFeed::HandleConflict(const StreamBatch& batch) {
  CloseFeed();
  if (batch.segment.generation == 0) return OkStatus();
  // Unless another process has applied some of the offsets, a rollback is newer than the decision.
  ASSIGN_OR_RETURN(const PartitionPlan plan, context_.record.FetchPlan(partition_.index));
  const OffsetRange offsets = batch.segment.offsets;
  const auto contains_batch = [&](const Segment& segment) {
    return segment.generation == batch.segment.generation &&
           segment.offsets.begin <= offsets.begin && offsets.end <= segment.offsets.end;
  };
  return std::ranges::any_of(plan.segments, contains_batch) ? MakeRollbackError(context_)
                                                            : OkStatus();
}

Status PartitionFeed::HandleRefusal(StreamBatch batch, const Status& refusal) {
  if (batch.rows.empty() || !(absl::IsInvalidArgument(refusal) || absl::IsOutOfRange(refusal))) {
    return refusal;
  }
  if (batch.rows.size() > 1) {
    RequeueBatch(batch.SplitOffSecondHalf());
    RequeueBatch(std::move(batch));
    return OkStatus();
  }
  // This fails too if the cause is not the row, but another cluster or lost commits.
  RETURN_IF_ERROR(context_.record.FetchPlan(partition_.index).status());
  DeadLetter letter{std::move(batch.rows.front().message),
                    std::string(GetMessage(context_.parsers.parser().RemoveValues(refusal)))};
  if (context_.dead_letters == nullptr) {
    StopAt(letter.message.offset(), context_.MakeMalformedError(letter));
    return OkStatus();
  }
  batch.rows.clear();
  batch.dead_letters.push_back(std::move(letter));
  RequeueBatch(std::move(batch));
  return OkStatus();
}

void PartitionFeed::RequeueBatch(StreamBatch batch) {
  const auto successor = std::ranges::find_if(unsent_batches_, [&](const StreamBatch& other) {
    return batch.segment.GetOrder() < other.segment.GetOrder();
  });
  unsent_batches_.insert(successor, std::move(batch));
}

void PartitionFeed::DelayBatch(StreamBatch batch, const Status& error) {
  RequeueBatch(std::move(batch));
  transient_error_ = error;
  // A full training queue drains within a few steps.
  retry_time_ = BootClock::now() + (absl::IsResourceExhausted(error) ? 20ms : kRetryDelay);
}

bool PartitionFeed::IsHeldByLabels() const {
  return join_ != nullptr && next_row_ && !join_->IsWindowClosed(next_row_->transaction.time);
}

bool PartitionFeed::IsFinished() const {
  if (segments_.empty() || in_flight_count_ > 0 || !unsent_batches_.empty()) return false;
  return is_stopped() || (IsHeldByLabels() && join_->IsAtEnd()) ||
         (segments_.size() == 1 && segments_.front().offsets.begin >= end_offset_);
}

int64_t PartitionFeed::GetEndOffset() const {
  return std::max({end_offset_, applied_end_offset_, monitor_.end_offset(),
                   cursor_ ? cursor_->GetEndOffset() : 0});
}

}  // namespace neurocut::tools::ingest
