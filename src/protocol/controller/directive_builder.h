#pragma once

#include <vector>

#include "protocol/controller/checkpoint_planner.h"
#include "protocol/controller/membership.h"
#include "protocol/controller/recovery.h"
#include "protocol/controller/roster_planner.h"

namespace neurocut {

// Builds the coordinator's answers to the servers' status messages.
class DirectiveBuilder {
 public:
  // The reference arguments must outlive this object.
  DirectiveBuilder(const Topology& topology, Epoch epoch, const Membership& membership,
                   const RosterPlanner& roster_planner, const CheckpointPlanner& checkpoints,
                   const Recovery& recovery)
      : topology_(topology),
        epoch_(epoch),
        membership_(membership),
        roster_planner_(roster_planner),
        checkpoints_(checkpoints),
        recovery_(recovery) {}

  // `stamp` is that of the status. `head` is null before the first commit.
  wire::Envelope BuildDirective(NodeId server, const wire::Stamp& stamp,
                                const wire::Record* head) const;

 private:
  // The members of its group from which `server` may copy deltas or a snapshot.
  std::vector<NodeId> ChooseSources(NodeId server) const;

  const Topology& topology_;
  const Epoch epoch_;
  const Membership& membership_;
  const RosterPlanner& roster_planner_;
  const CheckpointPlanner& checkpoints_;
  const Recovery& recovery_;
};

}  // namespace neurocut
