#include "api/http_session.h"

#include <fmt/format.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "api/admin_json.h"
#include "api/configuration_json.h"
#include "api/data_metrics.h"
#include "api/file_rows_parser.h"
#include "api/guard_status.h"
#include "api/http/error_codes.h"
#include "api/http/json_text.h"
#include "api/inference/rest_codec.h"
#include "api/json_replies.h"
#include "api/status_page/status_page.h"
#include "api/status_reply.h"

namespace neurocut::api {
namespace {

constexpr std::string_view kResponsePrefix = "HTTP/1.1 ";
void AppendErrorHeader(StatusCode code, Operation operation, std::string& output) {
  const HttpError& error = FindHttpError(&HttpError::code, code);
  output += fmt::format("HTTP/1.1 {} {}\r\n", error.http_status, error.reason);
  if (code == StatusCode::kResourceExhausted) output += "Retry-After: 1\r\n";
  if (code == StatusCode::kUnauthenticated) output += "WWW-Authenticate: Bearer\r\n";
  if (code == StatusCode::kUnimplemented) {
    output += GetRoute(operation).method == "GET" ? "Allow: GET, HEAD\r\n" : "Allow: POST\r\n";
  }
}

// Probes and the status must also answer a client whose commit is lost.
bool UsesHistory(Operation operation) {
  using enum Operation;
  return operation == kScore || operation == kInfer || operation == kTrain ||
         operation == kProducer || operation == kLearnedRows || operation == kExport ||
         operation == kAdminAction;
}

}  // namespace

HttpSession::HttpSession(ThreadContext& thread, transport::Stream& stream)
    : thread_(thread),
      server_(thread.server),
      limits_(server_.options.limits),
      stream_(stream),
      parser_(HttpParser::CreateForRequests(limits_.max_header_bytes, limits_.max_body_bytes)) {}

size_t HttpSession::HandleInput(std::string_view input) {
  std::string_view remainder = input;
  while (!has_last_request_ && !pipeline_.IsFull()) {
    const StatusOr<HttpParser::Event> event = parser_->Parse(remainder);
    if (!event.ok()) {
      Refuse(event.status());
    } else if (*event == HttpParser::Event::kHeader) {
      HandleHeader(!remainder.empty());
    } else if (*event == HttpParser::Event::kMessage) {
      HandleMessage();
    } else {
      if (!parser_->message().body.empty()) {
        if (Status status = pipeline_.CheckBufferLimit(); !status.ok())
          RefuseMessage(std::move(status));
      }
      break;
    }
  }
  // Pausing here makes the stream offer `remainder` again, even if the pipeline drains at once.
  UpdateFlowControl();
  WriteResponses();
  return has_last_request_ ? input.size() : input.size() - remainder.size();
}

void HttpSession::HandleInputEnd() {
  if (parser_->IsInMessage() && !has_last_request_) {
    return Refuse(MakeError(StatusCode::kInvalidArgument, "the connection ended within a request"));
  }
  has_last_request_ = true;
  WriteResponses();
}

void HttpSession::HandleHeader(bool has_buffered_input) {
  const HttpMessage& message = parser_->message();
  operation_ = FindOperation(message.target);
  has_inference_path_ = message.target.starts_with("/v2");
  is_head_ = message.method == "HEAD";
  Status status = CheckAccess(message);
  if (status.ok() && message.method == "POST") status = pipeline_.CheckBufferLimit();
  // No other method uses a body, and some need no token.
  if (message.method != "POST") parser_->DiscardBody();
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
    PendingRequest& request = AddRequest();
    if (Status status = StartRequest(request); !status.ok()) request.reply = std::move(status);
    parser_->DiscardBody();
  }
  operation_ = Operation::kNone;
  has_inference_path_ = false;
  is_head_ = false;
  receive_deadline_ = kDistantFuture;
  has_last_request_ = !parser_->message().is_keep_alive || server_.HasGracePeriodEnded();
}

