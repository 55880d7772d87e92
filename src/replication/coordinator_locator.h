#pragma once

#include <cstdint>

#include "base/ids.h"
#include "runtime/topology.h"
#include "wire/messages.pb.h"

namespace neurocut::replication {

// The coordinator of the highest epoch that a node has heard of.
class CoordinatorLocator {
 public:
  explicit CoordinatorLocator(const runtime::Topology& topology)
      : topology_(topology), coordinator_(topology.GetController(0)) {}

  Epoch epoch() const { return epoch_; }
  NodeId coordinator() const { return coordinator_; }

  // Returns whether `epoch` is news.
  bool Observe(Epoch epoch, NodeId coordinator) {
    if (epoch <= epoch_ || topology_.GetRole(coordinator) != runtime::Role::kController)
      return false;
    epoch_ = epoch;
    coordinator_ = coordinator;
    return true;
  }
  bool Observe(const wire::CoordinatorHint& hint) {
    return Observe(Epoch(hint.epoch()), NodeId(hint.coordinator()));
  }

  wire::CoordinatorHint MakeHint() const {
    wire::CoordinatorHint hint;
    hint.set_epoch(epoch_.value());
    hint.set_coordinator(coordinator_.value());
    return hint;
  }

 private:
  const runtime::Topology& topology_;
  Epoch epoch_;
  NodeId coordinator_;
};

}  // namespace neurocut::replication
