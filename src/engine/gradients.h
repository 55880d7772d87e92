// From the gradients of one attempt to the deltas of a step. A shard's gradients are encoded as a
// sorted list (sorted_list.h) of Gradient.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/status.h"
#include "engine/delta.h"
#include "engine/gradient_table.h"
#include "engine/partition.h"

namespace neurocut {

// Sums the gradients of the training passes that one server runs in one attempt. Not thread-safe.
class GradientAccumulator {
 public:
  // `partition` must outlive it.
  explicit GradientAccumulator(const Partition& partition);

  // Must not be called after EncodeShards.
  void AddGradients(std::span<const Gradient> gradients) { table_.AddGradients(gradients); }

  // Splits the sums by the shard of the neuron that each parameter belongs to (for a connection,
  // its target). Does one slice of the work, and returns true once `shards` is complete. The caller
  // sizes `shards` to the shard count and passes the same vector to every call.
  bool EncodeShards(std::vector<std::string>& shards);

 private:
  const Partition* partition_;
  GradientTable table_;
  size_t split_count_ = 0;
  std::vector<std::vector<Gradient>> unencoded_gradients_;  // By shard.
};

// Computes one shard's new values from the partition's newest version. Not thread-safe.
class ShardUpdater {
 public:
  // `partition` must outlive it, and must not change until the results are complete.
  explicit ShardUpdater(const Partition& partition) : partition_(&partition) {}

  // Takes one server's element of GradientAccumulator::EncodeShards.
  void AddGradients(std::string encoded_shard);
  // Call once all gradients are added. Does one slice of the work, and returns true once the
  // results are complete. Fails on malformed gradients.
  StatusOr<bool> ComputeSlice();

  // Omits the parameters whose value stays the same. Call it once.
  std::string TakeDelta() { return std::move(delta_); }
  // What the changes add to the digest.
  Digest digest_change() const { return digest_change_; }

 private:
  Status UpdateParameters(std::span<const Gradient> gradients);
  void UpdateParameter(const ParameterReader& reader, const Gradient& gradient);
  void AppendDifference(ParameterIndex index, float old_value, float new_value);
  void SetConnection(const Gradient& gradient, Cell cell, float weight);
  void SetNeuronCell(ParameterIndex index, Cell cell, float value);

  const Partition* partition_;
  std::vector<std::string> encoded_shards_;
  std::optional<ListMerger<Gradient>> merger_;  // Reads encoded_shards_.
  std::vector<CellDifference> unencoded_differences_;
  std::string delta_;
  Digest digest_change_ = 0;
};

}  // namespace neurocut
