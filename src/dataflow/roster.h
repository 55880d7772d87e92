#pragma once

#include <cstdint>
#include <vector>

#include "runtime/server_set.h"
#include "runtime/topology.h"
#include "wire/log.pb.h"

namespace neurocut::dataflow {

// The order of the members of each replica group, which gives each server its role. The last
// trainer_count() positions train. If those are not all, the others score, and the servers at one
// position form a lineup. Otherwise every server does both.
//
// Like the view, the roster only steers work: any server that holds a version can evaluate it.
class Roster {
 public:
  // `topology` must outlive the roster. A `message` without an order puts each server at its
  // replica index.
  Roster(const runtime::Topology& topology, wire::Roster message);

  const wire::Roster& message() const { return message_; }
  uint32_t trainer_count() const { return message_.trainer_count(); }
  uint32_t first_trainer_position() const {
    return topology_->GetReplicaCount(PartitionId(0)) - trainer_count();
  }
  bool has_dedicated_trainers() const { return first_trainer_position() != 0; }

  bool IsTrainer(NodeId server) const { return GetPosition(server) >= first_trainer_position(); }
  NodeId GetServer(PartitionId partition, uint32_t position) const;
  // The members of a group that are in `servers`, by position.
  std::vector<NodeId> ListMembers(PartitionId partition, const runtime::ServerSet& servers) const;

  // The trainers in `view`. A group that has lost over half of them borrows its last scorers.
  runtime::ServerSet ChooseTrainers(const runtime::ServerSet& view) const;
  // The servers of `usable` that do not train, and all those of a group that would be left with
  // fewer than two: a late pass needs somewhere to be repeated.
  runtime::ServerSet ChooseScorers(const runtime::ServerSet& view,
                                   const runtime::ServerSet& usable) const;
  // The members of a group that are in `servers`, in the order in which `gateway` prefers them for
  // star routing. Trainers come last, and a change of one server leaves the order of the others.
  std::vector<NodeId> RankScorers(NodeId gateway, PartitionId partition,
                                  const runtime::ServerSet& servers) const;
  // Appends the servers and gateways that `server` exchanges messages with while no node is
  // missing.
  void AppendPeers(NodeId server, std::vector<NodeId>& peers) const;

  bool operator==(const Roster& other) const;

  void SetTrainerCount(uint32_t count);
  void SwapPositions(PartitionId partition, uint32_t first, uint32_t second);

 private:
  uint32_t GetPosition(NodeId server) const;
  bool HasGatewayLink(NodeId server, uint32_t gateway_index) const;

  const runtime::Topology* topology_;
  wire::Roster message_;
};

}  // namespace neurocut::dataflow
