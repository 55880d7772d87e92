#include "engine/tile_summer.h"

#include <algorithm>
#include <bit>
#include <cstring>

#include "engine/dense_sums.h"

// Functions with inner loops take the tile by value, so that their stores cannot alias it.

namespace neurocut::engine {
namespace {

bool IsDense(const Tile& tile) { return tile.key_count() <= 2 * tile.line_count * kCellsPerLine; }

[[gnu::always_inline]] inline void AppendCandidate(const Tile& tile, uint32_t key, model::Fixed sum,
                                                   Appender<Candidate>& candidates) {
  candidates.Append(tile.row_begin + key / tile.target_count,
                    tile.target_begin + key % tile.target_count, sum);
}

// Calls visit(offset) for each bit of a line's `cell_mask`.
template <typename Visitor>
[[gnu::always_inline]] inline void VisitOffsets(uint32_t cell_mask, Visitor visit) {
  if (cell_mask == kFullLineMask) {
#pragma GCC unroll 8
    for (uint32_t offset = 0; offset < kCellsPerLine; ++offset) visit(offset);
  } else {
    for (; cell_mask != 0; cell_mask &= cell_mask - 1) visit(std::countr_zero(cell_mask));
  }
}

}  // namespace

void TileSummer::SumTile(const Tile& tile, std::span<const LocalIndex> bias_activated,

                         ScratchArray<Candidate>& candidates) {
  first_candidate_ = candidates.size();
  if (IsDense(tile)) {
    SumAllVisits(tile, dense_sums_);
    AppendDenseCandidates(tile, candidates);
  } else {
    FilterVisits(tile, filter_);
    SumSelectedVisits(tile, bias_activated);
    AppendSparseCandidates(tile, candidates);
  }
}

void TileSummer::TraceTile(const Tile& tile, uint32_t first_source,
                           ScratchArray<TracedConnection>& connections) {
  if (IsDense(tile)) {
    TraceAllVisits(tile, first_source, connections);
  } else {
    TraceSelectedVisits(tile, first_source, connections);
  }
}

void TileSummer::NumberCandidates(size_t count, std::span<const uint32_t> selected) {
  candidate_positions_.resize(count + 1);
  uint32_t* const positions = candidate_positions_.data();
  std::memset(positions, static_cast<uint8_t>(kNoPosition), count * sizeof(kNoPosition));
  for (uint32_t position = first_candidate_; const uint32_t index : selected) {
    positions[index] = position++;
  }
}

void TileSummer::AppendDenseCandidates(const Tile tile, ScratchArray<Candidate>& candidates) {
  candidate_keys_.clear();
  {
    Appender keys(candidate_keys_, dense_sums_.size());
    uint32_t key = 0;
#pragma GCC unroll 4
    for (const model::Fixed sum : dense_sums_) keys.AppendIf(sum > tile.sum_bound, key++);
  }
  Appender appender(candidates, candidate_keys_.size());
  for (const uint32_t key : candidate_keys_) AppendCandidate(tile, key, dense_sums_[key], appender);
}

void TileSummer::TraceAllVisits(const Tile tile, uint32_t first_source,
                                ScratchArray<TracedConnection>& connections) {
  NumberCandidates(dense_sums_.size(), candidate_keys_);
  const uint32_t* const positions = candidate_positions_.data();
  Appender appender(connections, tile.visit_count);
  for (size_t line = 0; line < tile.line_count; ++line) {
    const uint32_t source_position = tile.source_positions[line];
    const Activation source = tile.sources[source_position];
    const uint32_t key_offset = tile.key_offsets[source_position];
    const ParameterIndex first_cell = tile.line_indices[line] * kCellsPerLine;
    const CellLine& cells = *tile.lines[line];
    VisitOffsets(tile.cell_masks[line], [&](uint32_t offset) {
      const uint32_t position = positions[cells[offset].key + key_offset];
      appender.AppendIf(position != kNoPosition, first_cell + offset, cells[offset].value, source,
                        first_source + source_position, position);
    });
  }
}

void TileSummer::SumSelectedVisits(const Tile tile, std::span<const LocalIndex> bias_activated) {
  const std::span<const uint32_t> visits = filter_.selected_visits;
  const uint32_t row_count = tile.row_end - tile.row_begin;
  const SumTable::Writer terms =
      sums_.ResetTerms(visits.size() + bias_activated.size() * row_count);
  size_t position = 0;
  for (; position < visits.size(); ++position) {
    const uint32_t source_position = tile.GetSourcePosition(visits[position]);
    const Cell& cell = tile.GetCell(visits[position]);
    terms.SetTerm(position, cell.key + tile.key_offsets[source_position],
                  model::ComputeTerm(cell.value, tile.sources[source_position].value));
  }
  for (const LocalIndex neuron : bias_activated) {
    for (uint32_t row = 0; row < row_count; ++row) {
      terms.SetTerm(position++, row * tile.target_count + (neuron - tile.target_begin), 0);
    }
  }
  sums_.SumTerms(tile.sum_bound);
}

void TileSummer::AppendSparseCandidates(const Tile tile, ScratchArray<Candidate>& candidates) {
  const std::span<const uint32_t> keys = sums_.keys();
  const std::span<const model::Fixed> sums = sums_.sums();
  Appender appender(candidates, sums_.sum_positions().size());
  for (const uint32_t term : sums_.sum_positions()) {
    AppendCandidate(tile, keys[term], sums[term], appender);
  }
}

void TileSummer::TraceSelectedVisits(const Tile tile, uint32_t first_source,
                                     ScratchArray<TracedConnection>& connections) {
  NumberCandidates(sums_.keys().size(), sums_.sum_positions());
  const uint32_t* const positions = candidate_positions_.data();
  Appender appender(connections, filter_.selected_visits.size());
  for (const uint32_t* representative = sums_.representatives().data();
       const uint32_t visit : filter_.selected_visits) {
    const uint32_t position = positions[*representative++];
    const uint32_t source_position = tile.GetSourcePosition(visit);
    appender.AppendIf(position != kNoPosition, tile.GetIndex(visit), tile.GetCell(visit).value,
                      tile.sources[source_position], first_source + source_position, position);
  }
}

}  // namespace neurocut::engine
