#include "training/trainer_scheduler.h"

#include <algorithm>
#include <ranges>

#include "dataflow/routing.h"

namespace neurocut::training {
namespace {

constexpr uint32_t kMemberCost = 1;
// A relay also receives and sends the frames of its whole group.
constexpr uint32_t kRelayCost = 4;

}  // namespace

TrainerScheduler::TrainerScheduler(const runtime::Topology& topology,
                                   const dataflow::Roster& roster, const runtime::ServerSet& owners,
                                   std::vector<float> speeds, uint32_t first_index)
    : speeds_(std::move(speeds)), loads_(topology.server_count()), next_index_(first_index) {
  for (uint32_t partition = 0; partition < topology.partition_count; ++partition) {
    groups_.push_back(roster.ListMembers(PartitionId(partition), owners));
    max_group_size_ = std::max(max_group_size_, groups_.back().size());
  }
}

uint32_t TrainerScheduler::GetCost(PartitionId partition, const ScheduledPass& pass) const {
  const bool is_relay =
      dataflow::UsesRelays(groups_.size()) &&
      dataflow::ChooseRoute(groups_.size(), pass.rotation).GetLeader(partition) == partition;
  return is_relay ? kRelayCost : kMemberCost;
}

std::vector<ScheduledPass> TrainerScheduler::SchedulePasses(size_t pass_count) {
  std::vector<ScheduledPass> passes(pass_count, {dataflow::Lineup(groups_.size())});
  for (size_t index = 0; index < pass_count; ++index) {
    passes[index].rotation = (next_index_ + index) / max_group_size_;
  }
  for (uint32_t partition = 0; partition < groups_.size(); ++partition) {
    AssignServers(PartitionId(partition), kRelayCost, passes);
    AssignServers(PartitionId(partition), kMemberCost, passes);
  }
  next_index_ += pass_count;
  return passes;
}

void TrainerScheduler::AssignServers(PartitionId partition, uint32_t cost,
                                     std::span<ScheduledPass> passes) {
  const std::vector<NodeId>& members = groups_[partition.value()];
  const auto get_default_member = [&](size_t pass) {
    return (next_index_ + pass) % members.size();
  };
  const auto get_finish_time = [&](size_t member) {
    const uint32_t server = members[member].value();
    return static_cast<float>(loads_[server] + cost) / speeds_[server];
  };
  std::vector<size_t> unassigned;
  std::vector<uint32_t> quotas(members.size());
  for (size_t pass = 0; pass < passes.size(); ++pass) {
    if (GetCost(partition, passes[pass]) != cost) continue;
    unassigned.push_back(pass);
    const size_t member = std::ranges::min(
        std::views::iota(pass, pass + members.size()) | std::views::transform(get_default_member),
        {}, get_finish_time);
    ++quotas[member];
    loads_[members[member].value()] += cost;
  }
  const auto assign_pass = [&](size_t pass, size_t member) {
    if (quotas[member] == 0) return false;
    --quotas[member];
    passes[pass].lineup[partition.value()] = members[member];
    return true;
  };
  std::erase_if(unassigned,
                [&](size_t pass) { return assign_pass(pass, get_default_member(pass)); });
  for (const size_t pass : unassigned) {
    assign_pass(pass, std::ranges::max_element(quotas) - quotas.begin());
  }
}

void TrainerScheduler::FinishPass(const ScheduledPass& pass) {
  for (uint32_t partition = 0; partition < groups_.size(); ++partition) {
    loads_[pass.lineup[partition].value()] -= GetCost(PartitionId(partition), pass);
  }
}

}  // namespace neurocut::training
