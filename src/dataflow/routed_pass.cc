#include "dataflow/routed_pass.h"

#include <algorithm>

#include "base/bytes.h"
#include "dataflow/replica_weights.h"

namespace neurocut::dataflow {
namespace {

// A group that is busier than the others is late in every hop. Hedges would only add to its work,
// so they wait for this multiple of its usual latency (journal/large-steps.md).
constexpr int kGroupLatencyHedgeFactor = 2;
constexpr int kGroupLatencySmoothingDivisor = 3;

}  // namespace

RoutedPass::RoutedPass(Router& router, PassOptions options, PassInput input)
    : router_(router),
      id_(router.next_pass_id_++),
      options_(std::move(options)),
      row_count_(input.rows.row_count()),
      start_time_(router.detector_.GetTime()),
      pass_(router.graph_, std::move(input), &router.input_cache_) {
  NEUROCUT_CHECK(row_count_ != 0);
  router.passes_[id_] = this;
  wire::StageRequest& request = *request_.mutable_stage_request();
  request.set_pass_id(id_);
  request.set_pass_class(options_.pass_class);
  *request.mutable_state() = options_.state;
  if (options_.pass_class != wire::TRAINING) return;
  *request.mutable_attempt() = options_.attempt;
  request.set_rank(options_.rank);
  request.set_is_replay(options_.is_replay);
  request.set_is_retained(options_.is_retained);
}

RoutedPass::~RoutedPass() { router_.passes_.erase(id_); }

HedgePolicy& RoutedPass::GetHedgePolicy() const {
  if (pass_.hop().is_backward) return router_.backward_hedge_policies_[pass_.hop().stage_index];
  return router_.hedge_policies_[pass_.hop().stage_index][options_.pass_class];
}

std::optional<size_t> RoutedPass::FindCall(NodeId server) const {
  const runtime::Topology& topology = router_.detector_.topology();
  if (calls_.empty() || topology.GetRole(server) != runtime::Role::kServer) return std::nullopt;
  const std::span<const PartitionId> partitions = pass_.hop().partitions;
  const auto matches = std::ranges::equal_range(partitions, topology.GetPartition(server));
  const size_t index = matches.begin() - partitions.begin();
  if (matches.empty() || calls_[index].is_answered) return std::nullopt;
  return index;
}

void RoutedPass::StartHop() {
  const Hop hop = pass_.hop();
  hop_start_time_ = traced_time_ = router_.detector_.GetTime();
  next_check_time_ = kDistantPast;
  unanswered_count_ = hop.partitions.size();
  request_.mutable_stage_request()->set_stage_index(hop.stage_index);
  request_.mutable_stage_request()->set_is_backward(hop.is_backward);
  if (!hop.is_backward) stage_servers_.emplace_back(hop.partitions.size());
  NEUROCUT_CHECK(hop.stage_index < stage_servers_.size());
  if (options_.is_retained) {
    forward_hops_.resize(hop.stage_index + 1);
    forward_hops_.back().resize(hop.partitions.size());
  }
  const Duration hedge_delay = GetHedgePolicy().GetDelay(
      router_.detector_.tuning(), options_.pass_class == wire::LIVE_SCORING, row_count_);
  for (size_t index = 0; index < hop.partitions.size(); ++index) {
    Call& call = calls_.emplace_back();
    if (hop.is_backward && !options_.is_retained) {
      SendRequest(index, stage_servers_[hop.stage_index][index]);
    } else {
      const PartitionId partition = hop.partitions[index];
      Route& route = router_.routes_[partition.value()];
      const std::optional<NodeId> first_server =
          hop.is_backward ? stage_servers_[hop.stage_index][index]
                          : AssignReplica(router_.detector_.topology().ListGroupMembers(partition),
                                          options_.server_weights, options_.position);
      if (first_server && options_.pins_replicas) {
        call.pinned_route = std::make_unique<Route>(Route{
            .nodes = {*first_server}, .preferred_count = 1, .active_count = 1, .linked_count = 1});
      } else if (first_server) {
        LinkAssignedNode(router_.detector_, *first_server, route);
      }
      call.hedged.emplace(
          options_.pass_class == wire::BULK_SCORING ? router_.bulk_selector_ : router_.selector_,
          router_.hedge_budget_, call.pinned_route ? *call.pinned_route : route, hedge_delay,
          first_server);
      // On a slow cluster, the resends would otherwise follow the client's timeout.
      if (options_.pass_class == wire::LIVE_SCORING) {
        call.hedged->LimitResendDelay(router_.detector_.tuning().link_timeout);
      }
      if (IsRetainedForwardHop()) {
        call.hedged->SetMinHedgeDelay(kGroupLatencyHedgeFactor *
                                      router_.group_latencies_[partition.value()]);
      }
    }
  }
}

void RoutedPass::SendRequest(size_t call_index, NodeId server) {
  FailureDetector& environment = router_.detector_;
  const TimePoint now = environment.GetTime();
  wire::StageRequest& request = *request_.mutable_stage_request();
  request.set_timeout_ms(std::max<Duration>(options_.deadline - now, 0ms) / 1ms + 1);
  if (request.has_attempt()) request.set_version_age_ms((now - options_.last_commit_time) / 1ms);
  pass_.EncodeRequest(pass_.hop().partitions[call_index], *request.mutable_payload());
  if (request.is_backward()) AddBackwardFields(call_index, server);
  Call& call = calls_[call_index];
  if (!std::exchange(call.is_sent, true)) call.send_delay = now - hop_start_time_;
  if (options_.pass_class == wire::LIVE_SCORING) {
    router_.selector_.lags().RecordRequest({id_, request.stage_index()}, calls_.size(), server,
                                           now);
  }
  environment.Send(server, request_);
  environment.FlushMessages();  // It travels while the next request is encoded.
  if (options_.is_retained && !request.is_backward()) {
    forward_hops_.back()[call_index].set_payload(request.payload());
  }
}

void RoutedPass::AddBackwardFields(size_t call_index, NodeId server) {
  wire::StageRequest& request = *request_.mutable_stage_request();
  size_t earlier_call_count = 0;
  for (const auto& servers : std::span(stage_servers_).first(request.stage_index())) {
    earlier_call_count += servers.size();
  }
  request.set_call_index(earlier_call_count + call_index);
  if (calls_[call_index].is_sent || server != stage_servers_[request.stage_index()][call_index]) {
    *request.mutable_forward_hop() = forward_hops_.at(request.stage_index())[call_index];
  } else {
    request.clear_forward_hop();
  }
}

void RoutedPass::HandleReply(NodeId server, const wire::StageReply& reply) {
  // A busy server's reply often follows that of its hedge.
  if (options_.pass_class == wire::LIVE_SCORING && !reply.is_declined()) {
    router_.selector_.RecordQueueDelay(server, reply.queue_us() * 1us);
  }
  const std::optional<size_t> index = FindCall(server);
  if (!index) return;
  const Hop hop = pass_.hop();
  if (reply.stage_index() != hop.stage_index || reply.is_backward() != hop.is_backward) return;
  if (reply.is_declined()) return HandleRefusal(server, reply.error());
  if (const Status status = pass_.AddReply(hop.partitions[*index], reply.payload()); !status.ok()) {
    router_.detector_.Log(runtime::Severity::kWarning, GetMessage(status));
    return HandleRefusal(server, GetMessage(status));
  }
  Call& call = calls_[*index];
  call.is_answered = true;
  const Duration reply_latency = router_.detector_.GetTime() - hop_start_time_;
  delays_.AddReply(reply_latency, reply.residence_us() * 1us, reply.queue_us() * 1us);
  hop_durations_.AddReply(hop.stage_index, calls_.size() - unanswered_count_ + 1, calls_.size(),
                          call.send_delay, reply_latency, reply.residence_us() * 1us,
                          reply.queue_us() * 1us);
  if (options_.waits != nullptr) RecordReply(call, server);
  if (call.hedged) {
    const std::vector<HedgedCall::Request>& requests = call.hedged->pending_requests();
    AddHopDuration(/*is_hedge_reply=*/!requests.empty() && requests.front().node != server);
    stage_servers_[hop.stage_index][*index] = server;
    GetHedgePolicy().ObserveLatency(router_.detector_.GetTime() - hop_start_time_, row_count_);
    if (options_.is_retained) CancelOtherRequests(*call.hedged, server);
    if (const auto latency = call.hedged->HandleReply(server); latency && IsRetainedForwardHop()) {
      Duration& mean = router_.group_latencies_[hop.partitions[*index].value()];
      mean += (*latency - mean) / kGroupLatencySmoothingDivisor;
    }
    call.hedged.reset();
  }
  if (IsRetainedForwardHop()) {
    forward_hops_.back()[*index].set_range_count(reply.range_count());
    forward_hops_.back()[*index].set_reply_hash(HashBytes(reply.payload()));
  }
  --unanswered_count_;
  ScheduleHedges();
  if (unanswered_count_ != 0) return;
  calls_.clear();
  delays_.FinishHop();
  pass_.FinishHop();
  if (options_.pass_class == wire::TRAINING && is_finished() && result().is_over_budget) {
    CancelTraces();
  }
}

// A stall of this node or of its network delays a whole hop, so it hardly changes the time from the
// median reply to the later ones.
void RoutedPass::ScheduleHedges() {
  if (unanswered_count_ == calls_.size() / 2) next_check_time_ = kDistantPast;
  // A training hop's usual latency is mostly queueing, and so says little about one slow server.
  if ((options_.pass_class != wire::LIVE_SCORING && !IsRetainedForwardHop()) ||
      unanswered_count_ > calls_.size() / 2)
    return;
  const TimePoint now = router_.detector_.GetTime();
  if (unanswered_count_ < calls_.size() / 2) {
    return GetHedgePolicy().ObserveLag(now - median_reply_time_);
  }
  median_reply_time_ = now;
  const std::optional<Duration> delay =
      GetHedgePolicy().GetDelayAfterMedian(router_.detector_.tuning(), row_count_);
  // A shorter delay of one request hardly delays a step.
  const Duration min_delay =
      IsRetainedForwardHop() ? router_.detector_.tuning().ping_delay / 2 : Duration();
  for (Call& call : calls_) {
    if (delay && call.hedged) call.hedged->ScheduleHedge(now + std::max(*delay, min_delay));
  }
}

void RoutedPass::RecordReply(const Call& call, NodeId server) {
  const TimePoint now = router_.detector_.GetTime();
  const wire::Wait::Kind kind =
      pass_.hop().is_backward ? wire::Wait::BACKWARD_REPLY : wire::Wait::FORWARD_REPLY;
  // The reply to a hedge is late because of the replica that was asked first.
  if (call.hedged && !call.hedged->pending_requests().empty()) {
    server = call.hedged->pending_requests().front().node;
  }
  if (!pass_.hop().is_backward) forward_latencies_.push_back({server, now - hop_start_time_});
  options_.waits->ObserveMessage(kind, server, now);
  if (unanswered_count_ == 1) options_.waits->FinishWait(kind, now);
}

void RoutedPass::AddHopDuration(bool is_hedge_reply) {
  const TimePoint now = router_.detector_.GetTime();
  Duration* sum = nullptr;
  if (unanswered_count_ == 1 && is_hedge_reply) {
    sum = &hop_durations_.hedged_reply;
  } else if (unanswered_count_ == calls_.size()) {
    sum = &hop_durations_.first_reply;
  } else if (unanswered_count_ == 1) {
    sum = &hop_durations_.last_reply;
  } else if (unanswered_count_ == calls_.size() / 2 + 1) {
    sum = &hop_durations_.median_reply;
  }
  if (sum != nullptr) *sum += now - std::exchange(traced_time_, now);
}

// A server with a long queue would otherwise still compute each request that a hedge has taken
// over.
void RoutedPass::CancelOtherRequests(const HedgedCall& call, NodeId replier) {
  for (const HedgedCall::Request& pending : call.pending_requests()) {
    if (pending.node == replier) continue;
    wire::StageRequest& request = *request_.mutable_stage_request();
    request.clear_payload();
    request.clear_forward_hop();
    request.set_is_cancellation(true);
    router_.detector_.Send(pending.node, request_);
    request.set_is_cancellation(false);
  }
}

// The traces of such passes are the largest, and would otherwise stay until the attempt ends.
void RoutedPass::CancelTraces() {
  wire::StageRequest& request = *request_.mutable_stage_request();
  request.set_is_cancellation(true);
  request.clear_payload();
  request.set_version_age_ms((router_.detector_.GetTime() - options_.last_commit_time) / 1ms);
  for (uint32_t stage_index = 0; const std::vector<NodeId>& servers : stage_servers_) {
    request.set_stage_index(stage_index++);
    router_.detector_.Multicast(servers, request_);
  }
}

void RoutedPass::HandleRefusal(NodeId server, std::string_view error) {
  const std::optional<size_t> index = FindCall(server);
  if (!index) return;
  if (std::optional<HedgedCall>& call = calls_[*index].hedged) {
    if (!call->HandleRefusal(server)) return;
    next_check_time_ = kDistantPast;
    if (!call->IsExhausted()) return;
    if (!error.empty()) {
      failure_ = {std::nullopt, std::string(error)};
    } else if (options_.pass_class == wire::TRAINING) {
      failure_ = {server};  // Only a new attempt brings a new view.
    }
  } else if (server == stage_servers_[pass_.hop().stage_index][*index]) {
    failure_ = {server, std::string(error)};
  }
  if (failure_) calls_.clear();
}

void RoutedPass::VisitAwaitedServers(absl::FunctionRef<void(NodeId, TimePoint)> visit) const {
  for (size_t index = 0; index < calls_.size(); ++index) {
    if (const std::optional<HedgedCall>& call = calls_[index].hedged) {
      for (const HedgedCall::Request& request : call->pending_requests()) {
        visit(request.node, kDistantFuture);
      }
    } else if (!calls_[index].is_answered) {
      visit(stage_servers_[pass_.hop().stage_index][index],
            hop_start_time_ + (hop_start_time_ - start_time_));
    }
  }
}

TimePoint RoutedPass::Advance() {
  if (failure_ || is_finished()) return kDistantFuture;
  if (calls_.empty()) StartHop();
  if (router_.detector_.GetTime() < next_check_time_) return next_check_time_;
  next_check_time_ = kDistantFuture;
  // If most replies are late, the cause is more likely this node than any of the servers.
  const bool may_hedge = unanswered_count_ <= std::max<size_t>(1, calls_.size() / 2);
  for (size_t index = 0; index < calls_.size(); ++index) {
    if (!calls_[index].hedged) continue;
    const auto send_request = [this, index](NodeId server) { SendRequest(index, server); };
    next_check_time_ =
        std::min(next_check_time_, calls_[index].hedged->Advance(may_hedge, send_request));
  }
  return next_check_time_;
}

}  // namespace neurocut::dataflow
