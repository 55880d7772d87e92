// One gRPC call: length-prefixed messages in, and messages and a final status out.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "api/grpc/grpc_codec.h"
#include "api/grpc/health.pb.h"
#include "api/request_pipeline.h"
#include "transport/byte_queue.h"

namespace neurocut::api {

// The fields of a call's header that the gateway uses.
struct GrpcMetadata {
  std::string path;
  std::string authorization;
  std::string commit_token;
  std::optional<std::string> timeout;
  bool is_grpc = false;
  size_t byte_count = 0;  // Of all names and values.
};

// One thread makes all calls.
class GrpcCall {
 public:
  // The arguments must outlive the call. Call Start first.
  GrpcCall(ThreadContext& thread, Session& session) : thread_(thread), pipeline_(thread, session) {}
  ~GrpcCall();

  void Start(const GrpcMetadata& metadata);
  TimePoint start_time() const { return start_time_; }
  // From the grpc-timeout field.
  std::optional<Duration> timeout() const { return timeout_; }
  // Takes no more input, and ends with `error` after the responses to the earlier messages.
  void Fail(Status error);

  void AppendInput(std::string_view bytes);
  void EndInput() { is_input_ended_ = true; }

  // Starts the complete requests, and formats the responses that are due. Returns the input bytes
  // to give back to the client's flow control window.
  size_t Advance(TimePoint now);

  // The caller consumes it, but never at or after output_stale_at().
  transport::ByteQueue& output() { return output_; }
  TimePoint output_stale_at() const { return output_stale_at_; }
  // Present once nothing more will be added to output().
  std::optional<Status> GetFinalStatus() const;

  // Applies the timeouts. Returns true if the caller must reset the HTTP/2 stream.
  bool HasExpired(TimePoint now);

 private:
  Status CheckMetadata(const GrpcMetadata& metadata);
  TimePoint GetDeadline() const { return timeout_ ? start_time_ + *timeout_ : kDistantFuture; }
  void EndAtDeadline();
  void RecordUnstartedRequest();
  Status ReadMessages();
  Status StartRequest(std::string& message);
  void AppendResponse(const PendingRequest& request, TimePoint now);
  void AppendHealthResponse(const Status& status);
  void ContinueWatch(TimePoint now);
  void AppendMessage(std::string_view message);

  ThreadContext& thread_;
  ServerContext& server_ = thread_.server;
  RequestPipeline pipeline_;
  GrpcMethod method_;
  std::string commit_token_;  // From the call's metadata, or empty.
  const TimePoint start_time_ = BootClock::now();
  std::optional<Duration> timeout_;

  // The message that is being received, and the bytes after it that wait for the pipeline.
  std::optional<size_t> message_size_;
  std::string message_;
  transport::ByteQueue input_;
  size_t unacknowledged_byte_count_ = 0;
  bool is_input_ended_ = false;
  // Present once the call takes no more input.
  std::optional<Status> final_status_;
  // The last status that a health watch has sent. Absent once the watch must end.
  std::optional<grpc::health::v1::HealthCheckResponse::ServingStatus> watched_status_;

  transport::ByteQueue output_;
  TimePoint output_stale_at_ = kDistantFuture;
  TimePoint receive_deadline_ = kDistantFuture;
  TimePoint written_at_ = start_time_;
};

}  // namespace neurocut::api