Status HttpSession::CheckAccess(const HttpMessage& message) {
  const HttpRoute& route = GetRoute(operation_);
  // A web page whose own name is made to resolve to loopback could otherwise read responses.
  if (server_.options.tokens.empty()) RETURN_IF_ERROR(CheckLocalAuthority(message.authority));
  const StatusOr<Rights> rights = pipeline_.Authenticate(message.authorization);
  const bool is_method_allowed = is_head_ ? route.method == "GET" : route.method == message.method;
  if (route.right == Right::kNone && is_method_allowed) return OkStatus();
  RETURN_IF_ERROR(rights.status());
  if (operation_ == Operation::kNone) {
    return MakeError(StatusCode::kNotFound, "unknown path {}", QuoteExcerpt(message.target));
  }
  if (!is_method_allowed) {
    return MakeError(StatusCode::kUnimplemented, "{} takes {} requests", route.path, route.method);
  }
  // Any web page can make a browser on this machine POST to loopback, always with this field.
  if (message.has_origin && message.method == "POST" && server_.options.tokens.empty()) {
    return absl::PermissionDeniedError(
        "a gateway without tokens refuses a POST with an Origin header");
  }
  Status status = CheckRight(*rights, route.right);
  if (status.ok() || !server_.options.tokens.empty()) return status;
  return AddContext(stream_.CheckPeerUser(),
                    "without tokens, only the cluster's own user may train and administer it");
}

