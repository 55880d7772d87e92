#include "training/batch_forwarder.h"

#include <algorithm>
#include <array>
#include <utility>

#include "base/bytes.h"
#include "base/error_name.h"
#include "base/random.h"
#include "runtime/cluster_version.h"
#include "storage/log_files.h"
#include "training/label_runs.h"

namespace neurocut::training {
namespace {

// Batches that arrive within an interval share a segment. It grows with the gateways, which keeps
// each controller's log at 500 segments a second.
constexpr Duration kWriteIntervalPerGateway = 2ms;
constexpr uint64_t kMaxBytes = 256 << 20;  // In each WriteQueue.
// A WriteQueue passes about this much to the links at a time. Only the queue is fair, and drops
// expired batches.
constexpr uint64_t kMaxWriteBytes = 4 << 20;
// After this long behind busy links, a WriteQueue takes only unusually small batches.
constexpr Duration kMaxBlockedDuration = 2s;
constexpr size_t kMaxRequestCount = 50'000;
// A router's read of a few batches makes a controller read their whole segments.
constexpr uint64_t kTargetSegmentBytes = 64 << 10;
// With the other batches of its segment, a smaller batch stays below kMinLargeMessageBytes.
constexpr size_t kMinLargeBatchBytes = runtime::kMinLargeMessageBytes - 2 * kTargetSegmentBytes;
constexpr size_t kBatchHeaderBytes = 32;
// A receiver handles a message in one event, and sends no heartbeat meanwhile.
constexpr int kMaxSubmissionsPerMessage = 512;

Status MakeUnknownOutcome(std::string_view cause) {
  return MakeError(StatusCode::kDeadlineExceeded,
                   "{}; the batch may or may not have been applied, so send it again", cause);
}

Status MakeWriteOverloadError() {
  return absl::ResourceExhaustedError("the gateway cannot write batches as fast as they arrive");
}

// For an id that is applied, or an only_if_first batch that is not the first.
Status MakeConflict(const wire::Outcome& outcome, const wire::Batch& batch) {
  const uint64_t sequence = batch.sequence();
  if (outcome.kind() == wire::Outcome::CONTENT_UNKNOWN && outcome.applied_version() != 0) {
    return AttachErrorName(
        MakeError(StatusCode::kAlreadyExists,
                  "sequence {} of this producer_id was applied at version {}, by a release that "
                  "then dropped its record of rollbacks; only if a rollback undid that version, "
                  "send these rows with an unused sequence",
                  sequence, outcome.applied_version()),
        kBatchContentUnknown);
  }
  if (outcome.kind() == wire::Outcome::CONTENT_UNKNOWN) {
    return AttachErrorName(
        MakeError(StatusCode::kAlreadyExists,
                  "sequence {} of this producer_id was applied too long ago to compare its "
                  "content; {}",
                  sequence,
                  batch.has_last_sequence()
                      ? "query the producer, and continue after its applied sequences"
                      : "if these rows are new, send them with an unused sequence"),
        kBatchContentUnknown);
  }
  if (outcome.kind() == wire::Outcome::ROLLED_BACK) {
    return AttachErrorName(
        MakeError(StatusCode::kAlreadyExists,
                  "sequence {} of this producer_id was applied at version {}, and a rollback has "
                  "undone it; to learn its rows again, send them with a new producer_id",
                  sequence, outcome.applied_version()),
        kBatchRolledBack);
  }
  if (!outcome.message().empty()) return absl::AlreadyExistsError(outcome.message());
  return MakeError(StatusCode::kAlreadyExists,
                   "sequence {} of this producer_id was applied with other content, at version {}",
                   sequence, outcome.applied_version());
}

StatusCode GetRefusalCode(wire::Outcome::Kind kind) {
  if (kind == wire::Outcome::LIMIT_EXCEEDED) return StatusCode::kOutOfRange;
  if (kind == wire::Outcome::SEARCH_OUTDATED) return StatusCode::kAlreadyExists;
  if (kind == wire::Outcome::PAUSED) return kTrainingPaused;
  return kind == wire::Outcome::OVERLOADED ? StatusCode::kResourceExhausted
                                           : StatusCode::kUnavailable;
}

Status MakeRefusal(const wire::Outcome& outcome) {
  if (outcome.kind() == wire::Outcome::LABEL_RUN_EXCEEDED) {
    return AttachErrorName(absl::AlreadyExistsError(outcome.message()), kLabelRunExceeded);
  }
  return {GetRefusalCode(outcome.kind()), outcome.message()};
}

}  // namespace

// A producer's small batch follows its large one, which keeps them in order.
BatchForwarder::WriteQueue& BatchForwarder::ChooseQueue(const std::string& producer_id,
                                                        size_t byte_count) {
  const auto usage = usages_.find(producer_id);
  const bool follows_large_batch =
      usage != usages_.end() && usage->second.unstored_large_queue_count != 0;
  return byte_count >= kMinLargeBatchBytes || follows_large_batch ? large_queue_ : small_queue_;
}

bool BatchForwarder::IsOverloaded(const WriteQueue& queue) const {
  return queue.blocked_since < environment_.GetTime() - kMaxBlockedDuration;
}

Status BatchForwarder::CheckCapacity(const runtime::TrainRequest& request, size_t byte_count,
                                     const WriteQueue& queue) const {
  const std::string& producer_id = request.producer_id;
  if (const auto& record = versions_.snapshot().record; record && record->is_log_full()) {
    return absl::ResourceExhaustedError(
        "the training log has nearly filled the controllers' disks or memory; it is trimmed once "
        "checkpoints complete, which needs running servers in two failure domains, and an "
        "archive's --retain-mb must fit those disks");
  }
  const auto found = usages_.find(producer_id);
  const Usage usage = found == usages_.end() ? Usage() : found->second;
  // A producer may hold only as much as it leaves for the others.
  const uint64_t own_byte_count = usage.byte_counts.at(&queue == &large_queue_);
  if (queue.byte_count + own_byte_count >= kMaxBytes ||
      requests_.size() + usage.request_count >= kMaxRequestCount) {
    return absl::ResourceExhaustedError("the gateway has too many batches in flight");
  }
  const bool may_resume_write = timed_out_write_ &&
                                timed_out_write_->submission.batch().producer_id() == producer_id &&
                                timed_out_write_->submission.batch().sequence() == request.sequence;
  if (IsOverloaded(queue) && !may_resume_write &&
      2 * (own_byte_count + byte_count) * queue.entries.size() > queue.unwritten_byte_count) {
    return MakeWriteOverloadError();
  }
  const auto limit = request_limits_.find(producer_id);
  if (limit != request_limits_.end() && usage.request_count >= limit->second &&
      environment_.GetTime() < limit_end_time_) {
    return absl::ResourceExhaustedError("the training backlog is full");
  }
  return OkStatus();
}

void BatchForwarder::LimitProducer(const std::string& producer_id) {
  if (const TimePoint now = environment_.GetTime(); now >= limit_end_time_) {
    request_limits_.clear();
    limit_end_time_ = now + environment_.tuning().steps.target_step_duration;
  }
  request_limits_[producer_id] = usages_.at(producer_id).request_count - 1;
}

void BatchForwarder::Train(runtime::TrainRequest request,
                           runtime::ReplyHandler<runtime::TrainReply> on_reply) {
  // An earlier release would ignore both conditions.
  if ((request.previous_metadata || !request.unless_claimed_by.empty()) &&
      environment_.GetClusterVersion() < runtime::kClusterVersion5) {
    if (!versions_.snapshot().record) {
      return on_reply(absl::UnavailableError("the gateway does not know the cluster version yet"));
    }
    return on_reply(absl::InvalidArgumentError(
        R"("previous_metadata" and "unless_claimed_by" need cluster version 5; run )"
        "`neurocut cluster finalize-upgrade`"));
  }
  const size_t byte_count = kBatchHeaderBytes + request.CountBytes() + request.labels.size() +
                            request.producer_id.size() + request.producer_metadata.size();
  WriteQueue& queue = ChooseQueue(request.producer_id, byte_count);
  if (Status status = CheckCapacity(request, byte_count, queue); !status.ok()) {
    return on_reply(std::move(status));
  }
  Usage& usage = usages_[request.producer_id];
  ++usage.request_count;
  usage.byte_counts.at(&queue == &large_queue_) += byte_count;
  const uint64_t request_id = next_request_id_++;
  Request& entry = requests_[request_id];
  entry.on_reply = std::move(on_reply);
  entry.deadline = environment_.GetTime() + environment_.tuning().request_timeout;
  entry.submission.set_request_id(request_id);
  entry.submission.set_returns_logits(request.return_logits);
  if (request.connection_id != 0) {
    entry.submission.set_connection_id(
        CombineHashes(environment_.self().value(), request.connection_id));
  }
  entry.submission.set_max_step_rows(request.max_step_rows);
  *entry.submission.mutable_label_runs() = SummarizeLabels(request.labels, request.weights);
  entry.submission.mutable_label_runs()->set_is_complete(request.is_complete);
  wire::Batch& batch = entry.batch;
  entry.byte_count = byte_count;
  entry.queue = &queue;
  uint64_t& finish_time = usage.virtual_finish_times.at(&queue == &large_queue_);
  entry.virtual_finish_time = finish_time = std::max(finish_time, queue.virtual_time) + byte_count;
  queue.byte_count += byte_count;
  // Steps go on while a large batch is written.
  entry.lifetime_scale =
      std::clamp<size_t>(byte_count / kMaxWriteBytes, 1, kMaxSegmentLifetimeScale);
  uint64_t encoded_hash =
      request.row_hash ? *request.row_hash : HashBytes(request.rows, HashBytes(request.labels));
  if (!request.weights.empty()) encoded_hash = HashBytes(ViewBytes(request.weights), encoded_hash);
  if (request.last_sequence > request.sequence) {
    encoded_hash = HashBytes(ViewBytes(std::array{*request.last_sequence}), encoded_hash);
  }
  entry.submission.set_encoded_content_hash(encoded_hash);
  batch.set_content_hash(
      request.field_value_hash
          ? HashBytes(ViewBytes(std::array{*request.field_value_hash}), encoded_hash)
          : encoded_hash);
  batch.set_producer_id(std::move(request.producer_id));
  batch.set_sequence(request.sequence);
  if (request.last_sequence) batch.set_last_sequence(*request.last_sequence);
  if (request.no_rollback_after) batch.set_no_rollback_after(*request.no_rollback_after);
  if (request.previous_metadata) batch.set_previous_metadata(*std::move(request.previous_metadata));
  batch.set_unless_claimed_by(std::move(request.unless_claimed_by));
  batch.set_only_if_first(request.only_if_first);
  batch.set_producer_metadata(std::move(request.producer_metadata));
  if (request.file_rows) *batch.mutable_file_rows() = *std::move(request.file_rows);
  batch.set_rows(std::move(request.rows));
  batch.set_labels(std::move(request.labels));
  batch.mutable_weights()->Assign(request.weights.begin(), request.weights.end());
  *entry.submission.mutable_batch() = storage::CopyWithoutRows(batch);
  SetPhase(entry, Phase::kUnwritten);
  if (timed_out_write_) ResumeTimedOutWrite(entry);
}

void BatchForwarder::ResumeTimedOutWrite(Request& request) {
  const auto& [submission, is_stored] = *timed_out_write_;
  if (submission.batch().content_hash() != request.submission.batch().content_hash() ||
      submission.batch().SerializeAsString() != request.submission.batch().SerializeAsString() ||
      (!is_stored && !segments_.IsWriting(submission.segment()))) {
    return;
  }
  *request.submission.mutable_segment() = submission.segment();
  request.submission.set_position(submission.position());
  request.submission.set_last_version(submission.last_version());
  SetPhase(request, is_stored ? Phase::kDurable : Phase::kWriting);
  if (is_stored) {
    ScheduleSubmission(request, environment_.GetTime());
  } else {
    request.segment = segments_.GetMessage(submission.segment());
    wire::Batch().Swap(&request.batch);
    ScheduleRewrite(request);
  }
  timed_out_write_.reset();
}

void BatchForwarder::DropTimedOutWrite() {
  if (timed_out_write_) segments_.CancelWrite(timed_out_write_->submission.segment());
  timed_out_write_.reset();
}

void BatchForwarder::SetPhase(Request& request, Phase phase) {
  const Phase old_phase = std::exchange(request.phase, phase);
  const uint64_t request_id = request.submission.request_id();
  const auto count_change = [&](Phase counted_phase) {
    return (phase == counted_phase) - (old_phase == counted_phase);
  };
  WriteQueue& queue = *request.queue;
  if (old_phase == Phase::kUnwritten)
    queue.entries.erase({request.virtual_finish_time, request_id});
  if (old_phase == Phase::kWriting) writing_request_ids_.erase(request_id);
  if (phase == Phase::kUnwritten) queue.entries.emplace(request.virtual_finish_time, request_id);
  if (phase == Phase::kWriting) writing_request_ids_.insert(request_id);
  queue.unwritten_byte_count += count_change(Phase::kUnwritten) * request.byte_count;
  if (queue.entries.empty()) queue.blocked_since = kDistantFuture;
  Usage& usage = usages_.at(request.submission.batch().producer_id());
  if (&queue == &small_queue_) {
    usage.unwritten_small_queue_count += count_change(Phase::kUnwritten);
  } else {
    usage.unstored_large_queue_count -= count_change(Phase::kDurable);
    writing_large_queue_count_ += count_change(Phase::kWriting);
  }
}

Version BatchForwarder::GetKnownVersion() const {
  return std::max(versions_.GetPassVersion().current.version, outcome_version_);
}

// Only commits let the controllers trim their logs. Without them, batches wait here, so an outage
// of any length adds only the segments of its first seconds. A batch that waits for a slow commit
// also misses the next step, so a few small ones are written for twice as long.
bool BatchForwarder::AreCommitsStalled() {
  if (!versions_.snapshot().record) return true;
  const TimePoint now = environment_.GetTime();
  if (const Version version = GetKnownVersion(); version != last_known_version_) {
    version_change_time_ = last_known_version_ ? now : versions_.snapshot().current.committed_after;
    last_known_version_ = version;
    written_byte_count_ = 0;
  }
  const uint64_t byte_count =
      written_byte_count_ + small_queue_.unwritten_byte_count + large_queue_.unwritten_byte_count;
  const int factor = byte_count <= kTargetSegmentBytes ? 2 : 1;
  return now > version_change_time_ + factor * environment_.tuning().GetPropagationTimeout();
}

TimePoint BatchForwarder::WriteSegments() {
  const auto has_unwritten_requests = [this] {
    return !small_queue_.entries.empty() || !large_queue_.entries.empty();
  };
  if (AreCommitsStalled()) {
    small_queue_.blocked_since = large_queue_.blocked_since = kDistantFuture;
    return kDistantFuture;
  }
  if (!has_unwritten_requests()) return kDistantFuture;
  const Duration interval = environment_.topology().gateway_count * kWriteIntervalPerGateway;
  if (environment_.GetTime() < write_time_ + interval) return write_time_ + interval;
  write_time_ = environment_.GetTime();
  WriteQueuedBatches(small_queue_);
  WriteQueuedBatches(large_queue_);
  return has_unwritten_requests() ? write_time_ + interval : kDistantFuture;
}

void BatchForwarder::WriteQueuedBatches(WriteQueue& queue) {
  if (queue.entries.empty()) return;
  queue.blocked_since = std::min(queue.blocked_since, write_time_);
  const bool is_large_queue = &queue == &large_queue_;
  if (const auto message = queue.last_message.lock();
      (message && segments_.IsSending(*message)) ||
      (is_large_queue && writing_large_queue_count_ != 0)) {
    return;
  }
  // A producer's batches must be stored in order, and a link lets small messages overtake.
  const auto may_overtake = [&](const Request& request, const Request* previous) {
    const Usage& usage = usages_.at(request.submission.batch().producer_id());
    return usage.unwritten_small_queue_count != 0 ||
           (previous != nullptr && previous->byte_count >= kMinLargeBatchBytes &&
            request.byte_count < runtime::kMinLargeMessageBytes);
  };
  std::vector<Request*> requests;
  uint64_t write_byte_count = 0;
  for (const auto& [finish_time, request_id] : queue.entries) {
    Request& request = requests_.at(request_id);
    const Request* previous = requests.empty() ? nullptr : requests.back();
    if (write_byte_count >= kMaxWriteBytes || (is_large_queue && may_overtake(request, previous))) {
      break;
    }
    write_byte_count += request.byte_count;
    // Its finish time would put a new small batch behind all others of this one's size.
    queue.virtual_time = std::max(queue.virtual_time + request.byte_count / queue.entries.size(),
                                  finish_time - request.byte_count);
    requests.push_back(&request);
  }
  written_byte_count_ += write_byte_count;
  const bool is_large_write = is_large_queue && write_byte_count >= kMinLargeBatchBytes;
  if (is_large_write) {
    const uint32_t lifetime_scale = EstimateLifetimeScale(write_byte_count);
    for (Request* request : requests) {
      request->lifetime_scale = std::max(request->lifetime_scale, lifetime_scale);
    }
  }
  for (size_t begin = 0, end = 0; begin < requests.size(); begin = end) {
    for (size_t byte_count = 0; end < requests.size() && byte_count < kTargetSegmentBytes; ++end) {
      byte_count += requests[end]->byte_count;
    }
    WriteSegment(std::span(requests).subspan(begin, end - begin));
    queue.last_message = requests[begin]->segment;
  }
  if (is_large_write) large_write_ = {queue.last_message, write_byte_count, GetKnownVersion()};
}

void BatchForwarder::WriteSegment(std::span<Request* const> requests) {
  wire::Segment segment;
  uint32_t lifetime_scale = 1;
  for (Request* request : requests) {
    lifetime_scale = std::max(lifetime_scale, request->lifetime_scale);
    if (request->segment) {
      *segment.add_batches() = request->segment->segment().batches(request->submission.position());
    } else {
      *segment.add_batches() = std::move(request->batch);
    }
  }
  const uint64_t last_version =
      GetKnownVersion().value() +
      lifetime_scale * environment_.tuning().steps.segment_lifetime_versions;
  segment.set_last_version(last_version);
  const wire::SegmentId id = segments_.WriteSegment(std::move(segment));
  for (uint32_t position = 0; Request * request : requests) {
    NEUROCUT_CHECK(request->phase == Phase::kUnwritten);
    SetPhase(*request, Phase::kWriting);
    request->segment = segments_.GetMessage(id);
    *request->submission.mutable_segment() = id;
    request->submission.set_position(position++);
    request->submission.set_last_version(last_version);
    ScheduleRewrite(*request);
  }
}

uint32_t BatchForwarder::EstimateLifetimeScale(uint64_t byte_count) const {
  // The factor 2 allows for a varying rate of steps.
  const uint64_t version_count =
      2 * large_write_.version_count * byte_count / large_write_.byte_count;
  return std::min<uint64_t>(
      1 + version_count / environment_.tuning().steps.segment_lifetime_versions,
      kMaxSegmentLifetimeScale);
}

// The measurement outlasts the request, so a resend after a timeout gets a sufficient lifetime.
void BatchForwarder::MeasureLargeWrite() {
  const auto message = large_write_.last_message.lock();
  if (!message || !segments_.IsSending(*message)) return;
  large_write_.version_count = std::max(GetKnownVersion(), large_write_.start_version).value() -
                               large_write_.start_version.value();
}

void BatchForwarder::HandleSegmentStored(NodeId controller, const wire::SegmentId& id) {
  if (!segments_.HandleStored(controller, id)) return;
  if (timed_out_write_ && timed_out_write_->submission.segment().number() == id.number()) {
    timed_out_write_->is_stored = true;
  }
  for (auto next = writing_request_ids_.begin(); next != writing_request_ids_.end();) {
    Request& request = requests_.at(*next++);
    if (request.submission.segment().number() != id.number()) continue;
    SetPhase(request, Phase::kDurable);
    ScheduleSubmission(request, environment_.GetTime());
  }
}

void BatchForwarder::ScheduleRewrite(Request& request) {
  ScheduleSubmission(request, environment_.GetTime() +
                                  environment_.tuning().steps.resubmission_delay +
                                  GetSegmentWriteAllowance(request.byte_count));
}

void BatchForwarder::Rewrite(Request& request) {
  if (request.phase == Phase::kWriting) segments_.CancelWrite(request.submission.segment());
  SetPhase(request, Phase::kUnwritten);
  ScheduleSubmission(request, kDistantFuture);
}

void BatchForwarder::ScheduleSubmission(Request& request, TimePoint time) {
  const uint64_t request_id = request.submission.request_id();
  submit_times_.erase({std::exchange(request.submit_time, time), request_id});
  if (time != kDistantFuture) submit_times_.emplace(time, request_id);
}

void BatchForwarder::ResubmitAll() {
  for (auto& [id, request] : requests_) {
    if (request.phase == Phase::kDurable) ScheduleSubmission(request, environment_.GetTime());
  }
}

void BatchForwarder::ExpireRequests() {
  if (timed_out_write_ && timed_out_write_->submission.last_version() < GetKnownVersion().value()) {
    DropTimedOutWrite();
  }
  const TimePoint now = environment_.GetTime();
  while (!requests_.empty() && requests_.begin()->second.deadline <= now) {
    Request& request = requests_.begin()->second;
    if (request.phase == Phase::kWriting && request.byte_count >= kMinLargeBatchBytes) {
      DropTimedOutWrite();
      timed_out_write_ = {request.submission};
      SetPhase(request, Phase::kDurable);  // Answer then cancels no write.
    }
    Answer(requests_.begin(), !request.submission.has_segment() && IsOverloaded(*request.queue)
                                  ? MakeWriteOverloadError()
                                  : MakeUnknownOutcome("no step committed within the timeout"));
  }
}

void BatchForwarder::SubmitBatches() {
  if (submit_times_.empty()) return;
  const TimePoint now = environment_.GetTime();
  std::vector<uint64_t> due_ids;
  for (const auto& [time, request_id] : submit_times_) {
    if (time > now) break;
    due_ids.push_back(request_id);
  }
  std::ranges::sort(due_ids);  // A producer's batches are submitted in the order of their arrival.
  wire::Envelope message;
  const auto send_submissions = [&] {
    *message.mutable_submissions()->mutable_seen_record() = versions_.seen_record_id();
    environment_.Send(relay_.value_or(locator_.coordinator()), std::exchange(message, {}));
  };
  for (const uint64_t request_id : due_ids) {
    Request& request = requests_.at(request_id);
    if (request.phase == Phase::kWriting) {
      // The controllers drop a segment that has expired on its way.
      segments_.IsSending(*request.segment) ? ScheduleRewrite(request) : Rewrite(request);
      continue;
    }
    NEUROCUT_CHECK(request.phase == Phase::kDurable);
    *message.mutable_submissions()->add_submissions() = request.submission;
    ++request.open_submission_count;
    ScheduleSubmission(request, now + environment_.tuning().steps.resubmission_delay);
    if (message.submissions().submissions_size() == kMaxSubmissionsPerMessage) send_submissions();
  }
  if (message.has_submissions()) send_submissions();
}

bool BatchForwarder::HasBacklog() const {
  constexpr Duration kMinBacklogWait = 1200ms;  // A batch usually waits for up to two steps.
  const TimePoint now = environment_.GetTime();
  if (now < limit_end_time_) return true;
  return !requests_.empty() && now >= requests_.begin()->second.deadline -
                                          environment_.tuning().request_timeout + kMinBacklogWait;
}

TimePoint BatchForwarder::Advance() {
  MeasureLargeWrite();
  ExpireRequests();
  SubmitBatches();
  const TimePoint write_time = WriteSegments();
  return std::min({write_time, segments_.Advance(),
                   submit_times_.empty() ? kDistantFuture : submit_times_.begin()->first,
                   requests_.empty() ? kDistantFuture : requests_.begin()->second.deadline});
}

void BatchForwarder::HandleOutcomes(const wire::Outcomes& outcomes) {
  std::optional<Version> last_rollback_version;
  if (outcomes.has_last_rollback_version()) {
    last_rollback_version = Version(outcomes.last_rollback_version());
  }
  for (const wire::Outcome& outcome : outcomes.outcomes()) {
    HandleOutcome(outcome, last_rollback_version);
  }
}

void BatchForwarder::HandleOutcome(const wire::Outcome& outcome,
                                   std::optional<Version> last_rollback_version) {
  outcome_version_ = std::max(outcome_version_, Version(outcome.version()));
  const auto found = requests_.find(outcome.request_id());
  if (found == requests_.end()) return;
  Request& request = found->second;
  request.open_submission_count -= 1 + outcome.repeat_count();
  const bool is_only_submission = request.open_submission_count == 0;
  if (outcome.is_backlog_full()) LimitProducer(request.submission.batch().producer_id());
  switch (outcome.kind()) {
    case wire::Outcome::DUPLICATE:
      // This request's own earlier submission may be what was applied, and its answer lost.
      if (!is_only_submission) return Answer(found, MakeUnknownOutcome("the coordinator changed"));
      [[fallthrough]];
    case wire::Outcome::APPLIED:
      return Answer(
          found, runtime::TrainReply{.version = Version(outcome.version()),
                                     .applied_version = Version(outcome.applied_version()),
                                     .is_duplicate = outcome.kind() == wire::Outcome::DUPLICATE,
                                     .logits = {outcome.logits().begin(), outcome.logits().end()},
                                     .last_rollback_version = last_rollback_version});
    case wire::Outcome::CONTENT_UNKNOWN:
    case wire::Outcome::ROLLED_BACK:
      if (!is_only_submission) return Answer(found, MakeUnknownOutcome("the coordinator changed"));
      [[fallthrough]];
    case wire::Outcome::CONFLICT:
      return Answer(found, MakeConflict(outcome, request.submission.batch()));
    case wire::Outcome::LIMIT_EXCEEDED:
    case wire::Outcome::SEARCH_OUTDATED:
    case wire::Outcome::OVERLOADED:
    case wire::Outcome::FAILED:
    case wire::Outcome::LABEL_RUN_EXCEEDED:
    case wire::Outcome::PAUSED:
      // "Nothing was applied" may be said only if no other submission can still be applied.
      if (!is_only_submission) return Answer(found, MakeUnknownOutcome(outcome.message()));
      return Answer(found, MakeRefusal(outcome));
    case wire::Outcome::SEGMENT_EXPIRED:
      // A segment that was lost needs no longer lifetime, which would delay trimming the log.
      if (GetKnownVersion().value() + environment_.tuning().steps.segment_lifetime_versions / 2 >=
          request.submission.last_version()) {
        request.lifetime_scale = std::min(4 * request.lifetime_scale, kMaxSegmentLifetimeScale);
      }
      if (request.phase == Phase::kDurable) Rewrite(request);
      return;
    default:
      if (request.phase != Phase::kDurable) return;
      return ScheduleSubmission(
          request, std::min(request.submit_time,
                            environment_.GetTime() + environment_.tuning().heartbeat_interval));
  }
}

void BatchForwarder::Answer(RequestMap::iterator request, StatusOr<runtime::TrainReply> reply) {
  auto node = requests_.extract(request);
  Request& entry = node.mapped();
  ScheduleSubmission(entry, kDistantFuture);
  // Any other batch of that segment is then written again.
  if (entry.phase == Phase::kWriting) segments_.CancelWrite(entry.submission.segment());
  SetPhase(entry, Phase::kDurable);
  entry.queue->byte_count -= entry.byte_count;
  const auto usage = usages_.find(entry.submission.batch().producer_id());
  usage->second.byte_counts.at(entry.queue == &large_queue_) -= entry.byte_count;
  if (--usage->second.request_count == 0) usages_.erase(usage);
  entry.on_reply(std::move(reply));
}

}  // namespace neurocut::training
