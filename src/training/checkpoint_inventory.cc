#include "training/checkpoint_inventory.h"

#include <algorithm>
#include <map>

namespace neurocut::training {

CheckpointInventory::CheckpointInventory(const runtime::Topology& topology,
                                         const ReplicaTracker& replicas)
    : topology_(topology), replicas_(replicas) {}

size_t CheckpointInventory::required_domain_count() const {
  std::optional<uint32_t> first_domain;
  for (const NodeId server : topology_.servers()) {
    if (!topology_.IsActive(server)) continue;
    const uint32_t domain = topology_.failure_domains[server.value()];
    if (domain != first_domain.value_or(domain)) return 2;
    first_domain = domain;
  }
  return 1;
}

bool CheckpointInventory::HasStalledDisk(NodeId server) const {
  const wire::ServerStatus* status = replicas_.FindStatus(server);
  return status != nullptr &&
         (status->failures().is_disk_stalled() || status->storage().is_disk_slow());
}

const wire::HeldCheckpoint* CheckpointInventory::FindCopy(NodeId server, PartitionId partition,
                                                          const wire::StateId& state) const {
  const wire::ServerStatus* status = replicas_.FindStatus(server);
  if (status == nullptr) return nullptr;
  for (const wire::HeldCheckpoint& copy : status->storage().checkpoints()) {
    if (PartitionId(copy.partition()) == partition && copy.state() == state) return &copy;
  }
  return nullptr;
}

bool CheckpointInventory::HoldsScrubbedCopy(NodeId server, PartitionId partition,
                                            const wire::StateId& state) const {
  const wire::HeldCheckpoint* copy = FindCopy(server, partition, state);
  return copy != nullptr && !copy->is_unscrubbed();
}

std::vector<std::vector<std::vector<NodeId>>> CheckpointInventory::ListHolders(
    const std::vector<wire::StateId>& states) const {
  const uint32_t partition_count = topology_.partition_count;
  std::vector holders(states.size(), std::vector<std::vector<NodeId>>(partition_count));
  std::multimap<uint64_t, size_t> indexes;  // Into `states`, by version.
  for (size_t index = 0; index < states.size(); ++index) {
    indexes.emplace(states[index].version(), index);
  }
  for (const NodeId server : topology_.servers()) {
    const wire::ServerStatus* status = replicas_.FindStatus(server);
    if (status == nullptr) continue;
    for (const wire::HeldCheckpoint& checkpoint : status->storage().checkpoints()) {
      if (checkpoint.partition() >= partition_count) continue;
      for (auto [entry, end] = indexes.equal_range(checkpoint.state().version()); entry != end;
           ++entry) {
        if (checkpoint.state() != states[entry->second]) continue;
        holders[entry->second][checkpoint.partition()].push_back(server);
      }
    }
  }
  return holders;
}

bool CheckpointInventory::SpansRequiredDomains(std::span<const NodeId> servers) const {
  std::optional<uint32_t> first_domain;
  for (const NodeId server : servers) {
    if (topology_.IsOutgoing(server)) continue;
    const uint32_t domain = topology_.failure_domains[server.value()];
    if (domain != first_domain.value_or(domain)) return true;
    first_domain = domain;
  }
  return first_domain && required_domain_count() == 1;
}

std::optional<PartitionId> CheckpointInventory::FindUnavailable(const wire::StateId& state) const {
  if (runtime::IsInitialState(state)) return std::nullopt;
  const std::vector<std::vector<NodeId>> holders = std::move(ListHolders({state}).front());
  const auto found = std::ranges::find_if(holders, std::ranges::empty);
  if (found == holders.end()) return std::nullopt;
  return PartitionId(found - holders.begin());
}

std::vector<PartitionId> CheckpointInventory::ListUnderReplicated(
    const wire::StateId& state) const {
  if (runtime::IsInitialState(state)) return {};
  const auto holders = ListHolders({state});
  std::vector<PartitionId> partitions;
  for (uint32_t index = 0; index < holders.front().size(); ++index) {
    if (!SpansRequiredDomains(holders.front()[index])) partitions.emplace_back(index);
  }
  return partitions;
}

bool CheckpointInventory::IsCopyNeeded(NodeId server, const wire::StateId& state) const {
  if (HasStalledDisk(server)) return false;
  std::vector<std::vector<NodeId>> holders = std::move(ListHolders({state}).front());
  return std::ranges::any_of(holders, [&](std::vector<NodeId>& servers) {
    if (std::erase(servers, server) == 0) return false;
    std::erase_if(servers, [this](NodeId holder) { return HasStalledDisk(holder); });
    return !SpansRequiredDomains(servers);
  });
}

bool CheckpointInventory::HasEnoughScrubbedCopies(const wire::StateId& state) const {
  if (runtime::IsInitialState(state)) return true;
  std::vector<std::vector<NodeId>> holders = std::move(ListHolders({state}).front());
  for (PartitionId partition; partition.value() < holders.size(); partition = partition.GetNext()) {
    std::erase_if(holders[partition.value()],
                  [&](NodeId holder) { return !HoldsScrubbedCopy(holder, partition, state); });
    if (!SpansRequiredDomains(holders[partition.value()])) return false;
  }
  return true;
}

}  // namespace neurocut::training
