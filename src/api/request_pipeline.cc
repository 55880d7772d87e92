#include "api/request_pipeline.h"

#include <algorithm>

namespace neurocut::api {
namespace {

// What a request and each of its rows hold besides their encoding.
constexpr size_t kRequestOverheadBytes = 1024;
constexpr size_t kRowOverheadBytes = 8;
// Recording a score's stages takes a lock for each stage, so only one score in this many is timed.
constexpr uint64_t kScoresPerStageSample = 16;
// Bounds how long the ResendLimiter slows a connection after its batches are accepted again.
constexpr size_t kMaxRefusedBatchCount = 16;

bool IsProbe(Operation operation) {
  return operation == Operation::kReady || operation == Operation::kModelReady;
}

bool IsScore(Operation operation) {
  return operation == Operation::kScore || operation == Operation::kInfer;
}

bool HasRows(Operation operation) { return IsScore(operation) || operation == Operation::kTrain; }

Status MakeUnconfirmedBatchError(std::string_view cause) {
  return MakeError(StatusCode::kDeadlineExceeded,
                   "an earlier response on this connection has a later version, and {}; send the "
                   "batch again",
                   cause);
}

// Moves from `reply` and returns true if a request awaits `ticket`.
bool DeliverReply(ThreadContext& thread, uint64_t ticket, ServiceReply& reply) {
  const auto found = thread.recipients.find(ticket);
  if (found == thread.recipients.end()) return false;
  const auto [pipeline, request_number] = found->second;
  thread.recipients.erase(found);
  if (pipeline->AcceptReply(request_number, std::move(reply))) {
    thread.writable_sessions.push_back(&pipeline->session());
  }
  return true;
}

// The version that the response to a query or an admin action states.
std::optional<Version> FindQueryVersion(const PendingRequest& request) {
  if (const auto* producer = std::get_if<runtime::ProducerReply>(&request.reply)) {
    return producer->version;
  }
  if (const auto* admin = std::get_if<wire::AdminReply>(&request.reply)) {
    return Version(admin->version());
  }
  const auto* status = std::get_if<std::shared_ptr<SharedStatus>>(&request.reply);
  if (status == nullptr || !(*status)->reply.current) return std::nullopt;
  return (*status)->reply.current->version;
}

}  // namespace

Status PendingRequest::GetStatus() const {
  const auto* status = std::get_if<Status>(&reply);
  return status == nullptr ? OkStatus() : *status;
}

RequestPipeline::~RequestPipeline() {
  for (const PendingRequest& request : requests_) {
    thread_.recipients.erase(request.ticket);
    if (request.is_interim) continue;
    // A refused request keeps its code, so that a client without a token cannot raise an alert.
    const Status status = request.GetStatus();
    server_.metrics.RecordResponse(request.operation,
                                   status.ok() ? StatusCode::kCancelled : status.code(), 0, {});
  }
  server_.buffered_bytes -= reported_byte_count_;
  session_.usage().buffered_bytes -= reported_byte_count_;
  cancellation_.request_stop();
  score_cancellation_.request_stop();
}

bool RequestPipeline::IsFull() const {
  const HttpLimits& limits = server_.options.limits;
  return is_parsing_ || deferred_start_ || requests_.size() >= limits.max_pipelined_requests ||
         row_count_ >= limits.max_pipelined_rows || query_count_ >= limits.max_pipelined_queries ||
         byte_count_ >= limits.max_connection_bytes / 2;
}

Status RequestPipeline::CheckBufferLimit() const {
  const HttpLimits& limits = server_.options.limits;
  const ConnectionUsage& usage = session_.usage();
  const auto make_error = [](std::string_view owner, size_t limit) {
    return MakeError(StatusCode::kResourceExhausted,
                     "the {}'s request buffers are at their limit of {} bytes", owner, limit);
  };
  // byte_count_ includes the requests since the last UpdateBufferedBytes.
  const size_t byte_count = std::max(usage.buffered_bytes, byte_count_);
  if (byte_count > limits.max_connection_bytes) {
    return make_error("connection", limits.max_connection_bytes);
  }
  if (usage.is_authenticated && !server_.IsOverBufferLimit()) return OkStatus();
  if (byte_count <= limits.GetReservedBytes()) return OkStatus();
  return usage.is_authenticated
             ? make_error("gateway", limits.max_buffered_bytes)
             : make_error("unauthenticated connection", limits.GetReservedBytes());
}

StatusOr<Rights> RequestPipeline::Authenticate(std::string_view authorization) {
  StatusOr<Rights> rights = server_.access.Authenticate(authorization);
  ConnectionUsage& usage = session_.usage();
  if (rights.ok() && !std::exchange(usage.is_authenticated, true) && usage.on_authenticated) {
    usage.on_authenticated();
  }
  return rights;
}

PendingRequest& RequestPipeline::AddRequest(Operation operation) {
  PendingRequest& request = requests_.emplace_back();
  request.operation = operation;
  request.received_at = BootClock::now();
  request.is_query = !HasRows(operation) || !session_.usage().is_authenticated;
  query_count_ += request.is_query ? 1 : 0;
  byte_count_ += kRequestOverheadBytes;
  return request;
}

void RequestPipeline::StartRows(BodyType type, std::string& body, std::string_view header_length) {
  if (PendingRequest& request = requests_.back();
      IsScore(request.operation) &&
      !thread_.parse_limiter.AdmitScore(request.received_at, reinterpret_cast<uintptr_t>(&session_),
                                        body.size())) {
    request.reply = absl::ResourceExhaustedError("the gateway cannot parse all scores in time");
    return;
  }
  if (type != BodyType::kTrainJson) {
    thread_.resend_limiter.ObserveScore(requests_.back().received_at);
  } else if (refused_batch_count_ != 0) {
    return ParseResentBatch(body);
  }
  ParseRows(type, body, header_length);
}

void RequestPipeline::ParseResentBatch(std::string& body) {
  --refused_batch_count_;
  const TimePoint now = BootClock::now();
  const TimePoint time = thread_.resend_limiter.ScheduleBody(now, body.size());
  if (time == now) return ParseRows(BodyType::kTrainJson, body, {});
  SetSize(requests_.back(), 0, body.size());
  deferred_start_ = [this, body = std::exchange(body, {})]() mutable {
    SetSize(requests_.back(), 0, 0);
    ParseRows(BodyType::kTrainJson, body, {});
    return OkStatus();
  };
  thread_.run_at(
      time, std::bind_front(thread_.inbox->MakeStatusHandler(IssueTicket(requests_.size() - 1)),
                            OkStatus()));
}

void RequestPipeline::ParseRows(BodyType type, std::string& body, std::string_view header_length) {
  const size_t request_index = requests_.size() - 1;
  thread_.parser.UpdateFields(*server_.fields);
  if (type != BodyType::kTrainJson || thread_.parse_limiter.AdmitInlineTraining(body.size())) {
    if (std::optional<ParsedBody> parsed = thread_.parser.ParseWithinBudget(
            type, body, header_length, {server_.options.limits.max_inline_body_bytes})) {
      const PendingRequest& request = requests_.back();
      return SubmitBody(request_index, *std::move(parsed),
                        request.has_read_fields ? BootClock::now() : request.received_at);
    }
  }
  is_parsing_ = true;
  // The job charges the body itself, because it may outlive the pipeline.
  const size_t body_size = body.size();
  server_.buffered_bytes += body_size;
  thread_.run_in_background([&server = server_, type, body = std::exchange(body, {}), body_size,
                             header_length = std::string(header_length),
                             cancellation = cancellation_.get_token(),
                             on_parsed = MakeHandler<ParsedBody>(request_index)](
                                BodyParser& parser, size_t max_work) mutable {
    parser.UpdateFields(*server.fields);
    std::optional<ParsedBody> parsed =
        parser.ParseWithinBudget(type, body, header_length, {max_work, cancellation});
    if (!parsed) return false;
    server.buffered_bytes -= body_size;
    on_parsed(*std::move(parsed));
    return true;
  });
}

void RequestPipeline::ParseAgainAfterFieldRead(std::shared_ptr<RetainedBody> body, Status error) {
  requests_.back().has_read_fields = true;
  SetSize(requests_.back(), 0, body->bytes.size());
  deferred_start_ = [this, body = std::move(body), error = std::move(error)] {
    SetSize(requests_.back(), 0, 0);
    if (server_.fields->added_count() == body->added_field_count) return error;
    ParseRows(body->type, body->bytes, body->header_length);
    return OkStatus();
  };
  StartFieldRead();
}

void RequestPipeline::StartFieldRead() {
  server_.service.ReadAddedFields(
      [fields = server_.fields,
       on_done = thread_.inbox->MakeStatusHandler(IssueTicket(requests_.size() - 1))](
          const StatusOr<wire::AddedFields>& added) mutable {
        if (added.ok()) fields->AddFields(*added);
        on_done(added.status());
      });
}

void RequestPipeline::StartReadinessProbe() {
  if (Status status = server_.CheckNotDraining(); !status.ok()) {
    requests_.back().reply = std::move(status);
    return;
  }
  thread_.readiness_query.AddRequest(IssueTicket(requests_.size() - 1));
}

void RequestPipeline::StartQuery(std::move_only_function<void(size_t request_index)> start) {
  start(requests_.size() - 1);
  requests_.back().start_query = std::move(start);
}

void RequestPipeline::StartStatusQuery() {
  SetSize(requests_.back(), 0, sizeof(wire::NodeReport) * server_.options.topology.node_count());
  StartQuery([this](size_t index) { thread_.status_query.AddRequest(IssueTicket(index)); });
}

void RequestPipeline::StartProducerQuery(std::string producer_id) {
  StartQuery([this, producer_id = std::move(producer_id)](size_t index) {
    server_.service.GetProducer(producer_id, MakeHandler<runtime::ProducerReply>(index));
  });
}

void RequestPipeline::StartLearnedRowsQuery(wire::LearnedRowsQuery query) {
  SetSize(requests_.back(), 0, 3 * query.ByteSizeLong());
  StartQuery([this, query = std::move(query)](size_t index) {
    server_.service.QueryLearnedRows(query, MakeHandler<runtime::ProducerReply>(index));
  });
}

void RequestPipeline::StartExport(wire::ExportRequest request) {
  SetSize(requests_.back(), 0, size_t{256} << 10);  // The size of the reply.
  server_.service.Export(std::move(request), MakeHandler<wire::ExportReply>(requests_.size() - 1));
}

void RequestPipeline::StartAdminRequest(runtime::AdminCall call) {
  call.cancellation = cancellation_.get_token();
  // A repeated action gets its original outcome, with the present version and state.
  StartQuery([this, call = std::move(call)](size_t index) {
    server_.service.Administer(call, MakeHandler<wire::AdminReply>(index));
  });
}

Status RequestPipeline::StartAfterTokenCheck(std::string token,
                                             std::move_only_function<Status()> start) {
  runtime::CommitTokens* tokens = server_.options.commit_tokens;
  if (tokens == nullptr) return start();
  if (const std::optional<Status> status = tokens->CheckToken(token)) {
    return status->ok() ? start() : *status;
  }
  deferred_start_ = std::move(start);
  tokens->AwaitCheck(std::move(token),
                     thread_.inbox->MakeStatusHandler(IssueTicket(requests_.size() - 1)));
  return OkStatus();
}

bool RequestPipeline::ExpireTokenCheck(TimePoint now) {
  if (!deferred_start_) return false;
  PendingRequest& request = requests_.back();
  // A field read has a timeout of its own, and precedes the parsing of timeout_ms.
  if (request.score.row_count == 0 || now < request.received_at + request.score.timeout)
    return false;
  deferred_start_ = nullptr;
  thread_.recipients.erase(std::exchange(request.ticket, 0));
  request.reply = absl::FailedPreconditionError(
      "timeout_ms passed before this gateway read a version as new as the commit token");
  return true;
}

void RequestPipeline::KeepBody(std::string body) {
  SetSize(requests_.back(), 0, body.size());
  requests_.back().body = std::move(body);
}

void RequestPipeline::SetSize(PendingRequest& request, size_t row_count, size_t byte_count) {
  row_count_ += row_count - std::exchange(request.row_count, row_count);
  byte_count_ += byte_count - std::exchange(request.byte_count, byte_count);
}

uint64_t RequestPipeline::IssueTicket(size_t request_index) {
  uint64_t& ticket = requests_[request_index].ticket;
  if (ticket != 0) thread_.recipients.erase(ticket);
  ticket = ++thread_.last_ticket;
  thread_.recipients[ticket] = {this, first_request_number_ + request_index};
  return ticket;
}

template <typename Reply>
runtime::ReplyHandler<Reply> RequestPipeline::MakeHandler(size_t request_index) {
  return thread_.inbox->MakeHandler<Reply>(IssueTicket(request_index));
}

void RequestPipeline::SubmitBody(size_t request_index, ParsedBody body, TimePoint now) {
  PendingRequest& request = requests_[request_index];
  request.format = std::move(body.format);
  if (auto* score = std::get_if<runtime::ScoreRequest>(&body.content)) {
    score->timeout = std::min(score->timeout, request.deadline - request.received_at);
    if (now >= request.received_at + score->timeout) {
      request.reply = absl::UnavailableError("the timeout passed before the body was parsed");
      return;
    }
    SetSize(request, score->row_count,
            2 * score->rows.size() + kRowOverheadBytes * score->row_count);
    request.score = std::move(*score);
    if (thread_.score_count++ % kScoresPerStageSample == 0) {
      request.parse_end_time = BootClock::now();
    }
    if (request.commit_token.empty()) return SubmitScore(request_index, Version(), now);
    request.reply = StartAfterTokenCheck(std::move(request.commit_token), [this] {
      SubmitScore(requests_.size() - 1, Version(), BootClock::now());
      return OkStatus();
    });
  } else if (auto* train = std::get_if<runtime::TrainRequest>(&body.content)) {
    const size_t row_count = train->labels.size();
    SetSize(request, row_count, train->CountBytes() + kRowOverheadBytes * row_count);
    train->connection_id = reinterpret_cast<uintptr_t>(&session_);
    server_.service.Train(std::move(*train), MakeHandler<runtime::TrainReply>(request_index));
  } else if (body.retained && !request.has_read_fields) {
    NEUROCUT_CHECK(&request == &requests_.back());  // IsFull holds until a body is parsed.
    ParseAgainAfterFieldRead(std::move(body.retained), std::get<Status>(std::move(body.content)));
  } else {
    request.reply = std::get<Status>(std::move(body.content));
  }
}

void RequestPipeline::SubmitScore(size_t request_index, Version min_version, TimePoint now) {
  const PendingRequest& request = requests_[request_index];
  runtime::ScoreRequest score = request.score;
  score.min_version = std::max(score.min_version, min_version);
  score.timeout -= now - request.received_at;
  score.cancellation = score_cancellation_.get_token();
  score.connection_id = reinterpret_cast<uintptr_t>(&session_);
  thread_.submit_score(std::move(score), MakeHandler<runtime::ScoreReply>(request_index));
}

bool RequestPipeline::AcceptReply(uint64_t request_number, ServiceReply reply) {
  const size_t request_index = request_number - first_request_number_;
  PendingRequest& request = requests_[request_index];
  request.ticket = 0;
  if (deferred_start_ && &request == &requests_.back()) {
    auto start = std::exchange(deferred_start_, nullptr);
    Status status = std::get<Status>(std::move(reply));
    if (status.ok()) status = start();
    if (!status.ok()) request.reply = std::move(status);
    return true;
  }
  if (auto* body = std::get_if<ParsedBody>(&reply)) {
    is_parsing_ = false;
    SubmitBody(request_index, std::move(*body), BootClock::now());
    return true;
  }
  if (request.held_acknowledgement) {
    ReleaseAcknowledgement(request, reply);
    return true;
  }
  request.reply = std::move(reply);
  if (request.operation == Operation::kTrain && absl::IsResourceExhausted(request.GetStatus())) {
    refused_batch_count_ = std::min(refused_batch_count_ + 1, kMaxRefusedBatchCount);
  }
  if (auto* score = std::get_if<runtime::ScoreReply>(&request.reply);
      score != nullptr && request.score.explanation) {
    score->reasons = request.score.explanation->SelectReasons(score->logits);
    score->logits.resize(request.score.CountOwnRows());
  }
  if (const auto* status = std::get_if<std::shared_ptr<SharedStatus>>(&request.reply);
      status != nullptr && request.operation == Operation::kGuards && !(*status)->reply.guards) {
    request.reply = absl::UnavailableError("no majority of controllers answered in time");
  }
  // Clients and proxies also use this path to check a connection, so it needs no majority.
  if (request.operation == Operation::kModel) {
    request.has_read_fields = std::get<Status>(std::exchange(request.reply, OkStatus())).ok();
  }
  if (IsProbe(request.operation) && IsReady(request.GetStatus())) request.reply = OkStatus();
  return request_index == 0;
}

PendingRequest* RequestPipeline::GetWritableRequest(TimePoint now) {
  if (requests_.empty() || requests_.front().ticket != 0 || !CheckFirstScore(now) ||
      !CheckFirstQuery() || !CheckFirstAcknowledgement()) {
    return nullptr;
  }
  PendingRequest& request = requests_.front();
  if (const auto* score = std::get_if<runtime::ScoreReply>(&request.reply)) {
    version_floor_.RecordScore(*score);
  } else if (auto* train = std::get_if<runtime::TrainReply>(&request.reply)) {
    if (train->last_rollback_version && train->version > rollback_free_range_.last) {
      rollback_free_range_ = {*train->last_rollback_version, train->version};
    }
    train->version = version_floor_.RecordVersion(train->version);
  } else if (const std::optional<Version> version = FindQueryVersion(request)) {
    version_floor_.RecordVersion(*version);
  }
  return &request;
}

// The second read starts after the connection's version was written, so it finds at least that.
bool RequestPipeline::CheckFirstQuery() {
  PendingRequest& first = requests_.front();
  const std::optional<Version> version = FindQueryVersion(first);
  if (!first.start_query || !version || *version >= version_floor_.floor()) return true;
  std::exchange(first.start_query, nullptr)(0);
  return false;
}

bool RequestPipeline::CheckFirstAcknowledgement() {
  PendingRequest& first = requests_.front();
  auto* reply = std::get_if<runtime::TrainReply>(&first.reply);
  if (reply == nullptr || reply->version >= version_floor_.floor()) return true;
  if (reply->version < rollback_free_range_.first) {
    first.reply = MakeUnconfirmedBatchError("a rollback has followed the batch");
    return true;
  }
  if (version_floor_.floor() <= rollback_free_range_.last) return true;
  // A score or a query has set the floor, so the gateway has seen a record at least as new.
  if (const runtime::CommitTokens* tokens = server_.options.commit_tokens) {
    const runtime::RollbackFreeRange range = tokens->GetRollbackFreeRange();
    if (range.first <= reply->version && version_floor_.floor() <= range.last) return true;
  }
  first.held_acknowledgement = std::move(*reply);
  server_.service.Administer({.cancellation = cancellation_.get_token()},
                             MakeHandler<wire::AdminReply>(0));
  return false;
}

void RequestPipeline::ReleaseAcknowledgement(PendingRequest& request,
                                             const ServiceReply& state_reply) {
  request.reply = *std::exchange(request.held_acknowledgement, std::nullopt);
  const auto* admin = std::get_if<wire::AdminReply>(&state_reply);
  if (admin == nullptr || Version(admin->version()) < version_floor_.floor()) {
    request.reply = MakeUnconfirmedBatchError("the gateway could not check for a later rollback");
    return;
  }
  rollback_free_range_ = {Version(admin->state().last_rollback_version()),
                          Version(admin->version())};
}

bool RequestPipeline::CheckFirstScore(TimePoint now) {
  PendingRequest& first = requests_.front();
  auto* reply = std::get_if<runtime::ScoreReply>(&first.reply);
  if (reply == nullptr) return true;
  version_floor_.AdoptLastVersion(*reply);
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
  std::exchange(score_cancellation_, std::stop_source()).request_stop();
  // The newest request has not been submitted while it awaits its token check.
  const size_t started_count = requests_.size() - (deferred_start_ ? 1 : 0);
  for (size_t index = 0; index < started_count; ++index) {
    const PendingRequest& request = requests_[index];
    const bool is_cancelled = request.ticket != 0;
    if (request.score.row_count > 0 &&
        (is_cancelled || (request.GetStatus().ok() && has_time(request)))) {
      SubmitScore(index, *min_version, now);
      server_.metrics.RecordRescore();
    }
  }
  return false;
}

void RequestPipeline::RemoveWrittenRequest(TimePoint now) {
  const PendingRequest& request = requests_.front();
  if (!request.is_interim) {
    const size_t variant_count = request.score.row_count - request.score.CountOwnRows();
    server_.metrics.RecordResponse(request.operation, request.GetStatus(),
                                   request.row_count - variant_count, now - request.received_at);
  }
  if (const auto* score = std::get_if<runtime::ScoreReply>(&request.reply)) {
    server_.traffic->AddScores(score->logits);
    if (request.parse_end_time) {
      server_.metrics.RecordScoreStages(request.received_at, *request.parse_end_time,
                                        score->stage_times, now);
    }
  }
  query_count_ -= request.is_query ? 1 : 0;
  row_count_ -= request.row_count;
  byte_count_ -= request.byte_count + kRequestOverheadBytes;
  requests_.pop_front();
  ++first_request_number_;
}

void RequestPipeline::UpdateBufferedBytes(size_t buffer_bytes) {
  const size_t byte_count = byte_count_ + buffer_bytes;
  if (byte_count != reported_byte_count_) {
    session_.usage().buffered_bytes += byte_count - reported_byte_count_;
    server_.buffered_bytes += byte_count - std::exchange(reported_byte_count_, byte_count);
  }
}

void DeliverReplies(ThreadContext& thread) {
  thread.inbox->TakeDeliveries(thread.deliveries);
  std::vector<Session*>& sessions = thread.writable_sessions;
  sessions.clear();
  for (auto& [ticket, reply] : thread.deliveries) {
    if (DeliverReply(thread, ticket, reply)) continue;
    for (SharedQuery* query : {&thread.status_query, &thread.readiness_query}) {
      for (const uint64_t request_ticket : query->FinishCall(ticket)) {
        ServiceReply reply_copy = reply;
        DeliverReply(thread, request_ticket, reply_copy);
      }
    }
  }
  std::ranges::sort(sessions);
  sessions.erase(std::ranges::unique(sessions).begin(), sessions.end());
  for (Session* session : sessions) session->WriteResponses();
}

}  // namespace neurocut::api
