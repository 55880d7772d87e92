#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "base/ids.h"
#include "runtime/topology.h"

namespace neurocut::runtime {

// A bitmap of servers, in the form that messages and records hold.
class ServerSet {
 public:
  ServerSet() = default;
  explicit ServerSet(std::string bytes) : bytes_(std::move(bytes)) {}

  const std::string& bytes() const { return bytes_; }

  bool Contains(NodeId server) const {
    const size_t index = server.value() / 8;
    return index < bytes_.size() && (bytes_[index] & GetMask(server)) != 0;
  }
  void Insert(NodeId server);
  void Erase(NodeId server);

  // In ascending order.
  std::vector<NodeId> ListServers() const;
  std::vector<NodeId> ListGroupMembers(const Topology& topology, PartitionId partition) const;
  // The least number of members that any replica group has in this set.
  uint32_t CountSmallestGroup(const Topology& topology) const;

 private:
  static char GetMask(NodeId server) { return static_cast<char>(1 << (server.value() % 8)); }

  std::string bytes_;
};

// "server-3, server-9 and 40 more", for messages.
std::string DescribeNodes(const Topology& topology, const std::vector<NodeId>& nodes);

}  // namespace neurocut::runtime
