#include "tools/client/http_connection.h"

#include <fmt/format.h>

#include <deque>
#include <nlohmann/json.hpp>

#include "api/http/error_codes.h"
#include "api/http/message_parser.h"
#include "base/error_name.h"

namespace neurocut::tools {
namespace {

class PipelinedConnection final : public HttpConnection {
 public:
  PipelinedConnection(boost::asio::io_context& io_context, Endpoint endpoint)
      : io_context_(io_context),
        endpoint_(std::move(endpoint)),
        common_header_(fmt::format(" HTTP/1.1\r\nHost: {}\r\n", endpoint_.url.address.ToString())) {
    if (!endpoint_.token.empty()) {
      common_header_ += fmt::format("Authorization: Bearer {}\r\n", endpoint_.token);
    }
  }

  ~PipelinedConnection() override { *is_alive_ = false; }

  void Get(std::string_view path, Handler on_response) override {
    header_.assign("GET ").append(path).append(GetCommonHeader());
    AppendCommitToken();
    header_.append("\r\n");
    AppendRequest({}, std::move(on_response));
  }

  void Post(std::string_view path, std::string_view json_body, Handler on_response) override {
    header_.assign("POST ").append(path).append(GetCommonHeader());
    AppendCommitToken();
    header_.append("Content-Type: application/json\r\nContent-Length: ");
    header_.append(fmt::format_int(json_body.size()).c_str()).append("\r\n\r\n");
    AppendRequest(json_body, std::move(on_response));
  }

  void Flush() override {
    if (stream_) stream_->Flush();
  }

  bool IsOpen() const override { return stream_ != nullptr; }
  size_t GetOutstandingCount() const override { return handlers_.size(); }
  const Endpoint& endpoint() const override { return endpoint_; }

 private:
  const std::string& GetCommonHeader() {
    if (!cluster_id_.empty()) return common_header_;
    cluster_id_ = endpoint_.cluster->GetId();
    if (!cluster_id_.empty()) {
      common_header_ += fmt::format("{}: {}\r\n", api::kClusterIdFieldName, cluster_id_);
    }
    return common_header_;
  }

  void AppendCommitToken() {
    const std::string token = endpoint_.cluster->GetCommitToken();
    if (token.empty()) return;
    header_.append(api::kCommitFieldName).append(": ").append(token).append("\r\n");
  }

  // Another cluster answers with 200 only if the request was sent before the first response.
  StatusOr<HttpResponse> MakeResponse(const api::HttpMessage& message) const {
    if (message.status_code == 200 && !message.cluster_id.empty() &&
        message.cluster_id != cluster_id_ &&
        message.cluster_id != endpoint_.cluster->SetIdIfUnknown(message.cluster_id)) {
      return MakeError(StatusCode::kDataLoss,
                       "{} belongs to cluster {:?}, but cluster {:?} answered before",
                       endpoint_.url.ToString(), message.cluster_id, endpoint_.cluster->GetId());
    }
    if (message.status_code == 200) endpoint_.cluster->ObserveCommitToken(message.commit_token);
    return HttpResponse{message.status_code, message.body, message.elapsed_ms * 1ms};
  }

  void AppendRequest(std::string_view body, Handler on_response) {
    if (!stream_) {
      parser_ = api::HttpParser::CreateForResponses();
      stream_ =
          transport::Stream::Connect(io_context_, endpoint_.url.address, {.tls = endpoint_.tls});
      stream_->Start({.on_data = [this](std::string_view input) { return HandleInput(input); },
                      .on_close = [this](Status cause) { Disconnect(cause); }});
    }
    stream_->Append(header_);
    stream_->Append(body);
    handlers_.push_back(std::move(on_response));
  }

  size_t HandleInput(std::string_view input) {
    // A handler may destroy this connection.
    const std::shared_ptr<bool> is_alive = is_alive_;
    const std::shared_ptr<api::HttpParser> parser = parser_;
    std::string_view remainder = input;
    while (*is_alive) {
      const StatusOr<api::HttpParser::Event> event = parser->Parse(remainder);
      if (!event.ok() || (*event == api::HttpParser::Event::kMessage && handlers_.empty())) {
        Disconnect(event.status());
        break;
      }
      if (*event == api::HttpParser::Event::kNeedInput) break;
      const api::HttpMessage& message = parser->message();
      if (*event == api::HttpParser::Event::kHeader || message.status_code < 200) continue;
      Handler handler = std::move(handlers_.front());
      handlers_.pop_front();
      // The stream is detached first, so that a request made by the handler opens a new one.
      std::optional<Failure> failure;
      if (!message.is_keep_alive) failure = DetachStream(StatusCode::kAborted, OkStatus());
      handler(MakeResponse(message));
      if (failure) {
        failure->Report();
        break;
      }
    }
    return input.size() - remainder.size();
  }

  struct Failure {
    void Report() {
      for (Handler& handler : handlers) {
        if (*is_alive) handler(error);
      }
    }

    std::shared_ptr<bool> is_alive;
    std::deque<Handler> handlers;
    Status error;
  };

  Failure DetachStream(StatusCode code, const Status& cause) {
    stream_.reset();
    return {is_alive_, std::exchange(handlers_, {}),
            MakeError(code, "no response from {}: {}", endpoint_.url.ToString(),
                      cause.ok() ? "the server closed the connection" : GetMessage(cause))};
  }

  void Disconnect(const Status& cause) {
    DetachStream(absl::IsUnauthenticated(cause) ? cause.code() : StatusCode::kUnavailable, cause)
        .Report();
  }

  boost::asio::io_context& io_context_;
  const Endpoint endpoint_;
  std::string common_header_;  // What follows the path in every request.
  std::string cluster_id_;     // The one in common_header_, if any.
  std::string header_;
  const std::shared_ptr<bool> is_alive_ = std::make_shared<bool>(true);
  std::deque<Handler> handlers_;
  std::shared_ptr<api::HttpParser> parser_;
  std::unique_ptr<transport::Stream> stream_;  // Null while there is no connection.
};

}  // namespace

Status ToStatus(const HttpResponse& response) {
  if (response.status_code == 200) return OkStatus();
  using Json = nlohmann::json;
  const Json json = Json::parse(response.body, nullptr, /*allow_exceptions=*/false);
  const Json::json_pointer code_path("/error/code");
  const Json::json_pointer message_path("/error/message");
  if (json.contains(code_path) && json[code_path].is_string() && json.contains(message_path) &&
      json[message_path].is_string()) {
    const std::string_view name = json[code_path].get_ref<const std::string&>();
    const std::string& message = json[message_path].get_ref<const std::string&>();
    if (name == kBatchContentUnknown || name == kBatchRolledBack || name == kLabelRunExceeded) {
      return AttachErrorName(absl::AlreadyExistsError(message), name);
    }
    return {api::FindHttpError(&api::HttpError::name, name).code, message};
  }
  // The response comes from a proxy or another program.
  const int status_code = response.status_code == 502 ? 503 : response.status_code;
  return MakeError(api::FindHttpError(&api::HttpError::http_status, status_code).code,
                   "HTTP status {} without a neurocut error body", response.status_code);
}

std::unique_ptr<HttpConnection> HttpConnection::Create(boost::asio::io_context& io_context,
                                                       Endpoint endpoint) {
  return std::make_unique<PipelinedConnection>(io_context, std::move(endpoint));
}

}  // namespace neurocut::tools