void HttpSession::RefuseMessage(Status error) {
  AddRequest().reply = std::move(error);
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

PendingRequest& HttpSession::AddRequest() {
  PendingRequest& request = pipeline_.AddRequest(operation_);
  request.has_inference_path = has_inference_path_;
  request.is_head = is_head_;
  request.is_http_1_0 = parser_->message().is_http_1_0;
  return request;
}

Status HttpSession::StartRequest(PendingRequest& request) {
  HttpMessage& message = parser_->message();
  const runtime::CommitTokens* tokens = server_.options.commit_tokens;
  if (!message.cluster_id.empty() && message.cluster_id != server_.options.cluster_id) {
    if (tokens != nullptr && !tokens->HasVersion()) {
      return absl::UnavailableError(
          "the request is for another cluster id than this gateway's, which no controller has "
          "confirmed yet");
    }
    return MakeError(StatusCode::kInvalidArgument,
                     "the request is for cluster {}, but this gateway belongs to cluster {}, whose "
                     "versions and applied batches differ",
                     QuoteExcerpt(message.cluster_id), QuoteExcerpt(server_.options.cluster_id));
  }
  if (tokens == nullptr || message.commit_token.empty() || !UsesHistory(operation_)) {
    return StartOperation(operation_, message);
  }
  // A score's check is limited by the timeout in its body, so it follows the parsing.
  if (operation_ == Operation::kScore || operation_ == Operation::kInfer) {
    request.commit_token = message.commit_token;
    return StartOperation(operation_, message);
  }
  std::string token = message.commit_token;
  return pipeline_.StartAfterTokenCheck(
      std::move(token), [this, operation = operation_, message = std::move(message)]() mutable {
        return StartOperation(operation, message);
      });
}

Status HttpSession::StartOperation(Operation operation, HttpMessage& message) {
  if (const std::optional<ModelPath> model = ParseModelPath(message.target)) {
    RETURN_IF_ERROR(CheckModelName(model->name, model->version, server_.options.model_name));
  }
  if (operation == Operation::kScore) {
    pipeline_.StartRows(BodyType::kScoreJson, message.body);
  } else if (operation == Operation::kTrain) {
    pipeline_.StartRows(BodyType::kTrainJson, message.body);
  } else if (operation == Operation::kInfer) {
    pipeline_.StartRows(BodyType::kRestInference, message.body, message.inference_header_length);
  } else if (operation == Operation::kReady || operation == Operation::kModelReady) {
    pipeline_.StartReadinessProbe();
  } else if (operation == Operation::kModel || operation == Operation::kModelMetadata) {
    pipeline_.StartFieldRead();
  } else if (operation == Operation::kExport) {
    wire::ExportRequest request;
    if (!request.ParseFromString(message.body)) {
      return absl::InvalidArgumentError("the body is not an ExportRequest message");
    }
    pipeline_.StartExport(std::move(request));
  } else if (operation == Operation::kAdminAction) {
    ASSIGN_OR_RETURN(runtime::AdminCall call, ParseAdminRequest(message.body));
    if (!server_.options.tls) RETURN_IF_ERROR(CheckLoopbackHosts(call.request.change()));
    pipeline_.StartAdminRequest(std::move(call));
  } else if (operation == Operation::kAdminState) {
    pipeline_.StartAdminRequest({});
  } else if (operation == Operation::kProducer) {
    ASSIGN_OR_RETURN(std::string producer_id, ParseProducerId(message.target));
    pipeline_.StartProducerQuery(std::move(producer_id));
  } else if (operation == Operation::kLearnedRows) {
    ASSIGN_OR_RETURN(wire::LearnedRowsQuery query, ParseLearnedRowsQuery(message.body));
    pipeline_.StartLearnedRowsQuery(std::move(query));
  } else if (operation == Operation::kStatus || operation == Operation::kMetrics ||
             operation == Operation::kGuards) {
    pipeline_.StartStatusQuery();
  }
  return OkStatus();
}

void HttpSession::WriteResponses() {
  while (!pipeline_.empty() && stream_.GetQueuedByteCount() == 0) {
    const TimePoint now = BootClock::now();
    thread_.output.clear();
    output_stale_at_ = kDistantFuture;
    while (thread_.output.size() < kWriteBytes) {
      const PendingRequest* request = pipeline_.GetWritableRequest(now);
      if (request == nullptr) break;
      // A drain ends the connection once all input is answered, so that few requests cross the
      // close.
      if (server_.is_draining() && pipeline_.size() == 1 && !is_paused_ &&
          !parser_->IsInMessage()) {
        has_last_request_ = true;
      }
      AppendResponse(*request, has_last_request_ && pipeline_.size() == 1, now);
      pipeline_.RemoveWrittenRequest(now);
    }
    if (thread_.output.empty()) break;
    stream_.Append(std::string_view(thread_.output).substr(std::exchange(sent_prefix_size_, 0)));
    stream_.Flush();
    written_at_ = now;
  }
  UpdateFlowControl();
}

void HttpSession::AppendResponse(const PendingRequest& request, bool is_last, TimePoint now) {
  std::string& output = thread_.output;
  if (request.is_interim) {
    output += "HTTP/1.1 100 Continue\r\n\r\n";
    return;
  }
  const Status status = AppendSuccess(request, now);
  const StatusCode code = status.code();
  if (code != StatusCode::kOk) {
    thread_.body.clear();
    AppendErrorHeader(code, request.operation, output);
    (request.has_inference_path ? AppendRestError : AppendErrorReply)(status, thread_.body);
  }
  const runtime::CommitTokens* tokens = server_.options.commit_tokens;
  // Clients keep the first id that they get, so an unconfirmed one is not sent.
  if (tokens == nullptr || tokens->HasVersion()) {
    output.append(kClusterIdFieldName)
        .append(": ")
        .append(server_.options.cluster_id)
        .append("\r\n");
  }
  if (tokens != nullptr && code == StatusCode::kOk && UsesHistory(request.operation)) {
    output.append(kCommitFieldName).append(": ").append(tokens->GetToken()).append("\r\n");
  }
  if (is_last) {
    output += "Connection: close\r\n";
  } else if (request.is_http_1_0) {
    output += "Connection: keep-alive\r\n";
  }
  if (code == StatusCode::kOk && request.operation == Operation::kMetrics) {
    output += "Content-Type: text/plain; version=0.0.4\r\nContent-Length: ";
  } else if (code == StatusCode::kOk && request.operation == Operation::kPage) {
    output += GetStatusPage().header_fields + "Content-Length: ";
  } else if (code == StatusCode::kOk &&
             (request.format.HasBinaryOutput() || request.operation == Operation::kExport ||
              request.operation == Operation::kLearnedRows)) {
    output += "Content-Type: application/octet-stream\r\nContent-Length: ";
  } else {
    output += "Content-Type: application/json\r\nContent-Length: ";
  }
  output += fmt::format_int(thread_.body.size()).c_str();
  output += "\r\n\r\n";
  if (!request.is_head) output += thread_.body;
}

// A defect in formatting a response must not end the gateway: a poller would end each one in turn.
Status HttpSession::AppendSuccess(const PendingRequest& request, TimePoint now) {
  if (const auto* status = std::get_if<Status>(&request.reply); status != nullptr) {
    RETURN_IF_ERROR(*status);
  }
  const size_t output_size = thread_.output.size();
  thread_.output += "HTTP/1.1 200 OK\r\n";
  thread_.body.clear();
  try {
    AppendBody(request, now);
  } catch (const std::exception& error) {
    thread_.output.resize(output_size);
    return MakeError(StatusCode::kInternal, "cannot format the response for {}: {}",
                     GetRoute(request.operation).path, error.what());
  }
  return OkStatus();
}

void HttpSession::AppendBody(const PendingRequest& request, TimePoint now) {
  const HttpServerOptions& options = server_.options;
  std::string& body = thread_.body;
  if (const auto* score = std::get_if<runtime::ScoreReply>(&request.reply)) {
    output_stale_at_ =
        std::min(output_stale_at_, score->current.committed_after + runtime::kMaxVersionAge);
    if (request.operation == Operation::kScore) {
      thread_.output.append(kElapsedFieldName).append(": ");
      thread_.output.append(fmt::format_int((now - request.received_at) / 1ms).c_str())
          .append("\r\n");
      return AppendScoreReply(*score, now, body);
    }
    if (const auto size = AppendRestInference(*score, request.format, options.model_name,
                                              options.cluster_id, now, body)) {
      thread_.output += fmt::format("Inference-Header-Content-Length: {}\r\n", *size);
    }
  } else if (request.operation == Operation::kLive) {
    body = "{\"live\":true}\n";
  } else if (request.operation == Operation::kReady) {
    // The Open Inference Protocol names this member "live". Other servers send "ready".
    body = "{\"live\":true,\"ready\":true}\n";
  } else if (request.operation == Operation::kModelReady) {
    AppendRestReadiness(options.model_name, body);
  } else if (request.operation == Operation::kServerMetadata) {
    AppendRestMetadata(DescribeServer(), body);
  } else if (request.operation == Operation::kModelMetadata) {
    AppendRestMetadata(DescribeModel(server_.fields->GetSnapshot()->settings, options.model_name),
                       body);
  } else if (const auto* train = std::get_if<runtime::TrainReply>(&request.reply)) {
    AppendTrainReply(*train, body);
  } else if (const auto* producer = std::get_if<runtime::ProducerReply>(&request.reply)) {
    if (request.operation == Operation::kLearnedRows) {
      producer->learned_rows.SerializeToString(&body);
    } else {
      AppendProducerReply(*producer, body);
    }
  } else if (const auto* admin = std::get_if<wire::AdminReply>(&request.reply)) {
    AppendAdminReply(*admin, body);
  } else if (const auto* chunk = std::get_if<wire::ExportReply>(&request.reply)) {
    chunk->SerializeToString(&body);
  } else if (const auto* status = std::get_if<std::shared_ptr<SharedStatus>>(&request.reply)) {
    body = request.operation == Operation::kGuards
               ? DescribeGuards(*(*status)->reply.guards).dump() + '\n'
               : GetStatusBody(**status, request.operation, now);
  } else if (request.operation == Operation::kPage) {
    body = GetStatusPage().html;
  } else {
    AppendModelReply(*server_.fields->GetSnapshot(), request.has_read_fields, options.model_text,
                     options.model_fingerprint, body);
  }
}

const std::string& HttpSession::GetStatusBody(SharedStatus& status, Operation operation,
                                              TimePoint now) const {
  const HttpServerOptions& options = server_.options;
  SharedStatus::Body& body =
      operation == Operation::kStatus ? status.status_body : status.metrics_body;
  // A body states ages, so a response that had to wait gets a new one.
  if (now < body.formatted_at + kExpiryInterval) return body.text;
  body = {};
  if (operation == Operation::kStatus) {
    AppendStatusReply(status.reply, options, server_.metrics.GetScoreLatencies(), now, body.text);
  } else {
    std::vector<MetricSample> samples;
    if (options.collect_extra_metrics) samples = options.collect_extra_metrics();
    samples.push_back({"neurocut_http_connections", "Open client connections.",
                       static_cast<double>(server_.connection_count)});
    samples.push_back({"neurocut_http_buffered_bytes", "Bytes held for requests and responses.",
                       static_cast<double>(server_.buffered_bytes)});
    Families families;
    server_.fields->AddFields(status.reply.added_fields);
    AppendTrafficMetrics(server_.traffic->ReadCounts(), server_.fields->GetSnapshot()->settings,
                         families);
    body.text = server_.metrics.Serialize(status.reply, options.topology, now, samples,
                                          std::move(families));
  }
  body.formatted_at = now;
  return body.text;
}

void HttpSession::UpdateFlowControl() {
  pipeline_.UpdateBufferedBytes(parser_->message().body.size() + stream_.GetQueuedByteCount());
  if (is_closing_) return;
  if (has_last_request_ && pipeline_.empty()) {
    is_closing_ = true;
    stream_.CloseAfterFlush();
    return;
  }
  const bool must_pause = has_last_request_ || pipeline_.IsFull();
  if (must_pause == std::exchange(is_paused_, must_pause)) return;
  if (must_pause) {
    receive_deadline_ = kDistantFuture;
    stream_.PauseReading();
  } else {
    stream_.ResumeReading();
  }
}

// Every response starts with these bytes. A client that has closed answers them with a reset.
void HttpSession::SendResponsePrefix(TimePoint now) {
  stream_.Append(kResponsePrefix);
  stream_.Flush();
  sent_prefix_size_ = kResponsePrefix.size();
  written_at_ = now;
  output_stale_at_ = kDistantFuture;
}

// A client that has only shut down its sending side must get its responses.
bool HttpSession::DetectDisconnect(TimePoint now) {
  const transport::PeerState state = stream_.GetPeerState();
  if (state == transport::PeerState::kHalfClosed && sent_prefix_size_ == 0) {
    SendResponsePrefix(now);
  }
  return state == transport::PeerState::kClosed;
}

bool HttpSession::HasExpired(TimePoint now) {
  if (stream_.GetQueuedByteCount() > 0) {
    // Bytes cannot be withdrawn from a response, so the connection ends before they are stale.
    return now + kExpiryInterval >= output_stale_at_ || now >= written_at_ + limits_.send_timeout;
  }
  if (is_closing_) return now >= written_at_ + kLingerTimeout;
  if (pipeline_.ExpireTokenCheck(now)) WriteResponses();
  if (is_paused_ && !pipeline_.empty() && stream_.GetQueuedByteCount() == 0 &&
      DetectDisconnect(now)) {
    return true;
  }
  if (parser_->IsInMessage() && !is_paused_) {
    receive_deadline_ = std::min(receive_deadline_, now + limits_.receive_timeout);
  }
  if (now >= receive_deadline_ && !has_last_request_) {
    Refuse(MakeError(StatusCode::kAborted, "the request did not arrive within {:g} seconds",
                     ToSeconds(limits_.receive_timeout)));
    return false;
  }
  const Duration idle_timeout =
      server_.HasGracePeriodEnded() ? limits_.drain_grace_period : limits_.idle_timeout;
  return pipeline_.empty() && !parser_->IsInMessage() && now >= written_at_ + idle_timeout;
}

}  // namespace neurocut::api
