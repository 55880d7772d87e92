#include "engine/forward_kernel.h"

#include <algorithm>
#include <utility>

namespace neurocut::engine {
namespace {

// Estimated costs; see kSliceWork.
constexpr int64_t kRowWork = 60;
constexpr int64_t kSourceWork = 15;
constexpr int64_t kSegmentWork = 60;
constexpr int64_t kVisitWork = 13;
constexpr int64_t kCandidateWork = 40;

// Rows are evaluated in groups of about this many sources. Each kind of dependent memory access
// (bitmap word, offset, cells, neuron) is prefetched for the whole group before any is used.
constexpr size_t kGroupSourceCount = 192;
constexpr uint32_t kCellsPerCacheLine = 8;

using Candidate = ForwardScratch::Candidate;

// Evaluates one layer for the rows of one range.
class LayerKernel {
 public:
  LayerKernel(PassState& pass, const ParameterReader& reader, RowRange& range,
              ForwardScratch& scratch, uint32_t layer_index)
      : pass_(pass),
        reader_(reader),
        store_(reader.store()),
        range_(range),
        scratch_(scratch),
        trace_(range.traces[pass.GetTraceIndex(layer_index)]),
        layer_index_(layer_index),
        target_end_(store_.layer_offsets[layer_index + 1]),
        threshold_(pass.parameters.thresholds[layer_index]) {}

  // Advances range.next_row until the range ends or `work_budget` is spent, and returns the rest.
  int64_t ComputeRows(int64_t work_budget) {
    work_budget_ = work_budget;
    if (range_.next_row == range_.row_begin) StartLayer();
    while (range_.next_row < range_.row_end && work_budget_ > 0) {
      const uint32_t group_begin = range_.next_row;
      scratch_.candidates.Clear();
      scratch_.candidate_connections.Clear();
      range_.next_row = layer_index_ == 0 ? FindOwnedInputs(group_begin) : SumGroup(group_begin);
      for (uint32_t row = group_begin; row < range_.next_row; ++row) {
        ActivateCandidates(row, row - group_begin);
      }
    }
    return work_budget_;
  }

 private:
  void StartLayer() {
    trace_.neurons.Clear();
    std::swap(range_.cursors, range_.next_cursors);
    range_.next_cursors.Clear();
  }

  // Calls visit(source) for each neuron that became available to `row` just before this layer.
  template <typename Visitor>
  void VisitNewSources(uint32_t row, Visitor visit) const {
    if (pass_.is_stopped[row] != 0) return;
    if (layer_index_ <= 1) {
      for (const Input& input : pass_.rows.GetRow(row)) visit(Source{input.neuron, input.value});
    } else if (layer_index_ == pass_.layer_begin) {
      for (const Source& source : pass_.sources.GetRow(row)) visit(source);
    }
  }

  std::span<const Cursor> GetOldCursors(uint32_t row) const {
    if (layer_index_ <= 1) return {};
    return range_.cursors.GetRow(row - range_.row_begin);
  }

  // Chooses the rows of a group and prefetches their words of `bitmap`. Returns the group's end
  // and its number of new sources.
  std::pair<uint32_t, size_t> StartGroup(uint32_t group_begin, const RankBitmap& bitmap) {
    uint32_t row = group_begin;
    size_t source_count = 0;
    for (size_t other_count = 0;
         row < range_.row_end && source_count + other_count < kGroupSourceCount; ++row) {
      VisitNewSources(row, [&](const Source& source) {
        bitmap.Prefetch(source.neuron);
        ++source_count;
      });
      other_count += 1 + GetOldCursors(row).size();
    }
    work_budget_ -= static_cast<int64_t>(source_count) * kSourceWork;
    return {row, source_count};
  }

  // Makes the group's inputs that this partition owns the candidates, and returns the group's end.
  uint32_t FindOwnedInputs(uint32_t group_begin) {
    const uint32_t group_end = StartGroup(group_begin, store_.neurons).first;
    for (uint32_t row = group_begin; row < group_end; ++row) {
      VisitNewSources(row, [&](const Source& input) {
        if (!store_.neurons.Contains(input.neuron)) return;
        AddCandidate(
            {.neuron = store_.neurons.GetRank(input.neuron), .input_value = input.activation});
      });
      FinishCandidates();
    }
    return group_end;
  }

