#pragma once

#include <cstdint>
#include <deque>
#include <optional>
#include <string>
#include <vector>

#include "dataflow/pass.h"
#include "dataflow/queue_meter.h"
#include "dataflow/router.h"
#include "dataflow/wait_recorder.h"
#include "runtime/score_trace.h"

namespace neurocut::dataflow {

struct PassOptions {
  wire::PassClass pass_class = wire::LIVE_SCORING;
  wire::StateId state;  // It must be committed.
  TimePoint deadline;   // Servers drop the requests of the pass after this.
  // Training only; see wire::StageRequest.
  wire::AttemptId attempt;
  uint32_t rank = 0;
  TimePoint last_commit_time;
  // See replica_weights.h.
  std::string server_weights;
  float position = 0;
  bool is_replay = false;
  bool is_retained = false;
  WaitRecorder* waits = nullptr;  // If set, it gets a wait for each hop, and must outlive the pass.
  bool pins_replicas = false;     // See wire::TrainingRequest.
};

struct PassFailure {
  // Without one, every replica of some partition had the error.
  std::optional<NodeId> server;
  std::string error;  // Empty if the server declined or its link closed.
};

// The server that got a forward request first, and the time until any replica's reply.
struct ForwardLatency {
  NodeId server;
  Duration duration;
};

// One pass on its way through the stages. A forward request may go to any replica, and is hedged. A
// backward request goes to the server whose forward reply was used, which has the trace. With
// is_retained it is hedged too, and then carries the forward request.
//
// The pass keeps trying until it has finished or failed. Destroying it cancels it.
class RoutedPass {
 public:
  // The router's next Advance sends the first requests.
  RoutedPass(Router& router, PassOptions options, PassInput input);
  RoutedPass(const RoutedPass&) = delete;
  RoutedPass& operator=(const RoutedPass&) = delete;
  ~RoutedPass();

  bool is_finished() const { return pass_.is_finished(); }
  const PassResult& result() const { return pass_.result(); }
  const std::optional<PassFailure>& failure() const { return failure_; }
  TimePoint start_time() const { return start_time_; }
  const runtime::HopDurations& hop_durations() const { return hop_durations_; }
  PassDelays GetDelays() const { return delays_.GetSums(); }
  // For each stage so far and each of its partitions, the server whose last reply was used.
  const std::vector<std::vector<NodeId>>& stage_servers() const { return stage_servers_; }
  // Empty unless PassOptions::waits is set.
  const std::vector<ForwardLatency>& forward_latencies() const { return forward_latencies_; }

  // Calls visit(server, due_time) for each unanswered request. One that is not hedged is due after
  // as much time as the pass had taken before it. The others have no due time.
  void VisitAwaitedServers(absl::FunctionRef<void(NodeId, TimePoint)> visit) const;

 private:
  friend class Router;

  // The present hop's request for one partition.
  struct Call {
    bool is_answered = false;
    bool is_sent = false;
    Duration send_delay{};                // From the hop's start to the first request.
    std::unique_ptr<Route> pinned_route;  // If it is set, `hedged` refers to it.
    std::optional<HedgedCall> hedged;     // Until it is answered.
  };

  // The position of the unanswered call that `server` could answer.
  std::optional<size_t> FindCall(NodeId server) const;
  HedgePolicy& GetHedgePolicy() const;
  bool IsRetainedForwardHop() const { return options_.is_retained && !pass_.hop().is_backward; }
  void StartHop();
  void SendRequest(size_t call_index, NodeId server);
  void HandleReply(NodeId server, const wire::StageReply& reply);
  void AddBackwardFields(size_t call_index, NodeId server);
  void RecordReply(const Call& call, NodeId server);
  // Call it after each reply.
  void ScheduleHedges();
  void AddHopDuration(bool is_hedge_reply);
  void CancelOtherRequests(const HedgedCall& call, NodeId replier);
  void CancelTraces();
  void HandleRefusal(NodeId server, std::string_view error);
  TimePoint Advance();

  Router& router_;
  const uint64_t id_;
  const PassOptions options_;
  const uint32_t row_count_;
  const TimePoint start_time_;
  Pass pass_;
  std::optional<PassFailure> failure_;
  std::vector<std::vector<NodeId>> stage_servers_;
  std::vector<ForwardLatency> forward_latencies_;
  // With is_retained, indexed like stage_servers_, until the stage's backward hop is complete.
  std::vector<std::vector<wire::StageRequest::ForwardHop>> forward_hops_;

  std::deque<Call> calls_;  // One for each partition of the hop. Empty until it has started.
  size_t unanswered_count_ = 0;
  TimePoint hop_start_time_;
  TimePoint median_reply_time_;
  TimePoint traced_time_;  // hop_durations_ covers the present hop until then.
  runtime::HopDurations hop_durations_;
  PassDelayRecorder delays_;
  TimePoint next_check_time_ = kDistantPast;
  wire::Envelope request_;  // Reused, so that its payload is allocated once.
};

}  // namespace neurocut::dataflow
