#include "tools/client/blocking_client.h"

#include <algorithm>
#include <boost/asio/io_context.hpp>
#include <deque>
#include <thread>

#include "tools/client/http_connection.h"
#include "tools/client/json_response.h"
#include "tools/client/reply_parser.h"

namespace neurocut::tools {
namespace {

constexpr Duration kInitialBackoff = 20ms;
constexpr Duration kMaxBackoff = 1s;
constexpr Duration kStaleScoreAge = 2s;

bool IsIncompleteStatus(const std::string& status_body) {
  const auto is_unknown = [](const nlohmann::json& json) {
    return json.at("phase") == "unknown" || json.at("version").is_null();
  };
  return ConvertResponse(status_body, is_unknown).value_or(false);
}

}  // namespace

bool IsRetryable(const Status& error) {
  const StatusCode code = error.code();
  return code == StatusCode::kResourceExhausted || code == StatusCode::kUnavailable ||
         code == StatusCode::kFailedPrecondition || code == StatusCode::kDeadlineExceeded ||
         code == StatusCode::kAborted;
}

class BlockingClient::State {
 public:
  State(std::vector<Endpoint> endpoints, RetryPolicy policy)
      : endpoints_(std::move(endpoints)), policy_(std::move(policy)) {}

  void Enqueue(std::string_view path, std::optional<std::string> body) {
    requests_.push_back({std::string(path), std::move(body)});
  }

  bool HasResponse() const {
    return !requests_.empty() && requests_.front().outcome && requests_.front().outcome->ok();
  }

  std::optional<StatusOr<std::string>> AwaitResponse(size_t max_round_count) {
    NEUROCUT_CHECK(!requests_.empty());
    std::optional<StatusOr<std::string>>& outcome = requests_.front().outcome;
    TimePoint retry_deadline = std::exchange(cancelled_retry_deadline_, kDistantFuture);
    Duration backoff = kInitialBackoff;
    for (size_t attempt_count = 1;; ++attempt_count) {
      SendRequests();
      WaitForOutcome(requests_.front());
      if (const Status status = AcceptScores(requests_.front()); !status.ok()) outcome = status;
      if (outcome->ok() || !IsRetryable(outcome->status())) break;
      const TimePoint now = BootClock::now();
      retry_deadline = std::min(retry_deadline, now + policy_.retry_timeout);
      if (attempt_count >= endpoints_.size() && now >= retry_deadline) break;
      if (policy_.on_retry) policy_.on_retry(outcome->status());
      if (attempt_count % endpoints_.size() == 0) {
        std::this_thread::sleep_for(backoff);
        backoff = std::min(2 * backoff, kMaxBackoff);
      }
      PrepareRetry();
      if (attempt_count / endpoints_.size() == max_round_count) {
        requests_.clear();
        cancelled_retry_deadline_ = retry_deadline;
        return std::nullopt;
      }
    }
    StatusOr<std::string> result = *std::move(outcome);
    requests_.pop_front();
    return result;
  }

  StatusOr<std::string> FetchStatus() {
    StatusOr<std::string> result;
    for (size_t attempt_count = 0; attempt_count < endpoints_.size(); ++attempt_count) {
      Enqueue("/v1/status", std::nullopt);
      SendRequests();
      WaitForOutcome(requests_.front());
      StatusOr<std::string> body = *std::move(requests_.front().outcome);
      requests_.pop_front();
      if (body.ok() ? !IsIncompleteStatus(*body) : !IsRetryable(body.status())) return body;
      if (!result.ok()) result = std::move(body);
      SwitchEndpoint();
    }
    if (result.ok() || policy_.retry_timeout == 0s) return result;
    Enqueue("/v1/status", std::nullopt);
    return *AwaitResponse(SIZE_MAX);
  }

 private:
  struct Request {
    bool HasScores() const { return path == "/v1/score" && outcome && outcome->ok(); }

    std::string path;
    std::optional<std::string> body;  // Absent for GET.
    bool is_sent = false;
    std::optional<StatusOr<std::string>> outcome;
    // The gateway measured a score's version_age_ms at this time or later.
    TimePoint age_measured_after;
  };

  // Fails for scores that are stale, or older than those returned before.
  Status AcceptScores(const Request& request) {
    if (!request.HasScores()) return OkStatus();
    const ParsedReply* reply = reply_parser_.ParseScoreReply(**request.outcome);
    if (reply == nullptr) return MakeResponseError("expected scores with a version and its age");
    const Duration age = std::min<uint64_t>(reply->version_age_ms, UINT32_MAX) * 1ms +
                         (BootClock::now() - request.age_measured_after);
    if (age >= kStaleScoreAge) {
      return MakeError(StatusCode::kFailedPrecondition,
                       "the response was delayed, so its version is up to {} ms old", age / 1ms);
    }
    if (reply->version < score_version_) {
      return MakeError(StatusCode::kFailedPrecondition,
                       "the scores have version {}, but earlier ones had version {}",
                       reply->version, score_version_);
    }
    score_version_ = reply->version;
    return OkStatus();
  }

