// Computes the exact pre-activation sums of a tile, for the neurons that may be active.
#pragma once

#include <cstdint>
#include <limits>
#include <span>

#include "engine/sum_table.h"
#include "engine/visit_filter.h"

namespace neurocut::engine {

inline constexpr uint32_t kNoPosition = std::numeric_limits<uint32_t>::max();

// A neuron of this partition that is active in `row`, unless its bias is too low.
struct Candidate {
  uint32_t row;
  LocalIndex neuron;
  model::Fixed sum;
  float input_value;  // Replaces `sum` in the input layer.
};

// A visited connection whose target is in the linear range, and so has a gradient.
struct TileConnection {
  ParameterIndex index;
  float weight;
  uint32_t target_position;  // In the row's active neurons of the layer.
  Source source;
};

// Holds only temporary memory. Not thread-safe.
class TileSummer {
 public:
  // A tile's rows times its targets may be at most this.
  static constexpr uint32_t kMaxKeyCount = 1U << 31;

  // Appends to `candidates`, by row, the targets whose sum exceeds tile.sum_bound and that have a
  // visit or are in `bias_activated`. It may append other targets too. Unless `connections` is
  // null, a row's candidates ascend by neuron, and the visits to them are appended to
  // `connections`, with the position in `candidates` as target_position.
  void SumTile(const Tile& tile, std::span<const LocalIndex> bias_activated,
               ScratchArray<Candidate>& candidates, ScratchArray<TileConnection>* connections);

  // Has the unfinished_lines and visit_count of the last tile.
  const VisitFilter& filter() const { return filter_; }

 private:
  // For a tile with about as many visits as targets, or more: sums in an array, with no filter and
  // no sorting.
  void SumAllVisits(Tile tile);
  void AppendDenseCandidates(const Tile& tile, ScratchArray<Candidate>& candidates);
  void TraceAllVisits(Tile tile, uint32_t first_position,
                      ScratchArray<TileConnection>& connections);

  void SumSelectedVisits(Tile tile, std::span<const LocalIndex> bias_activated);
  void AppendSparseCandidates(Tile tile, bool is_sorted, ScratchArray<Candidate>& candidates);
  void TraceSelectedVisits(Tile tile, uint32_t first_position,
                           ScratchArray<TileConnection>& connections);

  VisitFilter filter_;
  ScratchArray<model::Fixed> dense_sums_;
  ScratchArray<uint32_t> candidate_positions_;  // By key, or by representative term.
  SumTable sums_;
  std::span<const uint32_t> candidate_terms_;
  ScratchArray<uint32_t> candidate_keys_;
  ScratchArray<uint32_t> candidate_order_;
};

}  // namespace neurocut::engine