  // Finds the candidates of the group's rows while work remains, and returns the first row left.
  uint32_t SumGroup(uint32_t group_begin) {
    const uint32_t group_end = OpenCursors(group_begin);
    uint32_t row = group_begin;
    do {
      const std::span<const Cursor> new_cursors = scratch_.new_cursors.GetRow(row - group_begin);
      pass_.totals[row].visit_count += CountCells(new_cursors);
      if (!StopIfOverWorkLimit(row)) SumRow(GetOldCursors(row), new_cursors);
      range_.next_cursors.FinishRow();
      FinishCandidates();
    } while (++row < group_end && work_budget_ > 0);
    return row;
  }

  // Fills scratch_.new_cursors for a group, and returns the group's end.
  uint32_t OpenCursors(uint32_t group_begin) {
    const auto [group_end, source_count] = StartGroup(group_begin, store_.sources);
    RowLists<Cursor>& cursors = scratch_.new_cursors;
    cursors.offsets.resize(1);
    if (cursors.items.size() < source_count) cursors.items.resize(source_count);
    size_t cursor_count = 0;
    for (uint32_t row = group_begin; row < group_end; ++row) {
      // Branch-free, since membership is unpredictable. `begin` holds the rank for now.
      VisitNewSources(row, [&](const Source& source) {
        cursors.items[cursor_count] = {.begin = store_.sources.GetRank(source.neuron),
                                       .source = source};
        cursor_count += store_.sources.Contains(source.neuron) ? 1 : 0;
      });
      cursors.offsets.push_back(cursor_count);
    }
    const std::span<Cursor> opened = std::span(cursors.items).first(cursor_count);
    for (const Cursor& cursor : opened) __builtin_prefetch(&store_.source_offsets[cursor.begin]);
    for (uint32_t row = group_begin; row < group_end; ++row) {
      for (const Cursor& cursor : GetOldCursors(row)) {
        if (cursor.next_target < target_end_) PrefetchEnds(cursor);
      }
    }
    for (Cursor& cursor : opened) {
      cursor.end = store_.source_offsets[cursor.begin + 1];
      cursor.begin = store_.source_offsets[cursor.begin];
      PrefetchEnds(cursor);
    }
    return group_end;
  }

  void PrefetchEnds(const Cursor& cursor) const {
    reader_.Prefetch(cursor.begin);
    __builtin_prefetch(&store_.cells[cursor.end - 1]);
  }

  // The hardware prefetcher takes over on longer runs.
  void PrefetchMiddle(const Cursor& cursor) const {
    constexpr uint32_t kMaxCellCount = 24 * kCellsPerCacheLine;
    const uint32_t count = std::min(cursor.end - cursor.begin, kMaxCellCount);
    for (uint32_t offset = kCellsPerCacheLine; offset < count; offset += kCellsPerCacheLine) {
      __builtin_prefetch(&store_.cells[cursor.begin + offset]);
    }
  }

  static uint64_t CountCells(std::span<const Cursor> cursors) {
    uint64_t count = 0;
    for (const Cursor& cursor : cursors) count += cursor.end - cursor.begin;
    return count;
  }

  // Returns whether `row` is stopped. In training, a row over the limit stops the rows of its batch
  // that are in this range.
  bool StopIfOverWorkLimit(uint32_t row) {
    if (pass_.is_stopped[row] != 0) return true;
    const RowTotals& totals = pass_.totals[row];
    if (!IsOverWorkLimit(totals.visit_count, totals.active_hidden_count,
                         pass_.settings.max_visits_per_row, pass_.settings.activation_cap)) {
      return false;
    }
    pass_.is_stopped[row] = 1;
    if (pass_.is_training()) {
      const auto batch_end = std::ranges::upper_bound(pass_.batch_offsets, row);
      std::fill(pass_.is_stopped.begin() + std::max(batch_end[-1], range_.row_begin),
                pass_.is_stopped.begin() + std::min(batch_end[0], range_.row_end), 1);
    }
    return true;
  }

