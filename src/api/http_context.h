// The state that sessions share.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <atomic>
#include <cstdint>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "api/body_parser.h"
#include "api/http_server.h"
#include "api/inference/inference.h"
#include "api/parse_limiter.h"
#include "api/read_queue_limiter.h"
#include "api/reply_inbox.h"
#include "api/resend_limiter.h"
#include "api/shared_query.h"

namespace neurocut::api {

class RequestPipeline;
class Session;

// Shared by all threads of a server.
struct ServerContext {
  bool IsOverBufferLimit() const {
    return buffered_bytes.load(std::memory_order_relaxed) > options.limits.max_buffered_bytes;
  }

  bool is_draining() const { return grace_end_time.load() != kDistantFuture; }
  bool HasGracePeriodEnded() const {
    return is_draining() && BootClock::now() >= grace_end_time.load();
  }
  Status CheckNotDraining() const {
    return is_draining() ? absl::UnavailableError("the gateway is shutting down") : OkStatus();
  }

  const HttpServerOptions options;
  runtime::GatewayService& service;
  const AccessPolicy access{options.tokens};
  GatewayMetrics metrics;
  const std::shared_ptr<runtime::TrafficCounters> traffic =
      options.traffic ? options.traffic
                      : std::make_shared<runtime::TrafficCounters>(options.settings);
  // Reply handlers share it, because they may outlive the server.
  const std::shared_ptr<FieldRegistry> fields = std::make_shared<FieldRegistry>(options.settings);
  std::atomic<size_t> connection_count = 0;
  std::atomic<size_t> buffered_bytes = 0;
  std::atomic<TimePoint> grace_end_time = kDistantFuture;  // Set by HttpServer::Drain.
};

// Shared by the sessions of one thread, and used on that thread only.
struct ThreadContext {
  // Where the reply to a service call goes.
  struct Recipient {
    RequestPipeline* pipeline = nullptr;
    uint64_t request_number = 0;
  };

  ServerContext& server;
  std::shared_ptr<ReplyInbox> inbox;
  // Runs a job on another thread, with that thread's parser.
  std::move_only_function<void(ParseJob)> run_in_background;
  // Calls GatewayService::Score, at once or later on this thread. Keeps the order of the calls.
  std::move_only_function<void(runtime::ScoreRequest, runtime::ReplyHandler<runtime::ScoreReply>)>
      submit_score = std::bind_front(&runtime::GatewayService::Score, &server.service);
  ParseLimiter parse_limiter{server.options.limits.score_latency_target, [] {}};
  // Calls the function on this thread, at the given time or later.
  std::move_only_function<void(TimePoint, std::move_only_function<void()>)> run_at =
      [](TimePoint, std::move_only_function<void()> callback) { callback(); };
  // On the service's event loop, the servers' replies for each hop wait behind the clients too.
  ReadQueueLimiter read_queue_limiter{server.options.limits.score_latency_target * 4 /
                                      (server.options.io_context == nullptr ? 5 : 20)};
  ResendLimiter resend_limiter;
  BodyParser parser{server.options.settings, server.options.model_name, server.traffic.get()};
  // By ticket. A ticket is never reused, and a reply whose ticket was erased is dropped.
  absl::flat_hash_map<uint64_t, Recipient> recipients;
  uint64_t last_ticket = 0;
  uint64_t score_count = 0;
  SharedQuery status_query{[this] {
    server.service.GetStatus(inbox->MakeHandler<runtime::StatusReply>(++last_ticket));
    return last_ticket;
  }};
  SharedQuery readiness_query{[this] {
    server.service.Score(MakeReadinessProbe(),
                         inbox->MakeHandler<runtime::ScoreReply>(++last_ticket));
    return last_ticket;
  }};
  // Scratch buffers.
  std::string body;
  std::string output;
  std::vector<ReplyInbox::Delivery> deliveries;
  std::vector<Session*> writable_sessions;
};

}  // namespace neurocut::api
