#include "training/batch_forwarder.h"

#include <algorithm>

#include "base/bytes.h"

namespace neurocut::training {
namespace {

constexpr Duration kRequestTimeout = 10s;
constexpr Duration kResubmitDelay = 3s;
constexpr Duration kRedirectDelay = 25ms;
// Batches that arrive within this time share a message.
constexpr Duration kScanInterval = 2ms;
constexpr uint64_t kMaxBytes = 256 << 20;
constexpr size_t kMaxRequestCount = 50'000;
constexpr uint64_t kMaxMessageBytes = 1 << 20;

Status MakeUnknownOutcome(std::string_view cause) {
  return MakeError(StatusCode::kDeadlineExceeded,
                   "{}; the batch may or may not have been applied, so send it again", cause);
}

StatusCode GetRefusalCode(wire::Outcome::Kind kind) {
  if (kind == wire::Outcome::LIMIT_EXCEEDED) return StatusCode::kOutOfRange;
  return kind == wire::Outcome::OVERLOADED ? StatusCode::kResourceExhausted
                                           : StatusCode::kUnavailable;
}

}  // namespace

void BatchForwarder::Train(runtime::TrainRequest request,
                           runtime::ReplyHandler<runtime::TrainReply> on_reply) {
  if (byte_count_ >= kMaxBytes || requests_.size() >= kMaxRequestCount) {
    return on_reply(absl::ResourceExhaustedError("the gateway has too many batches in flight"));
  }
  const uint64_t request_id = next_request_id_++;
  Request& entry = requests_[request_id];
  entry.on_reply = std::move(on_reply);
  entry.deadline = environment_.GetTime() + kRequestTimeout;
  entry.submission.set_request_id(request_id);
  entry.submission.set_returns_logits(request.return_logits);
  wire::Batch& batch = *entry.submission.mutable_batch();
  byte_count_ += request.rows.size();
  batch.set_content_hash(HashBytes(request.rows, HashBytes(request.labels)));
  batch.set_producer_id(std::move(request.producer_id));
  batch.set_sequence(request.sequence);
  batch.set_only_if_first(request.only_if_first);
  batch.set_producer_metadata(std::move(request.producer_metadata));
  batch.set_rows(std::move(request.rows));
  batch.set_labels(std::move(request.labels));
  ScheduleSubmission(entry, environment_.GetTime());
}

void BatchForwarder::ScheduleSubmission(Request& request, TimePoint time) {
  request.submit_time = time;
  next_scan_time_ = std::min(next_scan_time_, std::max(time, last_scan_time_ + kScanInterval));
}

void BatchForwarder::ResubmitAll() {
  for (auto& [id, request] : requests_) ScheduleSubmission(request, environment_.GetTime());
}

TimePoint BatchForwarder::Advance() {
  const TimePoint now = environment_.GetTime();
  if (now < next_scan_time_) return next_scan_time_;
  last_scan_time_ = now;
  next_scan_time_ = kDistantFuture;
  while (!requests_.empty() && requests_.begin()->second.deadline <= now) {
    Answer(requests_.begin(), MakeUnknownOutcome("no step committed within the timeout"));
  }
  wire::Envelope message;
  uint64_t message_bytes = 0;
  for (auto& [id, request] : requests_) {
    if (request.submit_time <= now) {
      *message.mutable_submissions()->add_submissions() = request.submission;
      message_bytes += request.submission.batch().rows().size();
      ++request.open_submission_count;
      request.submit_time = now + kResubmitDelay;
    }
    if (message_bytes >= kMaxMessageBytes) {
      SendSubmissions(std::exchange(message, {}));
      message_bytes = 0;
    }
    next_scan_time_ = std::min({next_scan_time_, request.submit_time, request.deadline});
  }
  if (message.has_submissions()) SendSubmissions(std::move(message));
  return next_scan_time_;
}

void BatchForwarder::SendSubmissions(wire::Envelope message) {
  *message.mutable_submissions()->mutable_seen_record() = versions_.seen_record_id();
  environment_.Send(locator_.coordinator(), message);
}

void BatchForwarder::HandleOutcomes(const wire::Outcomes& outcomes) {
  for (const wire::Outcome& outcome : outcomes.outcomes()) HandleOutcome(outcome);
}

void BatchForwarder::HandleOutcome(const wire::Outcome& outcome) {
  const auto found = requests_.find(outcome.request_id());
  if (found == requests_.end()) return;
  Request& request = found->second;
  const bool is_only_submission = --request.open_submission_count == 0;
  switch (outcome.kind()) {
    case wire::Outcome::DUPLICATE:
      // This request's own earlier submission may be what was applied, and its answer lost.
      if (!is_only_submission) return Answer(found, MakeUnknownOutcome("the coordinator changed"));
      [[fallthrough]];
    case wire::Outcome::APPLIED: {
      runtime::TrainReply reply{.version = Version(outcome.version()),
                                .is_duplicate = outcome.kind() == wire::Outcome::DUPLICATE,
                                .logits = {outcome.logits().begin(), outcome.logits().end()}};
      if (outcome.has_applied_version()) reply.applied_version = Version(outcome.applied_version());
      return Answer(found, std::move(reply));
    }
    case wire::Outcome::CONFLICT:
      if (!outcome.message().empty()) {
        return Answer(found, absl::AlreadyExistsError(outcome.message()));
      }
      return Answer(found,
                    MakeError(StatusCode::kAlreadyExists,
                              "sequence {} of this producer_id was applied with other "
                              "content, at version {}",
                              request.submission.batch().sequence(), outcome.applied_version()));
    case wire::Outcome::LIMIT_EXCEEDED:
    case wire::Outcome::OVERLOADED:
    case wire::Outcome::FAILED:
      // "Nothing was applied" may be said only if no other submission can still be applied.
      if (!is_only_submission) return Answer(found, MakeUnknownOutcome(outcome.message()));
      return Answer(found, Status(GetRefusalCode(outcome.kind()), outcome.message()));
    default:
      return ScheduleSubmission(
          request, std::min(request.submit_time, environment_.GetTime() + kRedirectDelay));
  }
}

void BatchForwarder::Answer(RequestMap::iterator request, StatusOr<runtime::TrainReply> reply) {
  auto node = requests_.extract(request);
  byte_count_ -= node.mapped().submission.batch().rows().size();
  node.mapped().on_reply(std::move(reply));
}

}  // namespace neurocut::training
