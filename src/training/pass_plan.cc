#include "training/pass_plan.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "base/status.h"

#include "base/step_knobs.h"

namespace neurocut::training {
namespace {

constexpr uint64_t kMaxToMinPassSizeRatio = 8;
// More passes overlap the stages better, but each costs messages. Beyond this count, or half of the
// routers, passes grow in size as fast as in number.
constexpr uint64_t kMinSizePassCount = 16;
// A small step would leave most servers idle. It gets even smaller passes, up to one for each
// router, while passes times partitions stay within the request count (journal/file-steps.md).
constexpr uint64_t kMaxToSmallPassSizeRatio = 32;
constexpr uint64_t kMaxSmallPassRequestCount = 48;

uint64_t DivideRoundingUp(uint64_t dividend, uint64_t divisor) {
  return (dividend + divisor - 1) / divisor;
}

}  // namespace

size_t ChoosePassCount(const runtime::Tuning& tuning, uint64_t total_size, size_t router_count,
                       uint32_t partition_count, bool has_backlog) {
  if (StepKnob("steps_routers", 0) != 0 && total_size >= 64 * router_count &&
      total_size <= router_count * tuning.steps.max_training_pass_size) {
    return router_count;
  }
  const uint64_t min_count = DivideRoundingUp(total_size, tuning.steps.max_training_pass_size);
  const uint64_t usual_size_count = DivideRoundingUp(total_size, tuning.steps.training_pass_size);
  const uint64_t min_size_count =
      total_size * kMaxToMinPassSizeRatio / tuning.steps.max_training_pass_size;
  const auto balanced_count = static_cast<uint64_t>(
      std::sqrt(min_size_count * std::max(kMinSizePassCount, router_count / 2)));
  const uint64_t small_count =
      std::min({router_count, kMaxSmallPassRequestCount / partition_count,
                total_size * kMaxToSmallPassSizeRatio / tuning.steps.max_training_pass_size});
  uint64_t count = std::min({DivideRoundingUp(usual_size_count, router_count) * router_count,
                             min_size_count, balanced_count});
  // A step would wait for the routers with one pass more than the others.
  if (count > router_count) count -= count % router_count;
  return std::max({uint64_t{1}, min_count, has_backlog ? 0 : small_count, count});
}

std::vector<float> AssignPositions(std::span<const double> router_positions, size_t pass_count) {
  NEUROCUT_CHECK(!router_positions.empty());
  std::vector<size_t> numbers(pass_count);
  std::iota(numbers.begin(), numbers.end(), 0);
  std::ranges::stable_sort(numbers, {}, [&](size_t number) {
    return router_positions[number % router_positions.size()];
  });
  std::vector<float> positions(pass_count);
  for (float index = 0; const size_t number : numbers) {
    positions[number] = (index++ + 0.5F) / static_cast<float>(pass_count);
  }
  return positions;
}

std::vector<PassPlan> PlanPasses(std::span<const BatchSlice> slices, size_t pass_count) {
  NEUROCUT_CHECK(pass_count != 0);
  uint64_t total_size = 0;
  for (const BatchSlice& slice : slices) total_size += slice.size;
  std::vector<PassPlan> passes(pass_count);
  uint64_t offset = 0;
  // Pass sizes fall linearly from 1 + taper to 1 - taper times the mean.
  const double taper = pass_count >= 16 ? StepKnob("steps_taper", 0) : 0;
  const auto find_pass = [&](uint64_t twice_middle) -> size_t {
    if (taper == 0) return twice_middle * pass_count / (2 * total_size);
    const double x = twice_middle / (2.0 * total_size);
    const double u = (1 + taper - std::sqrt((1 + taper) * (1 + taper) - 4 * taper * x)) / (2 * taper);
    return std::min<size_t>(u * pass_count, pass_count - 1);
  };
  for (const BatchSlice& slice : slices) {
    NEUROCUT_CHECK(slice.row_count != 0 && slice.size >= slice.row_count);
    const uint64_t part_count = std::clamp<uint64_t>(
        (slice.size * pass_count + total_size / 2) / total_size, 1, slice.row_count);
    for (uint64_t part = 0; part < part_count; ++part) {
      const auto begin = static_cast<uint32_t>(slice.row_count * part / part_count);
      const auto end = static_cast<uint32_t>(slice.row_count * (part + 1) / part_count);
      const uint64_t size =
          slice.size * end / slice.row_count - slice.size * begin / slice.row_count;
      // A part goes to the pass that its middle falls in.
      passes[find_pass(2 * offset + size)].push_back(
          {slice.batch_index, slice.row_begin + begin, end - begin, size});
      offset += size;
    }
  }
  std::erase_if(passes, std::ranges::empty);
  return passes;
}

}  // namespace neurocut::training
