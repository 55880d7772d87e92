#pragma once

#include <map>
#include <span>
#include <vector>

#include "runtime/environment.h"
#include "training/attempt.h"
#include "training/cut.h"

namespace neurocut::training {

// The second phase of an attempt, on the coordinator: each group turns its gradients into a delta,
// and every member prepares that. The phase is complete once the contributors have,
// and each group has a commit quorum.
//
// The servers that hold gradients are the contributors. Any other member only follows, so the phase
// goes on without one that leaves the view. That server has prepared the whole step or none of it.
class PreparePhase {
 public:
  // Sends Prepare. `next_view` is plan.view and the joiners. `environment` and `plan` must outlive
  // this object.
  PreparePhase(runtime::Environment& environment, const AttemptPlan& plan,
               const wire::StateId& result, const runtime::ServerSet& next_view, const Cut& cut);

  bool is_complete() const { return incomplete_group_count_ == 0; }
  // Whether the phase would be complete without the members that are not in `view`.
  bool IsCompleteWithin(const runtime::ServerSet& view) const;
  // The members of the groups that are not complete.
  const runtime::ServerSet& awaited_servers() const { return awaited_servers_; }
  bool IsContributor(NodeId server) const { return contributors_.Contains(server); }
  // The leaders of the groups that are not complete.
  std::vector<NodeId> ListBusyLeaders() const;

  void HandleReport(const wire::Prepared& report);
  // Returns whether the phase was still waiting for `server`.
  bool DropFollower(NodeId server);
  // Requires is_complete(). Fails if two members of a group disagree.
  Status SumDigests(AttemptResult& result) const;
  // Of the servers that have reported one; see wire::Prepared.
  std::map<NodeId, Duration> CollectPassDurations() const;

 private:
  struct Group {
    NodeId leader;
    std::vector<NodeId> members;
    std::map<NodeId, wire::Prepared::Entry> entries;
    bool is_complete = false;
  };

  bool AreSufficientlyPrepared(std::span<const NodeId> members) const;
  void UpdateCompletion(Group& group);

  const runtime::Topology& topology_;
  const AttemptPlan& plan_;
  runtime::ServerSet contributors_;
  std::vector<Group> groups_;  // By partition.
  runtime::ServerSet prepared_servers_;
  runtime::ServerSet awaited_servers_;
  size_t incomplete_group_count_;
};

}  // namespace neurocut::training
