#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <vector>

#include "scoring/batcher.h"

namespace neurocut::scoring {

// Sends the live requests of a gateway whose passes are much slower than its peers' to the faster
// peers, where they join the micro-batches. One message then replaces a pass's many on the slow
// machine (journal/many-machines.md). The slow machine leaves no time for a hedge, so two peers get
// each request at once, and the first reply counts. A request that neither scores in time is scored
// here.
//
// The peer reads the version after the request has arrived, so the promises hold as for its own
// clients.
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
  struct Call {
    std::vector<NodeId> peers;  // Those that have not replied.
    TimePoint send_time;
    std::vector<PendingScore> requests;  // Empty if it only asks for the peers' pass durations.
  };

  void QueryPeersIfSlow(TimePoint now);
  void ChooseTargets();
  bool HasSpareCapacity(NodeId peer) const;
  std::vector<NodeId> TakeNextTargets();
  void SendCall(std::vector<NodeId> peers, std::vector<PendingScore> requests);
  void SendReplies(NodeId peer, wire::Envelope& message);
  // Takes the handler of `request`. Does nothing if it has none.
  void ScoreLocally(PendingScore& request);

  runtime::Environment& environment_;
  const runtime::Tuning& tuning_ = environment_.tuning();
  Batcher& batcher_;
  std::map<NodeId, Duration> peer_pass_durations_;  // Of the peers that accept requests.
  std::vector<NodeId> targets_;                     // Empty unless this gateway forwards.
  size_t next_target_index_ = 0;
  std::vector<PendingScore> waiting_;
  std::map<uint64_t, Call> calls_;  // By id, which is also the order of their send times.
  std::optional<uint64_t> next_call_id_;
  TimePoint next_send_time_ = kDistantPast;
  TimePoint next_query_time_ = kDistantPast;
  TimePoint next_local_pass_time_ = kDistantPast;
};

}  // namespace neurocut::scoring
