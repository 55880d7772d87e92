#include "scoring/score_forwarder.h"

#include <algorithm>
#include <memory>
#include <ranges>

#include "base/random.h"

namespace neurocut::scoring {

void ScoreForwarder::Score(runtime::ScoreRequest request,
                           runtime::ReplyHandler<runtime::ScoreReply> on_reply) {
  const TimePoint now = environment_.GetTime();
  if (now >= next_query_time_) QueryPeersIfSlow(now);
  // A call must end before the request's deadline.
  if (targets_.empty() || request.timeout <= 2 * tuning_.pause_timeout ||
      request.min_version != Version() || batcher_.IsBulk(request)) {
    return batcher_.Score(std::move(request), std::move(on_reply));
  }
  // Only its own passes can show that this gateway has recovered. No client waits for those.
  if (now >= next_local_pass_time_) {
    next_local_pass_time_ = now + tuning_.GetPollInterval();
    batcher_.Score(request, [](const StatusOr<runtime::ScoreReply>&) {});
  }
  waiting_.push_back({std::move(request), std::move(on_reply), now});
}

void ScoreForwarder::QueryPeersIfSlow(TimePoint now) {
  if (batcher_.GetPassDuration() < tuning_.scoring.GetMinForwardingPassDuration()) return;
  const runtime::Topology& topology = environment_.topology();
  next_query_time_ = now + tuning_.GetStatusInterval(topology);
  std::vector<NodeId> peers;
  for (const NodeId peer : topology.gateways) {
    if (peer != environment_.self() && topology.IsActive(peer)) peers.push_back(peer);
  }
  if (!peers.empty()) SendCall(std::move(peers), {});
}

// The faster half of the peers share the requests, so that slow gateways do not all load one.
void ScoreForwarder::ChooseTargets() {
  targets_.clear();
  const std::optional<Duration> own_duration = batcher_.GetPassDuration();
  if (own_duration < tuning_.scoring.GetMinForwardingPassDuration()) return;
  for (const auto& [peer, duration] : peer_pass_durations_) {
    if (duration * tuning_.scoring.forwarding_slowdown_factor < own_duration)
      targets_.push_back(peer);
  }
  const size_t target_count = environment_.topology().gateway_count / 2;
  std::ranges::sort(targets_, {}, [this](NodeId peer) { return peer_pass_durations_.at(peer); });
  if (targets_.size() >= target_count) return targets_.resize(target_count);
  // If most gateways are slow, fewer peers suffice, but only while they have CPU time to spare.
  std::erase_if(targets_, [this](NodeId peer) { return !HasSpareCapacity(peer); });
  if (targets_.size() < std::max<size_t>(2, target_count / 4)) targets_.clear();
}

bool ScoreForwarder::HasSpareCapacity(NodeId peer) const {
  return peer_pass_durations_.at(peer) <
         tuning_.scoring.duplicate_latency_share * tuning_.scoring.score_latency_target;
}

std::vector<NodeId> ScoreForwarder::TakeNextTargets() {
  std::vector<NodeId> peers = {targets_[next_target_index_++ % targets_.size()]};
  const NodeId second_peer = targets_[next_target_index_ % targets_.size()];
  if (second_peer != peers.front() && HasSpareCapacity(second_peer)) peers.push_back(second_peer);
  return peers;
}

void ScoreForwarder::SendCall(std::vector<NodeId> peers, std::vector<PendingScore> requests) {
  // A reply to an earlier process must not match a call of this one.
  if (!next_call_id_) next_call_id_ = environment_.DrawRandomBits() >> 1;
  const TimePoint now = environment_.GetTime();
  wire::Envelope message;
  message.mutable_forwarded_requests()->set_call_id(*next_call_id_);
  for (const PendingScore& request : requests) {
    wire::ForwardedRequests::Request& entry = *message.mutable_forwarded_requests()->add_requests();
    entry.set_rows(request.content.rows);
    entry.set_row_count(request.content.row_count);
    entry.set_connection_id(request.content.connection_id);
    entry.set_max_input_magnitude(request.content.max_input_magnitude);
  }
  environment_.Multicast(peers, message);
  calls_[(*next_call_id_)++] = {std::move(peers), now, std::move(requests)};
}

void ScoreForwarder::HandleRequests(NodeId peer, wire::ForwardedRequests& message) {
  struct Replies {
    wire::Envelope message;
    int missing_count = 0;
    bool has_failure = false;  // A row over the work limit fails on any gateway, so it is none.
  };
  const auto replies = std::make_shared<Replies>(Replies{.missing_count = message.requests_size()});
  replies->message.mutable_forwarded_replies()->set_call_id(message.call_id());
  if (message.requests().empty()) return SendReplies(peer, replies->message);
  for (wire::ForwardedRequests::Request& request : *message.mutable_requests()) {
    auto on_reply = [this, peer, replies,
                     entry = replies->message.mutable_forwarded_replies()->add_replies()](
                        const StatusOr<runtime::ScoreReply>& reply) {
      if (reply.ok()) {
        entry->set_version(reply->current.version.value());
        entry->set_age_ns((environment_.GetTime() - reply->current.committed_after).count());
        entry->mutable_logits()->Assign(reply->logits.begin(), reply->logits.end());
      }
      replies->has_failure |= !reply.ok() && !absl::IsOutOfRange(reply.status());
      if (--replies->missing_count != 0) return;
      // Without pass_duration_ns, `peer` stops forwarding to this gateway.
      if (replies->has_failure) return environment_.Send(peer, replies->message);
      SendReplies(peer, replies->message);
    };
    batcher_.Score({.rows = std::move(*request.mutable_rows()),
                    .row_count = request.row_count(),
                    .timeout = tuning_.pause_timeout,
                    .connection_id = CombineHashes(peer.value(), request.connection_id()),
                    .max_input_magnitude = request.max_input_magnitude()},
                   std::move(on_reply));
  }
}

void ScoreForwarder::SendReplies(NodeId peer, wire::Envelope& message) {
  if (const std::optional<Duration> duration = batcher_.GetPassDuration()) {
    message.mutable_forwarded_replies()->set_pass_duration_ns(duration->count());
  }
  environment_.Send(peer, message);
}

void ScoreForwarder::HandleReplies(NodeId peer, const wire::ForwardedReplies& message) {
  const auto entry = calls_.find(message.call_id());
  if (entry == calls_.end() || std::erase(entry->second.peers, peer) == 0) return;
  Call& call = entry->second;
  NEUROCUT_CHECK(message.replies_size() == std::ssize(call.requests));
  peer_pass_durations_[peer] = Duration(message.pass_duration_ns());
  if (!message.has_pass_duration_ns()) peer_pass_durations_.erase(peer);
  const TimePoint now = environment_.GetTime();
  for (int index = 0; PendingScore & request : call.requests) {
    const wire::ForwardedReplies::Reply& reply = message.replies(index++);
    // The peer measured the age after send_time.
    const runtime::CurrentVersion current{Version(reply.version()),
                                          call.send_time - Duration(reply.age_ns())};
    if (reply.logits().empty() || !CheckFreshness(current, now).ok()) {
      if (!reply.logits().empty()) peer_pass_durations_.erase(peer);
      if (call.peers.empty()) ScoreLocally(request);
    } else if (request.on_reply) {
      std::exchange(request.on_reply,
                    nullptr)(runtime::ScoreReply{current,
                                                 {reply.logits().begin(), reply.logits().end()},
                                                 {.arrival_time = request.arrival_time,
                                                  .cut_time = call.send_time,
                                                  .read_end_time = now,
                                                  .pass_end_time = now,
                                                  .is_forwarded = true}});
    }
  }
  if (call.peers.empty()) calls_.erase(entry);
}

void ScoreForwarder::ScoreLocally(PendingScore& request) {
  if (!request.on_reply) return;
  request.content.timeout = std::max<Duration>(request.GetDeadline() - environment_.GetTime(), 0ms);
  batcher_.Score(std::move(request.content), std::exchange(request.on_reply, nullptr));
}

TimePoint ScoreForwarder::Advance() {
  const TimePoint now = environment_.GetTime();
  const auto get_expiry_time = [this] {
    return calls_.empty() ? kDistantFuture
                          : calls_.begin()->second.send_time + tuning_.pause_timeout;
  };
  while (now >= get_expiry_time()) {
    Call call = std::move(calls_.extract(calls_.begin()).mapped());
    for (const NodeId peer : call.peers) peer_pass_durations_.erase(peer);
    for (PendingScore& request : call.requests) ScoreLocally(request);
  }
  ChooseTargets();
  if (targets_.empty()) {
    for (PendingScore& request : std::exchange(waiting_, {})) ScoreLocally(request);
  } else if (!waiting_.empty() && now >= next_send_time_) {
    next_send_time_ = now + tuning_.scoring.min_pass_interval;
    SendCall(TakeNextTargets(), std::exchange(waiting_, {}));
  }
  return std::min(get_expiry_time(), waiting_.empty() ? kDistantFuture : next_send_time_);
}

}  // namespace neurocut::scoring
