#pragma once

#include <array>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "base/shared_work.h"
#include "base/status.h"
#include "engine/delta.h"
#include "engine/gradient_table.h"
#include "engine/list_merger.h"
#include "engine/partition.h"

namespace neurocut::engine {

// Computes one shard's new values from the partition's newest version. Not thread-safe.
class ShardUpdater {
 public:
  // `partition` must outlive it, and must not change until the results are complete.
  explicit ShardUpdater(const Partition& partition)
      : ShardUpdater(partition, partition.settings()) {}
  // Takes the rates from `settings`, which must outlive it too.
  ShardUpdater(const Partition& partition, const model::ModelSettings& settings)
      : partition_(&partition), layers_(settings.layers.data()) {}

  // Takes one server's element of GradientAccumulator::EncodeShards.
  void AddGradients(std::string encoded_shard);
  // Call once all gradients are added. Does one slice of the work, and returns true once the
  // results are complete. Fails on malformed gradients, and if the partition is corrupt. The
  // workers go on between the calls, so this object must be neither moved nor assigned after the
  // first.
  StatusOr<bool> ComputeSlice(ThreadPool& threads);

  // Omits the connections and neurons that stay the same. Call it once.
  std::string TakeDelta();
  // What the changes add to the digest.
  model::Digest digest_change() const;
  // These two have an element for each range of kCellsPerRange cells: its part of digest_change(),
  // and its sum from AddOverwrittenHashes.
  std::vector<model::Digest> SumDigestChanges() const;
  const std::vector<uint64_t>& overwritten_hashes() const { return overwritten_hashes_; }

 private:
  struct NeuronSums {
    LocalIndex neuron;
    std::array<model::Fixed, kSquareSumField> sums;  // By NeuronField.
  };

  // Updates one range of indices.
  struct alignas(kCacheLineBytes) Range {
    bool is_complete() const { return merger.is_complete(); }
    Status ComputeSlice();
    // These two take sums by ascending index, append to `differences` and add to `digest_changes`.
    void UpdateConnections(ParameterReader reader, std::span<const Gradient> gradients);
    Status UpdateNeurons(ParameterReader reader, std::span<const Gradient> gradients);
    void ApplyNeuronSums(ParameterReader reader, std::span<const NeuronSums> neurons);

    const Partition* partition;
    const model::LayerSettings* layers;
    ListMerger<Gradient> merger;
    std::span<uint64_t> overwritten_hashes;
    std::vector<model::Digest> digest_changes;  // By index / kCellsPerRange.
    ScratchArray<CellDifference> differences;   // Those that are not yet in `delta`.
    ScratchArray<NeuronSums> neuron_sums;       // At most one between calls of UpdateNeurons.
    std::string delta;
  };

  const Partition* partition_;
  const model::LayerSettings* layers_;
  std::vector<std::string> encoded_shards_;
  ParsedLists lists_;  // Refers to encoded_shards_.
  std::vector<uint64_t> overwritten_hashes_;
  std::vector<Range> ranges_;
  std::unique_ptr<SharedWork> work_;  // Last, so that its slices end before the other members do.
};

}  // namespace neurocut::engine
