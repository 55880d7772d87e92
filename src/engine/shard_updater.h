#pragma once

#include <span>
#include <string>
#include <vector>

#include "base/status.h"
#include "engine/delta.h"
#include "engine/gradient_table.h"
#include "engine/list_merger.h"
#include "engine/partition.h"

namespace neurocut {

// Computes one shard's new values from the partition's newest version. Not thread-safe.
class ShardUpdater {
 public:
  // `partition` must outlive it, and must not change until the results are complete.
  explicit ShardUpdater(const Partition& partition) : partition_(&partition) {}

  // Takes one server's element of GradientAccumulator::EncodeShards.
  void AddGradients(std::string encoded_shard);
  // Call once all gradients are added. Does one slice of the work, and returns true once the
  // results are complete. Fails on malformed gradients.
  StatusOr<bool> ComputeSlice(ThreadPool& threads);

  // Omits the parameters whose value stays the same. Call it once.
  std::string TakeDelta();
  // What the changes add to the digest.
  Digest digest_change() const;

 private:
  // Updates one range of indices.
  struct alignas(kCacheLineBytes) Range {
    bool is_complete() const { return merger.is_complete(); }
    Status ComputeSlice();
    // These two take sums by ascending index, append to `differences` and add to `digest_change`.
    void UpdateConnections(ParameterReader reader, std::span<const Gradient> gradients);
    Status UpdateNeurons(ParameterReader reader, std::span<const Gradient> gradients);

    const Partition* partition;
    ListMerger<Gradient> merger;
    ScratchArray<CellDifference> differences;  // Those that are not yet in `delta`.
    std::string delta;
    Digest digest_change = 0;
  };

  const Partition* partition_;
  std::vector<std::string> encoded_shards_;
  ParsedLists lists_;  // Refers to encoded_shards_.
  std::vector<Range> ranges_;
};

}  // namespace neurocut
