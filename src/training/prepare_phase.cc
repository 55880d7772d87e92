#include "training/prepare_phase.h"

#include <algorithm>
#include <tuple>

#include "training/commit_quorum.h"

#include "base/step_knobs.h"

namespace neurocut::training {
namespace {

// `backward_counts` descend. A contributor with far fewer passes than the median is slow, or has
// only answered hedges, and an equal shard would delay its whole group.
uint32_t CountOwners(const google::protobuf::RepeatedField<uint32_t>& backward_counts) {
  const uint64_t median = backward_counts[(backward_counts.size() - 1) / 2];
  return std::ranges::count_if(backward_counts,
                               [median](uint64_t count) { return 3 * count >= 2 * median; });
}

// Each further owner costs a message to every member, which only a large delta repays.
uint32_t GetMaxOwnerCount(const runtime::Environment& environment, const AttemptPlan& plan) {
  if (const uint32_t count = StepKnob("steps_owners", 0); count != 0) return count;
  constexpr uint64_t kSmallStepOwnerCount = 10;
  constexpr uint64_t kMinShardSize = 100;  // In standard rows for each partition: about 75 kB.
  const uint64_t count =
      SumSizes(plan.batches) / environment.topology().partition_count / kMinShardSize;
  return std::min<uint64_t>(std::max(count, kSmallStepOwnerCount),
                            environment.tuning().steps.max_owner_count);
}

}  // namespace

PreparePhase::PreparePhase(runtime::Environment& environment, const AttemptPlan& plan,
                           const wire::StateId& result, const runtime::ServerSet& next_view,
                           const Cut& cut)
    : topology_(environment.topology()),
      plan_(plan),
      awaited_servers_(next_view),
      incomplete_group_count_(topology_.partition_count) {
  const std::vector<uint32_t>& backward_counts = cut.backward_counts;
  wire::Envelope message;
  wire::Prepare& prepare = *message.mutable_prepare();
  *prepare.mutable_attempt() = plan.id;
  *prepare.mutable_first_attempt() = plan.first_id;
  prepare.set_coordinator(environment.self().value());
  *prepare.mutable_base() = plan.base.state();
  *prepare.mutable_result() = result;
  prepare.set_version_age_ms((environment.GetTime() - plan.last_commit_time) / 1ms);
  prepare.set_timeout_scale(plan.timeout_scale);
  if (plan.base.has_rates()) *prepare.mutable_rates() = plan.base.rates();
  if (plan.rollback_id) *prepare.mutable_rollback_id() = *plan.rollback_id;
  const uint32_t max_owner_count = GetMaxOwnerCount(environment, plan);
  const auto is_joiner = [&](NodeId server) { return !plan.view.Contains(server); };
  for (uint32_t partition = 0; partition < topology_.partition_count; ++partition) {
    std::vector<NodeId> members = next_view.ListGroupMembers(topology_, PartitionId(partition));
    // The routers gave the most requests to the fastest servers, which makes those the owners.
    std::ranges::stable_sort(members, {}, [&](NodeId server) {
      return std::tuple(is_joiner(server), -int64_t{backward_counts[server.value()]},
                        plan.lagging_servers.Contains(server));
    });
    NEUROCUT_CHECK(!members.empty() && !is_joiner(members.front()));
    prepare.clear_members();
    prepare.clear_backward_counts();
    prepare.clear_retained_tasks();
    for (const NodeId server : members) {
      prepare.add_members(server.value());
      if (backward_counts[server.value()] == 0 && server != members.front()) continue;
      prepare.add_backward_counts(backward_counts[server.value()]);
      const std::vector<uint64_t>& task_ids = cut.retained_task_ids[server.value()];
      prepare.add_retained_tasks()->mutable_ids()->Assign(task_ids.begin(), task_ids.end());
      contributors_.Insert(server);
    }
    prepare.set_owner_count(std::min(CountOwners(prepare.backward_counts()), max_owner_count));
    prepare.set_joiner_count(std::ranges::count_if(members, is_joiner));
    prepare.set_is_result_held(!plan.held_versions.empty() &&
                               plan.held_versions[partition] >= Version(result.version()));
    environment.Send(members.front(), message);
    groups_.push_back({members.front(), std::move(members)});
  }
  for (uint32_t server = 0; server < backward_counts.size(); ++server) {
    NEUROCUT_CHECK(backward_counts[server] == 0 || IsContributor(NodeId(server)));
  }
}

std::vector<NodeId> PreparePhase::ListBusyLeaders() const {
  std::vector<NodeId> leaders;
  for (const Group& group : groups_) {
    if (!group.is_complete) leaders.push_back(group.leader);
  }
  return leaders;
}

bool PreparePhase::AreSufficientlyPrepared(std::span<const NodeId> members) const {
  // A contributor's preparation compares the cells that its passes have read with the owners'.
  const auto is_missing = [this](NodeId member) {
    return !prepared_servers_.Contains(member) &&
           (plan_.awaits_every_replica || (IsContributor(member) && StepKnob("steps_await_contributors", 1) != 0));
  };
  return std::ranges::none_of(members, is_missing) &&
         HasCommitQuorum(topology_, members, prepared_servers_, plan_.scorers);
}

bool PreparePhase::IsCompleteWithin(const runtime::ServerSet& view) const {
  return std::ranges::all_of(groups_, [&](const Group& group) {
    std::vector<NodeId> members = group.members;
    std::erase_if(members, [&](NodeId member) { return !view.Contains(member); });
    return AreSufficientlyPrepared(members);
  });
}

void PreparePhase::UpdateCompletion(Group& group) {
  const bool is_complete = AreSufficientlyPrepared(group.members);
  if (std::exchange(group.is_complete, is_complete) == is_complete) return;
  incomplete_group_count_ = is_complete ? incomplete_group_count_ - 1 : incomplete_group_count_ + 1;
  for (const NodeId member : group.members) {
    is_complete ? awaited_servers_.Erase(member) : awaited_servers_.Insert(member);
  }
}

void PreparePhase::HandleReport(const wire::Prepared& report) {
  for (const wire::Prepared::Entry& entry : report.entries()) {
    const NodeId server(entry.server());
    if (!topology_.IsServer(server)) continue;
    Group& group = groups_[topology_.GetPartition(server).value()];
    if (std::ranges::count(group.members, server) == 0) continue;
    prepared_servers_.Insert(server);
    group.entries.try_emplace(server, entry);
    UpdateCompletion(group);
  }
}

bool PreparePhase::DropFollower(NodeId server) {
  NEUROCUT_CHECK(!IsContributor(server));
  Group& group = groups_[topology_.GetPartition(server).value()];
  const bool was_awaited = awaited_servers_.Contains(server) && !prepared_servers_.Contains(server);
  std::erase(group.members, server);
  group.entries.erase(server);
  awaited_servers_.Erase(server);
  UpdateCompletion(group);
  return was_awaited;
}

std::map<NodeId, Duration> PreparePhase::CollectPassDurations() const {
  std::map<NodeId, Duration> durations;
  for (const Group& group : groups_) {
    for (const auto& [server, entry] : group.entries) {
      if (entry.pass_duration_ns() != 0) durations[server] = Duration(entry.pass_duration_ns());
    }
  }
  return durations;
}

Status PreparePhase::SumDigests(AttemptResult& result) const {
  NEUROCUT_CHECK(is_complete());
  for (const Group& group : groups_) {
    NEUROCUT_CHECK(!group.entries.empty());
    const auto& [first_server, first] = *group.entries.begin();
    result.base_digest += first.base_digest();
    result.digest += first.digest();
    for (const auto& [server, entry] : group.entries) {
      if (entry.base_digest() == first.base_digest() && entry.digest() == first.digest()) continue;
      return MakeError(StatusCode::kDataLoss,
                       "{} and {} disagree on the digest of their partition at version {}",
                       topology_.GetName(server), topology_.GetName(first_server),
                       plan_.base.version());
    }
  }
  return OkStatus();
}

}  // namespace neurocut::training
