#include "training/batch_forwarder.h"
#include "base/drain_trace.h"

#include <algorithm>
#include <array>
#include <utility>

#include "base/bytes.h"
#include "base/error_name.h"
#include "storage/log_files.h"
#include "training/label_runs.h"

namespace neurocut::training {
namespace {

// Batches that arrive within an interval share a segment. It grows with the gateways, which keeps
// each controller's log at 500 segments a second.
constexpr Duration kWriteIntervalPerGateway = 2ms;
constexpr uint64_t kMaxBytes = 256 << 20;
constexpr size_t kMaxRequestCount = 50'000;
// A router's read of a few batches makes a controller read their whole segments.
constexpr uint64_t kTargetSegmentBytes = 64 << 10;

Status MakeUnknownOutcome(std::string_view cause) {
  return MakeError(StatusCode::kDeadlineExceeded,
                   "{}; the batch may or may not have been applied, so send it again", cause);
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

Status BatchForwarder::CheckCapacity(const std::string& producer_id) const {
  if (const auto& record = versions_.snapshot().record; record && record->is_log_full()) {
    return absl::ResourceExhaustedError(
        "the training log has nearly filled the controllers' disks or memory; it is trimmed once "
        "checkpoints complete, which needs running servers in two failure domains, and an "
        "archive's --retain-mb must fit those disks");
  }
  const auto found = usages_.find(producer_id);
  const Usage usage = found == usages_.end() ? Usage() : found->second;
  // A producer may hold only as much as it leaves for the others.
  if (byte_count_ + usage.byte_count >= kMaxBytes ||
      requests_.size() + usage.request_count >= kMaxRequestCount) {
    return absl::ResourceExhaustedError("the gateway has too many batches in flight");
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
  Trace("B.in");
  if (Status status = CheckCapacity(request.producer_id); !status.ok()) {
    Trace("B.full");
    return on_reply(std::move(status));
  }
  const size_t byte_count = request.CountBytes();
  Usage& usage = usages_[request.producer_id];
  usage = {usage.request_count + 1, usage.byte_count + byte_count};
  const uint64_t request_id = next_request_id_++;
  Request& entry = requests_[request_id];
  entry.on_reply = std::move(on_reply);
  entry.deadline = environment_.GetTime() + environment_.tuning().request_timeout;
  entry.submission.set_request_id(request_id);
  entry.submission.set_returns_logits(request.return_logits);
  entry.submission.set_max_step_rows(request.max_step_rows);
  *entry.submission.mutable_label_runs() = SummarizeLabels(request.labels, request.weights);
  entry.submission.mutable_label_runs()->set_is_complete(request.is_complete);
  entry.submission.mutable_label_runs()->set_diverse_field_mask(request.diverse_field_mask);
  entry.submission.mutable_label_runs()->set_shared_field_mask(request.shared_field_mask);
  wire::Batch& batch = entry.batch;
  entry.byte_count = byte_count;
  byte_count_ += byte_count;
  uint64_t encoded_hash = HashBytes(request.rows, HashBytes(request.labels));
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
  batch.set_only_if_first(request.only_if_first);
  batch.set_producer_metadata(std::move(request.producer_metadata));
  if (request.file_rows) *batch.mutable_file_rows() = *std::move(request.file_rows);
  batch.set_rows(std::move(request.rows));
  batch.set_labels(std::move(request.labels));
  batch.mutable_weights()->Assign(request.weights.begin(), request.weights.end());
  *entry.submission.mutable_batch() = storage::CopyWithoutRows(batch);
  unwritten_request_ids_.push_back(request_id);
}

Version BatchForwarder::GetKnownVersion() const {
  return std::max(versions_.GetPassVersion().current.version, outcome_version_);
}

// Only commits let the controllers trim their logs. Without them, batches wait here, so an outage
// of any length adds only the segments of its first seconds.
bool BatchForwarder::AreCommitsStalled() {
  if (!versions_.snapshot().record) return true;
  const TimePoint now = environment_.GetTime();
  if (const Version version = GetKnownVersion(); version != last_known_version_) {
    version_change_time_ = last_known_version_ ? now : versions_.snapshot().current.committed_after;
    last_known_version_ = version;
  }
  return now > version_change_time_ + environment_.tuning().GetPropagationTimeout();
}

TimePoint BatchForwarder::WriteSegments() {
  if (AreCommitsStalled() || unwritten_request_ids_.empty()) return kDistantFuture;
  const TimePoint due_time =
      write_time_ + environment_.topology().gateway_count * kWriteIntervalPerGateway;
  if (environment_.GetTime() < due_time) return due_time;
  write_time_ = environment_.GetTime();
  std::vector<Request*> requests;
  for (const uint64_t request_id : std::exchange(unwritten_request_ids_, {})) {
    const auto found = requests_.find(request_id);
    if (found != requests_.end()) requests.push_back(&found->second);
  }
  uint32_t lifetime_scale = 1;
  for (const Request* request : requests)
    lifetime_scale = std::max(lifetime_scale, request->lifetime_scale);
  const uint64_t last_version =
      GetKnownVersion().value() +
      lifetime_scale * environment_.tuning().steps.segment_lifetime_versions;
  for (size_t begin = 0, end = 0; begin < requests.size(); begin = end) {
    wire::Segment segment;
    segment.set_last_version(last_version);
    for (size_t byte_count = 0; end < requests.size() && byte_count < kTargetSegmentBytes; ++end) {
      *segment.add_batches() = requests[end]->batch;
      byte_count += requests[end]->byte_count;
    }
    const wire::SegmentId id = segments_.WriteSegment(std::move(segment));
    for (size_t index = begin; index < end; ++index) {
      Request& request = *requests[index];
      NEUROCUT_CHECK(request.phase == Phase::kUnwritten);
      request.phase = Phase::kWriting;
      writing_request_ids_.insert(request.submission.request_id());
      *request.submission.mutable_segment() = id;
      request.submission.set_position(index - begin);
      request.submission.set_last_version(last_version);
      ScheduleSubmission(request, write_time_ + environment_.tuning().steps.resubmission_delay);
    }
  }
  return kDistantFuture;
}

void BatchForwarder::HandleSegmentStored(NodeId controller, const wire::SegmentId& id) {
  if (!segments_.HandleStored(controller, id)) return;
  std::erase_if(writing_request_ids_, [&](uint64_t request_id) {
    Request& request = requests_.at(request_id);
    if (request.submission.segment().number() != id.number()) return false;
    request.phase = Phase::kDurable;
    ScheduleSubmission(request, environment_.GetTime());
    return true;
  });
}

void BatchForwarder::Rewrite(Request& request) {
  if (request.phase == Phase::kWriting) segments_.CancelWrite(request.submission.segment());
  request.phase = Phase::kUnwritten;
  writing_request_ids_.erase(request.submission.request_id());
  ScheduleSubmission(request, kDistantFuture);
  unwritten_request_ids_.push_back(request.submission.request_id());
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
  const TimePoint now = environment_.GetTime();
  const size_t request_count = requests_.size();
  while (!requests_.empty() && requests_.begin()->second.deadline <= now) {
    Answer(requests_.begin(), MakeUnknownOutcome("no step committed within the timeout"));
  }
  if (requests_.size() == request_count) return;
  std::erase_if(unwritten_request_ids_, [this](uint64_t id) { return !requests_.contains(id); });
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
  for (const uint64_t request_id : due_ids) {
    Request& request = requests_.at(request_id);
    if (request.phase == Phase::kWriting) {
      Rewrite(request);  // The controllers drop a segment that has expired on its way.
      continue;
    }
    NEUROCUT_CHECK(request.phase == Phase::kDurable);
    *message.mutable_submissions()->add_submissions() = request.submission;
    ++request.open_submission_count;
    ScheduleSubmission(request, now + environment_.tuning().steps.resubmission_delay);
  }
  if (!message.has_submissions()) return;
  *message.mutable_submissions()->mutable_seen_record() = versions_.seen_record_id();
  environment_.Send(relay_.value_or(locator_.coordinator()), message);
}

bool BatchForwarder::HasBacklog() const {
  constexpr Duration kMinBacklogWait = 1200ms;  // A batch usually waits for up to two steps.
  const TimePoint now = environment_.GetTime();
  if (now < limit_end_time_) return true;
  return !requests_.empty() && now >= requests_.begin()->second.deadline -
                                          environment_.tuning().request_timeout + kMinBacklogWait;
}

TimePoint BatchForwarder::Advance() {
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
  if (outcome.is_backlog_full()) LimitProducer(request.batch.producer_id());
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
      return Answer(found, MakeConflict(outcome, request.batch));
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
  ScheduleSubmission(request->second, kDistantFuture);
  writing_request_ids_.erase(request->first);
  Trace(reply.ok() ? "B.ok" : "B.err");
  auto node = requests_.extract(request);
  // Any other batch of that segment is then written again.
  if (node.mapped().phase == Phase::kWriting) {
    segments_.CancelWrite(node.mapped().submission.segment());
  }
  const wire::Batch& batch = node.mapped().batch;
  byte_count_ -= node.mapped().byte_count;
  const auto usage = usages_.find(batch.producer_id());
  usage->second.byte_count -= node.mapped().byte_count;
  if (--usage->second.request_count == 0) usages_.erase(usage);
  node.mapped().on_reply(std::move(reply));
}

}  // namespace neurocut::training
