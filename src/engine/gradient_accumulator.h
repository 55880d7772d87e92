#pragma once

#include <atomic>
#include <map>
#include <memory>
#include <mutex>
#include <span>
#include <string>
#include <vector>

#include "base/shared_work.h"
#include "engine/gradient_sorter.h"
#include "engine/gradient_table.h"
#include "engine/partition.h"

namespace neurocut::engine {

// Sums the gradients of one or more backward requests on one server. Only AcquireTable and
// peak_bytes are thread-safe.
class GradientAccumulator {
 public:
  // `partition` must outlive it. `expected_table_size` is GetTableSize() of a similar attempt.
  explicit GradientAccumulator(const Partition& partition, size_t expected_table_size = 0)
      : store_(&partition.store()), expected_table_size_(expected_table_size) {}

  // The table to which the thread `thread_index` adds gradients. Must not be called after
  // SealTables or EncodeShards.
  GradientTable& AcquireTable(size_t thread_index);
  // The number of partial sums in the largest table.
  size_t GetTableSize() const;
  // The sum of GradientTable::EstimatePeakBytes, which the users of the tables keep current.
  std::atomic<uint64_t>& peak_bytes() { return *peak_bytes_; }

  // Flushes the tables and frees their buckets. Does one slice of the work, and returns true once
  // that is complete.
  bool SealTables(ThreadPool& threads);
  // The memory of the sums of sealed tables, and of their encoding.
  uint64_t GetSealedBytes() const;
  // EncodeShards then adds `sums`, whose tables must be sealed. Call it before EncodeShards.
  void IncludeSums(std::shared_ptr<const GradientAccumulator> sums) {
    NEUROCUT_CHECK(ranges_.empty() && sums->store_ == store_ && sums->is_sealed_);
    included_sums_.push_back(std::move(sums));
  }

  // Splits the sums by the shard of the neuron that each parameter belongs to (for a connection,
  // its target), and encodes each shard as a sorted list of Gradient. Does one slice of the work,
  // and returns true once `shards` is complete. The caller sizes `shards` to the shard count and
  // passes the same vector to every call. The workers go on between the calls.
  bool EncodeShards(std::vector<std::string>& shards, ThreadPool& threads);

 private:
  // Sorts, sums, splits and encodes the bins [begin, end), a few at a time.
  class alignas(kCacheLineBytes) Range {
   public:
    Range(const GradientAccumulator& sums, size_t begin, size_t end, size_t shard_count);

    bool is_complete() const { return is_complete_; }
    Status ComputeSlice();
    std::string TakeShard(size_t shard) { return std::move(encoded_shards_[shard]); }

   private:
    void SortNextBins();
    void SplitGradients(std::span<const Gradient> gradients);
    void EncodeBlock(size_t shard);

    const GradientAccumulator* sums_;
    size_t next_bin_;
    size_t end_bin_;
    GradientSorter sorter_;
    size_t split_count_ = 0;           // Of the sorted gradients.
    ScratchArray<Gradient> blocks_;    // One block of unencoded gradients for each shard.
    std::vector<size_t> block_sizes_;  // By shard.
    std::vector<std::string> encoded_shards_;
    bool is_complete_ = false;
  };

  void AppendRuns(std::vector<const GradientRun*>& runs) const;
  void CreateRanges(size_t shard_count, const ThreadPool& threads);

  const CellStore* store_;
  IndexBins bins_{store_->connection_count, static_cast<uint32_t>(store_->cell_count())};
  size_t expected_table_size_;
  std::unique_ptr<std::mutex> table_mutex_ = std::make_unique<std::mutex>();
  std::unique_ptr<std::atomic<uint64_t>> peak_bytes_ = std::make_unique<std::atomic<uint64_t>>();
  std::map<size_t, GradientTable> tables_;  // By thread index.
  bool is_sealed_ = false;
  std::vector<std::shared_ptr<const GradientAccumulator>> included_sums_;
  // These are empty until the encoding starts. This object must be neither moved nor assigned
  // afterwards.
  std::vector<const GradientRun*> runs_;  // With those of included_sums_.
  std::vector<size_t> bin_offsets_;       // Summed over all runs.
  std::vector<Range> ranges_;
  std::unique_ptr<SharedWork> work_;  // Last, so that its slices end before the other members do.
};

}  // namespace neurocut::engine
