#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "scoring/batcher.h"

namespace neurocut::scoring {

class ScoreForwarder {
 public:
  // The arguments must outlive this object.
  ScoreForwarder(runtime::Environment& environment, Batcher& batcher)
      : environment_(environment), batcher_(batcher) {}

  void Score(runtime::ScoreRequest request, runtime::ReplyHandler<runtime::ScoreReply> on_reply);
  void HandleRequests(NodeId peer, wire::ForwardedRequests& message);
  void HandleReplies(NodeId peer, const wire::ForwardedReplies& message);
  // Batcher::Advance must follow.
  TimePoint Advance();

 private:
  struct Request : PendingScore {
    bool is_local = false;
  };
  using Requests = std::vector<std::shared_ptr<Request>>;
  struct Call {
    std::vector<NodeId> peers;
    TimePoint send_time;
    Requests requests;  // Empty if it only asks for the peers' pass durations.
  };

  void QueryPeers(TimePoint now);
  void ChooseTargets();
  void SendCall(std::vector<NodeId> peers, Requests requests);
  void SendReplies(NodeId peer, wire::Envelope& message);
  void ScoreLocally(const std::shared_ptr<Request>& request);

  runtime::Environment& environment_;
  const runtime::Tuning& tuning_ = environment_.tuning();
  Batcher& batcher_;
  std::map<NodeId, Duration> peer_pass_durations_;  // Of the peers that accept requests.
  std::vector<NodeId> targets_;
  bool is_forwarding_ = false;
  Requests waiting_;
  std::deque<std::shared_ptr<Request>> local_;
  std::map<uint64_t, Call> calls_;  // By id, which is also the order of their send times.
  std::optional<uint64_t> next_call_id_;
  size_t target_index_ = 0;
  std::optional<Duration> pass_duration_;
  TimePoint update_time_;
  TimePoint next_send_time_ = kDistantPast;
  TimePoint next_query_time_ = kDistantPast;
  TimePoint next_local_pass_time_ = kDistantPast;
};

}  // namespace neurocut::scoring
