// The random targets of generated sources in one layer.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "model/slices.h"

namespace neurocut::model {

// The hashes of one stream are numbered; each use has its own range of counters.
inline constexpr uint64_t kLocalCounter = 1ULL << 32;
inline constexpr uint64_t kUniformCounter = 2ULL << 32;
inline constexpr uint64_t kHubCounter = 3ULL << 32;
inline constexpr uint64_t kWeightCounter = 4ULL << 32;

inline uint64_t HashCounter(uint64_t stream, uint64_t counter) {
  return MixBits(stream + counter * kGoldenRatio64);
}

// Uniform in [0, 1), from the low 32 bits.
inline double ToFraction(uint64_t bits) { return static_cast<uint32_t>(bits) * 0x1p-32; }

// Rounds `count * share` up or down so that the mean is exact.
inline uint32_t DrawShare(uint32_t count, double share, uint64_t bits) {
  return static_cast<uint32_t>(count * share + ToFraction(bits));
}

// The targets that the sources of one community can have in one layer.
struct TargetLayer {
  NeuronRange layer;
  NeuronRange community;
  NeuronRange selected;
  double local_share = 0;  // Both as in GeneratorSettings.
  double hub_share = 0;
};

inline constexpr uint32_t kMaxSourcesPerBlock = 128;

// Draws draw_counts[i] targets from streams[i] for each source i of a block. Merges those that are
// selected into the ascending `keys`, as (i << 32 | target) and with duplicates. The result is the
// same on every CPU. Thread-safe.
void DrawTargets(const TargetLayer& targets, std::span<const uint64_t> streams,
                 std::span<const uint32_t> draw_counts, std::vector<uint64_t>& keys);

}  // namespace neurocut::model
