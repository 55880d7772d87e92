// A server tests the hub draws of every source of the network, and keeps few. Loops over the draws
// of one source would be short and unpredictable, so each loop here runs over a whole block's
// draws, and the compiler vectorizes it.
#include "model/target_draws.h"

#include <hwy/contrib/sort/vqsort.h>

#include <algorithm>
#include <array>
#include <numeric>

// Highway compiles this file once for each instruction set, and picks one at run time.
#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "model/target_draws.cc"
#include <hwy/foreach_target.h>  // Must precede highway.h.
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace neurocut::model::HWY_NAMESPACE {
namespace {

// A hub's probability is proportional to (rank + kHubRankOffset)^-2.
constexpr double kHubRankOffset = 200;
// hwy::Sorter makes a system call, which fewer keys do not repay.
constexpr size_t kMinVectorSortSize = 64;

template <typename Value>
using PerSource = std::array<Value, kMaxSourcesPerBlock>;

// Source i makes its draws with the indices [begins[i], ends[i]).
struct DrawRanges {
  PerSource<uint32_t> begins;
  PerSource<uint32_t> ends;
  PerSource<double> stratum_sizes;
};

// One element for each draw. The vectors only grow.
struct DrawBuffers {
  // (source << 32 | index), and after the draw (source << 32 | target).
  std::vector<uint64_t> keys;
  std::vector<uint64_t> streams;
  std::vector<double> stratum_sizes;
};

// Returns the keys of draw(stream, index, stratum_size) that are in `selected`, in order of index.
std::span<uint64_t> DrawSelected(std::span<const uint64_t> source_streams, const DrawRanges& ranges,
                                 NeuronRange selected, DrawBuffers& buffers, auto draw) {
  constexpr uint32_t kRunSize = 16;
  size_t capacity = kRunSize;
  for (size_t source = 0; source < source_streams.size(); ++source) {
    capacity += ranges.ends[source] - ranges.begins[source];
  }
  if (buffers.keys.size() < capacity) {
    buffers.keys.resize(capacity);
    buffers.streams.resize(capacity);
    buffers.stratum_sizes.resize(capacity);
  }
  uint64_t* const keys = buffers.keys.data();
  uint64_t* const streams = buffers.streams.data();
  double* const stratum_sizes = buffers.stratum_sizes.data();

  // Each source writes whole runs, whose excess the next source overwrites.
  size_t draw_count = 0;
  for (uint64_t source = 0; source < source_streams.size(); ++source) {
    const uint64_t stream = source_streams[source];
    const double stratum_size = ranges.stratum_sizes[source];
    const size_t end = draw_count + ranges.ends[source] - ranges.begins[source];
    uint64_t key = source << 32 | ranges.begins[source];
    do {
#pragma omp simd
      for (size_t offset = 0; offset < kRunSize; ++offset) {
        keys[draw_count + offset] = key + offset;
        streams[draw_count + offset] = stream;
        stratum_sizes[draw_count + offset] = stratum_size;
      }
      key += kRunSize;
      draw_count += kRunSize;
    } while (draw_count < end);
    draw_count = end;
  }
#pragma omp simd
  for (size_t index = 0; index < draw_count; ++index) {
    const NeuronId target =
        draw(streams[index], static_cast<uint32_t>(keys[index]), stratum_sizes[index]);
    keys[index] = keys[index] >> 32 << 32 | target;
  }
  size_t selected_count = 0;
#pragma GCC unroll 4
  for (const uint64_t key : std::span(keys, draw_count)) {
    keys[selected_count] = key;
    selected_count += selected.Contains(static_cast<NeuronId>(key)) ? 1 : 0;
  }
  return {keys, selected_count};
}

// Each source draws one target from each of its `draw_counts` equal strata of `range`. The targets
// ascend without sorting, and only the strata that overlap `selected` are drawn.
std::span<uint64_t> DrawStratified(NeuronRange range, NeuronRange selected,
                                   std::span<const uint64_t> streams,
                                   const PerSource<uint32_t>& draw_counts, uint64_t first_counter,
                                   DrawBuffers& buffers) {
  const NeuronId begin = std::max(range.begin, selected.begin);
  const NeuronId end = std::min(range.end, selected.end);
  if (begin >= end) return {};
  // The margin of one id on each side exceeds any rounding error.
  const double size = range.size();
  const double begin_share = std::max(0.0, begin - range.begin - 1.0) / size;
  const double end_share = (end - range.begin + 1.0) / size;
  const size_t source_count = streams.size();
  DrawRanges ranges;
#pragma omp simd
  for (size_t source = 0; source < source_count; ++source) {
    const uint32_t count = draw_counts[source];
    const uint32_t end_index = static_cast<uint32_t>(count * end_share) + 1;
    ranges.begins[source] = static_cast<uint32_t>(count * begin_share);
    ranges.ends[source] = end_index < count ? end_index : count;
    ranges.stratum_sizes[source] = size / (count + (count == 0 ? 1 : 0));
  }
  const auto draw = [=](uint64_t stream, uint32_t index, double stratum_size) HWY_ATTR {
    const double fraction = ToFraction(HashCounter(stream, first_counter + index));
    return range.begin + static_cast<NeuronId>((index + fraction) * stratum_size);
  };
  return DrawSelected(streams, ranges, selected, buffers, draw);
}

// Draws ranks by the inverse of their distribution function. Multiples of the golden ratio spread
// consecutive ranks evenly over the layer.
std::span<uint64_t> DrawHubs(NeuronRange layer, NeuronRange selected,
                             std::span<const uint64_t> streams,
                             const PerSource<uint32_t>& draw_counts, DrawBuffers& buffers) {
  const double probability_scale = layer.size() / (layer.size() + kHubRankOffset);
  const uint64_t first_position = MixBits(layer.begin);
  const uint64_t size = layer.size();
  const auto draw = [=](uint64_t stream, uint32_t index, double /*stratum_size*/) HWY_ATTR {
    const double probability =
        probability_scale * ToFraction(HashCounter(stream, kHubCounter + index));
    const auto rank = static_cast<uint32_t>(kHubRankOffset * probability / (1 - probability));
    const uint64_t position = first_position + rank * kGoldenRatio64;
    // ScaleToRange(position, size), without the 128-bit product that no vector unit has.
    const uint64_t offset =
        ((position >> 32) * size + ((position & UINT32_MAX) * size >> 32)) >> 32;
    return static_cast<NeuronId>(layer.begin + offset);
  };
  DrawRanges ranges;
  std::fill_n(ranges.begins.begin(), streams.size(), 0);
  std::copy_n(draw_counts.begin(), streams.size(), ranges.ends.begin());
  std::fill_n(ranges.stratum_sizes.begin(), streams.size(), 0);
  const std::span<uint64_t> keys = DrawSelected(streams, ranges, selected, buffers, draw);
  if (keys.size() >= kMinVectorSortSize) {
    hwy::Sorter()(keys.data(), keys.size(), hwy::SortAscending());
  } else {
    std::ranges::sort(keys);
  }
  return keys;
}

void MergeKeys(std::span<const uint64_t> added, std::vector<uint64_t>& keys) {
  const auto middle = keys.insert(keys.end(), added.begin(), added.end());
  std::inplace_merge(keys.begin(), middle, keys.end());
}

}  // namespace

void DrawTargetsWithVectors(const TargetLayer& targets, std::span<const uint64_t> streams,
                            std::span<const uint32_t> draw_counts, std::vector<uint64_t>& keys) {
  thread_local DrawBuffers buffers;
  const double local_share = targets.local_share;
  const double hub_share = targets.hub_share;
  const size_t source_count = streams.size();
  PerSource<uint32_t> local_counts;
  PerSource<uint32_t> uniform_counts;
  PerSource<uint32_t> hub_counts;
#pragma omp simd
  for (size_t source = 0; source < source_count; ++source) {
    local_counts[source] = DrawShare(draw_counts[source], local_share, streams[source]);
    const uint32_t remote_count = draw_counts[source] - local_counts[source];
    hub_counts[source] = DrawShare(remote_count, hub_share, streams[source] >> 32);
    uniform_counts[source] = remote_count - hub_counts[source];
  }
  const NeuronRange selected = targets.selected;
  MergeKeys(DrawHubs(targets.layer, selected, streams, hub_counts, buffers), keys);
  MergeKeys(
      DrawStratified(targets.layer, selected, streams, uniform_counts, kUniformCounter, buffers),
      keys);
  MergeKeys(
      DrawStratified(targets.community, selected, streams, local_counts, kLocalCounter, buffers),
      keys);
}

}  // namespace neurocut::model::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace neurocut::model {

HWY_EXPORT(DrawTargetsWithVectors);

void DrawTargets(const TargetLayer& targets, std::span<const uint64_t> streams,
                 std::span<const uint32_t> draw_counts, std::vector<uint64_t>& keys) {
  HWY_DYNAMIC_DISPATCH(DrawTargetsWithVectors)(targets, streams, draw_counts, keys);
}

}  // namespace neurocut::model
#endif
