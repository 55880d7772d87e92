#pragma once

#include <map>
#include <memory>
#include <mutex>
#include <span>
#include <string>
#include <vector>

#include "engine/gradient_table.h"
#include "engine/partition.h"
#include "engine/run_merger.h"

namespace neurocut::engine {

// Sums the gradients of the training passes that one server runs in one attempt. Only AcquireTable
// is thread-safe.
class GradientAccumulator {
 public:
  // `partition` must outlive it. `expected_table_size` is GetTableSize() of a similar attempt.
  explicit GradientAccumulator(const Partition& partition, size_t expected_table_size = 0)
      : store_(&partition.store()), expected_table_size_(expected_table_size) {}

  // The table to which the thread `thread_index` adds gradients. Must not be called after
  // EncodeShards.
  GradientTable& AcquireTable(size_t thread_index);
  // The number of sums in the largest table.
  size_t GetTableSize() const;

  // Splits the sums by the shard of the neuron that each parameter belongs to (for a connection,
  // its target), and encodes each shard as a sorted list of Gradient. Does one slice of the work,
  // and returns true once `shards` is complete. The caller sizes `shards` to the shard count and
  // passes the same vector to every call.
  bool EncodeShards(std::vector<std::string>& shards, ThreadPool& threads);

 private:
  // Merges, splits and encodes one range of indices.
  class alignas(kCacheLineBytes) Range {
   public:
    Range(const CellStore& store, std::vector<std::span<Gradient>> inputs, size_t shard_count);

    bool is_complete() const { return is_complete_; }
    Status ComputeSlice();
    std::string TakeShard(size_t shard) { return std::move(encoded_shards_[shard]); }

   private:
    void SplitGradients(std::span<const Gradient> gradients);
    void EncodeBlock(size_t shard);

    const CellStore* store_;
    std::vector<std::span<Gradient>> inputs_;  // The remaining sums of each table.
    RunMerger<Gradient> merger_;
    ScratchArray<Gradient> blocks_;    // One block of unencoded gradients for each shard.
    std::vector<size_t> block_sizes_;  // By shard.
    std::vector<std::string> encoded_shards_;
    bool is_complete_ = false;
  };

  void CreateRanges(size_t shard_count, const ThreadPool& threads);

  const CellStore* store_;
  size_t expected_table_size_;
  std::unique_ptr<std::mutex> table_mutex_ = std::make_unique<std::mutex>();
  std::map<size_t, GradientTable> tables_;  // By thread index.
  std::vector<Range> ranges_;               // Empty until the tables are sorted.
};

}  // namespace neurocut::engine
