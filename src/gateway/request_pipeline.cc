#include "gateway/request_pipeline.h"

#include <algorithm>

namespace neurocut {
namespace {

// What a request and each of its rows hold besides their encoding.
constexpr size_t kRequestOverheadBytes = 1024;
constexpr size_t kRowOverheadBytes = 8;
// Recording a score's stages takes a lock for each stage, so only one score in this many is timed.
constexpr uint64_t kScoresPerStageSample = 16;

bool IsProbe(Operation operation) {
  return operation == Operation::kReady || operation == Operation::kModelReady;
}

bool IsScore(Operation operation) {
  return operation == Operation::kScore || operation == Operation::kInfer;
}

}  // namespace

Status PendingRequest::GetStatus() const {
  const auto* status = std::get_if<Status>(&reply);
  return status == nullptr ? OkStatus() : *status;
}

RequestPipeline::~RequestPipeline() {
  for (const PendingRequest& request : requests_) thread_.recipients.erase(request.ticket);
  server_.buffered_bytes -= reported_byte_count_;
}

bool RequestPipeline::IsFull() const {
  const HttpLimits& limits = server_.options.limits;
  return is_parsing_ || requests_.size() >= limits.max_pipelined_requests ||
         row_count_ >= limits.max_pipelined_rows;
}

PendingRequest& RequestPipeline::AddRequest(Operation operation) {
  PendingRequest& request = requests_.emplace_back();
  request.operation = operation;
  request.received_at = BootClock::now();
  byte_count_ += kRequestOverheadBytes;
  return request;
}

void RequestPipeline::StartRows(BodyType type, std::string& body, std::string_view header_length) {
  const size_t request_index = requests_.size() - 1;
  if (body.size() <= server_.options.limits.max_inline_body_bytes) {
    return SubmitBody(request_index, thread_.parser.Parse(type, body, header_length),
                      requests_.back().received_at);
  }
  is_parsing_ = true;
  // The job charges the body itself, because it may outlive the pipeline.
  const size_t body_size = body.size();
  server_.buffered_bytes += body_size;
  thread_.run_in_background(
      [&server = server_, type, body = std::exchange(body, {}), body_size,
       header_length = std::string(header_length),
       on_parsed = MakeHandler<ParsedBody>(request_index)](BodyParser& parser) mutable {
        ParsedBody parsed = parser.Parse(type, body, header_length);
        server.buffered_bytes -= body_size;
        on_parsed(std::move(parsed));
      });
}

void RequestPipeline::StartReadinessProbe() {
  if (Status status = server_.CheckNotDraining(); !status.ok()) {
    requests_.back().reply = std::move(status);
    return;
  }
  server_.service.Score(MakeReadinessProbe(), MakeHandler<ScoreReply>(requests_.size() - 1));
}

void RequestPipeline::StartStatusQuery() {
  // A status reply grows with the cluster, so each node counts as a row.
  const size_t node_count = server_.options.topology.node_count();
  SetSize(requests_.back(), node_count, sizeof(wire::NodeReport) * node_count);
  server_.service.GetStatus(MakeHandler<StatusReply>(requests_.size() - 1));
}

void RequestPipeline::StartProducerQuery(std::string producer_id) {
  server_.service.GetProducer(std::move(producer_id),
                              MakeHandler<ProducerReply>(requests_.size() - 1));
}

void RequestPipeline::StartExport(wire::ExportRequest request) {
  // Charged for its reply, so that one connection has at most 16 chunks in memory.
  SetSize(requests_.back(), server_.options.limits.max_pipelined_rows / 16, size_t{256} << 10);
  server_.service.Export(std::move(request), MakeHandler<wire::ExportReply>(requests_.size() - 1));
}

void RequestPipeline::KeepBody(std::string body) {
  SetSize(requests_.back(), 0, body.size());
  requests_.back().body = std::move(body);
}

void RequestPipeline::SetSize(PendingRequest& request, size_t row_count, size_t byte_count) {
  row_count_ += row_count - std::exchange(request.row_count, row_count);
  byte_count_ += byte_count - std::exchange(request.byte_count, byte_count);
}

// Supersedes the request's outstanding call, if any.
template <typename Reply>
ReplyHandler<Reply> RequestPipeline::MakeHandler(size_t request_index) {
  uint64_t& ticket = requests_[request_index].ticket;
  if (ticket != 0) thread_.recipients.erase(ticket);
  ticket = ++thread_.last_ticket;
  thread_.recipients[ticket] = {this, first_request_number_ + request_index};
  return thread_.inbox->MakeHandler<Reply>(ticket);
}

void RequestPipeline::SubmitBody(size_t request_index, ParsedBody body, TimePoint now) {
  PendingRequest& request = requests_[request_index];
  request.format = std::move(body.format);
  if (auto* score = std::get_if<ScoreRequest>(&body.content)) {
    SetSize(request, score->row_count,
            2 * score->rows.size() + kRowOverheadBytes * score->row_count);
    request.score = std::move(*score);
    if (thread_.score_count++ % kScoresPerStageSample == 0) {
      request.parse_end_time = BootClock::now();
    }
    SubmitScore(request_index, Version(), now);
  } else if (auto* train = std::get_if<TrainRequest>(&body.content)) {
    const size_t row_count = train->labels.size();
    SetSize(request, row_count, train->rows.size() + kRowOverheadBytes * row_count);
    server_.service.Train(std::move(*train), MakeHandler<TrainReply>(request_index));
  } else {
    request.reply = std::get<Status>(std::move(body.content));
  }
}

void RequestPipeline::SubmitScore(size_t request_index, Version min_version, TimePoint now) {
  const PendingRequest& request = requests_[request_index];
  ScoreRequest score = request.score;
  score.min_version = std::max(score.min_version, min_version);
  score.timeout -= now - request.received_at;
  thread_.submit_score(std::move(score), MakeHandler<ScoreReply>(request_index));
}

bool RequestPipeline::AcceptReply(uint64_t request_number, ServiceReply reply) {
  const size_t request_index = request_number - first_request_number_;
  PendingRequest& request = requests_[request_index];
  request.ticket = 0;
  if (auto* body = std::get_if<ParsedBody>(&reply)) {
    is_parsing_ = false;
    SubmitBody(request_index, std::move(*body), BootClock::now());
    return true;
  }
  request.reply = std::move(reply);
  if (IsProbe(request.operation) && IsReady(request.GetStatus())) request.reply = OkStatus();
  return request_index == 0;
}

PendingRequest* RequestPipeline::GetWritableRequest(TimePoint now) {
  if (requests_.empty() || requests_.front().ticket != 0 || !CheckFirstScore(now)) return nullptr;
  PendingRequest& request = requests_.front();
  if (const auto* score = std::get_if<ScoreReply>(&request.reply)) {
    version_floor_.RecordVersion(score->current.version);
  } else if (auto* train = std::get_if<TrainReply>(&request.reply)) {
    train->version = version_floor_.RecordVersion(train->version);
  }
  return &request;
}

bool RequestPipeline::CheckFirstScore(TimePoint now) {
  PendingRequest& first = requests_.front();
  const auto* reply = std::get_if<ScoreReply>(&first.reply);
  if (reply == nullptr) return true;
  const std::optional<Version> min_version = version_floor_.GetRescoreVersion(reply->current, now);
  if (!min_version) return true;
  const auto has_time = [now](const PendingRequest& request) {
    return now < request.received_at + request.score.timeout;
  };
  if (!has_time(first)) {
    first.reply = MakeError(StatusCode::kFailedPrecondition,
                            "the score at version {} became stale before it could be sent, and "
                            "the request's timeout has passed",
                            reply->current.version.value());
    return true;
  }
  // The new score will overtake the later requests' versions, so they are all submitted again,
  // in order. One at a time, each would overtake its successors in turn, without end.
  for (size_t index = 0; index < requests_.size(); ++index) {
    const PendingRequest& request = requests_[index];
    const bool has_failed = request.ticket == 0 && std::holds_alternative<Status>(request.reply);
    if (request.score.row_count > 0 && !has_failed && has_time(request)) {
      SubmitScore(index, *min_version, now);
      server_.metrics.RecordRescore();
    }
  }
  return false;
}

void RequestPipeline::RemoveWrittenRequest(TimePoint now) {
  const PendingRequest& request = requests_.front();
  if (!request.is_interim) {
    const bool has_rows = IsScore(request.operation) || request.operation == Operation::kTrain;
    server_.metrics.RecordResponse(request.operation, request.GetStatus().code(),
                                   has_rows ? request.row_count : 0, now - request.received_at);
  }
  if (const auto* score = std::get_if<ScoreReply>(&request.reply);
      score != nullptr && request.parse_end_time) {
    server_.metrics.RecordScoreStages(request.received_at, *request.parse_end_time,
                                      score->stage_times, now);
  }
  row_count_ -= request.row_count;
  byte_count_ -= request.byte_count + kRequestOverheadBytes;
  requests_.pop_front();
  ++first_request_number_;
}

void RequestPipeline::UpdateBufferedBytes(size_t buffer_bytes) {
  const size_t byte_count = byte_count_ + buffer_bytes;
  if (byte_count != reported_byte_count_) {
    server_.buffered_bytes += byte_count - std::exchange(reported_byte_count_, byte_count);
  }
}

void DeliverReplies(ThreadContext& thread) {
  thread.inbox->TakeDeliveries(thread.deliveries);
  std::vector<Session*>& sessions = thread.writable_sessions;
  sessions.clear();
  for (auto& [ticket, reply] : thread.deliveries) {
    const auto found = thread.recipients.find(ticket);
    if (found == thread.recipients.end()) continue;
    const auto [pipeline, request_number] = found->second;
    thread.recipients.erase(found);
    if (pipeline->AcceptReply(request_number, std::move(reply))) {
      sessions.push_back(&pipeline->session());
    }
  }
  std::ranges::sort(sessions);
  sessions.erase(std::ranges::unique(sessions).begin(), sessions.end());
  for (Session* session : sessions) session->WriteResponses();
}

}  // namespace neurocut
