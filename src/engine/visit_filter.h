// Vector code that finds the few visits that can activate a neuron. It runs on the best instruction
// set of the CPU.
#pragma once

#include <cstdint>
#include <span>

#include "engine/cell_store.h"
#include "engine/layer_kernel.h"
#include "engine/line_list.h"
#include "engine/line_reader.h"
#include "engine/scratch_array.h"

namespace neurocut::engine {

// The visits of a few adjacent rows in one layer: the cells of the lines that are in their line's
// mask. A visit is numbered line * kCellsPerLine + offset. Its key numbers its row and target:
// (row - row_begin) * target_count + (target - target_begin).
struct Tile {
  static constexpr size_t kPrefetchDistance = size_t{12} * kLinesPerBlock;

  size_t key_count() const { return size_t{row_end - row_begin} * target_count; }
  // A dense tile has about as many visits as keys, or more, and is summed without the filter.
  bool is_dense() const { return key_count() <= 2 * line_count * kCellsPerLine; }
  // The result has the stored key.
  Cell GetCell(uint32_t visit) const {
    const CellLine& line = *lines[visit / kCellsPerLine];
    return {line.GetKey(visit % kCellsPerLine), line.values[visit % kCellsPerLine]};
  }
  ParameterIndex GetIndex(uint32_t visit) const {
    return line_indices[visit / kCellsPerLine] * kCellsPerLine + visit % kCellsPerLine;
  }
  uint32_t GetSourcePosition(uint32_t visit) const {
    return source_positions[visit / kCellsPerLine];
  }
  uint32_t GetKey(uint32_t visit) const {
    return GetCell(visit).key + key_offsets[GetSourcePosition(visit)];
  }
  model::Fixed ComputeTerm(uint32_t visit) const {
    return model::ComputeTerm(GetCell(visit).value, sources[GetSourcePosition(visit)].value);
  }
  // A loop over the lines calls this once, and then VerifyBlock before it reads each block.
  [[gnu::always_inline]] void PrefetchFirstBlocks() const {
#pragma GCC unroll 4
    for (size_t line = 0; line < std::min(kPrefetchDistance, line_count); ++line) {
      PrefetchLine(lines[line]);
    }
  }
  // Returns 0 if the block's lines are intact. It also prefetches a later block.
  [[gnu::always_inline]] uint32_t VerifyBlock(size_t first_line) const {
    if (first_line + kPrefetchDistance < line_count) {
#pragma GCC unroll 4
      for (size_t line = 0; line < kLinesPerBlock; ++line) {
        PrefetchLine(lines[first_line + kPrefetchDistance + line]);
      }
    }
    uint32_t syndromes = 0;
#pragma GCC unroll 4
    for (size_t line = 0; line < kLinesPerBlock; ++line) {
      syndromes |= lines[first_line + line]->ComputeSyndrome(line_indices[first_line + line],
                                                             write_counts[first_line + line]);
    }
    return syndromes;
  }
  [[nodiscard]] bool VerifyAllLines() const {
    return VerifyLines({line_indices, line_count}, lines, write_counts);
  }

  uint32_t row_begin;
  uint32_t row_end;
  LocalIndex target_begin;
  uint32_t target_count;
  model::Fixed sum_bound;  // A neuron whose sum does not exceed this is inactive.
  size_t visit_count;
  std::span<const Activation> own_sources;  // The part of `sources` that belongs to these rows.

  // These two are indexed by source position.
  const Activation* sources;
  const uint32_t* key_offsets;  // A visit's key less its stored key, modulo 2^32.

  size_t line_count;  // The length of the arrays below, and a multiple of kLinesPerBlock.
  const CellLine* const* lines;
  const LineIndex* line_indices;
  const uint32_t* write_counts;
  const uint8_t* cell_masks;
  const uint32_t* source_positions;
};

// The result and the temporary memory of FilterVisits.
struct VisitFilter {
  ScratchArray<uint32_t> selected_visits;  // In ascending order.

  AlignedScratchArray<uint32_t> cell_buckets;  // For each cell of each line, a hash of its key.
  ScratchArray<uint32_t> positive_terms;       // Each is rounded up, and has its bucket.
  AlignedScratchArray<uint16_t> bounds;        // For each bucket, the sum of its positive terms.
  ScratchArray<uint8_t> match_masks;           // For each line, the cells that may be selected.
  ScratchArray<uint32_t> matched_lines;        // Those with a visit in their match mask.
};

// Selects every visit to a target whose sum in that row exceeds tile.sum_bound, and all or none of
// the visits to any other target. Returns false instead if a line is corrupt.
[[nodiscard]] bool FilterVisits(const Tile& tile, VisitFilter& filter);

}  // namespace neurocut::engine
