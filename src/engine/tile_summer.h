// Computes the exact pre-activation sums of a tile, for the neurons that may be active.
#pragma once

#include <cstdint>
#include <limits>
#include <span>

#include "engine/layer_kernel.h"
#include "engine/sum_table.h"
#include "engine/visit_filter.h"

namespace neurocut::engine {

inline constexpr uint32_t kNoPosition = std::numeric_limits<uint32_t>::max();

// A neuron of this partition that is active in `row`, unless its bias is too low.
struct Candidate {
  uint32_t row;
  LocalIndex neuron;
  model::Fixed sum;
};

// Holds only temporary memory. Not thread-safe.
class TileSummer {
 public:
  static constexpr uint32_t kMaxKeyCount = 1U << 31;

  // Appends to `candidates`, by ascending row, the targets whose sum exceeds tile.sum_bound and
  // that have a visit or are in `bias_activated`. It may append other targets too. Returns false
  // instead if a line is corrupt.
  [[nodiscard]] bool SumTile(const Tile& tile, std::span<const LocalIndex> bias_activated,
                             ScratchArray<Candidate>& candidates);

  // Appends the visits to the candidates of the last call of SumTile, whose tile is `tile`. Their
  // target_position is that in `candidates`, and `first_source` is added to their source position.
  void TraceSparseTile(Tile tile, uint32_t first_source,
                       ScratchArray<TracedConnection>& connections);
  // Likewise, but a target_position is the candidate's element of `linear_positions`, and a visit
  // is left out if that is kNoPosition.
  void TraceDenseTile(Tile tile, uint32_t first_source, std::span<const uint32_t> linear_positions,
                      ScratchArray<TracedConnection>& connections);

 private:
  struct TracedVisit {
    uint32_t visit;
    uint32_t candidate_position;
  };

  void SumSelectedVisits(Tile tile, std::span<const LocalIndex> bias_activated);
  void AppendDenseCandidates(Tile tile, ScratchArray<Candidate>& candidates);
  void AppendSparseCandidates(Tile tile, ScratchArray<Candidate>& candidates);

  VisitFilter filter_;
  SumTable sums_;
  ScratchArray<model::Fixed> dense_sums_;
  ScratchArray<uint32_t> row_offsets_;
  ScratchArray<TracedVisit> traced_visits_;
  // For each candidate of the last tile, its key if that is dense, and else its representative
  // term.
  ScratchArray<uint32_t> candidate_indices_;
  ScratchArray<uint32_t> candidate_positions_;  // The inverse of candidate_indices_.
  uint32_t first_candidate_ = 0;                // The position of the last tile's first one.
};

}  // namespace neurocut::engine
