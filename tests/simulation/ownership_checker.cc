#include "tests/simulation/ownership_checker.h"

#include <set>

#include "engine/delta.h"
#include "engine/list_merger.h"

namespace neurocut::simulation {

void OwnershipChecker::OnSend(NodeId sender, std::span<const NodeId> /*receivers*/,
                              const wire::Envelope& message) {
  switch (message.body_case()) {
    case wire::Envelope::kPrepare:
      CheckCommitted(sender, message.prepare().base());
      return CheckPrepare(message.prepare());
    case wire::Envelope::kTrainingRequest:
      for (const wire::TrainingRequest::Pass& pass : message.training_request().passes()) {
        Attempt& attempt = attempts_[message.training_request().attempt()];
        for (const wire::BatchSlice& slice : pass.slices()) {
          attempt.batches.emplace(runtime::GetSegmentKey(slice.segment()), slice.position());
          attempt.max_batch_row_count = std::max<uint64_t>(attempt.max_batch_row_count,
                                                           slice.row_begin() + slice.row_count());
        }
      }
      return;
    case wire::Envelope::kShardGradients:
      return attempts_[message.shard_gradients().attempt()].gradient_senders.Insert(sender);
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
  // Removed servers count too: a leader may forward an old Prepare that names one as an owner.
  std::vector<NodeId> known_owners = owners.ListServers();
  std::erase_if(known_owners, [&](NodeId owner) {
    return topology_.GetPartition(owner) != topology_.GetPartition(group_owners.front());
  });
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

std::string_view OwnershipChecker::FindQuorumViolation(const Attempt& attempt,
                                                       std::span<const NodeId> members,
                                                       bool is_step) const {
  if (members.empty()) return "a replica";
  const bool has_dedicated_scorers = !std::ranges::all_of(
      topology_.ListGroupMembers(topology_.GetPartition(members.front())),
      [this](NodeId member) { return roles_.IsTrainer(member) || !topology_.IsActive(member); });
  // A row is at least one standard row, so this may miss a large batch but never invents one.
  const bool is_large_batch = attempt.batches.size() == 1 &&
                              attempt.max_batch_row_count > tuning_.steps.max_training_pass_size;
  std::set<uint32_t> domains;
  std::multiset<uint32_t> prepared_domains;
  int prepared_scorer_surplus = 0;
  for (const NodeId member : members) {
    const uint32_t domain = topology_.failure_domains[member.value()];
    const bool is_prepared = attempt.prepared_servers.Contains(member);
    domains.insert(domain);
    if (topology_.IsActive(member) && (!has_dedicated_scorers || !roles_.IsTrainer(member))) {
      prepared_scorer_surplus += is_prepared ? 1 : -1;
    }
    if (is_prepared) {
      prepared_domains.insert(domain);
    } else if (!is_step || is_large_batch) {
      return "every replica";
    } else if (attempt.gradient_senders.Contains(member)) {
      return "every contributor";
    }
  }
  if (prepared_domains.size() < std::min<size_t>(2, members.size())) return "two replicas";
  if (domains.size() > 1 && *prepared_domains.begin() == *prepared_domains.rbegin()) {
    return "two failure domains";
  }
  return prepared_scorer_surplus < 0 ? "half of the scorers" : "";
}

void OwnershipChecker::OnDecision(const wire::Decision& decision, bool /*is_late*/) {
  const wire::StateId& state = decision.record().state();
  if (runtime::IsInitialState(state) ||
      !committed_attempts_.try_emplace(state.version(), state.attempt()).second) {
    return;
  }
  Attempt& attempt = attempts_[state.attempt()];
  roles_.Update();
  attempt.written_parameters = {};
  const runtime::ServerSet view(decision.record().view());
  const bool is_step = !decision.record().segments().empty();
  for (uint32_t index = 0; index < topology_.partition_count; ++index) {
    const std::string_view violation =
        FindQuorumViolation(attempt, view.ListGroupMembers(topology_, PartitionId(index)), is_step);
    scheduler_.Expect(violation.empty(),
                      "version {} was committed before {} of partition {} had prepared it",
                      state.version(), violation, index);
  }
  for (const NodeId owner : attempt.owners.ListServers()) {
    scheduler_.Expect(attempt.delta_senders.Contains(owner) || !is_step,
                      "version {} was committed without the delta of {}", state.version(),
                      topology_.GetName(owner));
  }
}

}  // namespace neurocut::simulation
