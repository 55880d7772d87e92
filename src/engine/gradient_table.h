#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "engine/gradient_buckets.h"
#include "engine/scratch_array.h"
#include "engine/sorted_list.h"

namespace neurocut::engine {

// In a sorted list:
//
//   fields = varint(source count) column(source - previous source, modulo 2^32) column(zigzag(sum))
//
// The first column has `source count` values. The later records have the source 0.
struct Gradient {
  static void AppendFields(std::string& output, std::span<const Gradient> block);
  static bool ReadFields(ByteReader& reader, std::span<Gradient> block);

  ParameterIndex index;
  model::NeuronId source;  // 0 unless the parameter is a connection.
  model::Fixed sum;
};

inline constexpr size_t kEncodedBytesPerGradient = 6;  // Typical.

// Adds up adjacent elements of `gradients` that have equal indices, in place, and returns the sums.
std::span<Gradient> SumByIndex(std::span<Gradient> gradients);

// Divides the cell indices into consecutive bins. Neuron cells are few and have most of the
// gradients, so they get as many bins as the connections.
class IndexBins {
 public:
  static constexpr uint32_t kCount = 512;

  IndexBins(uint32_t connection_count, uint32_t cell_count)
      : connection_count_(connection_count),
        connection_shift_(std::bit_width(connection_count / kFirstNeuronBin)),
        neuron_shift_(std::bit_width((cell_count - connection_count) / kFirstNeuronBin)) {}

  uint32_t FindBin(ParameterIndex index) const {
    return SelectValue(index < connection_count_, index >> connection_shift_,
                       kFirstNeuronBin + ((index - connection_count_) >> neuron_shift_));
  }
  // `bin` may be kCount.
  uint64_t GetFirstIndex(uint64_t bin) const {
    return bin < kFirstNeuronBin ? std::min<uint64_t>(bin << connection_shift_, connection_count_)
                                 : connection_count_ + ((bin - kFirstNeuronBin) << neuron_shift_);
  }

 private:
  static constexpr uint32_t kFirstNeuronBin = kCount / 2;

  uint32_t connection_count_;
  uint32_t connection_shift_;
  uint32_t neuron_shift_;
};

// Partial sums, ordered by bin.
struct GradientRun {
  std::span<const Gradient> GetBins(size_t begin, size_t end) const {
    return {gradients.data() + bin_offsets[begin], gradients.data() + bin_offsets[end]};
  }

  ScratchArray<Gradient> gradients;
  std::array<uint32_t, IndexBins::kCount + 1> bin_offsets{};
};

// Sums one thread's gradients by parameter, in a hash table that fits the CPU's cache. A full table
// is flushed into runs, so a parameter can have a partial sum in each run. Once the runs are large,
// the table grows instead, which bounds the memory (journal/gradient-runs.md). Not thread-safe.
class alignas(kCacheLineBytes) GradientTable {
 public:
  // In nanoseconds, and with the page faults of new memory.
  static constexpr int64_t kGrowthSliceTime = 50'000;

  // `expected_count` is the size() of a similar table.
  GradientTable(IndexBins bins, size_t expected_count)
      : bins_(bins), expected_count_(expected_count) {}

  // If the table is too full, this adds nothing, spends about kGrowthSliceTime on making room and
  // returns false.
  [[nodiscard]] bool TryAddGradients(std::span<const Gradient> gradients);
  // Moves sums to runs() for about kGrowthSliceTime, and returns true once all are there.
  bool ComputeFlushSlice();
  // Requires that all sums are in runs().
  void FreeBuckets() {
    NEUROCUT_CHECK(used_slot_count_ == 0 && !is_growing());
    buckets_ = {};
  }

  // The number of partial sums.
  size_t size() const { return flushed_count_ + used_slot_count_; }
  // The memory that these sums take at their peak, once they are also in runs and encoded.
  uint64_t EstimatePeakBytes() const {
    return std::max(buckets_.size(), target_bucket_count_) * sizeof(GradientBucket) +
           size() * (sizeof(Gradient) + kEncodedBytesPerGradient);
  }
  const std::vector<GradientRun>& runs() const { return runs_; }

 private:
  bool is_growing() const { return target_bucket_count_ != 0; }
  void ComputeGrowthSlice();
  // Requires enough empty slots, and returns the number that it has filled.
  size_t InsertAll(std::span<const Gradient> gradients);
  void AppendRun(std::span<const Gradient> gradients);

  IndexBins bins_;
  size_t expected_count_;
  // From the heap, which reuses the pages of earlier steps.
  AlignedScratchArray<GradientBucket> buckets_;
  size_t used_slot_count_ = 0;
  // Growth first extends buckets_ to the target, and then moves the sums out of old_buckets_.
  size_t target_bucket_count_ = 0;
  AlignedScratchArray<GradientBucket> old_buckets_;
  size_t flushed_bucket_count_ = 0;  // Of an incomplete flush, during which nothing is inserted.
  size_t flushed_count_ = 0;
  std::vector<GradientRun> runs_;
};

}  // namespace neurocut::engine
