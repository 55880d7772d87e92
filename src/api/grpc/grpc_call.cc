#include "api/grpc/grpc_call.h"

#include <bit>

#include "api/http/error_codes.h"
#include "base/bytes.h"

namespace neurocut::api {
namespace {

// A flag for compression, and the size as a big-endian 32-bit integer.
constexpr size_t kPrefixBytes = 5;
constexpr size_t kCallOverheadBytes = 2048;
constexpr size_t kMaxQueryBytes = 4096;
constexpr Duration kWatchInterval = 1s;

}  // namespace

GrpcCall::~GrpcCall() { RecordUnstartedRequest(); }

// The pipeline records the requests that have reached it.
void GrpcCall::RecordUnstartedRequest() {
  if (!final_status_ && !method_.is_streaming) {
    server_.metrics.RecordResponse(method_.operation, StatusCode::kCancelled, 0, {});
  }
}

void GrpcCall::Start(const GrpcMetadata& metadata) {
  commit_token_ = metadata.commit_token;
  if (Status status = CheckMetadata(metadata); !status.ok()) Fail(std::move(status));
  pipeline_.UpdateBufferedBytes(kCallOverheadBytes);
}

Status GrpcCall::CheckMetadata(const GrpcMetadata& metadata) {
  const StatusOr<GrpcMethod> method = FindGrpcMethod(metadata.path);
  method_ = method.value_or(GrpcMethod());
  if (const size_t limit = server_.options.limits.max_header_bytes; metadata.byte_count > limit) {
    return MakeError(StatusCode::kOutOfRange, "the metadata of {} bytes exceeds the limit of {}",
                     metadata.byte_count, limit);
  }
  const StatusOr<Rights> rights = pipeline_.Authenticate(metadata.authorization);
  if (const Right right = GetRoute(method_.operation).right; right != Right::kNone) {
    RETURN_IF_ERROR(rights.status());
    RETURN_IF_ERROR(method.status());
    RETURN_IF_ERROR(CheckRight(*rights, right));
  }
  if (metadata.timeout) {
    ASSIGN_OR_RETURN(timeout_, ParseGrpcTimeout(*metadata.timeout));
  }
  return pipeline_.CheckBufferLimit();
}

// Requests in the pipeline have the same deadline, and keep their responses.
void GrpcCall::EndAtDeadline() {
  const Status error = absl::DeadlineExceededError("the call's grpc-timeout has passed");
  RecordUnstartedRequest();
  if (!final_status_ || watched_status_) {
    final_status_ = error;
    watched_status_.reset();
  } else if (GetGrpcStatusCode(*final_status_) == static_cast<int>(StatusCode::kUnavailable)) {
    final_status_ = absl::DeadlineExceededError(final_status_->message());
  }
}

void GrpcCall::Fail(Status error) {
  if (final_status_) return;
  server_.metrics.RecordResponse(method_.operation, error.code(), 0, {});
  final_status_ = std::move(error);
  std::string().swap(message_);
  input_.Consume(input_.size());
}

void GrpcCall::AppendInput(std::string_view bytes) {
  if (final_status_) return;
  if (Status status = pipeline_.CheckBufferLimit(); !status.ok()) return Fail(std::move(status));
  input_.Append(bytes);
  unacknowledged_byte_count_ += bytes.size();
}

size_t GrpcCall::Advance(TimePoint now) {
  // Each written response makes room for more requests, and some requests are answered at once.
  const bool can_write = output_.empty();
  if (can_write) output_stale_at_ = kDistantFuture;
  for (;;) {
    if (now >= GetDeadline()) EndAtDeadline();
    if (Status status = ReadMessages(); !status.ok()) Fail(std::move(status));
    if (!can_write || output_.size() >= Session::kWriteBytes) break;
    const PendingRequest* request = pipeline_.GetWritableRequest(now);
    if (request == nullptr) break;
    AppendResponse(*request, now);
    pipeline_.RemoveWrittenRequest(now);
    written_at_ = now;
  }
  input_.ShrinkToFit();
  output_.ShrinkToFit();
  pipeline_.UpdateBufferedBytes(kCallOverheadBytes + message_.size() + input_.size() +
                                output_.size());
  return final_status_ || pipeline_.IsFull() ? 0 : std::exchange(unacknowledged_byte_count_, 0);
}

Status GrpcCall::ReadMessages() {
  while (!final_status_ && !pipeline_.IsFull()) {
    if (!message_size_ && input_.size() >= kPrefixBytes) {
      ByteReader reader(input_.view());
      if (reader.ReadValue<uint8_t>() != 0) {
        return MakeError(StatusCode::kUnimplemented, "compressed messages are not supported");
      }
      message_size_ = std::byteswap(reader.ReadValue<uint32_t>());
      input_.Consume(kPrefixBytes);
      const size_t limit = method_.operation == Operation::kInfer
                               ? server_.options.limits.max_body_bytes
                               : kMaxQueryBytes;
      if (*message_size_ > limit) {
        return MakeError(StatusCode::kOutOfRange, "the message exceeds the limit of {} bytes",
                         limit);
      }
    }
    if (message_size_) {
      const std::string_view part = input_.view().substr(0, *message_size_ - message_.size());
      message_ += part;
      input_.Consume(part.size());
    }
    if (message_size_ != message_.size()) {
      if (!is_input_ended_) return OkStatus();
      if (message_size_ || !input_.empty() || !method_.is_streaming) {
        return MakeError(StatusCode::kInvalidArgument, "the call ended before a whole message");
      }
      final_status_ = OkStatus();
      return OkStatus();
    }
    message_size_.reset();
    receive_deadline_ = kDistantFuture;
    std::string message;
    message.swap(message_);
    PendingRequest& request = pipeline_.AddRequest(method_.operation);
    request.commit_token = commit_token_;
    request.deadline = GetDeadline();
    if (Status status = StartRequest(message); !status.ok()) request.reply = std::move(status);
    if (!method_.is_streaming) final_status_ = OkStatus();
  }
  return OkStatus();
}

Status GrpcCall::StartRequest(std::string& message) {
  if (method_.health != HealthMethod::kNone) {
    const StatusOr<Operation> probe = ParseHealthRequest(message);
    method_.operation = probe.value_or(Operation::kNone);
    RETURN_IF_ERROR(probe.status());
  }
  const Operation operation = method_.operation;
  if (operation == Operation::kModelReady || operation == Operation::kModelMetadata) {
    RETURN_IF_ERROR(CheckGrpcModelName(message, server_.options.model_name));
  }
  if (operation == Operation::kInfer) pipeline_.StartRows(BodyType::kGrpcInference, message);
  if (operation == Operation::kModelMetadata) pipeline_.StartFieldRead();
  if (operation == Operation::kReflection) pipeline_.KeepBody(std::move(message));
  if (operation == Operation::kReady || operation == Operation::kModelReady) {
    pipeline_.StartReadinessProbe();
  }
  return OkStatus();
}

void GrpcCall::AppendResponse(const PendingRequest& request, TimePoint now) {
  const HttpServerOptions& options = server_.options;
  const Operation operation = method_.operation;
  const Status status = request.GetStatus();
  if (method_.health != HealthMethod::kNone) {
    AppendHealthResponse(status);
  } else if (operation == Operation::kInfer && (status.ok() || method_.is_streaming)) {
    inference::ModelStreamInferResponse response;
    if (const auto* score = std::get_if<runtime::ScoreReply>(&request.reply)) {
      output_stale_at_ =
          std::min(output_stale_at_, score->current.committed_after + runtime::kMaxVersionAge);
      *response.mutable_infer_response() =
          BuildGrpcInference(*score, request.format, options.model_name, now);
      auto& parameters = *response.mutable_infer_response()->mutable_parameters();
      parameters["cluster_id"].set_string_param(options.cluster_id);
      if (options.commit_tokens != nullptr) {
        parameters["commit_token"].set_string_param(options.commit_tokens->GetToken());
      }
    } else {
      response.set_error_message(
          fmt::format("{}: {}", GetPublicErrorName(status), GetMessage(status)));
      response.mutable_infer_response()->set_id(request.format.request_id);
    }
    AppendMessage(method_.is_streaming ? response.SerializeAsString()
                                       : response.infer_response().SerializeAsString());
  } else if (operation == Operation::kLive || operation == Operation::kReady ||
             (operation == Operation::kModelReady && !absl::IsInvalidArgument(status))) {
    inference::ServerReadyResponse response;  // The other two responses have the same encoding.
    response.set_ready(status.ok());
    AppendMessage(response.SerializeAsString());
  } else if (!status.ok()) {
    final_status_ = status;
  } else if (operation == Operation::kServerMetadata) {
    AppendMessage(DescribeServer().SerializeAsString());
  } else if (operation == Operation::kModelMetadata) {
    AppendMessage(DescribeModel(server_.fields->GetSnapshot()->settings, options.model_name)
                      .SerializeAsString());
  } else {
    AppendMessage(AnswerReflectionRequest(request.body));
  }
}

void GrpcCall::AppendHealthResponse(const Status& status) {
  using Response = grpc::health::v1::HealthCheckResponse;
  const bool is_watch = method_.health == HealthMethod::kWatch;
  Response response;
  if (method_.operation != Operation::kNone) {
    response.set_status(status.ok() ? Response::SERVING : Response::NOT_SERVING);
  } else if (is_watch && absl::IsNotFound(status)) {
    response.set_status(Response::SERVICE_UNKNOWN);
  } else {
    final_status_ = status;
    return;
  }
  if (watched_status_ != response.status()) AppendMessage(response.SerializeAsString());
  if (is_watch) watched_status_ = response.status();
}

void GrpcCall::ContinueWatch(TimePoint now) {
  if (!watched_status_ || !pipeline_.empty()) return;
  if (server_.HasGracePeriodEnded()) {
    watched_status_.reset();
    final_status_ = server_.CheckNotDraining();
  } else if (method_.operation == Operation::kReady &&
             (server_.is_draining() || now >= written_at_ + kWatchInterval)) {
    pipeline_.AddRequest(Operation::kReady);
    pipeline_.StartReadinessProbe();
  }
}

void GrpcCall::AppendMessage(std::string_view message) {
  std::string prefix(1, '\0');
  AppendValue(prefix, std::byteswap(static_cast<uint32_t>(message.size())));
  output_.Append(prefix);
  output_.Append(message);
}

std::optional<Status> GrpcCall::GetFinalStatus() const {
  return pipeline_.empty() && !watched_status_ ? final_status_ : std::nullopt;
}

bool GrpcCall::HasExpired(TimePoint now) {
  const HttpLimits& limits = server_.options.limits;
  if (method_.is_streaming && server_.HasGracePeriodEnded()) Fail(server_.CheckNotDraining());
  if (!output_.empty()) return now >= std::min(output_stale_at_, written_at_ + limits.send_timeout);
  ContinueWatch(now);
  pipeline_.ExpireTokenCheck(now);
  const bool is_receiving = !method_.is_streaming || message_size_ || !input_.empty();
  receive_deadline_ = is_receiving && !pipeline_.IsFull()
                          ? std::min(receive_deadline_, now + limits.receive_timeout)
                          : kDistantFuture;
  if (now >= receive_deadline_) {
    Fail(MakeError(StatusCode::kAborted, "the request did not arrive within {:g} seconds",
                   ToSeconds(limits.receive_timeout)));
  } else if (!is_receiving && pipeline_.empty() && now >= written_at_ + limits.idle_timeout) {
    Fail(MakeError(StatusCode::kAborted, "the stream was idle for {:g} seconds",
                   ToSeconds(limits.idle_timeout)));
  }
  return false;
}

}  // namespace neurocut::api
