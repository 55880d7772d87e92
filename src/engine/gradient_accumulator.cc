#include "engine/gradient_accumulator.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "engine/index_ranges.h"

namespace neurocut::engine {

GradientTable& GradientAccumulator::AcquireTable(size_t thread_index) {
  const std::lock_guard lock(*table_mutex_);
  return tables_.try_emplace(thread_index, store_->cell_count(), expected_table_size_)
      .first->second;
}

size_t GradientAccumulator::GetTableSize() const {
  size_t size = 0;
  for (const GradientTable& table : std::views::values(tables_))
    size = std::max(size, table.size());
  return size;
}

bool GradientAccumulator::EncodeShards(std::vector<std::string>& shards, ThreadPool& threads) {
  NEUROCUT_CHECK(!shards.empty());
  if (tables_.empty()) return true;
  if (ranges_.empty()) {
    std::vector<GradientTable*> tables;
    for (GradientTable& table : std::views::values(tables_)) {
      if (!table.is_sorted()) tables.push_back(&table);
    }
    threads.RunTasks(tables.size(),
                     [&](size_t index, size_t) { tables[index]->ComputeSortingSlice(); });
    if (!std::ranges::all_of(tables, &GradientTable::is_sorted)) return false;
    CreateRanges(shards.size(), threads);
  }
  if (!ComputeRangeSlices(ranges_, threads).value()) return false;
  for (size_t shard = 0; shard < shards.size(); ++shard) {
    shards[shard] = ranges_.front().TakeShard(shard);
    for (Range& range : std::span(ranges_).subspan(1)) shards[shard] += range.TakeShard(shard);
  }
  return true;
}

void GradientAccumulator::CreateRanges(size_t shard_count, const ThreadPool& threads) {
  std::vector<std::span<Gradient>> remainders;
  remainders.reserve(tables_.size());
  for (GradientTable& table : std::views::values(tables_)) {
    remainders.push_back(table.sorted_gradients());
  }
  const std::span largest = std::ranges::max(remainders, {}, std::ranges::size);
  const size_t range_count = ChooseRangeCount(largest.size(), threads);
  for (size_t range = 1; range < range_count; ++range) {
    const ParameterIndex end_index = largest[largest.size() * range / range_count].index;
    std::vector<std::span<Gradient>> inputs;
    for (std::span<Gradient>& remainder : remainders) {
      const auto end = std::ranges::lower_bound(remainder, end_index, {}, &Gradient::index);
      inputs.emplace_back(remainder.begin(), end);
      remainder = {end, remainder.end()};
    }
    ranges_.emplace_back(*store_, std::move(inputs), shard_count);
  }
  ranges_.emplace_back(*store_, std::move(remainders), shard_count);
}

GradientAccumulator::Range::Range(const CellStore& store, std::vector<std::span<Gradient>> inputs,
                                  size_t shard_count)
    : store_(&store),
      inputs_(std::move(inputs)),
      blocks_(shard_count * kMaxRecordsPerBlock),
      block_sizes_(shard_count),
      encoded_shards_(shard_count) {
  constexpr size_t kBytesPerGradient = 6;
  size_t gradient_count = 0;
  for (const std::span<Gradient> input : inputs_) gradient_count += input.size();
  for (std::string& shard : encoded_shards_) {
    shard.reserve(gradient_count * kBytesPerGradient / shard_count);
  }
}

Status GradientAccumulator::Range::ComputeSlice() {
  constexpr size_t kGradientsPerSlice = 8'000;
  constexpr size_t kMaxRunSize = 1'000;
  for (size_t count = 0; count < kGradientsPerSlice && !is_complete_;) {
    ParameterIndex last_index = kNoParameterIndex;
    for (const std::span<Gradient> input : inputs_) {
      if (input.size() > kMaxRunSize)
        last_index = std::min(last_index, input[kMaxRunSize - 1].index);
    }
    is_complete_ = last_index == kNoParameterIndex;
    const std::span<Gradient> gradients = merger_.MergePrefixes(inputs_, last_index);
    count += gradients.size();
    SplitGradients(inputs_.size() > 1 ? SumByIndex(gradients) : gradients);
  }
  for (size_t shard = 0; is_complete_ && shard < block_sizes_.size(); ++shard) EncodeBlock(shard);
  return OkStatus();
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
  const Cell* const cells = store_->cells.data();
  const size_t connection_count = store_->CountConnections(gradients);
  constexpr size_t kPrefetchDistance = 48;
  for (size_t position = 0; position < connection_count + kPrefetchDistance; ++position) {
    if (position < connection_count) PrefetchLine(cells + gradients[position].index);
    if (position < kPrefetchDistance) continue;
    const Gradient& gradient = gradients[position - kPrefetchDistance];
    append_gradient(gradient, cells[gradient.index].key);
  }
  for (const Gradient& gradient : gradients.subspan(connection_count)) {
    append_gradient(gradient, store_->GetNeuron(gradient.index));
  }
}

[[gnu::noinline]] void GradientAccumulator::Range::EncodeBlock(size_t shard) {
  AppendRecords<Gradient>(encoded_shards_[shard], {&blocks_[shard * kMaxRecordsPerBlock],
                                                   std::exchange(block_sizes_[shard], 0)});
}

}  // namespace neurocut::engine
