#include "gateway/http_session.h"

#include <fmt/format.h>

#include <algorithm>

#include "gateway/json_replies.h"
#include "http/error_codes.h"
#include "http/json_text.h"

namespace neurocut {
namespace {

// Responses are formatted this many bytes at a time, and only while no output is queued, so that
// scores do not age behind a client that does not read.
constexpr size_t kWriteBytes = 64 << 10;
// What a request and each of its rows hold besides their encoding.
constexpr size_t kRequestOverheadBytes = 1024;
constexpr size_t kRowOverheadBytes = 8;
constexpr Duration kLingerTimeout = 5s;

void AppendErrorHeader(StatusCode code, Operation operation, std::string& output) {
  const HttpError& error = FindHttpError(&HttpError::code, code);
  output += fmt::format("HTTP/1.1 {} {}\r\n", error.http_status, error.reason);
  if (code == StatusCode::kResourceExhausted) output += "Retry-After: 1\r\n";
  if (code == StatusCode::kUnauthenticated) output += "WWW-Authenticate: Bearer\r\n";
  if (code == StatusCode::kUnimplemented) {
    output += fmt::format("Allow: {}\r\n", GetRoute(operation).method);
  }
}

}  // namespace

HttpSession::HttpSession(ThreadContext& thread, std::unique_ptr<Stream> stream,
                         std::move_only_function<void()> on_close)
    : thread_(thread),
      server_(thread.server),
      limits_(server_.options.limits),
      parser_(HttpParser::CreateForRequests(limits_.max_header_bytes, limits_.max_body_bytes)),
      receive_deadline_(kDistantFuture),
      written_at_(BootClock::now()),
      stream_(std::move(stream)) {
  stream_->Start({.on_data = [this](std::string_view input) { return HandleInput(input); },
                  .on_drained = [this] { WriteResponses(); },
                  .on_close = [on_close = std::move(on_close)](Status) mutable { on_close(); }});
}

HttpSession::~HttpSession() {
  for (const Request& request : requests_) thread_.recipients.erase(request.ticket);
  server_.buffered_bytes -= reported_byte_count_;
}

size_t HttpSession::HandleInput(std::string_view input) {
  std::string_view remainder = input;
  while (!has_last_request_ && !IsPipelineFull()) {
    const StatusOr<HttpParser::Event> event = parser_->Parse(remainder);
    if (!event.ok()) {
      Refuse(event.status());
    } else if (*event == HttpParser::Event::kHeader) {
      HandleHeader(!remainder.empty());
    } else if (*event == HttpParser::Event::kMessage) {
      HandleMessage();
    } else {
      if (!parser_->message().body.empty()) {
        if (Status status = CheckBufferLimit(); !status.ok()) RefuseMessage(std::move(status));
      }
      break;
    }
  }
  // Pausing here makes the stream offer `remainder` again, even if the pipeline drains at once.
  UpdateFlowControl();
  WriteResponses();
  return has_last_request_ ? input.size() : input.size() - remainder.size();
}

void HttpSession::HandleHeader(bool has_buffered_input) {
  const HttpMessage& message = parser_->message();
  operation_ = FindOperation(message.target);
  Status status = CheckAccess(message);
  if (status.ok() && message.method == "POST") status = CheckBufferLimit();
  if (!status.ok()) {
    RefuseMessage(std::move(status));
    // The client may or may not send the body now, so the next request cannot be found.
    if (message.expects_continue) has_last_request_ = true;
  } else if (message.expects_continue && !message.is_http_1_0 && !has_buffered_input) {
    AddRequest().is_interim = true;
  }
}

void HttpSession::HandleMessage() {
  if (!std::exchange(is_message_refused_, false)) {
    Request& request = AddRequest();
    if (Status status = StartRequest(request); !status.ok()) request.reply = std::move(status);
    request_row_count_ += request.row_count;
    request_byte_count_ += request.byte_count;
    parser_->DiscardBody();
  }
  operation_ = Operation::kNone;
  receive_deadline_ = kDistantFuture;
  has_last_request_ = !parser_->message().is_keep_alive;
}

Status HttpSession::CheckAccess(const HttpMessage& message) const {
  ASSIGN_OR_RETURN(const Rights rights, server_.access.Authenticate(message.authorization));
  const HttpRoute& route = GetRoute(operation_);
  if (operation_ == Operation::kNone) {
    return MakeError(StatusCode::kNotFound, "unknown path {}", QuoteExcerpt(message.target));
  }
  if (message.method != route.method) {
    return MakeError(StatusCode::kUnimplemented, "{} takes {} requests", route.path, route.method);
  }
  return CheckRight(rights, route.right);
}

Status HttpSession::CheckBufferLimit() const {
  if (server_.buffered_bytes.load(std::memory_order_relaxed) <= limits_.max_buffered_bytes) {
    return OkStatus();
  }
  return MakeError(StatusCode::kResourceExhausted,
                   "the gateway's request buffers are at their limit of {} bytes",
                   limits_.max_buffered_bytes);
}

void HttpSession::RefuseMessage(Status error) {
  Request& request = AddRequest();
  request.reply = std::move(error);
  request.is_head = parser_->message().method == "HEAD";
  parser_->DiscardBody();
  is_message_refused_ = true;
  if (!parser_->message().is_keep_alive) has_last_request_ = true;
}

void HttpSession::Refuse(Status error) {
  if (!is_message_refused_) AddRequest().reply = std::move(error);
  parser_->DiscardBody();
  has_last_request_ = true;
  WriteResponses();
}

HttpSession::Request& HttpSession::AddRequest() {
  Request& request = requests_.emplace_back();
  request.operation = operation_;
  request.is_http_1_0 = parser_->message().is_http_1_0;
  request.received_at = BootClock::now();
  request_byte_count_ += kRequestOverheadBytes;
  return request;
}

// `request` is the last of requests_.
Status HttpSession::StartRequest(Request& request) {
  const size_t request_index = requests_.size() - 1;
  HttpMessage& message = parser_->message();
  GatewayService& service = server_.service;
  if (operation_ == Operation::kScore) {
    ASSIGN_OR_RETURN(request.score, thread_.json_parser->ParseScoreRequest(message.body));
    request.row_count = request.score.row_count;
    request.byte_count = 2 * request.score.rows.size() + kRowOverheadBytes * request.row_count;
    SubmitScore(request_index, Version(), request.received_at);
  } else if (operation_ == Operation::kTrain) {
    ASSIGN_OR_RETURN(TrainRequest train, thread_.json_parser->ParseTrainRequest(message.body));
    request.row_count = train.labels.size();
    request.byte_count = train.rows.size() + kRowOverheadBytes * request.row_count;
    service.Train(std::move(train), MakeHandler<TrainReply>(request_index));
  } else if (operation_ == Operation::kProducer) {
    ASSIGN_OR_RETURN(std::string producer_id, ParseProducerId(message.target));
    service.GetProducer(std::move(producer_id), MakeHandler<ProducerReply>(request_index));
  } else if (operation_ == Operation::kStatus || operation_ == Operation::kMetrics) {
    // A status reply grows with the cluster, so each node counts as a row.
    request.row_count = server_.options.topology.node_count();
    request.byte_count = sizeof(wire::NodeReport) * request.row_count;
    service.GetStatus(MakeHandler<StatusReply>(request_index));
  }
  return OkStatus();
}

// Supersedes the request's outstanding call, if any.
template <typename Reply>
ReplyHandler<Reply> HttpSession::MakeHandler(size_t request_index) {
  uint64_t& ticket = requests_[request_index].ticket;
  if (ticket != 0) thread_.recipients.erase(ticket);
  ticket = ++thread_.last_ticket;
  thread_.recipients[ticket] = {this, first_request_number_ + request_index};
  return thread_.inbox->MakeHandler<Reply>(ticket);
}

void HttpSession::SubmitScore(size_t request_index, Version min_version, TimePoint now) {
  const Request& request = requests_[request_index];
  ScoreRequest score = request.score;
  score.min_version = std::max(score.min_version, min_version);
  score.timeout -= now - request.received_at;
  server_.service.Score(std::move(score), MakeHandler<ScoreReply>(request_index));
}

bool HttpSession::AcceptReply(uint64_t request_number, ServiceReply reply) {
  Request& request = requests_[request_number - first_request_number_];
  request.ticket = 0;
  request.reply = std::move(reply);
  return request_number == first_request_number_;
}

void HttpSession::WriteResponses() {
  const auto can_write = [this] { return !requests_.empty() && requests_.front().ticket == 0; };
  while (can_write() && stream_->GetQueuedByteCount() == 0) {
    const TimePoint now = BootClock::now();
    thread_.output.clear();
    output_stale_at_ = kDistantFuture;
    while (can_write() && thread_.output.size() < kWriteBytes && CheckFirstScore(now)) {
      AppendResponse(requests_.front(), has_last_request_ && requests_.size() == 1, now);
      RemoveFirstRequest();
    }
    if (thread_.output.empty()) break;
    stream_->Append(thread_.output);
    stream_->Flush();
    written_at_ = now;
  }
  UpdateFlowControl();
}

bool HttpSession::CheckFirstScore(TimePoint now) {
  Request& first = requests_.front();
  const auto* reply = std::get_if<ScoreReply>(&first.reply);
  if (reply == nullptr) return true;
  const std::optional<Version> min_version = version_floor_.GetRescoreVersion(reply->current, now);
  if (!min_version) return true;
  const auto has_time = [now](const Request& request) {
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
    const Request& request = requests_[index];
    const bool has_failed = request.ticket == 0 && std::holds_alternative<Status>(request.reply);
    if (request.operation == Operation::kScore && !has_failed && has_time(request)) {
      SubmitScore(index, *min_version, now);
      server_.metrics.RecordRescore();
    }
  }
  return false;
}

void HttpSession::AppendResponse(Request& request, bool is_last, TimePoint now) {
  std::string& output = thread_.output;
  if (request.is_interim) {
    output += "HTTP/1.1 100 Continue\r\n\r\n";
    return;
  }
  const auto* status = std::get_if<Status>(&request.reply);
  const StatusCode code = status == nullptr ? StatusCode::kOk : status->code();
  thread_.body.clear();
  if (code == StatusCode::kOk) {
    output += "HTTP/1.1 200 OK\r\n";
    AppendBody(request, now);
  } else {
    AppendErrorHeader(code, request.operation, output);
    AppendErrorReply(*status, thread_.body);
  }
  if (is_last) {
    output += "Connection: close\r\n";
  } else if (request.is_http_1_0) {
    output += "Connection: keep-alive\r\n";
  }
  if (code == StatusCode::kOk && request.operation == Operation::kMetrics) {
    output += "Content-Type: text/plain; version=0.0.4\r\nContent-Length: ";
  } else {
    output += "Content-Type: application/json\r\nContent-Length: ";
  }
  output += fmt::format_int(thread_.body.size()).c_str();
  output += "\r\n\r\n";
  if (!request.is_head) output += thread_.body;
  const bool has_rows =
      request.operation == Operation::kScore || request.operation == Operation::kTrain;
  server_.metrics.RecordResponse(request.operation, code, has_rows ? request.row_count : 0,
                                 now - request.received_at);
}

void HttpSession::AppendBody(Request& request, TimePoint now) {
  const HttpServerOptions& options = server_.options;
  std::string& body = thread_.body;
  if (const auto* score = std::get_if<ScoreReply>(&request.reply)) {
    version_floor_.RecordVersion(score->current.version);
    output_stale_at_ = std::min(output_stale_at_, score->current.committed_after + kMaxVersionAge);
    AppendScoreReply(*score, now, body);
  } else if (auto* train = std::get_if<TrainReply>(&request.reply)) {
    train->version = version_floor_.RecordVersion(train->version);
    AppendTrainReply(*train, body);
  } else if (const auto* producer = std::get_if<ProducerReply>(&request.reply)) {
    AppendProducerReply(*producer, body);
  } else if (request.operation == Operation::kStatus) {
    AppendStatusReply(std::get<StatusReply>(request.reply), options.topology, now, body);
  } else if (request.operation == Operation::kMetrics) {
    std::vector<MetricSample> samples;
    if (options.collect_extra_metrics) samples = options.collect_extra_metrics();
    samples.push_back({"neurocut_http_connections", "Open client connections.",
                       static_cast<double>(server_.connection_count)});
    samples.push_back({"neurocut_http_buffered_bytes", "Bytes held for requests and responses.",
                       static_cast<double>(server_.buffered_bytes)});
    body = server_.metrics.Serialize(std::get<StatusReply>(request.reply), now, std::move(samples));
  } else {
    AppendModelReply(options.settings, options.model_text, options.model_fingerprint, body);
  }
}

void HttpSession::RemoveFirstRequest() {
  request_row_count_ -= requests_.front().row_count;
  request_byte_count_ -= requests_.front().byte_count + kRequestOverheadBytes;
  requests_.pop_front();
  ++first_request_number_;
}

bool HttpSession::IsPipelineFull() const {
  return requests_.size() >= limits_.max_pipelined_requests ||
         request_row_count_ >= limits_.max_pipelined_rows;
}

void HttpSession::UpdateFlowControl() {
  const size_t byte_count =
      parser_->message().body.size() + request_byte_count_ + stream_->GetQueuedByteCount();
  if (byte_count != reported_byte_count_) {
    server_.buffered_bytes += byte_count - std::exchange(reported_byte_count_, byte_count);
  }
  if (is_closing_) return;
  if (has_last_request_ && requests_.empty()) {
    is_closing_ = true;
    stream_->CloseAfterFlush();
    return;
  }
  const bool must_pause = has_last_request_ || IsPipelineFull();
  if (must_pause == std::exchange(is_paused_, must_pause)) return;
  if (must_pause) {
    receive_deadline_ = kDistantFuture;
    stream_->PauseReading();
  } else {
    stream_->ResumeReading();
  }
}

bool HttpSession::HasExpired(TimePoint now) {
  if (stream_->GetQueuedByteCount() > 0) {
    // Bytes cannot be withdrawn from a response, so the connection ends before they are stale.
    return now + kExpiryInterval >= output_stale_at_ || now >= written_at_ + limits_.send_timeout;
  }
  if (is_closing_) return now >= written_at_ + kLingerTimeout;
  if (parser_->IsInMessage() && !is_paused_) {
    receive_deadline_ = std::min(receive_deadline_, now + limits_.receive_timeout);
  }
  if (now >= receive_deadline_ && !has_last_request_) {
    Refuse(MakeError(StatusCode::kAborted, "the request did not arrive within {:g} seconds",
                     ToSeconds(limits_.receive_timeout)));
    return false;
  }
  return requests_.empty() && !parser_->IsInMessage() && now >= written_at_ + limits_.idle_timeout;
}

}  // namespace neurocut
