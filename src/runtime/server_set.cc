#include "runtime/server_set.h"

#include <fmt/core.h>

#include <algorithm>
#include <bit>

namespace neurocut::runtime {

void ServerSet::Insert(NodeId server) {
  const size_t index = server.value() / 8;
  if (index >= bytes_.size()) bytes_.resize(index + 1);
  bytes_[index] |= GetMask(server);
}

void ServerSet::Erase(NodeId server) {
  if (Contains(server)) bytes_[server.value() / 8] ^= GetMask(server);
}

std::vector<NodeId> ServerSet::ListServers() const {
  std::vector<NodeId> servers;
  for (uint32_t index = 0; index < bytes_.size(); ++index) {
    for (uint32_t bits = static_cast<uint8_t>(bytes_[index]); bits != 0; bits &= bits - 1) {
      servers.emplace_back(8 * index + std::countr_zero(bits));
    }
  }
  return servers;
}

std::vector<NodeId> ServerSet::ListGroupMembers(const Topology& topology,
                                                PartitionId partition) const {
  std::vector<NodeId> members = topology.ListGroupMembers(partition);
  std::erase_if(members, [this](NodeId member) { return !Contains(member); });
  return members;
}

uint32_t ServerSet::CountSmallestGroup(const Topology& topology) const {
  std::vector<uint32_t> member_counts(topology.partition_count);
  for (const NodeId server : ListServers()) ++member_counts[topology.GetPartition(server).value()];
  return std::ranges::min(member_counts);
}

std::string DescribeNodes(const Topology& topology, const std::vector<NodeId>& nodes) {
  constexpr size_t kMaxNameCount = 8;
  std::string text;
  for (size_t index = 0; index < std::min(nodes.size(), kMaxNameCount); ++index) {
    text += (index == 0 ? "" : ", ") + topology.GetName(nodes[index]);
  }
  if (nodes.size() > kMaxNameCount) {
    text += fmt::format(" and {} more", nodes.size() - kMaxNameCount);
  }
  return text;
}

}  // namespace neurocut::runtime
