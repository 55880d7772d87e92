// Integer types that do not convert to each other.
#pragma once

#include <compare>
#include <cstdint>
#include <utility>

namespace neurocut {

template <typename Tag, typename Integer>
class TypedId {
 public:
  constexpr TypedId() = default;
  constexpr explicit TypedId(Integer value) : value_(value) {}

  constexpr Integer value() const { return value_; }
  constexpr TypedId GetNext() const { return TypedId(value_ + 1); }

  friend constexpr auto operator<=>(TypedId, TypedId) = default;

  template <typename Hasher>
  friend Hasher AbslHashValue(Hasher hasher, TypedId id) {
    return Hasher::combine(std::move(hasher), id.value_);
  }

 private:
  Integer value_ = 0;
};

// Index of a process in the cluster; see Topology.
using NodeId = TypedId<struct NodeIdTag, uint32_t>;
using PartitionId = TypedId<struct PartitionIdTag, uint32_t>;
// Step n yields version n.
using Version = TypedId<struct VersionTag, uint64_t>;
// One coordinator's term of office.
using Epoch = TypedId<struct EpochTag, uint64_t>;

}  // namespace neurocut
