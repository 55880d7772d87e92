#include "tools/ingest/partition_feed.h"

#include <algorithm>

namespace neurocut::tools::ingest {
namespace {

constexpr Duration kIdleCheckInterval = 3s;
constexpr Duration kMaxFetchWait = 1500ms;
// A smaller lag may consist of transaction markers.
constexpr int64_t kMinAwaitedLag = 100;
constexpr size_t kMaxBatchBytes = 8 << 20;
// Bounds the work of one call on messages without rows.
constexpr size_t kMaxMessagesPerPeek = 1000;
constexpr size_t kMaxDeadLettersPerBatch = 1000;

}  // namespace

Status PartitionFeed::UpdatePlan(TimePoint now) {
  // A plan would not include the batches that are not yet applied.
  if (in_flight_count_ > 0 || !unsent_batches_.empty() || now < retry_time_) return OkStatus();
  if (segments_.empty()) {
    const TimePoint start_time = BootClock::now();
    RETURN_IF_ERROR(CloseAfterError(OpenFeed()));
    // An unreachable leader blocks this thread until a timeout, so the others get as much time.
    if (segments_.empty()) retry_time_ += BootClock::now() - start_time;
    return OkStatus();
  }
  if (now < plan_time_ + kIdleCheckInterval) return OkStatus();
  plan_time_ = now;
  transient_error_ = CheckIdlePlan();
  return IsTransient(transient_error_) ? OkStatus() : transient_error_;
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
  applied_end_offset_ = open_batch_end_ = segments_.front().offsets.begin;
  end_offset_ = plan.retained_offsets.end;
  plan_time_ = BootClock::now();
  transient_error_ = OkStatus();
  return OkStatus();
}

Status PartitionFeed::CheckIdlePlan() {
  ASSIGN_OR_RETURN(const PartitionPlan plan, context_.record.FetchPlan(partition_.index));
  if (MarkSkippedSegments(plan, partition_.index, context_.options) != segments_) CloseFeed();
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
  segments_.clear();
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

Status PartitionFeed::ReadNextRow() {
  for (size_t count = 0; count < kMaxMessagesPerPeek; ++count) {
    if (next_row_ || segments_.empty() || is_stopped() || !unsent_batches_.empty()) break;
    const Segment segment = segments_.front();
    if (segment.is_skipped) {
      read_mark_ = FetchReadMark(context_.brokers, partition_, segment.offsets.end);
      open_batch_.skipped_offset_count += segment.offsets.end - segment.offsets.begin;
      FinishBatchAt(segment.offsets.end);
      break;
    }
    if (context_.options.stops_at_end && open_batch_end_ >= end_offset_) break;
    if (!cursor_) {
      ASSIGN_OR_RETURN(auto cursor,
                       PartitionCursor::Open(client_, partition_, segment.offsets.begin));
      cursor_.emplace(std::move(cursor), context_.parsers);
    }
    ASSIGN_OR_RETURN(std::optional<ParsedMessage> parsed, cursor_->ReadMessage());
    open_batch_end_ = parsed ? parsed->message.offset() : cursor_->position();
    starved_time_ = parsed ? kDistantFuture : std::min(starved_time_, BootClock::now());
    if (open_batch_end_ >= segment.offsets.end) {
      FinishBatchAt(segment.offsets.end);
      break;
    }
    if (!parsed) break;
    if (!is_identified_) {
      ASSIGN_OR_RETURN(is_identified_, context_.record.CheckPartitionIdentity(partition_));
    }
    read_mark_ = ReadMark::Create(&parsed->message);
    AddMessage(std::move(parsed->message), std::move(parsed->transaction));
  }
  return OkStatus();
}

void PartitionFeed::AddMessage(KafkaMessage message, StatusOr<Transaction> transaction) {
  if (IsEmptyMessage(message.value())) {
    ++open_batch_.empty_message_count;
    ++open_batch_end_;
    return;
  }
  if (!transaction.ok()) {
    AddMalformedMessage({std::move(message), std::string(GetMessage(transaction.status()))});
    return;
  }
  const int64_t start_time = context_.record.GetStartTime();
  if (transaction->first_time >= start_time) {
    next_row_.emplace(std::move(message), *std::move(transaction));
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
    StopAt(letter.message.offset(), MakeMalformedError(letter));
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
  read_mark_ = {};
  segments_.pop_front();
  open_batch_end_ = segments_.front().offsets.begin;
}

bool PartitionFeed::IsAwaitingFetch(TimePoint now) const {
  return cursor_ && !next_row_ && !is_stopped() && unsent_batches_.empty() &&
         starved_time_ != kDistantFuture && now < starved_time_ + kMaxFetchWait &&
         !cursor_->is_at_end() && GetEndOffset() - cursor_->position() >= kMinAwaitedLag;
}

std::optional<StreamBatch> PartitionFeed::TakeUnsentBatch(TimePoint now) {
  if (!HasUnsentBatch(now)) return std::nullopt;
  StreamBatch batch = std::move(unsent_batches_.front());
  unsent_batches_.pop_front();
  if (!batch.dead_letters.empty()) {
    if (const Status status = context_.dead_letters->WriteLetters(batch.dead_letters);
        !status.ok()) {
      DelayBatch(std::move(batch), status);
      return std::nullopt;
    }
    context_.NoteDeadLetters(batch.dead_letters);
    batch.dead_letters.clear();
  }
  ++in_flight_count_;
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
    applied_end_offset_ = std::max(applied_end_offset_, batch.segment.offsets.end);
    if (!segments_.empty() && unsent_batches_.empty()) transient_error_ = OkStatus();
    plan_time_ = BootClock::now();
    return OkStatus();
  }
  if (segments_.empty()) return OkStatus();  // The next plan includes its offsets.
  if (IsTransient(outcome)) {
    batch.is_resent = true;
    DelayBatch(std::move(batch), outcome);
    return OkStatus();
  }
  if (absl::IsAlreadyExists(outcome)) return CloseAfterError(HandleConflict(batch));
  return CloseAfterError(HandleRefusal(std::move(batch), outcome));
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
    unsent_batches_.push_front(batch.SplitOffSecondHalf());
    unsent_batches_.push_front(std::move(batch));
    return OkStatus();
  }
  // This fails too if the cause is not the row, but another cluster or lost commits.
  RETURN_IF_ERROR(context_.record.FetchPlan(partition_.index).status());
  DeadLetter letter{std::move(batch.rows.front().message),
                    std::string(GetMessage(context_.parsers.parser().RemoveValues(refusal)))};
  if (context_.dead_letters == nullptr) {
    StopAt(letter.message.offset(), MakeMalformedError(letter));
    return OkStatus();
  }
  batch.rows.clear();
  batch.dead_letters.push_back(std::move(letter));
  unsent_batches_.push_front(std::move(batch));
  return OkStatus();
}

void PartitionFeed::DelayBatch(StreamBatch batch, const Status& error) {
  const auto successor = std::ranges::find_if(unsent_batches_, [&](const StreamBatch& other) {
    return batch.segment.GetOrder() < other.segment.GetOrder();
  });
  unsent_batches_.insert(successor, std::move(batch));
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
  return std::max({end_offset_, applied_end_offset_, cursor_ ? cursor_->GetEndOffset() : 0});
}

}  // namespace neurocut::tools::ingest
