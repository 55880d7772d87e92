#pragma once

#include <deque>
#include <utility>

#include "base/ids.h"

namespace neurocut::runtime {

// A value for every node id, also for the nodes that a later configuration adds. References stay
// valid while it grows.
template <typename Value>
class NodeTable {
 public:
  NodeTable() = default;
  explicit NodeTable(Value initial_value) : initial_value_(std::move(initial_value)) {}

  // `node` must be an id of the topology, since the table grows up to it.
  Value& operator[](NodeId node) {
    if (node.value() >= values_.size()) values_.resize(node.value() + 1, initial_value_);
    return values_[node.value()];
  }
  const Value& operator[](NodeId node) const {
    return node.value() < values_.size() ? values_[node.value()] : initial_value_;
  }

  // These omit some values that still equal the initial one.
  auto begin() { return values_.begin(); }
  auto end() { return values_.end(); }

 private:
  Value initial_value_{};
  std::deque<Value> values_;
};

}  // namespace neurocut::runtime
