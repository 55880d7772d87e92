#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <vector>

#include "scoring/batcher.h"
#include "scoring/forwarding_targets.h"

namespace neurocut::scoring {

// Sends the live requests of a gateway whose passes are much slower than its peers' to the faster
// peers, where they join the micro-batches. One message then replaces a pass's many on the slow
// machine (journal/many-machines.md). The slow machine leaves no time for a hedge, so two fast
// peers get each request at once, and the first reply counts. A request that neither scores in time
// is scored here.
//
// A gateway with one core forwards to any larger ones, which need no clients of their own.
//
// The peer reads the version after the request has arrived, so the promises hold as for its own
// clients. A reply counts only if its version is in this gateway's history, which the response's
// cluster id and commit token name.
class ScoreForwarder {
 public:
  // The arguments must outlive this object.
  ScoreForwarder(runtime::Environment& environment, Batcher& batcher)
      : environment_(environment), batcher_(batcher) {}

  void set_has_one_core(bool has_one_core) { has_one_core_ = has_one_core; }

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
    Version min_version;  // A majority held it at send_time, so a lower one shows lost commits.
  };

  // Of its passes under load. Absent if this gateway must not forward.
  std::optional<Duration> EstimatePassDuration() const;
  void QueryPeersIfSlow(TimePoint now);
  void MeasurePass(runtime::ScoreRequest request, TimePoint now);
  void HandleQuery(NodeId peer, wire::Envelope& reply);
  void SendCall(std::vector<NodeId> peers, std::vector<PendingScore> requests);
  void SendReplies(NodeId peer, wire::Envelope& message);
  // Whether the versions of the replies in `message` are in this gateway's history.
  bool IsInHistory(const wire::ForwardedReplies& message) const;
  // Takes the handler of `request`. Does nothing if it has none.
  void ScoreLocally(PendingScore& request);

  runtime::Environment& environment_;
  const runtime::Tuning& tuning_ = environment_.tuning();
  Batcher& batcher_;
  replication::VersionReader& versions_ = batcher_.versions();
  bool has_one_core_ = false;
  ForwardingTargets targets_{tuning_.scoring};
  std::vector<PendingScore> waiting_;
  struct Schedule { TimePoint send_deadline; Duration interval{}; Duration transit{}; TimePoint use_time; };
  std::map<NodeId, Schedule> schedules_;
  // Replies that came with a new record. The commit token covers that only after this event.
  std::vector<runtime::Callback> deferred_replies_;
  std::map<uint64_t, Call> calls_;  // By id, which is also the order of their send times.
  std::optional<uint64_t> next_call_id_;
  TimePoint next_send_time_ = kDistantPast;
  TimePoint next_query_time_ = kDistantPast;
  TimePoint next_measurement_time_ = kDistantPast;
};

}  // namespace neurocut::scoring
