#include "engine/tile_summer.h"

#include <algorithm>
#include <bit>

// Functions with inner loops take the tile by value, so that their stores cannot alias it.

namespace neurocut::engine {
namespace {

uint32_t CountTargets(const Tile& tile) { return tile.target_end - tile.target_begin; }

size_t CountKeys(const Tile& tile) {
  return size_t{tile.row_end - tile.row_begin} * CountTargets(tile);
}

// Numbers the pairs of a row and a target from 0.
uint32_t GetKey(const Tile& tile, uint32_t row, LocalIndex target) {
  return (row - tile.row_begin) * CountTargets(tile) + (target - tile.target_begin);
}

[[gnu::always_inline]] inline void AppendCandidate(const Tile& tile, uint32_t key, model::Fixed sum,
                                                   Appender<Candidate>& candidates) {
  candidates.Append(tile.row_begin + key / CountTargets(tile),
                    tile.target_begin + key % CountTargets(tile), sum);
}

// Calls visit(offset) for each bit of a line's `visit_mask`.
template <typename Visitor>
[[gnu::always_inline]] inline void VisitOffsets(uint32_t visit_mask, Visitor visit) {
  if (visit_mask == kFullLineMask) {
#pragma GCC unroll 8
    for (uint32_t offset = 0; offset < kCellsPerLine; ++offset) visit(offset);
  } else {
    for (; visit_mask != 0; visit_mask &= visit_mask - 1) visit(std::countr_zero(visit_mask));
  }
}

}  // namespace

void TileSummer::SumTile(const Tile& tile, std::span<const LocalIndex> bias_activated,
                         ScratchArray<Candidate>& candidates,
                         ScratchArray<TileConnection>* connections) {
  const size_t first_position = candidates.size();
  if (CountKeys(tile) <= 2 * tile.line_count * kCellsPerLine) {
    FindVisits(tile, filter_);
    SumAllVisits(tile);
    AppendDenseCandidates(tile, candidates);
    if (connections != nullptr) TraceAllVisits(tile, first_position, *connections);
  } else {
    FilterVisits(tile, filter_);
    SumSelectedVisits(tile, bias_activated);
    AppendSparseCandidates(tile, connections != nullptr || tile.row_end - tile.row_begin > 1,
                           candidates);
    if (connections != nullptr) TraceSelectedVisits(tile, first_position, *connections);
  }
}

void TileSummer::SumAllVisits(const Tile tile) {
  dense_sums_.resize(CountKeys(tile));
  std::ranges::fill(dense_sums_, 0);
  model::Fixed* const sums = dense_sums_.data();
  for (size_t line = 0; const uint32_t visit_mask : filter_.visit_masks) {
    const Source source = tile.sources[tile.source_positions[line]];
    const CellLine& cells = *tile.lines[line++];
    const uint32_t key_offset = GetKey(tile, source.row, 0);
    VisitOffsets(visit_mask, [&](uint32_t offset) {
      model::Fixed& sum = sums[cells[offset].key + key_offset];
      sum = model::AddFixed(sum, model::ComputeTerm(cells[offset].value, source.activation));
    });
  }
}

void TileSummer::AppendDenseCandidates(const Tile& tile, ScratchArray<Candidate>& candidates) {
  candidate_keys_.clear();
  {
    Appender keys(candidate_keys_, dense_sums_.size());
    const model::Fixed sum_bound = tile.sum_bound;
    uint32_t key = 0;
#pragma GCC unroll 4
    for (const model::Fixed sum : dense_sums_) keys.AppendIf(sum > sum_bound, key++);
  }
  Appender appender(candidates, candidate_keys_.size());
  for (const uint32_t key : candidate_keys_) AppendCandidate(tile, key, dense_sums_[key], appender);
}

void TileSummer::TraceAllVisits(const Tile tile, uint32_t first_position,
                                ScratchArray<TileConnection>& connections) {
  candidate_positions_.resize(dense_sums_.size());
  std::ranges::fill(candidate_positions_, kNoPosition);
  for (const uint32_t key : candidate_keys_) candidate_positions_[key] = first_position++;
  Appender appender(connections, filter_.visit_count);
  const uint32_t* const positions = candidate_positions_.data();
  for (size_t line = 0; const uint32_t visit_mask : filter_.visit_masks) {
    const Source source = tile.sources[tile.source_positions[line]];
    const ParameterIndex first_cell = tile.line_indices[line] * kCellsPerLine;
    const CellLine& cells = *tile.lines[line++];
    const uint32_t key_offset = GetKey(tile, source.row, 0);
    VisitOffsets(visit_mask, [&](uint32_t offset) {
      const uint32_t position = positions[cells[offset].key + key_offset];
      appender.AppendIf(position != kNoPosition, first_cell + offset, cells[offset].value, position,
                        source);
    });
  }
}

void TileSummer::SumSelectedVisits(const Tile tile, std::span<const LocalIndex> bias_activated) {
  const std::span<const uint32_t> visits = filter_.selected_visits;
  const SumTable::Writer terms =
      sums_.ResetTerms(visits.size() + bias_activated.size() * (tile.row_end - tile.row_begin));
  size_t position = 0;
  for (; position < visits.size(); ++position) {
    const Source& source = tile.GetSource(visits[position]);
    const Cell& cell = tile.GetCell(visits[position]);
    terms.SetTerm(position, GetKey(tile, source.row, cell.key),
                  model::ComputeTerm(cell.value, source.activation));
  }
  for (const LocalIndex neuron : bias_activated) {
    for (uint32_t row = tile.row_begin; row < tile.row_end; ++row) {
      terms.SetTerm(position++, GetKey(tile, row, neuron), 0);
    }
  }
  sums_.SumTerms(tile.sum_bound);
}

// Sets candidate_terms_ to the representative term of each candidate.
void TileSummer::AppendSparseCandidates(const Tile tile, bool is_sorted,
                                        ScratchArray<Candidate>& candidates) {
  const std::span<const uint32_t> keys = sums_.keys();
  const std::span<const model::Fixed> sums = sums_.sums();
  candidate_terms_ = sums_.sum_positions();
  if (is_sorted) {
    candidate_keys_.resize(candidate_terms_.size());
    std::ranges::transform(candidate_terms_, candidate_keys_.begin(),
                           [keys](uint32_t term) { return keys[term]; });
    SortKeys(candidate_keys_, candidate_order_);
    for (uint32_t& position : candidate_order_) position = candidate_terms_[position];
    candidate_terms_ = candidate_order_;
  }
  Appender appender(candidates, candidate_terms_.size());
  for (const uint32_t term : candidate_terms_)
    AppendCandidate(tile, keys[term], sums[term], appender);
}

void TileSummer::TraceSelectedVisits(const Tile tile, uint32_t first_position,
                                     ScratchArray<TileConnection>& connections) {
  candidate_positions_.resize(sums_.keys().size());
  std::ranges::fill(candidate_positions_, kNoPosition);
  uint32_t* const positions = candidate_positions_.data();
  for (const uint32_t term : candidate_terms_) positions[term] = first_position++;
  Appender appender(connections, filter_.selected_visits.size());
  for (const uint32_t* representative = sums_.representatives().data();
       const uint32_t visit : filter_.selected_visits) {
    const uint32_t position = positions[*representative++];
    appender.AppendIf(position != kNoPosition, tile.GetIndex(visit), tile.GetCell(visit).value,
                      position, tile.GetSource(visit));
  }
}

}  // namespace neurocut::engine
