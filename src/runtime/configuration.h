// Conversions between a Topology and the messages that store and distribute its changes.
#pragma once

#include <cstddef>
#include <cstdint>

#include "base/status.h"
#include "runtime/topology.h"
#include "wire/configuration.pb.h"

namespace neurocut::runtime {

// Of all changes since the first configuration. It is what the largest admin state leaves of the
// consensus register.
inline constexpr size_t kMaxConfigurationBytes = 108 << 10;

// Without the state and the change number.
Member ReadMember(const wire::ConfiguredNode& node);
wire::ConfiguredNode DescribeNode(const Topology& topology, NodeId node);

// Reduces each entry whose name has left `topology` to what refuses that node's return: its id,
// name, role and partition. A moved server's earlier ids keep the address, which its next id takes.
void OmitAddressesOfRemovedNodes(const Topology& topology, wire::Configuration& changes);

// The nodes of `topology` that have changed after configuration `base_number`. Above
// kMaxConfigurationBytes, which takes cluster version 5, removed nodes have no address.
wire::Configuration ListChanges(const Topology& topology, uint64_t base_number = 0);

// Advances `topology` to `changes`, unless it is already there or beyond. Fails with
// kFailedPrecondition, and changes nothing, if `changes` are malformed, start after the topology's
// number, or give an id to another node. It never writes topology.assignment.
Status ApplyConfiguration(const wire::Configuration& changes, Topology& topology);

}  // namespace neurocut::runtime
