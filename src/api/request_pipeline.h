// The path of a request from its body to its checked reply, for every protocol.
#pragma once

#include <cstdint>
#include <deque>
#include <functional>
#include <memory>
#include <optional>
#include <stop_token>
#include <string>
#include <string_view>

#include "api/http_context.h"
#include "api/routes.h"
#include "api/session.h"
#include "api/version_floor.h"
#include "runtime/commit_tokens.h"

namespace neurocut::api {

struct PendingRequest {
  // The error to respond with, or OK.
  Status GetStatus() const;

  Operation operation = Operation::kNone;
  bool is_interim = false;  // Stands for "100 Continue".
  bool is_http_1_0 = false;
  bool is_head = false;
  bool is_query = false;            // Counts toward HttpLimits::max_pipelined_queries.
  bool has_inference_path = false;  // Under /v2, whether or not the path is known.
  TimePoint received_at;
  TimePoint deadline = kDistantFuture;      // The client's. It can shorten a score's timeout.
  std::optional<TimePoint> parse_end_time;  // Set only for a score whose stages are recorded.
  size_t row_count = 0;
  size_t byte_count = 0;
  // Not 0 while parsing or a service call is outstanding; `reply` is valid otherwise.
  uint64_t ticket = 0;
  ServiceReply reply;
  runtime::ScoreRequest score;  // Kept for scoring again. Its timeout counts from `received_at`.
  InferenceFormat format;
  std::string body;  // Only after KeepBody.
  bool has_read_fields = false;
  std::string commit_token;  // Of a score, until its body is parsed.
  // The reply of a batch, while the admin state is read to find the last rollback.
  std::optional<runtime::TrainReply> held_acknowledgement;
  // Calls the service for the query with this index. Empty once the query has been repeated.
  std::move_only_function<void(size_t request_index)> start_query;
};

// The requests of one HTTP/1.x connection or one gRPC call. They run concurrently, and their
// replies leave in order, fresh, and with versions that never decrease. One thread makes all calls.
class RequestPipeline {
 public:
  // The arguments must outlive the pipeline.
  RequestPipeline(ThreadContext& thread, Session& session) : thread_(thread), session_(session) {}
  RequestPipeline(const RequestPipeline&) = delete;
  RequestPipeline& operator=(const RequestPipeline&) = delete;
  // Cancels the parsing, the scores and the admin requests in progress. Records the requests
  // without a response in the metrics.
  ~RequestPipeline();

  Session& session() { return session_; }
  size_t size() const { return requests_.size(); }
  bool empty() const { return requests_.empty(); }
  // While this holds, the session must take no more requests from its client.
  bool IsFull() const;
  // Fails with kResourceExhausted if the connection may buffer no more input.
  Status CheckBufferLimit() const;
  // Calls AccessPolicy::Authenticate, and records a success in the session's usage.
  StatusOr<Rights> Authenticate(std::string_view authorization);

  // The new request's reply is OK, unless the caller sets it or calls a Start method.
  PendingRequest& AddRequest(Operation operation);
  // These start the newest request. StartRows may overwrite or take `body`.
  void StartRows(BodyType type, std::string& body, std::string_view header_length = {});
  void StartReadinessProbe();
  void StartStatusQuery();
  // Once the reply is OK, ServerContext::fields has every acknowledged field.
  void StartFieldRead();
  void StartProducerQuery(std::string producer_id);
  void StartLearnedRowsQuery(wire::LearnedRowsQuery query);
  void StartExport(wire::ExportRequest request);
  void StartAdminRequest(runtime::AdminCall call);
  // Calls `start`, which starts the request, once `token` has passed CommitTokens::AwaitCheck.
  // Returns the request's error if that is known at once.
  Status StartAfterTokenCheck(std::string token, std::move_only_function<Status()> start);
  // For a newest request that is answered from its body when its response is written.
  void KeepBody(std::string body);

  // Refuses a score whose timeout has passed during its token check. Returns true if it did, and
  // the caller must then call Session::WriteResponses.
  bool ExpireTokenCheck(TimePoint now);

  // Returns true if the caller must call Session::WriteResponses.
  bool AcceptReply(uint64_t request_number, ServiceReply reply);

  // Returns the oldest request if its reply may be written at `now`, which the caller must then do.
  // Starts it again if it is stale or would go back in version.
  PendingRequest* GetWritableRequest(TimePoint now);
  // Also records the response in the metrics.
  void RemoveWrittenRequest(TimePoint now);

  // Charges the requests and the session's `buffer_bytes` to the buffer limits.
  void UpdateBufferedBytes(size_t buffer_bytes);

 private:
  void SetSize(PendingRequest& request, size_t row_count, size_t byte_count);
  // Supersedes the request's outstanding call, if any.
  uint64_t IssueTicket(size_t request_index);
  template <typename Reply>
  runtime::ReplyHandler<Reply> MakeHandler(size_t request_index);
  // Stops reading the connection until the ResendLimiter admits `body`.
  void ParseResentBatch(std::string& body);
  void ParseRows(BodyType type, std::string& body, std::string_view header_length);
  // This gateway may not know of an added field yet, so `error` holds only after a version read.
  void ParseAgainAfterFieldRead(std::shared_ptr<RetainedBody> body, Status error);
  void SubmitBody(size_t request_index, ParsedBody body, TimePoint now);
  void SubmitScore(size_t request_index, Version min_version, TimePoint now);
  // Starts the newest request, a query without effects whose response has a version.
  void StartQuery(std::move_only_function<void(size_t request_index)> start);
  // These return false if the first request was submitted again.
  bool CheckFirstScore(TimePoint now);
  bool CheckFirstQuery();
  // An acknowledgement gets the connection's version, unless a rollback may lie between the two.
  // Returns false if the first request must wait for the admin state, which happens only after a
  // rollback, a correction or an admin action, or with a coordinator of an older release.
  bool CheckFirstAcknowledgement();
  void ReleaseAcknowledgement(PendingRequest& request, const ServiceReply& state_reply);

  ThreadContext& thread_;
  Session& session_;
  ServerContext& server_ = thread_.server;

  // Requests without a written response, oldest first, and their totals.
  std::deque<PendingRequest> requests_;
  uint64_t first_request_number_ = 0;
  size_t query_count_ = 0;
  size_t row_count_ = 0;
  size_t byte_count_ = 0;
  size_t reported_byte_count_ = 0;  // This pipeline's part of ServerContext::buffered_bytes.
  size_t refused_batch_count_ = 0;  // As many later batches count as resends.
  bool is_parsing_ = false;         // In the background.
  std::move_only_function<Status()> deferred_start_;  // Of the newest request.
  VersionFloor version_floor_;
  runtime::RollbackFreeRange rollback_free_range_;  // It starts at a rollback, or at version 0.
  std::stop_source cancellation_;
  std::stop_source score_cancellation_;  // Replaced when the scores are submitted again.
};

// Empties the thread's inbox. Stores all replies first, so that each connection gets one write.
void DeliverReplies(ThreadContext& thread);

}  // namespace neurocut::api
