#pragma once

#include <cstdint>
#include <vector>

#include "runtime/topology.h"
#include "runtime/tuning.h"

namespace neurocut::dataflow {

// The nodes that can answer one kind of request, in the order in which one router prefers them.
struct Route {
  std::vector<NodeId> nodes;
  size_t preferred_count = 0;  // The later ones are only a fallback.
  size_t active_count = 0;     // The router spreads its requests over this many.
  // The router keeps links to this many. Each preferred node that has failed raises both counts
  // above by one, up to this.
  size_t linked_count = 0;
  size_t spare_count = 0;  // Raises both counts even while no node has failed.
};

// Which servers score, and which may train and route training passes and so have the links for it.
// It follows from the topology alone, so no message carries it. training::TrainerSelector chooses
// among the trainers. It only steers work: any server that holds a state can evaluate it.
class RoleAssignment {
 public:
  // `topology` must outlive this object.
  RoleAssignment(const runtime::Topology& topology, const runtime::Tuning& tuning);

  // Follows a change of the topology, and returns whether there was one. Call it before any other
  // method after such a change.
  bool Update();
  uint64_t configuration_number() const { return configuration_number_; }

  bool IsTrainer(NodeId server) const;
  // Whether `server` trains, and scores only when its group's scorers fail.
  bool IsDedicatedTrainer(NodeId server) const;
  // The servers that route training passes. Any prefix is spread evenly over the positions.
  const std::vector<NodeId>& training_routers() const { return training_routers_; }
  // Between 0 and 1. The trainers of a group divide that interval among themselves, and a router's
  // passes go to the trainers near its own position, so that it needs few links.
  double GetPosition(NodeId trainer) const { return positions_[trainer.value()]; }

  // A gateway prefers scorers, and a server trainers. The servers that are not active come last.
  Route GetRoute(NodeId router, PartitionId partition) const;
  // The controllers, from which `router` reads the rows of its training passes.
  Route GetLogRoute(NodeId router, NodeId coordinator) const;
  // The nodes that a server or gateway keeps links to. A gateway has every server, so that a
  // failure costs a hedge and not a new connection. Servers open other links on first use, because
  // a network tunnel spends CPU on each open one (journal/many-machines.md).
  std::vector<NodeId> ListPeers(NodeId node) const;

 private:
  void AssignRoles();
  // The last active members of a group train. If that is all of them, they all score too.
  uint32_t CountTrainers(PartitionId partition) const;
  uint32_t GetActiveIndex(NodeId server) const;
  uint32_t GetRouterIndex(NodeId router) const;

  const runtime::Topology& topology_;
  const runtime::Tuning tuning_;
  uint64_t configuration_number_ = 0;
  std::vector<std::vector<NodeId>> active_members_;  // By partition.
  bool has_dedicated_trainers_ = false;
  std::vector<double> positions_;  // By server.
  std::vector<NodeId> training_routers_;
};

}  // namespace neurocut::dataflow
