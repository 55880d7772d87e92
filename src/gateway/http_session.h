// The server side of one HTTP connection.
#pragma once

#include <cstdint>
#include <deque>
#include <functional>
#include <memory>
#include <optional>
#include <string_view>

#include "gateway/http_context.h"
#include "gateway/routes.h"
#include "gateway/version_floor.h"
#include "http/message_parser.h"
#include "transport/stream.h"

namespace neurocut {

// Runs pipelined requests concurrently and writes their responses in order. One thread makes all
// calls. No method destroys the session or calls `on_close` before it returns.
class HttpSession {
 public:
  // How often the owner calls HasExpired.
  static constexpr Duration kExpiryInterval = 100ms;

  // `on_close` may destroy the session.
  HttpSession(ThreadContext& thread, std::unique_ptr<Stream> stream,
              std::move_only_function<void()> on_close);
  ~HttpSession();

  // Responds with `error` after all earlier requests, reads no more and closes.
  void Refuse(Status error);

  // Stores a reply. Returns true if the caller must call WriteResponses.
  bool AcceptReply(uint64_t request_number, ServiceReply reply);
  void WriteResponses();

  // Applies the timeouts. Returns true if the caller must destroy the session.
  bool HasExpired(TimePoint now);

 private:
  struct Request {
    Operation operation = Operation::kNone;
    bool is_interim = false;  // Stands for "100 Continue".
    bool is_http_1_0 = false;
    bool is_head = false;
    TimePoint received_at;
    size_t row_count = 0;
    size_t byte_count = 0;
    // Not 0 while a service call is outstanding; `reply` is valid otherwise.
    uint64_t ticket = 0;
    ServiceReply reply;
    ScoreRequest score;  // Kept for scoring again. Its timeout counts from `received_at`.
  };

  size_t HandleInput(std::string_view input);
  void HandleHeader(bool has_buffered_input);
  void HandleMessage();
  Status CheckAccess(const HttpMessage& message) const;
  Status CheckBufferLimit() const;
  // Responds to the request that is being received, and ignores the rest of it.
  void RefuseMessage(Status error);

  Request& AddRequest();
  Status StartRequest(Request& request);
  template <typename Reply>
  ReplyHandler<Reply> MakeHandler(size_t request_index);
  void SubmitScore(size_t request_index, Version min_version, TimePoint now);

  // Returns false if the first request was submitted again.
  bool CheckFirstScore(TimePoint now);
  void AppendResponse(Request& request, bool is_last, TimePoint now);
  void AppendBody(Request& request, TimePoint now);
  void RemoveFirstRequest();

  bool IsPipelineFull() const;
  void UpdateFlowControl();

  ThreadContext& thread_;
  ServerContext& server_;
  const HttpLimits& limits_;
  std::unique_ptr<HttpParser> parser_;

  // The request that is being received.
  Operation operation_ = Operation::kNone;
  bool is_message_refused_ = false;

  // Requests without a written response, oldest first, and their totals.
  std::deque<Request> requests_;
  uint64_t first_request_number_ = 0;
  size_t request_row_count_ = 0;
  size_t request_byte_count_ = 0;
  size_t reported_byte_count_ = 0;  // This session's part of ServerContext::buffered_bytes.

  VersionFloor version_floor_;
  bool is_paused_ = false;
  bool has_last_request_ = false;
  bool is_closing_ = false;

  TimePoint receive_deadline_;  // kDistantFuture between requests.
  TimePoint written_at_;
  // When the oldest score of the last write becomes stale.
  TimePoint output_stale_at_ = kDistantFuture;

  std::unique_ptr<Stream> stream_;
};

}  // namespace neurocut
