// The server side of one HTTP/1.x connection.
#pragma once

#include <memory>
#include <optional>
#include <string_view>

#include "api/http/message_parser.h"
#include "api/request_pipeline.h"
#include "transport/stream.h"

namespace neurocut::api {

// Runs pipelined requests concurrently and writes their responses in order.
class HttpSession final : public Session {
 public:
  // The arguments must outlive the session.
  HttpSession(ThreadContext& thread, transport::Stream& stream);

  // Responds with `error` after all earlier requests, reads no more and closes.
  void Refuse(Status error);

  size_t HandleInput(std::string_view input) override;
  void HandleInputEnd() override;
  void WriteResponses() override;
  bool HasExpired(TimePoint now) override;

 private:
  void HandleHeader(bool has_buffered_input);
  void HandleMessage();
  Status CheckAccess(const HttpMessage& message);
  // Responds to the request that is being received, and ignores the rest of it.
  void RefuseMessage(Status error);

  PendingRequest& AddRequest();
  Status StartRequest(PendingRequest& request);
  Status StartOperation(Operation operation, HttpMessage& message);

  void AppendResponse(const PendingRequest& request, bool is_last, TimePoint now);
  // Appends the status line and the body of a 200 response, or returns the error to send instead.
  Status AppendSuccess(const PendingRequest& request, TimePoint now);
  void AppendBody(const PendingRequest& request, TimePoint now);
  const std::string& GetStatusBody(SharedStatus& status, Operation operation, TimePoint now) const;
  void UpdateFlowControl();
  // Call these only while a response is due and no output is queued.
  void SendResponsePrefix(TimePoint now);
  bool DetectDisconnect(TimePoint now);

  ThreadContext& thread_;
  ServerContext& server_;
  const HttpLimits& limits_;
  transport::Stream& stream_;
  std::unique_ptr<HttpParser> parser_;
  RequestPipeline pipeline_{thread_, *this};

  // The request that is being received.
  Operation operation_ = Operation::kNone;
  bool has_inference_path_ = false;
  bool is_head_ = false;
  bool is_message_refused_ = false;

  bool is_paused_ = false;
  bool has_last_request_ = false;
  bool is_closing_ = false;
  size_t sent_prefix_size_ = 0;  // The bytes of the next response that have been sent early.

  TimePoint receive_deadline_ = kDistantFuture;  // kDistantFuture between requests.
  TimePoint written_at_ = BootClock::now();
  // When the oldest score of the last write becomes stale.
  TimePoint output_stale_at_ = kDistantFuture;
};

}  // namespace neurocut::api