  void SumRow(std::span<const Cursor> old_cursors, std::span<const Cursor> new_cursors) {
    const std::vector<LocalIndex>& bias_activated =
        pass_.bias_activated_neurons[layer_index_ - pass_.layer_begin];
    const uint64_t max_visit_count = CountCells(old_cursors) + CountCells(new_cursors);
    SumTable& sums = scratch_.sums;
    sums.StartRow(max_visit_count + bias_activated.size(),
                  target_end_ - store_.layer_offsets[layer_index_]);
    if (pass_.is_training()) {
      scratch_.segments.clear();
      if (scratch_.visited_slots.size() < max_visit_count) {
        scratch_.visited_slots.resize(max_visit_count);
      }
      next_visited_slot_ = scratch_.visited_slots.data();
    }
    AdvanceCursors(old_cursors);
    AdvanceCursors(new_cursors);
    for (const LocalIndex neuron : bias_activated) {
      const Cell zero_term = {neuron, 0};
      sums.AddTerms({&zero_term, 1}, 0, [](uint32_t) {});
    }

    std::vector<Candidate>& candidates = scratch_.candidates.items;
    const size_t first_candidate = candidates.size();
    const float max_bias = pass_.partition.bias_bounds().GetMaxBias(layer_index_);
    sums.DrainSumsAbove(ToFixed(threshold_) - ToFixed(max_bias),
                        [&](LocalIndex neuron, Fixed sum, uint32_t slot_index) {
                          AddCandidate({neuron, slot_index, sum});
                        });
    const std::span<Candidate> row_candidates = std::span(candidates).subspan(first_candidate);
    std::ranges::sort(row_candidates, {}, &Candidate::neuron);
    if (pass_.is_training() && !row_candidates.empty()) TraceConnections(row_candidates);
  }

  // Sums the connections into this layer, and keeps the cursors that have more.
  void AdvanceCursors(std::span<const Cursor> cursors) {
    constexpr size_t kPrefetchDistance = 3;
    const Cell* cells = store_.cells.data();
    size_t prefetched_count = 0;
    for (size_t index = 0; index < cursors.size(); ++index) {
      while (prefetched_count < std::min(cursors.size(), index + kPrefetchDistance)) {
        PrefetchMiddle(cursors[prefetched_count++]);
      }
      const Cursor& cursor = cursors[index];
      if (cursor.next_target >= target_end_) {
        range_.next_cursors.items.push_back(cursor);
        continue;
      }
      ParameterIndex end = cursor.end;
      if (cells[end - 1].key >= target_end_) {
        const Cell* later = std::ranges::lower_bound(cells + cursor.begin, cells + end - 1,
                                                     target_end_, {}, &Cell::key);
        end = later - cells;
        range_.next_cursors.items.push_back({end, cursor.end, later->key, cursor.source});
      }
      if (end != cursor.begin) SumSegment({cursor.begin, end, cursor.source});
    }
    work_budget_ -= std::ssize(cursors) * kSegmentWork;
  }

  void SumSegment(const ForwardScratch::Segment& segment) {
    const std::span<const Cell> cells =
        reader_.ReadCells(segment.begin, segment.end, scratch_.patched_cells);
    if (pass_.is_training()) {
      uint32_t* next_slot = next_visited_slot_;
      scratch_.sums.AddTerms(cells, segment.source.activation,
                             [&](uint32_t slot_index) { *next_slot++ = slot_index; });
      next_visited_slot_ = next_slot;
      scratch_.segments.push_back(segment);
    } else {
      scratch_.sums.AddTerms(cells, segment.source.activation, [](uint32_t) {});
    }
    scratch_.visit_count += cells.size();
    work_budget_ -= std::ssize(cells) * kVisitWork;
  }

