#include "scoring/score_forwarder.h"

#include <algorithm>
#include <memory>
#include <ranges>

#include "base/random.h"

namespace neurocut::scoring {
static double Knob(const char* n, double d) { const char* v = getenv(n); return v ? atof(v) : d; }
static const size_t kCopies = Knob("COPIES", 2);
static const Duration kHedge = std::chrono::round<Duration>(Knob("HEDGE", 1000) * 1ms);
static const Duration kPace = std::chrono::round<Duration>(Knob("PACE", 2) * 1ms);
static const Duration kProbe = std::chrono::round<Duration>(Knob("PROBE", 100) * 1ms);
static const double kMinPeers = Knob("MINPEERS", 0.5);
static const double kTargets = Knob("TARGETS", 0.5);

void ScoreForwarder::Score(runtime::ScoreRequest content,
                           runtime::ReplyHandler<runtime::ScoreReply> on_reply) {
  const TimePoint now = environment_.GetTime();
  if (now >= next_query_time_) QueryPeers(now);
  // A call must end before the request's deadline.
  if (targets_.empty() || content.timeout <= 2 * tuning_.pause_timeout ||
      content.min_version != Version() || batcher_.IsBulk(content)) {
    return batcher_.Score(std::move(content), std::move(on_reply));
  }
  const auto request = std::make_shared<Request>(Request{{std::move(content), std::move(on_reply), now}});
  if (is_forwarding_) {
    waiting_.push_back(request);
    if (now < next_local_pass_time_) return;
    // Only its own passes can show that this gateway has recovered.
    next_local_pass_time_ = now + kProbe;
  } else {
    local_.push_back(request);
  }
  ScoreLocally(request);
}

void ScoreForwarder::QueryPeers(TimePoint now) {
  const runtime::Topology& topology = environment_.topology();
  next_query_time_ = now + tuning_.GetStatusInterval(topology);
  for (uint32_t index = 0; index < topology.gateway_count; ++index) {
    if (topology.GetGateway(index) != environment_.self()) SendCall({topology.GetGateway(index)}, {});
  }
}

// The faster half of the peers share the requests, so that slow gateways do not all load one.
void ScoreForwarder::ChooseTargets() {
  targets_.clear();
  const std::optional<Duration> sample = batcher_.GetPassDuration();
  const Duration elapsed = environment_.GetTime() - std::exchange(update_time_, environment_.GetTime());
  static const double kWindow = Knob("WINDOW", 0.5);
  if (sample && pass_duration_) {
    *pass_duration_ += std::chrono::round<Duration>((*sample - *pass_duration_) * (ToSeconds(elapsed) / (ToSeconds(elapsed) + kWindow + 1e-9)));
  } else {
    pass_duration_ = sample;
  }
  const std::optional<Duration> own_duration = pass_duration_;
  size_t faster_count = 0;
  for (const auto& [peer, duration] : peer_pass_durations_) {
    targets_.push_back(peer);
    if (duration * tuning_.scoring.forwarding_slowdown_factor < own_duration) ++faster_count;
  }
  const size_t count = environment_.topology().gateway_count;
  is_forwarding_ = own_duration >= tuning_.scoring.GetMinForwardingPassDuration() && faster_count >= std::max<size_t>(1, count * kMinPeers);
  std::ranges::sort(targets_, {}, [this](NodeId peer) { return peer_pass_durations_.at(peer); });
  targets_.resize(std::min<size_t>(is_forwarding_ ? faster_count : targets_.size(), count * kTargets));
}

void ScoreForwarder::SendCall(std::vector<NodeId> peers, Requests requests) {
  // A reply to an earlier process must not match a call of this one.
  if (!next_call_id_) next_call_id_ = environment_.DrawRandomBits() >> 1;
  const TimePoint now = environment_.GetTime();
  wire::Envelope message;
  message.mutable_forwarded_requests()->set_call_id(*next_call_id_);
  for (const auto& request : requests) {
    wire::ForwardedRequests::Request& entry = *message.mutable_forwarded_requests()->add_requests();
    entry.set_rows(request->content.rows);
    entry.set_row_count(request->content.row_count);
    entry.set_connection_id(request->content.connection_id);
    entry.set_max_input_magnitude(request->content.max_input_magnitude);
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
  if (const std::optional<Duration> duration = pass_duration_) {
    message.mutable_forwarded_replies()->set_pass_duration_ns(duration->count());
  }
  environment_.Send(peer, message);
}

void ScoreForwarder::HandleReplies(NodeId peer, const wire::ForwardedReplies& message) {
  const auto entry = calls_.find(message.call_id());
  if (entry == calls_.end()) return;
  Call& call = entry->second;
  if (std::erase(call.peers, peer) == 0) return;
  NEUROCUT_CHECK(message.replies_size() == std::ssize(call.requests));
  peer_pass_durations_[peer] = Duration(message.pass_duration_ns());
  if (!message.has_pass_duration_ns()) peer_pass_durations_.erase(peer);
  const TimePoint now = environment_.GetTime();
  for (int index = 0; const auto& request : call.requests) {
    const wire::ForwardedReplies::Reply& reply = message.replies(index++);
    if (!request->on_reply) continue;
    // The peer measured the age after send_time.
    const runtime::CurrentVersion current{Version(reply.version()),
                                          call.send_time - Duration(reply.age_ns())};
    if (reply.logits().empty() || !CheckFreshness(current, now).ok()) {
      if (!reply.logits().empty()) peer_pass_durations_.erase(peer);
      if (call.peers.empty()) ScoreLocally(request);
    } else {
      std::exchange(request->on_reply, nullptr)(runtime::ScoreReply{current,
                                           {reply.logits().begin(), reply.logits().end()},
                                           {.arrival_time = request->arrival_time, .cut_time = call.send_time, .read_end_time = now, .pass_end_time = now, .is_forwarded = true}});
    }
  }
  if (call.peers.empty()) calls_.erase(entry);
}

void ScoreForwarder::ScoreLocally(const std::shared_ptr<Request>& request) {
  if (!request->on_reply || std::exchange(request->is_local, true)) return;
  runtime::ScoreRequest content = request->content;
  content.timeout = std::max<Duration>(request->GetDeadline() - environment_.GetTime(), 0ms);
  batcher_.Score(std::move(content), [request](StatusOr<runtime::ScoreReply> reply) {
    if (request->on_reply) std::exchange(request->on_reply, nullptr)(std::move(reply));
  });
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
    for (const auto& request : call.requests) ScoreLocally(request);
  }
  ChooseTargets();
  for (; !local_.empty() && (!local_.front()->on_reply || now >= local_.front()->arrival_time + kHedge); local_.pop_front()) {
    if (local_.front()->on_reply) waiting_.push_back(local_.front());
  }
  std::erase_if(waiting_, [](const auto& request) { return !request->on_reply; });
  if (targets_.empty()) {
    for (const auto& request : std::exchange(waiting_, {})) ScoreLocally(request);
  } else if (!waiting_.empty() && now >= next_send_time_) {
    next_send_time_ = now + kPace;
    std::vector<NodeId> peers;
    while (peers.size() < std::min(is_forwarding_ ? kCopies : 1, targets_.size())) peers.push_back(targets_[target_index_++ % targets_.size()]);
    SendCall(std::move(peers), std::exchange(waiting_, {}));
  }
  return std::min({get_expiry_time(), waiting_.empty() ? kDistantFuture : next_send_time_, local_.empty() ? kDistantFuture : local_.front()->arrival_time + kHedge});
}

}  // namespace neurocut::scoring
