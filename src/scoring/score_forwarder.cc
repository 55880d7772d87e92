#include "scoring/score_forwarder.h"

#include <algorithm>
#include <memory>
#include <ranges>

#include "base/random.h"
#include "model/rows.h"
#include "runtime/cluster_version.h"
#include "base/knob_trace.h"

namespace neurocut::scoring {
namespace {

// With one core, a gateway's network stack and event loop cannot overlap, and neither can its
// passes. Under load those then take several times as long as the single ones that it measures.
constexpr int kOneCoreSlowdown = 3;

runtime::ScoreRequest MakeEmptyRequest() {
  model::RowBatch rows;
  NEUROCUT_CHECK(rows.AppendRow({}, 0).ok());
  return {.rows = rows.Encode(),
          .row_count = 1,
          .connection_id = runtime::kProbeConnectionId,
          .max_input_magnitude = 0};
}

}  // namespace

void ScoreForwarder::Score(runtime::ScoreRequest request,
                           runtime::ReplyHandler<runtime::ScoreReply> on_reply) {
  const TimePoint now = environment_.GetTime();
  if (now >= next_query_time_) QueryPeersIfSlow(now);
  // A call must end before the request's deadline.
  if (!targets_.is_forwarding() || request.timeout <= 2 * tuning_.pause_timeout ||
      request.min_version != Version() || batcher_.IsBulk(request)) {
    return batcher_.Score(std::move(request), std::move(on_reply));
  }
  if (now >= next_measurement_time_) MeasurePass(request, now);
  waiting_.push_back({std::move(request), std::move(on_reply), now});
}

std::optional<Duration> ScoreForwarder::EstimatePassDuration() const {
  const std::optional<Duration> duration = batcher_.GetPassDuration();
  if (duration && has_one_core_) return kOneCoreSlowdown * *duration;
  // An overloaded gateway must not spread an excess of load. But if refusals cannot bring its
  // passes within the latency that admission aims at, the cause is its host.
  const runtime::ScoringTuning& tuning = tuning_.scoring;
  const bool has_excess_load =
      batcher_.is_overloaded() &&
      duration <= tuning.overload_latency_share * tuning.score_latency_target;
  return has_excess_load ? std::nullopt : duration;
}

void ScoreForwarder::QueryPeersIfSlow(TimePoint now) {
  if (EstimatePassDuration() < tuning_.scoring.GetMinForwardingPassDuration()) return;
  const runtime::Topology& topology = environment_.topology();
  next_query_time_ = now + tuning_.GetStatusInterval(topology);
  std::vector<NodeId> peers;
  for (const NodeId peer : topology.gateways) {
    if (peer != environment_.self() && topology.IsActive(peer)) peers.push_back(peer);
  }
  if (!peers.empty()) SendCall(std::move(peers), {});
}

// Only its own passes can show how fast this gateway is. No client waits for these.
void ScoreForwarder::MeasurePass(runtime::ScoreRequest request, TimePoint now) {
  // On one core, a pass delays the forwarded requests.
  next_measurement_time_ = now + (has_one_core_ ? tuning_.GetStatusInterval(environment_.topology())
                                                : tuning_.GetPollInterval());
  batcher_.Score(std::move(request), [](const StatusOr<runtime::ScoreReply>&) {});
}

// A gateway without clients is used only once it has a pass duration to report.
void ScoreForwarder::HandleQuery(NodeId peer, wire::Envelope& reply) {
  const TimePoint now = environment_.GetTime();
  if (now >=
      std::max(next_measurement_time_, batcher_.last_cut_time() + tuning_.GetPollInterval())) {
    MeasurePass(MakeEmptyRequest(), now);
  }
  SendReplies(peer, reply);
}

void ScoreForwarder::SendCall(std::vector<NodeId> peers, std::vector<PendingScore> requests) {
  // A reply to an earlier process must not match a call of this one.
  if (!next_call_id_) next_call_id_ = environment_.DrawRandomBits() >> 1;
  const TimePoint now = environment_.GetTime();
  wire::Envelope message;
  message.mutable_forwarded_requests()->set_call_id(*next_call_id_);
  message.mutable_forwarded_requests()->set_seen_version(versions_.seen_record_id().version());
  for (const PendingScore& request : requests) {
    wire::ForwardedRequests::Request& entry = *message.mutable_forwarded_requests()->add_requests();
    entry.set_rows(request.content.rows);
    entry.set_row_count(request.content.row_count);
    entry.set_connection_id(request.content.connection_id);
    entry.set_max_input_magnitude(request.content.max_input_magnitude);
  }
  environment_.Multicast(peers, message);
  calls_[(*next_call_id_)++] = {std::move(peers), now, std::move(requests),
                                versions_.snapshot().current.version};
}

void ScoreForwarder::HandleRequests(NodeId peer, wire::ForwardedRequests& message) {
  struct Replies {
    wire::Envelope message;
    int missing_count = 0;
    uint64_t seen_version = 0;
    bool has_failure = false;  // A row over the work limit fails on any gateway, so it is none.
  };
  const auto replies = std::make_shared<Replies>(
      Replies{.missing_count = message.requests_size(),
              .seen_version = message.has_seen_version() ? message.seen_version() : UINT64_MAX});
  replies->message.mutable_forwarded_replies()->set_call_id(message.call_id());
  if (message.requests().empty()) return HandleQuery(peer, replies->message);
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
      wire::ForwardedReplies& output = *replies->message.mutable_forwarded_replies();
      *output.mutable_seen_record_id() = versions_.seen_record_id();
      if (const wire::Record* record = versions_.seen_record();
          record != nullptr && record->version() > replies->seen_version) {
        *output.mutable_seen_record() = *record;
      }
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

// A reply without a pass duration keeps `peer` from forwarding to this gateway.
void ScoreForwarder::SendReplies(NodeId peer, wire::Envelope& message) {
  const std::optional<Duration> duration = EstimatePassDuration();
  if (duration && !batcher_.is_overloaded() && !(has_one_core_ && targets_.is_forwarding())) {
    message.mutable_forwarded_replies()->set_pass_duration_ns(duration->count());
  }
  environment_.Send(peer, message);
}

bool ScoreForwarder::IsInHistory(const wire::ForwardedReplies& message) const {
  return message.has_seen_record_id()
             ? versions_.HasSeen(message.seen_record_id())
             : environment_.GetClusterVersion() < runtime::kClusterVersion5;
}

void ScoreForwarder::HandleReplies(NodeId peer, const wire::ForwardedReplies& message) {
  const auto entry = calls_.find(message.call_id());
  if (entry == calls_.end() || std::erase(entry->second.peers, peer) == 0) return;
  Call& call = entry->second;
  NEUROCUT_CHECK(message.replies_size() == std::ssize(call.requests));
  targets_.ObservePeer(peer, Duration(message.pass_duration_ns()));
  const TimePoint now = environment_.GetTime();
  const bool has_new_record =
      message.seen_record().version() > versions_.seen_record_id().version();
  if (message.has_seen_record()) versions_.HandleCommitNotice(message.seen_record());
  const bool is_in_history = IsInHistory(message);
  for (int index = 0; PendingScore & request : call.requests) {
    const wire::ForwardedReplies::Reply& reply = message.replies(index++);
    // The peer measured the age after send_time.
    const runtime::CurrentVersion current{Version(reply.version()),
                                          call.send_time - Duration(reply.age_ns())};
    if (reply.logits().empty() || !is_in_history || current.version < call.min_version ||
        !CheckFreshness(current, now).ok()) {
      if (!reply.logits().empty()) targets_.ObservePeer(peer, std::nullopt);
      if (call.peers.empty()) ScoreLocally(request);
    } else if (request.on_reply) {
      runtime::ScoreReply score{current,
                                {reply.logits().begin(), reply.logits().end()},
                                {.arrival_time = request.arrival_time,
                                 .cut_time = call.send_time,
                                 .read_end_time = now,
                                 .pass_end_time = now,
                                 .is_forwarded = true}};
      auto on_reply = std::exchange(request.on_reply, nullptr);
      if (has_new_record) {
        deferred_replies_.emplace_back(
            [on_reply = std::move(on_reply), score = std::move(score)]() mutable {
              on_reply(std::move(score));
            });
      } else {
        on_reply(std::move(score));
      }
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
  for (runtime::Callback& send_reply : std::exchange(deferred_replies_, {})) send_reply();
  const TimePoint now = environment_.GetTime();
  const auto get_expiry_time = [this] {
    return calls_.empty() ? kDistantFuture
                          : calls_.begin()->second.send_time + tuning_.pause_timeout;
  };
  while (now >= get_expiry_time()) {
    Call call = std::move(calls_.extract(calls_.begin()).mapped());
    for (const NodeId peer : call.peers) targets_.ObservePeer(peer, std::nullopt);
    for (PendingScore& request : call.requests) ScoreLocally(request);
  }
  targets_.Update(EstimatePassDuration(), has_one_core_, environment_.topology().gateway_count);
  g_is_forwarding = targets_.is_forwarding();
  if (!targets_.is_forwarding()) {
    for (PendingScore& request : std::exchange(waiting_, {})) ScoreLocally(request);
  } else if (!waiting_.empty() && now >= next_send_time_) {
    next_send_time_ = now + tuning_.scoring.min_pass_interval;
    SendCall(targets_.TakeNextPeers(), std::exchange(waiting_, {}));
  }
  return std::min(get_expiry_time(), waiting_.empty() ? kDistantFuture : next_send_time_);
}

}  // namespace neurocut::scoring
