#pragma once

#include <cstdint>
#include <deque>
#include <functional>

#include "state/delta_sources.h"
#include "state/replica.h"

namespace neurocut::state {

// Copies the committed steps that the open replica lacks, from this server's delta log or from any
// peer, and applies them in slices. It fetches the next steps while it applies the present ones.
//
// A delta is a difference of bits, so a step is applied only to the state that it names as `after`.
class DeltaFetcher {
 public:
  // The reference arguments must outlive this object. `report_progress` asks for a status message.
  DeltaFetcher(runtime::Environment& environment, Replica& replica,
               std::function<void()> report_progress);

  // Whether only a state transfer can advance the replica.
  bool has_failed() const { return has_failed_; }
  // Whether the replica, which is outside the view, trails a peer by one round trip at most.
  bool IsFollowing() const { return is_following_ && !IsReplyOverdue(); }
  // Whether this server's own log has further steps. Requires an open replica.
  bool IsReadingLocalLog() const { return replica_.newest()->version() < local_end_version_; }

  void HandlePlan(const wire::SyncPlan& plan);
  void HandleReply(NodeId source, wire::DeltaReply& reply);
  // Sends a request only if `needs_steps`. Returns when to call it again.
  TimePoint Advance(bool needs_steps);
  // Applies a part of a committed step. Returns false if there was none.
  bool ComputeSlice();
  // Forgets the fetched steps and any failure. The steps up to `local_end_version` will be read
  // from this server's own log.
  void Reset(Version local_end_version = Version());

 private:
  bool IsReplyOverdue() const;
  // The state whose successors to request, or nullptr if none should be requested now.
  const wire::StateId* FindRequestedState() const;
  void StageNextStep();
  void HandleRefusal();
  void Fail();
  void PopStep();
  void DiscardSteps();

  runtime::Environment& environment_;
  Replica& replica_;
  std::function<void()> report_progress_;
  wire::SyncPlan plan_;
  std::deque<wire::DeltaReply> steps_;  // Consecutive. Only the last may be a refusal.
  uint64_t step_bytes_ = 0;             // Their encoded size.
  Version local_end_version_;
  DeltaSources sources_{environment_};
  Version refused_version_;                  // The state that the refusals in sources_ are for.
  NodeId requested_source_;                  // Of the last request.
  NodeId replying_source_;                   // Of the last element of steps_.
  TimePoint reply_deadline_ = kDistantPast;  // kDistantPast unless a request is outstanding.
  bool has_failed_ = false;
  bool is_following_ = false;
};

}  // namespace neurocut::state
