#pragma once

#include <absl/container/flat_hash_set.h>

#include <map>
#include <set>

#include "dataflow/role_assignment.h"
#include "engine/change_set.h"
#include "runtime/identifiers.h"
#include "runtime/server_set.h"
#include "tests/simulation/observer.h"
#include "tests/simulation/scheduler.h"

namespace neurocut::simulation {

// Checks, from the messages and the register, that in each attempt one owner computes each
// parameter, that an attempt commits only after enough replicas have prepared it, and that no node
// names or serves a state that was not committed.
class OwnershipChecker final : public Observer {
 public:
  // The reference arguments must outlive this object.
  OwnershipChecker(Scheduler& scheduler, const runtime::Topology& topology,
                   const runtime::Tuning& tuning)
      : scheduler_(scheduler), topology_(topology), tuning_(tuning), roles_(topology, tuning) {}

  void OnSend(NodeId sender, std::span<const NodeId> receivers,
              const wire::Envelope& message) override;
  void OnDecision(const wire::Decision& decision, bool is_late) override;

 private:
  struct Attempt {
    runtime::ServerSet owners;
    runtime::ServerSet gradient_senders;
    runtime::ServerSet delta_senders;
    runtime::ServerSet prepared_servers;
    absl::flat_hash_set<std::pair<PartitionId, engine::ParameterIndex>> written_parameters;
    std::set<std::pair<runtime::SegmentKey, uint32_t>> batches;  // With positions in the segments.
    uint64_t max_batch_row_count = 0;
  };

  void CheckPrepare(const wire::Prepare& prepare);
  void CheckDelta(NodeId sender, const wire::ShardDelta& delta);
  // Returns the part of the commit rule that the `members` of the view violate, or "".
  std::string_view FindQuorumViolation(const Attempt& attempt, std::span<const NodeId> members,
                                       bool is_step) const;
  void CheckCommitted(NodeId sender, const wire::StateId& state);

  Scheduler& scheduler_;
  const runtime::Topology& topology_;
  const runtime::Tuning& tuning_;
  dataflow::RoleAssignment roles_;
  std::map<wire::AttemptId, Attempt> attempts_;
  std::map<uint64_t, wire::AttemptId> committed_attempts_;  // By version.
};

}  // namespace neurocut::simulation
