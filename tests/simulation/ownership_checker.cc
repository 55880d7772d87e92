#include "tests/simulation/ownership_checker.h"

#include "engine/delta.h"
#include "engine/list_merger.h"

namespace neurocut::simulation {

void OwnershipChecker::OnSend(NodeId sender, std::span<const NodeId> /*receivers*/,
                              const wire::Envelope& message) {
  switch (message.body_case()) {
    case wire::Envelope::kPrepare:
      CheckCommitted(sender, message.prepare().base());
      return CheckPrepare(message.prepare());
    case wire::Envelope::kShardDelta:
      return CheckDelta(sender, message.shard_delta());
    case wire::Envelope::kPrepared:
      // Only a server's own report counts, not one that a group's leader passes on.
      for (const wire::Prepared::Entry& entry : message.prepared().entries()) {
        if (NodeId(entry.server()) != sender) continue;
        attempts_[message.prepared().attempt()].prepared_servers.Insert(sender);
      }
      return;
    case wire::Envelope::kStageRequest:
      return CheckCommitted(sender, message.stage_request().state());
    case wire::Envelope::kServerStatus:
      return CheckCommitted(sender, message.server_status().state());
    case wire::Envelope::kDeltaReply:
      return CheckCommitted(sender, message.delta_reply().state());
    case wire::Envelope::kStateTransferReply:
      return CheckCommitted(sender, message.state_transfer_reply().state());
    case wire::Envelope::kCheckpointWrite:
      return CheckCommitted(sender, message.checkpoint_write().header().state());
    default:
      return;
  }
}

void OwnershipChecker::CheckPrepare(const wire::Prepare& prepare) {
  runtime::ServerSet& owners = attempts_[prepare.attempt()].owners;
  const std::vector<NodeId> group_owners(prepare.members().begin(),
                                         prepare.members().begin() + prepare.owner_count());
  const std::vector<NodeId> known_owners =
      owners.ListGroupMembers(topology_, topology_.GetPartition(group_owners.front()));
  scheduler_.Expect(known_owners.empty() || std::ranges::is_permutation(known_owners, group_owners),
                    "attempt {}.{} has two sets of owners", prepare.attempt().epoch(),
                    prepare.attempt().number());
  for (const NodeId owner : group_owners) owners.Insert(owner);
}

void OwnershipChecker::CheckDelta(NodeId sender, const wire::ShardDelta& delta) {
  Attempt& attempt = attempts_[delta.attempt()];
  scheduler_.Expect(attempt.owners.Contains(sender) && !attempt.delta_senders.Contains(sender),
                    "{} sent a delta without owning a shard, or twice", topology_.GetName(sender));
  attempt.delta_senders.Insert(sender);
  const PartitionId partition = topology_.GetPartition(sender);
  const engine::ParsedLists lists = engine::ParsedLists::Parse({&delta.changes(), 1}).value();
  for (engine::ListMerger<engine::CellDifference> merger(lists, 0, engine::kNoParameterIndex);
       !merger.is_complete();) {
    const std::span<const engine::CellDifference> changes = merger.MergeNext().value();
    for (const engine::CellDifference& change : changes) {
      scheduler_.Expect(attempt.written_parameters.emplace(partition, change.index).second,
                        "two owners computed parameter {} of partition {}", change.index,
                        partition.value());
    }
  }
}

void OwnershipChecker::CheckCommitted(NodeId sender, const wire::StateId& state) {
  if (runtime::IsInitialState(state)) return;
  const auto found = committed_attempts_.find(state.version());
  scheduler_.Expect(found != committed_attempts_.end() && found->second == state.attempt(),
                    "{} exposed version {} of an attempt that was not committed",
                    topology_.GetName(sender), state.version());
}

void OwnershipChecker::OnDecision(const wire::Decision& decision, bool /*is_late*/) {
  const wire::StateId& state = decision.record().state();
  if (runtime::IsInitialState(state) ||
      !committed_attempts_.try_emplace(state.version(), state.attempt()).second) {
    return;
  }
  Attempt& attempt = attempts_[state.attempt()];
  attempt.written_parameters = {};
  for (const runtime::ServerSet& servers :
       {attempt.owners, runtime::ServerSet(decision.record().view())}) {
    for (const NodeId server : servers.ListServers()) {
      scheduler_.Expect(attempt.prepared_servers.Contains(server),
                        "version {} was committed before {} had prepared it", state.version(),
                        topology_.GetName(server));
    }
  }
}

}  // namespace neurocut::simulation