  void SendRequests() {
    // Detects that the gateway has closed an idle connection, which would cost an attempt.
    io_context_.restart();
    io_context_.poll();
    if (!connection_)
      connection_ = HttpConnection::Create(io_context_, endpoints_[endpoint_index_]);
    for (Request& request : requests_) {
      if (request.outcome || std::exchange(request.is_sent, true)) continue;
      request.age_measured_after = BootClock::now();
      // A request is removed only when it has an outcome, or after its connection is destroyed.
      auto on_response = [&request](StatusOr<HttpResponse> response) {
        const Status status = response.ok() ? ToStatus(*response) : response.status();
        if (status.ok()) request.age_measured_after += response->gateway_elapsed_time;
        request.outcome = status.ok() ? StatusOr<std::string>(std::string(response->body)) : status;
      };
      if (request.body) {
        connection_->Post(request.path, *request.body, on_response);
      } else {
        connection_->Get(request.path, on_response);
      }
    }
    connection_->Flush();
  }

  void WaitForOutcome(Request& request) {
    const TimePoint deadline = BootClock::now() + policy_.attempt_timeout;
    while (!request.outcome) {
      io_context_.restart();
      const Duration remaining = deadline - BootClock::now();
      if (remaining > 0s) {
        io_context_.run_one_for(remaining);
        continue;
      }
      Disconnect();
      request.outcome =
          MakeError(StatusCode::kUnavailable, "no response from {} within {:g} seconds",
                    endpoints_[endpoint_index_].url.ToString(), ToSeconds(policy_.attempt_timeout));
    }
  }

  // All requests that have failed or are unanswered go to the next endpoint, in their order. So do
  // those with scores, whose versions would be lower than those of the resent requests before them.
  void PrepareRetry() {
    // After a refusal the connection still works, and later requests may yet succeed on it.
    for (Request& request : requests_) {
      if (connection_) WaitForOutcome(request);
    }
    SwitchEndpoint();
    for (Request& request : requests_) {
      if (request.HasScores() || (request.outcome && IsRetryable(request.outcome->status()))) {
        request.outcome.reset();
      }
    }
  }

  void SwitchEndpoint() {
    Disconnect();
    endpoint_index_ = (endpoint_index_ + 1) % endpoints_.size();
  }

  void Disconnect() {
    connection_.reset();
    for (Request& request : requests_) request.is_sent = false;
  }

  const std::vector<Endpoint> endpoints_;
  const RetryPolicy policy_;
  size_t endpoint_index_ = 0;
  std::deque<Request> requests_;
  TimePoint cancelled_retry_deadline_ = kDistantFuture;  // The next request inherits it.
  ReplyParser reply_parser_;
  uint64_t score_version_ = 0;  // Of the scores that were returned last.
  boost::asio::io_context io_context_{1};
  std::unique_ptr<HttpConnection> connection_;
};

BlockingClient::BlockingClient(std::vector<Endpoint> endpoints, RetryPolicy policy)
    : state_(std::make_unique<State>(std::move(endpoints), std::move(policy))) {}

BlockingClient::~BlockingClient() = default;

StatusOr<std::string> BlockingClient::Get(std::string_view path) {
  EnqueueGet(path);
  return AwaitResponse();
}

StatusOr<std::string> BlockingClient::Post(std::string_view path, std::string_view json_body) {
  EnqueuePost(path, std::string(json_body));
  return AwaitResponse();
}

StatusOr<std::string> BlockingClient::FetchStatus() { return state_->FetchStatus(); }

void BlockingClient::EnqueueGet(std::string_view path) { state_->Enqueue(path, std::nullopt); }

void BlockingClient::EnqueuePost(std::string_view path, std::string json_body) {
  state_->Enqueue(path, std::move(json_body));
}

StatusOr<std::string> BlockingClient::AwaitResponse() { return *state_->AwaitResponse(SIZE_MAX); }

std::optional<StatusOr<std::string>> BlockingClient::AwaitResponseOrCancel(size_t max_round_count) {
  return state_->AwaitResponse(max_round_count);
}

bool BlockingClient::HasResponse() const { return state_->HasResponse(); }

}  // namespace neurocut::tools
