#include "tools/client/blocking_client.h"

#include <absl/functional/function_ref.h>

#include <algorithm>
#include <boost/asio/io_context.hpp>
#include <deque>
#include <random>
#include <thread>

#include "tools/client/http_connection.h"
#include "tools/client/json_response.h"
#include "tools/client/reply_parser.h"
#include "tools/client/score_hedger.h"

namespace neurocut::tools {
namespace {

constexpr Duration kInitialBackoff = 20ms;
constexpr Duration kMaxBackoff = 1s;
constexpr Duration kStaleScoreAge = 2s;
// A larger score is probably bulk scoring, whose latency depends on its size.
constexpr size_t kMaxHedgedBodyBytes = 16 << 10;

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
      : endpoints_(std::move(endpoints)),
        policy_(std::move(policy)),
        hedger_(endpoints_.size(), /*client_count=*/1, std::random_device()()),
        connections_(endpoints_.size()) {}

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
      const bool is_hedged = MayHedge();
      SendRequests();
      if (is_hedged) {
        WaitWithHedge(requests_.front());
      } else {
        WaitForOutcome(requests_.front());
      }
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
    // Points to this request while it is sent. Responses of other attempts are dropped.
    std::shared_ptr<Request*> attempt;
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

  // Sends the content of `request`. `result` gets the outcome, unless its attempt is reset by then.
  void StartAttempt(size_t endpoint_index, const Request& request, Request& result) {
    result.attempt = std::make_shared<Request*>(&result);
    std::unique_ptr<HttpConnection>& connection = connections_[endpoint_index];
    if (!connection) connection = HttpConnection::Create(io_context_, endpoints_[endpoint_index]);
    auto on_response = [weak_result = std::weak_ptr(result.attempt),
                        send_time = BootClock::now()](StatusOr<HttpResponse> response) {
      if (weak_result.expired()) return;
      Request& answered = **weak_result.lock();
      const Status status = response.ok() ? ToStatus(*response) : response.status();
      if (status.ok()) answered.age_measured_after = send_time + response->gateway_elapsed_time;
      answered.outcome = status.ok() ? StatusOr<std::string>(std::string(response->body)) : status;
    };
    if (request.body) {
      connection->Post(request.path, *request.body, std::move(on_response));
    } else {
      connection->Get(request.path, std::move(on_response));
    }
  }

  void SendRequests() {
    // Detects that the gateway has closed an idle connection, which would cost an attempt.
    io_context_.restart();
    io_context_.poll();
    for (Request& request : requests_) {
      if (!request.outcome && !request.attempt) StartAttempt(endpoint_index_, request, request);
    }
    if (connections_[endpoint_index_]) connections_[endpoint_index_]->Flush();
  }

  // Returns `is_done()`.
  bool RunUntil(TimePoint deadline, absl::FunctionRef<bool()> is_done) {
    while (!is_done()) {
      const Duration remaining = deadline - BootClock::now();
      if (remaining <= 0s) return false;
      io_context_.restart();
      io_context_.run_one_for(remaining);
    }
    return true;
  }

  void WaitForOutcome(Request& request, TimePoint start_time = BootClock::now()) {
    const auto has_outcome = [&] { return request.outcome.has_value(); };
    if (RunUntil(start_time + policy_.attempt_timeout, has_outcome)) return;
    Disconnect();
    request.outcome =
        MakeError(StatusCode::kUnavailable, "no response from {} within {:g} seconds",
                  endpoints_[endpoint_index_].url.ToString(), ToSeconds(policy_.attempt_timeout));
  }

  // Later requests of a pipeline would get lower versions than a hedge before them.
  bool MayHedge() const {
    const Request& request = requests_.front();
    return requests_.size() == 1 && !request.attempt && request.path == "/v1/score" &&
           request.body && request.body->size() <= kMaxHedgedBodyBytes;
  }

  // The slower attempt keeps its connection, since a gateway counts a closed one as a failure.
  void WaitWithHedge(Request& request) {
    const TimePoint start_time = BootClock::now();
    hedger_.AddRequest();
    RunUntil(start_time + std::min(hedger_.GetDelay(), policy_.attempt_timeout),
             [&] { return request.outcome.has_value(); });
    if (const auto index = request.outcome ? std::nullopt : hedger_.StartHedge(endpoint_index_)) {
      Request hedge{.path = request.path};
      // The hedge would wait behind an earlier attempt, and a silent gateway would collect them.
      if (connections_[*index] && connections_[*index]->GetOutstandingCount() != 0) {
        connections_[*index].reset();
      }
      StartAttempt(*index, request, hedge);
      connections_[*index]->Flush();
      RunUntil(start_time + policy_.attempt_timeout,
               [&] { return request.outcome || hedge.HasScores(); });
      if (!request.outcome && hedge.HasScores()) {
        endpoint_index_ = *index;
        request.attempt.reset();
        request.outcome = std::move(hedge.outcome);
        request.age_measured_after = hedge.age_measured_after;
      }
    }
    WaitForOutcome(request, start_time);
    if (request.HasScores()) hedger_.ObserveLatency(BootClock::now() - start_time);
  }

  // All requests that have failed or are unanswered go to the next endpoint, in their order. So do
  // those with scores, whose versions would be lower than those of the resent requests before them.
  void PrepareRetry() {
    // After a refusal the connection still works, and later requests may yet succeed on it.
    for (Request& request : requests_) {
      if (connections_[endpoint_index_]) WaitForOutcome(request);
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
    Disconnect();  // It may still have the slower attempt of a hedged request.
  }

  void Disconnect() {
    connections_[endpoint_index_].reset();
    for (Request& request : requests_) request.attempt.reset();
  }

  const std::vector<Endpoint> endpoints_;
  const RetryPolicy policy_;
  ScoreHedger hedger_;
  size_t endpoint_index_ = 0;
  std::deque<Request> requests_;
  TimePoint cancelled_retry_deadline_ = kDistantFuture;  // The next request inherits it.
  ReplyParser reply_parser_;
  uint64_t score_version_ = 0;  // Of the scores that were returned last.
  boost::asio::io_context io_context_{1};
  std::vector<std::unique_ptr<HttpConnection>> connections_;  // By endpoint index; may be null.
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
