// From the gradients of one attempt to the changes of a step.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "base/status.h"
#include "engine/partition.h"

namespace neurocut {

// Sums the gradients of the training passes that one server runs in one attempt. Not thread-safe.
class GradientAccumulator {
 public:
  explicit GradientAccumulator(const Partition& partition);

  // Splits the sums by the shard of the neuron that each parameter belongs to (for a connection,
  // its target). Does one slice of the work, and returns true once `shards` is complete. The caller
  // sizes `shards` to the shard count and passes the same vector to every call.
  bool EncodeShards(std::vector<std::string>& shards);
};

// Computes one shard's new values from the partition's newest version. Not thread-safe.
class ShardUpdater {
 public:
  explicit ShardUpdater(const Partition& partition);

  // Takes one server's element of GradientAccumulator::EncodeShards.
  void AddGradients(std::string encoded_shard);
  // Call once all gradients are added. Does one slice of the work, and returns true once the
  // results are complete. Fails on malformed gradients.
  StatusOr<bool> ComputeSlice();

  const std::vector<Change>& changes() const;
  // What the changes add to the digest.
  Digest digest_change() const;
};

}  // namespace neurocut
