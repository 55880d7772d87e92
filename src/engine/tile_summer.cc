#include "engine/tile_summer.h"

#include <algorithm>
#include <bit>
#include <cstring>
#include <numeric>

#include "engine/dense_sums.h"

// Functions with inner loops take the tile by value, so that their stores cannot alias it.

namespace neurocut::engine {
namespace {

uint32_t* ResetPositions(ScratchArray<uint32_t>& positions, size_t count) {
  positions.resize(count + 1);
  std::memset(positions.data(), static_cast<uint8_t>(kNoPosition), count * sizeof(kNoPosition));
  return positions.data();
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

bool TileSummer::SumTile(const Tile& tile, std::span<const LocalIndex> bias_activated,
                         ScratchArray<Candidate>& candidates) {
  first_candidate_ = candidates.size();
  if (tile.is_dense()) {
    if (!SumAllVisits(tile, dense_sums_, candidate_indices_)) return false;
    AppendDenseCandidates(tile, candidates);
  } else {
    if (!FilterVisits(tile, filter_)) return false;
    SumSelectedVisits(tile, bias_activated);
    AppendSparseCandidates(tile, candidates);
  }
  return true;
}

void TileSummer::AppendDenseCandidates(const Tile tile, ScratchArray<Candidate>& candidates) {
  const model::Fixed* const sums = dense_sums_.data();
  Appender appender(candidates, candidate_indices_.size());
  for (std::span<const uint32_t> keys = candidate_indices_; !keys.empty();) {
    const uint32_t row = keys.front() / tile.target_count;
    const uint32_t target_offset = tile.target_begin - row * tile.target_count;
    const auto end = tile.row_begin + row + 1 == tile.row_end
                         ? keys.end()
                         : std::ranges::lower_bound(keys, (row + 1) * tile.target_count);
    for (const uint32_t key : std::span(keys.begin(), end)) {
      appender.Append(tile.row_begin + row, key + target_offset, sums[key]);
    }
    keys = {end, keys.end()};
  }
}

void TileSummer::TraceDenseTile(const Tile tile, uint32_t first_source,
                                std::span<const uint32_t> linear_positions,
                                ScratchArray<TracedConnection>& connections) {
  uint32_t* const positions = ResetPositions(candidate_positions_, dense_sums_.size());
  bool has_linear_target = false;
  for (uint32_t position = first_candidate_; const uint32_t key : candidate_indices_) {
    positions[key] = linear_positions[position++];
    has_linear_target |= positions[key] != kNoPosition;
  }
  if (!has_linear_target) return;
  Appender appender(connections, tile.visit_count);
  for (size_t line = 0; line < tile.line_count; ++line) {
    const uint32_t source_position = tile.source_positions[line];
    const Activation source = tile.sources[source_position];
    const uint32_t key_offset = tile.key_offsets[source_position];
    const ParameterIndex first_cell = tile.line_indices[line] * kCellsPerLine;
    const CellLine& cells = *tile.lines[line];
    VisitOffsets(tile.cell_masks[line], [&](uint32_t offset) {
      const uint32_t position = positions[cells.GetKey(offset) + key_offset];
      appender.AppendIf(position != kNoPosition, first_cell + offset, cells.values[offset], source,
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
    terms.SetTerm(position, tile.GetKey(visits[position]), tile.ComputeTerm(visits[position]));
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
  const std::span<const uint32_t> terms = sums_.sum_positions();
  candidates.resize(first_candidate_ + terms.size());
  candidate_indices_.resize(terms.size());
  const auto set_candidate = [=, output = candidates.data() + first_candidate_,
                              indices = candidate_indices_.data()](size_t position, uint32_t row,
                                                                   uint32_t term) {
    new (output + position) Candidate{
        tile.row_begin + row, tile.target_begin + keys[term] - row * tile.target_count, sums[term]};
    indices[position] = term;
  };
  if (tile.row_end - tile.row_begin == 1) {
    for (size_t position = 0; const uint32_t term : terms) set_candidate(position++, 0, term);
    return;
  }
  // A counting sort by row.
  row_offsets_.resize(tile.row_end - tile.row_begin);
  const std::span<uint32_t> offsets = row_offsets_;
  std::ranges::fill(offsets, 0);
  for (const uint32_t term : terms) ++offsets[keys[term] / tile.target_count];
  std::exclusive_scan(offsets.begin(), offsets.end(), offsets.begin(), 0U);
  for (const uint32_t term : terms) {
    const uint32_t row = keys[term] / tile.target_count;
    set_candidate(offsets[row]++, row, term);
  }
}

void TileSummer::TraceSparseTile(const Tile tile, uint32_t first_source,
                                 ScratchArray<TracedConnection>& connections) {
  uint32_t* const positions = ResetPositions(candidate_positions_, sums_.keys().size());
  for (uint32_t position = first_candidate_; const uint32_t term : candidate_indices_) {
    positions[term] = position++;
  }
  // Many selected visits go to no candidate, and their cells are no longer cached.
  traced_visits_.clear();
  {
    Appender visits(traced_visits_, filter_.selected_visits.size());
    for (const uint32_t* representative = sums_.representatives().data();
         const uint32_t visit : filter_.selected_visits) {
      const uint32_t position = positions[*representative++];
      visits.AppendIf(position != kNoPosition, visit, position);
    }
  }
  Appender appender(connections, traced_visits_.size());
  for (const auto [visit, position] : traced_visits_) {
    const uint32_t source_position = tile.GetSourcePosition(visit);
    appender.Append(tile.GetIndex(visit), tile.GetCell(visit).value, tile.sources[source_position],
                    first_source + source_position, position);
  }
}

}  // namespace neurocut::engine
