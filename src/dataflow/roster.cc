#include "dataflow/roster.h"

#include <algorithm>

#include "base/random.h"
#include "dataflow/routing.h"

namespace neurocut::dataflow {
namespace {

uint64_t HashLink(NodeId gateway, NodeId server) {
  return MixBits(uint64_t{gateway.value()} << 32 | server.value());
}

}  // namespace

Roster::Roster(const runtime::Topology& topology, wire::Roster message)
    : topology_(&topology), message_(std::move(message)) {
  SetTrainerCount(trainer_count());
  if (static_cast<uint32_t>(message_.replica_indices_size()) == topology.server_count()) return;
  message_.clear_replica_indices();
  for (NodeId server; server.value() < topology.server_count(); server = server.GetNext()) {
    message_.add_replica_indices(topology.GetReplicaIndex(server));
  }
}

bool Roster::operator==(const Roster& other) const {
  return trainer_count() == other.trainer_count() &&
         std::ranges::equal(message_.replica_indices(), other.message_.replica_indices());
}

void Roster::SetTrainerCount(uint32_t count) {
  message_.set_trainer_count(std::clamp(count, 1U, topology_->GetReplicaCount(PartitionId(0))));
}

NodeId Roster::GetServer(PartitionId partition, uint32_t position) const {
  return topology_->GetServer(
      partition, message_.replica_indices(topology_->GetServer(partition, position).value()));
}

uint32_t Roster::GetPosition(NodeId server) const {
  uint32_t position = 0;
  while (GetServer(topology_->GetPartition(server), position) != server) ++position;
  return position;
}

void Roster::SwapPositions(PartitionId partition, uint32_t first, uint32_t second) {
  message_.mutable_replica_indices()->SwapElements(topology_->GetServer(partition, first).value(),
                                                   topology_->GetServer(partition, second).value());
}

std::vector<NodeId> Roster::ListMembers(PartitionId partition,
                                        const runtime::ServerSet& servers) const {
  std::vector<NodeId> members;
  for (uint32_t position = 0; position < topology_->GetReplicaCount(PartitionId(0)); ++position) {
    const NodeId server = GetServer(partition, position);
    if (servers.Contains(server)) members.push_back(server);
  }
  return members;
}

runtime::ServerSet Roster::ChooseTrainers(const runtime::ServerSet& view) const {
  runtime::ServerSet trainers;
  for (uint32_t partition = 0; partition < topology_->partition_count; ++partition) {
    uint32_t chosen_count = 0;
    for (uint32_t position = topology_->GetReplicaCount(PartitionId(0)); position-- > 0;) {
      if (position < first_trainer_position() && 2 * chosen_count >= trainer_count()) break;
      const NodeId server = GetServer(PartitionId(partition), position);
      if (!view.Contains(server)) continue;
      trainers.Insert(server);
      ++chosen_count;
    }
  }
  return trainers;
}

runtime::ServerSet Roster::ChooseScorers(const runtime::ServerSet& view,
                                         const runtime::ServerSet& usable) const {
  const runtime::ServerSet trainers = ChooseTrainers(view);
  runtime::ServerSet scorers = usable;
  for (uint32_t partition = 0; partition < topology_->partition_count; ++partition) {
    std::vector<NodeId> members = ListMembers(PartitionId(partition), usable);
    const size_t member_count = members.size();
    std::erase_if(members, [&](NodeId member) { return !trainers.Contains(member); });
    if (member_count - members.size() < 2) continue;
    for (const NodeId trainer : members) scorers.Erase(trainer);
  }
  return scorers;
}

std::vector<NodeId> Roster::RankScorers(NodeId gateway, PartitionId partition,
                                        const runtime::ServerSet& servers) const {
  std::vector<NodeId> members = ListMembers(partition, servers);
  std::ranges::sort(members, {}, [&](NodeId member) {
    return std::pair(IsTrainer(member), HashLink(gateway, member));
  });
  return members;
}

bool Roster::HasGatewayLink(NodeId server, uint32_t gateway_index) const {
  const PartitionId partition = topology_->GetPartition(server);
  if (!UsesStarForScoring(*topology_)) return LeadsForGateway(*topology_, partition, gateway_index);
  const NodeId gateway = topology_->GetGateway(gateway_index);
  const uint32_t scorer_count = has_dedicated_trainers()
                                    ? first_trainer_position()
                                    : topology_->GetReplicaCount(PartitionId(0));
  uint32_t rank = 0;
  for (uint32_t position = 0; position < scorer_count; ++position) {
    if (HashLink(gateway, GetServer(partition, position)) < HashLink(gateway, server)) ++rank;
  }
  return rank <= GetStarPipelineCount(*topology_);
}

void Roster::AppendPeers(NodeId server, std::vector<NodeId>& peers) const {
  const PartitionId own_partition = topology_->GetPartition(server);
  const uint32_t position = GetPosition(server);
  const bool is_trainer = position >= first_trainer_position();
  const uint32_t replica_count = topology_->GetReplicaCount(PartitionId(0));
  const auto append_positions = [&](PartitionId partition, uint32_t begin, uint32_t end) {
    for (uint32_t index = begin; index < end; ++index) peers.push_back(GetServer(partition, index));
  };
  append_positions(own_partition, is_trainer ? 0 : first_trainer_position(), replica_count);
  for (const PartitionId peer : ListPeerPartitions(topology_->partition_count, own_partition)) {
    if (is_trainer) {
      append_positions(peer, first_trainer_position(), replica_count);
    } else if (!UsesStarForScoring(*topology_)) {
      append_positions(peer, position, position + 1);
    }
  }
  if (is_trainer && has_dedicated_trainers()) return;
  for (uint32_t gateway = 0; gateway < topology_->gateway_count; ++gateway) {
    if (HasGatewayLink(server, gateway)) peers.push_back(topology_->GetGateway(gateway));
  }
}

}  // namespace neurocut::dataflow
