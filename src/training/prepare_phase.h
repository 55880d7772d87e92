#pragma once

#include <map>
#include <span>
#include <vector>

#include "runtime/environment.h"
#include "training/attempt.h"

namespace neurocut::training {

// The second phase of an attempt, on the coordinator: each group turns its gradients into a delta,
// and every member prepares that.
//
// The servers that hold gradients are the contributors. Any other member only follows, so the phase
// goes on without one that leaves the view. That server has prepared the whole step or none of it.
class PreparePhase {
 public:
  // Sends Prepare. `next_view` is plan.view and the joiners. `environment` must outlive this
  // object.
  PreparePhase(runtime::Environment& environment, const AttemptPlan& plan,
               const wire::StateId& result, const runtime::ServerSet& next_view,
               std::span<const uint32_t> backward_counts);

  bool is_complete() const { return unprepared_count_ == 0; }
  bool IsContributor(NodeId server) const { return contributors_.Contains(server); }
  // The leaders of the groups that have an unprepared member.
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
    std::vector<NodeId> unprepared_members;
    std::map<NodeId, wire::Prepared::Entry> entries;
  };

  const runtime::Topology& topology_;
  const uint64_t base_version_;
  runtime::ServerSet contributors_;
  std::vector<Group> groups_;  // By partition.
  size_t unprepared_count_ = 0;
};

}  // namespace neurocut::training
