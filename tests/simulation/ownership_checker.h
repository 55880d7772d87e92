#pragma once

#include <absl/container/flat_hash_set.h>

#include <map>

#include "engine/change_set.h"
#include "runtime/identifiers.h"
#include "runtime/server_set.h"
#include "tests/simulation/observer.h"
#include "tests/simulation/scheduler.h"

namespace neurocut::simulation {

// Checks, from the messages and the register, that in each attempt one owner computes each
// parameter, that an attempt commits only after its whole view has prepared it, and that no node
// names or serves a state that was not committed.
class OwnershipChecker final : public Observer {
 public:
  // The reference arguments must outlive this object.
  OwnershipChecker(Scheduler& scheduler, const runtime::Topology& topology)
      : scheduler_(scheduler), topology_(topology) {}

  void OnSend(NodeId sender, std::span<const NodeId> receivers,
              const wire::Envelope& message) override;
  void OnDecision(const wire::Decision& decision, bool is_late) override;

 private:
  struct Attempt {
    runtime::ServerSet owners;
    runtime::ServerSet delta_senders;
    runtime::ServerSet prepared_servers;
    absl::flat_hash_set<std::pair<PartitionId, engine::ParameterIndex>> written_parameters;
  };

  void CheckPrepare(const wire::Prepare& prepare);
  void CheckDelta(NodeId sender, const wire::ShardDelta& delta);
  void CheckCommitted(NodeId sender, const wire::StateId& state);

  Scheduler& scheduler_;
  const runtime::Topology& topology_;
  std::map<wire::AttemptId, Attempt> attempts_;
  std::map<uint64_t, wire::AttemptId> committed_attempts_;  // By version.
};

}  // namespace neurocut::simulation
