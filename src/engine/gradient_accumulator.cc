#include "engine/gradient_accumulator.h"

#include <algorithm>
#include <atomic>
#include <ranges>
#include <utility>

#include "engine/index_ranges.h"

namespace neurocut::engine {

GradientTable& GradientAccumulator::AcquireTable(size_t thread_index) {
  const std::lock_guard lock(*table_mutex_);
  NEUROCUT_CHECK(!is_sealed_);
  return tables_.try_emplace(thread_index, bins_, expected_table_size_).first->second;
}

size_t GradientAccumulator::GetTableSize() const {
  size_t size = 0;
  for (const GradientTable& table : std::views::values(tables_))
    size = std::max(size, table.size());
  return size;
}

uint64_t GradientAccumulator::GetSealedBytes() const {
  NEUROCUT_CHECK(is_sealed_);
  uint64_t byte_count = 0;
  for (const GradientTable& table : std::views::values(tables_)) {
    byte_count += table.EstimatePeakBytes();
  }
  return byte_count;
}

bool GradientAccumulator::EncodeShards(std::vector<std::string>& shards, ThreadPool& threads) {
  NEUROCUT_CHECK(!shards.empty());
  if (tables_.empty() && included_sums_.empty()) return true;
  if (ranges_.empty()) {
    if (!SealTables(threads)) return false;
    CreateRanges(shards.size(), threads);
    work_ = StartRanges(ranges_, threads);
  }
  if (!work_->ComputeSlice().value()) return false;
  for (size_t shard = 0; shard < shards.size(); ++shard) {
    shards[shard] = ranges_.front().TakeShard(shard);
    for (Range& range : std::span(ranges_).subspan(1)) shards[shard] += range.TakeShard(shard);
  }
  return true;
}

bool GradientAccumulator::SealTables(ThreadPool& threads) {
  constexpr int kFlushSliceCount = 4;
  std::vector<GradientTable*> tables;
  for (GradientTable& table : std::views::values(tables_)) tables.push_back(&table);
  std::atomic<bool> is_complete = true;
  threads.RunTasks(tables.size(), [&](size_t index, size_t) {
    for (int count = 0; count < kFlushSliceCount; ++count) {
      if (tables[index]->ComputeFlushSlice()) return;
    }
    is_complete = false;
  });
  if (!is_complete) return false;
  for (GradientTable* table : tables) table->FreeBuckets();
  is_sealed_ = true;
  return true;
}

void GradientAccumulator::AppendRuns(std::vector<const GradientRun*>& runs) const {
  for (const GradientTable& table : std::views::values(tables_)) {
    for (const GradientRun& run : table.runs()) runs.push_back(&run);
  }
  for (const auto& sums : included_sums_) sums->AppendRuns(runs);
}

void GradientAccumulator::CreateRanges(size_t shard_count, const ThreadPool& threads) {
  bin_offsets_.resize(IndexBins::kCount + 1);
  AppendRuns(runs_);
  for (const GradientRun* run : runs_) {
    std::ranges::transform(bin_offsets_, run->bin_offsets, bin_offsets_.begin(), std::plus());
  }
  const size_t range_count = ChooseRangeCount(bin_offsets_.back(), threads);
  for (size_t range = 1, begin = 0; range <= range_count; ++range) {
    const size_t end =
        std::ranges::lower_bound(bin_offsets_, bin_offsets_.back() * range / range_count) -
        bin_offsets_.begin();
    ranges_.emplace_back(*this, std::exchange(begin, end), end, shard_count);
  }
}

GradientAccumulator::Range::Range(const GradientAccumulator& sums, size_t begin, size_t end,
                                  size_t shard_count)
    : sums_(&sums),
      next_bin_(begin),
      end_bin_(end),
      blocks_(shard_count * kMaxRecordsPerBlock),
      block_sizes_(shard_count),
      encoded_shards_(shard_count) {
  const size_t gradient_count = sums.bin_offsets_[end] - sums.bin_offsets_[begin];
  for (std::string& shard : encoded_shards_) {
    shard.reserve(gradient_count * kEncodedBytesPerGradient / shard_count);
  }
}

Status GradientAccumulator::Range::ComputeSlice() {
  // In moves of a gradient by the sorter.
  constexpr size_t kWorkPerSlice = 150'000;
  constexpr size_t kSplittingWork = 6;
  constexpr size_t kMaxSplitCount = 2'000;
  for (size_t work = 0; work < kWorkPerSlice && !is_complete_;) {
    if (!sorter_.is_sorted()) {
      work += sorter_.ComputeSlice(kWorkPerSlice - work);
    } else if (const std::span remainder = sorter_.sorted_gradients().subspan(split_count_);
               !remainder.empty()) {
      size_t count = std::min(kMaxSplitCount, remainder.size());
      while (count < remainder.size() && remainder[count].index == remainder[count - 1].index) {
        ++count;
      }
      SplitGradients(SumByIndex(remainder.first(count)));
      split_count_ += count;
      work += kSplittingWork * count;
    } else if (next_bin_ < end_bin_) {
      SortNextBins();
    } else {
      for (size_t shard = 0; shard < block_sizes_.size(); ++shard) EncodeBlock(shard);
      sorter_ = {};
      is_complete_ = true;
    }
  }
  return OkStatus();
}

void GradientAccumulator::Range::SortNextBins() {
  // The sorter's two arrays then stay in the second-level cache.
  constexpr size_t kMaxSortedCount = 8'000;
  const std::vector<size_t>& offsets = sums_->bin_offsets_;
  const size_t begin = next_bin_++;
  while (next_bin_ < end_bin_ && offsets[next_bin_ + 1] - offsets[begin] <= kMaxSortedCount) {
    ++next_bin_;
  }
  if (offsets[next_bin_] == offsets[begin]) return;
  std::vector<std::span<const Gradient>> inputs;
  inputs.reserve(sums_->runs_.size());
  for (const GradientRun* run : sums_->runs_) inputs.push_back(run->GetBins(begin, next_bin_));
  sorter_.Start(std::move(inputs), sums_->bins_.GetFirstIndex(begin),
                sums_->bins_.GetFirstIndex(next_bin_));
  split_count_ = 0;
}

void GradientAccumulator::Range::SplitGradients(std::span<const Gradient> gradients) {
  const auto append_gradient = [this, blocks = blocks_.data(), sizes = std::span(block_sizes_)](
                                   const Gradient& gradient, LocalIndex neuron) {
    const size_t shard = ScaleToRange(neuron * kGoldenRatio64, sizes.size());
    const size_t size = sizes[shard];
    sizes[shard] = size + (gradient.sum != 0 ? 1 : 0);
    blocks[shard * kMaxRecordsPerBlock + size] = gradient;
    if (size + 1 == kMaxRecordsPerBlock) EncodeBlock(shard);
  };
  const CellStore& store = *sums_->store_;
  const std::span connections = gradients.first(store.CountConnections(gradients));
  // A corrupt target would send a part of a connection's gradient to a second owner.
  store.VerifyCells(connections);
  for (const Gradient& gradient : connections) {
    append_gradient(gradient, store.GetTarget(gradient.index));
  }
  for (const Gradient& gradient : gradients.subspan(connections.size())) {
    append_gradient(gradient, store.GetNeuron(gradient.index));
  }
}

[[gnu::noinline]] void GradientAccumulator::Range::EncodeBlock(size_t shard) {
  AppendRecords<Gradient>(encoded_shards_[shard], {&blocks_[shard * kMaxRecordsPerBlock],
                                                   std::exchange(block_sizes_[shard], 0)});
}

}  // namespace neurocut::engine
