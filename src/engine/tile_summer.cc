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

[[gnu::always_inline]] inline void AppendCandidate(const Tile& tile, uint32_t key, Fixed sum,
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
                         ScratchArray<TracedConnection>* connections) {
  if (CountKeys(tile) <= 2 * tile.line_count * kCellsPerLine) {
    const size_t first_position = candidates.size();
    FindVisits(tile, filter_);
    SumAllVisits(tile);
    AppendDenseCandidates(tile, candidates);
    if (connections != nullptr) TraceAllVisits(tile, first_position, *connections);
  } else {
    FilterVisits(tile, filter_);
    SumSelectedVisits(tile, bias_activated);
    AppendSparseCandidates(tile, candidates);
    if (connections != nullptr) TraceSelectedVisits(tile, *connections);
  }
}

void TileSummer::SumAllVisits(const Tile tile) {
  dense_sums_.resize(CountKeys(tile));
  std::ranges::fill(dense_sums_, 0);
  Fixed* const sums = dense_sums_.data();
  for (size_t line = 0; const uint32_t visit_mask : filter_.visit_masks) {
    const Source source = tile.sources[tile.source_positions[line]];
    const CellLine& cells = *tile.lines[line++];
    const uint32_t key_offset = GetKey(tile, source.row, 0);
    VisitOffsets(visit_mask, [&](uint32_t offset) {
      Fixed& sum = sums[cells[offset].key + key_offset];
      sum = AddFixed(sum, ComputeTerm(cells[offset].value, source.activation));
    });
  }
}

void TileSummer::AppendDenseCandidates(const Tile& tile, ScratchArray<Candidate>& candidates) {
  candidate_keys_.clear();
  {
    Appender keys(candidate_keys_, dense_sums_.size());
    const Fixed sum_bound = tile.sum_bound;
    uint32_t key = 0;
#pragma GCC unroll 4
    for (const Fixed sum : dense_sums_) keys.AppendIf(sum > sum_bound, key++);
  }
  Appender appender(candidates, candidate_keys_.size());
  for (const uint32_t key : candidate_keys_) AppendCandidate(tile, key, dense_sums_[key], appender);
}

void TileSummer::TraceAllVisits(const Tile tile, uint32_t first_position,
                                ScratchArray<TracedConnection>& connections) {
  dense_positions_.resize(dense_sums_.size());
  std::ranges::fill(dense_positions_, kNoPosition);
  for (const uint32_t key : candidate_keys_) dense_positions_[key] = first_position++;
  Appender appender(connections, filter_.visit_count);
  const uint32_t* const positions = dense_positions_.data();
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
  const auto get_term = [=](size_t position) -> SumTable::Term {
    if (position >= visits.size()) [[unlikely]] {
      position -= visits.size();
      return {GetKey(tile, tile.row_begin + position / bias_activated.size(),
                     bias_activated[position % bias_activated.size()]),
              0};
    }
    const Source& source = tile.GetSource(visits[position]);
    const auto [target, weight] = tile.GetCell(visits[position]);
    return {GetKey(tile, source.row, target), ComputeTerm(weight, source.activation)};
  };
  sums_.SumTerms(visits.size() + bias_activated.size() * (tile.row_end - tile.row_begin),
                 CountKeys(tile), get_term);
}

// Tags the slot of each candidate with its position.
void TileSummer::AppendSparseCandidates(const Tile& tile, ScratchArray<Candidate>& candidates) {
  candidate_slots_.clear();
  candidate_keys_.clear();
  {
    Appender slots(candidate_slots_, sums_.used_slots().size());
    Appender keys(candidate_keys_, sums_.used_slots().size());
    const Fixed sum_bound = tile.sum_bound;
    for (const uint32_t slot_index : sums_.used_slots()) {
      const SumTable::Slot slot = sums_.GetSlot(slot_index);
      slots.AppendIf(slot.sum > sum_bound, slot_index);
      keys.AppendIf(slot.sum > sum_bound, slot.key);
    }
  }
  SortKeys(candidate_keys_, candidate_order_);
  Appender appender(candidates, candidate_order_.size());
  for (const uint32_t position : candidate_order_) {
    SumTable::Slot& slot = sums_.GetSlot(candidate_slots_[position]);
    slot.tag = appender.size();
    AppendCandidate(tile, slot.key, slot.sum, appender);
  }
}

void TileSummer::TraceSelectedVisits(const Tile tile,
                                     ScratchArray<TracedConnection>& connections) const {
  Appender appender(connections, filter_.selected_visits.size());
  for (size_t term = 0; const uint32_t visit : filter_.selected_visits) {
    const uint32_t position = sums_.GetSlotOfTerm(term++).tag;
    appender.AppendIf(position != kNoPosition, tile.GetIndex(visit), tile.GetCell(visit).value,
                      position, tile.GetSource(visit));
  }
}

}  // namespace neurocut::engine