  // Records the row's visited connections that end at one of `candidates`.
  void TraceConnections(std::span<const Candidate> candidates) {
    SumTable& sums = scratch_.sums;
    for (uint32_t position = 0; position < candidates.size(); ++position) {
      sums.GetTag(candidates[position].slot_index) = position;
    }
    const uint32_t* slot_index = scratch_.visited_slots.data();
    for (const ForwardScratch::Segment& segment : scratch_.segments) {
      for (ParameterIndex index = segment.begin; index < segment.end; ++index) {
        const uint32_t position = sums.GetTag(*slot_index++);
        if (position == SumTable::kNone) [[likely]]
          continue;
        scratch_.candidate_connections.items.push_back(
            {.index = index, .target_position = position, .source = segment.source});
      }
    }
    for (const Candidate& candidate : candidates) {
      sums.GetTag(candidate.slot_index) = SumTable::kNone;
    }
    work_budget_ -= slot_index - scratch_.visited_slots.data();
  }

  void AddCandidate(const Candidate& candidate) {
    reader_.Prefetch(store_.GetNeuronCell(candidate.neuron));
    scratch_.candidates.items.push_back(candidate);
    work_budget_ -= kCandidateWork;
  }

  void FinishCandidates() {
    scratch_.candidates.FinishRow();
    scratch_.candidate_connections.FinishRow();
    work_budget_ -= kRowWork;
  }

  // Reads the candidates' parameters, and appends the row to trace_.
  void ActivateCandidates(uint32_t row, uint32_t row_in_group) {
    const float cap = pass_.settings.activation_cap;
    RowTotals& totals = pass_.totals[row];
    std::vector<ActiveNeuron>& neurons = trace_.neurons.items;
    const size_t first_neuron = neurons.size();
    scratch_.active_positions.clear();
    for (const Candidate& candidate : scratch_.candidates.GetRow(row_in_group)) {
      const ParameterIndex first_cell = store_.GetNeuronCell(candidate.neuron);
      const std::span<const Cell> cells =
          reader_.ReadCells(first_cell, first_cell + kSquareSumField, scratch_.patched_cells);
      const float activation =
          layer_index_ == 0
              ? candidate.input_value
              : ComputeActivation(candidate.sum, cells[kBiasField].value, threshold_, cap);
      scratch_.active_positions.push_back(
          IsInLinearRange(activation, cap) ? neurons.size() - first_neuron : SumTable::kNone);
      if (activation == 0) continue;
      const float output_weight = cells[kOutputWeightField].value;
      totals.logit_sum = AddFixed(totals.logit_sum, ComputeTerm(output_weight, activation));
      neurons.push_back({cells[kBiasField].key, candidate.neuron, activation, output_weight});
    }
    if (layer_index_ > 0) totals.active_hidden_count += neurons.size() - first_neuron;

    if (StopIfOverWorkLimit(row)) {
      neurons.resize(first_neuron);
    } else {
      for (TracedConnection connection : scratch_.candidate_connections.GetRow(row_in_group)) {
        connection.target_position = scratch_.active_positions[connection.target_position];
        if (connection.target_position == SumTable::kNone) continue;
        connection.weight = reader_.ReadValue(connection.index);
        trace_.connections.items.push_back(connection);
      }
    }
    trace_.neurons.FinishRow();
    if (pass_.is_training()) trace_.connections.FinishRow();
  }

  PassState& pass_;
  const ParameterReader& reader_;
  const CellStore& store_;
  RowRange& range_;
  ForwardScratch& scratch_;
  LayerTrace& trace_;
  const uint32_t layer_index_;
  const LocalIndex target_end_;
  const float threshold_;
  int64_t work_budget_ = 0;
  uint32_t* next_visited_slot_ = nullptr;  // In scratch_.visited_slots.
};

}  // namespace

void ComputeForwardSlice(PassState& pass, const ParameterReader& reader, RowRange& range,
                         ForwardScratch& scratch) {
  for (int64_t work_budget = kSliceWork; work_budget > 0 && !pass.IsStageComplete(range);) {
    const uint32_t layer_index = pass.layer_begin + range.finished_layer_count;
    work_budget = LayerKernel(pass, reader, range, scratch, layer_index).ComputeRows(work_budget);
    if (range.next_row == range.row_end) range.FinishLayer();
  }
}

}  // namespace neurocut::engine
