#include "engine/forward_kernel.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace neurocut::engine {
namespace {

// Estimated costs; see kSliceWork.
constexpr int64_t kRowWork = 200;
constexpr int64_t kSourceWork = 6;
constexpr int64_t kCursorWork = 25;
constexpr int64_t kLineWork = 16;
constexpr int64_t kTermWork = 6;
constexpr int64_t kCandidateWork = 25;
constexpr int64_t kOldValueWork = 25;

// Rows are evaluated in groups of about this many sources. Each kind of dependent memory access
// (bitmap word, offset, cells, neuron) is prefetched for many sources before any is used.
constexpr size_t kGroupSourceCount = 512;
// Bounds the work that a group does after its last check of the budget.
constexpr size_t kMaxGroupLineCount = 4096;

using FoundSource = ForwardScratch::FoundSource;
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
        threshold_(pass.parameters.thresholds[layer_index]),
        sum_bound_(ToFixed(threshold_) -
                   ToFixed(pass.partition.bias_bounds().GetMaxBias(layer_index))),
        max_weight_change_(reader.GetMaxWeightChange()) {}

  // Advances range.next_row until the range ends or `work_budget` is spent, and returns the rest.
  int64_t ComputeRows(int64_t work_budget) {
    work_budget_ = work_budget;
    if (range_.next_row == range_.row_begin) StartLayer();
    while (range_.next_row < range_.row_end && work_budget_ > 0) {
      const uint32_t group_begin = range_.next_row;
      scratch_.candidates.Clear();
      scratch_.candidate_connections.Clear();
      range_.next_row = layer_index_ == 0 ? FindOwnedInputs(group_begin) : SumGroup(group_begin);
      PrefetchCandidates();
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
  [[gnu::always_inline]] void VisitNewSources(uint32_t row, Visitor visit) const {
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

  // Chooses the rows of a group and calls prefetch(id) for their new sources. Returns the group's
  // end and its number of new sources.
  template <typename Function>
  std::pair<uint32_t, size_t> StartGroup(uint32_t group_begin, Function prefetch) {
    uint32_t row = group_begin;
    size_t source_count = 0;
    for (size_t other_count = 0;
         row < range_.row_end && source_count + other_count < kGroupSourceCount; ++row) {
      VisitNewSources(row, [&](const Source& source) {
        prefetch(source.neuron);
        ++source_count;
      });
      other_count += 1 + GetOldCursors(row).size();
    }
    work_budget_ -= static_cast<int64_t>(source_count) * kSourceWork;
    return {row, source_count};
  }

  // Makes the group's inputs that this partition owns the candidates, and returns the group's end.
  uint32_t FindOwnedInputs(uint32_t group_begin) {
    const uint32_t group_end =
        StartGroup(group_begin, [&](NeuronId id) { store_.neurons.Prefetch(id); }).first;
    for (uint32_t row = group_begin; row < group_end; ++row) {
      {
        Appender candidates(scratch_.candidates.items, pass_.rows.GetRow(row).size());
        VisitNewSources(row, [&](const Source& input) {
          const auto [is_member, rank] = store_.neurons.Find(input.neuron);
          candidates.AppendIf(is_member, rank, input.activation);
        });
      }
      FinishCandidates();
    }
    return group_end;
  }

  // Finds the candidates of the group's rows while work remains, and returns the first row left.
  uint32_t SumGroup(uint32_t group_begin) {
    const uint32_t group_end =
        ListLines(group_begin, store_.has_offsets_by_id ? PrefetchOffsets(group_begin)
                                                        : FindSources(group_begin));
    const Cell* const cells = store_.cells.data();
    for (const ParameterIndex index : scratch_.lines.first_cells) PrefetchLine(cells + index);
    for (uint32_t row = group_begin; row < group_end; ++row) {
      if (pass_.is_stopped[row] == 0) {
        const RowVisits visits = {cells,
                                  scratch_.cursors.items.data(),
                                  scratch_.lines,
                                  scratch_.line_offsets[row - group_begin],
                                  scratch_.line_offsets[row - group_begin + 1],
                                  target_end_,
                                  max_weight_change_,
                                  sum_bound_};
        FilterVisits(visits, scratch_.filter);
        scratch_.visit_count += scratch_.filter.visit_offsets.end()[-1];
        if (HasLaterLayers()) KeepUnfinishedCursors(row, row - group_begin);
        SumSelectedVisits(visits);
        AddCandidates();
        if (pass_.is_training() || !reader_.is_current()) TraceConnections(visits);
      }
      range_.next_cursors.FinishRow();
      FinishCandidates();
    }
    return group_end;
  }

  bool HasLaterLayers() const { return target_end_ < store_.layer_offsets.back(); }

  // Replaces FindSources if the offsets are indexed by id.
  uint32_t PrefetchOffsets(uint32_t group_begin) {
    const auto prefetch = [offsets = store_.source_offsets.data()](NeuronId id) {
      PrefetchLine(offsets + id);
      PrefetchLine(offsets + id + 1);
    };
    return StartGroup(group_begin, prefetch).first;
  }

  // Fills scratch_.found_sources for a group, and returns the group's end.
  uint32_t FindSources(uint32_t group_begin) {
    const auto [group_end, source_count] =
        StartGroup(group_begin, [&](NeuronId id) { store_.sources.Prefetch(id); });
    scratch_.found_sources.Clear();
    Appender found_sources(scratch_.found_sources.items, source_count);
    const ParameterIndex* const offsets = store_.source_offsets.data();
    for (uint32_t row = group_begin; row < group_end; ++row) {
      VisitNewSources(row, [&](const Source& source) {
        const auto [is_member, rank] = store_.sources.Find(source.neuron);
        found_sources.AppendIf(is_member, rank, source.neuron, source.activation, source.owner);
      });
      scratch_.found_sources.offsets.push_back(found_sources.size());
    }
    const FoundSource* const found = scratch_.found_sources.items.data();
    for (size_t index = 0; index < found_sources.size(); ++index) {
      const ParameterIndex* const offset = offsets + found[index].rank;
      PrefetchLine(offset);
      PrefetchLine(offset + 1);
    }
    return group_end;
  }

  // Fills scratch_.cursors and scratch_.lines while work remains, and returns the first row left.
  uint32_t ListLines(uint32_t group_begin, uint32_t group_end) {
    RowLists<Cursor>& cursors = scratch_.cursors;
    LineList& lines = scratch_.lines;
    cursors.Clear();
    lines.first_cells.clear();
    scratch_.line_offsets.assign(1, 0);
    uint32_t row = group_begin;
    do {
      const size_t first_cursor = cursors.items.size();
      AppendCursors(row, row - group_begin);
      if (StopIfOverWorkLimit(row)) cursors.items.resize(first_cursor);
      cursors.FinishRow();
      AppendLines(store_.cells.data(), cursors.items, first_cursor, target_end_, lines);
      work_budget_ -= static_cast<int64_t>(cursors.items.size() - first_cursor) * kCursorWork +
                      static_cast<int64_t>(lines.size() - scratch_.line_offsets.back()) * kLineWork;
      scratch_.line_offsets.push_back(lines.size());
    } while (++row < group_end && work_budget_ > 0 && lines.size() < kMaxGroupLineCount);
    return row;
  }

  // Also counts the connections of the new sources as visits of `row`.
  void AppendCursors(uint32_t row, uint32_t row_in_group) {
    const std::span<const Cursor> old_cursors = GetOldCursors(row);
    size_t source_count = 0;
    VisitNewSources(row, [&](const Source&) { ++source_count; });
    Appender cursors(scratch_.cursors.items, old_cursors.size() + source_count);
    const LocalIndex target_end = target_end_;
    for (const Cursor& cursor : old_cursors) {
      cursors.AppendIf(cursor.next_target < target_end, cursor);
    }
    const ParameterIndex* const offsets = store_.source_offsets.data();
    uint64_t visit_count = 0;
    const auto append_cursor = [&](uint32_t rank,
                                   const Source& source) __attribute__((always_inline)) {
      const ParameterIndex begin = offsets[rank];
      const ParameterIndex end = offsets[rank + 1];
      visit_count += end - begin;
      cursors.AppendIf(begin != end, begin, end, LocalIndex{0}, source.neuron, source.activation,
                       source.owner);
    };
    if (store_.has_offsets_by_id) {
      VisitNewSources(row, [&](const Source& source) { append_cursor(source.neuron, source); });
    } else if (source_count > 0) {
      for (const auto& [rank, source] : scratch_.found_sources.GetRow(row_in_group)) {
        append_cursor(rank, source);
      }
    }
    pass_.totals[row].visit_count += visit_count;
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

  // Appends to range_.next_cursors the row's cursors that have targets in later layers.
  void KeepUnfinishedCursors(uint32_t row, uint32_t row_in_group) {
    const std::span<const Cursor> old_cursors = GetOldCursors(row);
    const std::span<const Cursor> cursors = scratch_.cursors.GetRow(row_in_group);
    Appender next_cursors(range_.next_cursors.items, old_cursors.size() + cursors.size());
    const LocalIndex target_end = target_end_;
    for (const Cursor& cursor : old_cursors) {
      next_cursors.AppendIf(cursor.next_target >= target_end, cursor);
    }
    const Cell* const cells = store_.cells.data();
    const uint32_t* visit_offset = scratch_.filter.visit_offsets.data();
    for (const Cursor& cursor : cursors) {
      const uint32_t first_visit = *visit_offset;
      visit_offset += cursor.line_count;
      const ParameterIndex begin = cursor.begin + (*visit_offset - first_visit);
      next_cursors.AppendIf(begin < cursor.end, begin, cursor.end,
                            cells[std::min(begin, cursor.end - 1)].key, cursor.source);
    }
  }

  // The sums are exact at the newest version, and upper bounds at an earlier one.
  void SumSelectedVisits(const RowVisits& row) {
    const std::span<const uint32_t> visits = scratch_.filter.selected_visits;
    const std::span<const LocalIndex> bias_activated =
        pass_.bias_activated_neurons[layer_index_ - pass_.layer_begin];
    const float max_weight_change = max_weight_change_;
    const VisitDecoder decoder(row);
    scratch_.sums.SumTerms(
        visits.size() + bias_activated.size(), target_end_ - store_.layer_offsets[layer_index_],
        [=](size_t position) -> SumTable::Term {
          if (position >= visits.size()) return {bias_activated[position - visits.size()], 0};
          const float activation = decoder.GetSource(visits[position]).activation;
          auto [target, weight] = decoder.GetCell(visits[position]);
          if (max_weight_change != 0) {
            weight = std::clamp(weight + std::copysign(max_weight_change, activation),
                                -kMaxParameter, kMaxParameter);
          }
          return {target, ComputeTerm(weight, activation)};
        });
    work_budget_ -= std::ssize(visits) * kTermWork;
  }

  // Appends the neurons whose sum exceeds sum_bound_, in ascending order, and tags their slots with
  // their positions.
  void AddCandidates() {
    SumTable& sums = scratch_.sums;
    scratch_.candidate_slots.clear();
    scratch_.candidate_neurons.clear();
    {
      Appender slots(scratch_.candidate_slots, sums.used_slots().size());
      Appender neurons(scratch_.candidate_neurons, sums.used_slots().size());
      for (const uint32_t slot_index : sums.used_slots()) {
        const SumTable::Slot& slot = sums.GetSlot(slot_index);
        slots.AppendIf(slot.sum > sum_bound_, slot_index);
        neurons.AppendIf(slot.sum > sum_bound_, slot.neuron);
      }
    }
    SortNeurons(scratch_.candidate_neurons, scratch_.candidate_order);
    Appender candidates(scratch_.candidates.items, scratch_.candidate_order.size());
    for (uint32_t position = 0; position < scratch_.candidate_order.size(); ++position) {
      SumTable::Slot& slot =
          sums.GetSlot(scratch_.candidate_slots[scratch_.candidate_order[position]]);
      slot.tag = position;
      candidates.Append(slot.neuron, 0.0F, slot.sum);
    }
  }

  // Records the row's visited connections that end at a candidate.
  void TraceConnections(const RowVisits& row) {
    const std::span<const uint32_t> visits = scratch_.filter.selected_visits;
    const VisitDecoder decoder(row);
    Appender connections(scratch_.candidate_connections.items, visits.size());
    for (size_t position = 0; position < visits.size(); ++position) {
      const uint32_t visit = visits[position];
      const uint32_t target_position = scratch_.sums.GetSlotOfTerm(position).tag;
      connections.AppendIf(target_position != kNoPosition, decoder.GetIndex(visit),
                           decoder.GetCell(visit).value, target_position, decoder.GetSource(visit));
    }
    work_budget_ -= std::ssize(visits) * kTermWork;
  }

  void FinishCandidates() {
    scratch_.candidates.FinishRow();
    scratch_.candidate_connections.FinishRow();
    work_budget_ -= kRowWork;
  }

  // Prefetches what ActivateCandidates reads for the group.
  void PrefetchCandidates() {
    scratch_.parameter_indices.clear();
    const ScratchArray<Candidate>& candidates = scratch_.candidates.items;
    const ScratchArray<TracedConnection>& connections = scratch_.candidate_connections.items;
    const Cell* const neuron_cells = store_.cells.data() + store_.GetNeuronCell(0);
    for (const Candidate& candidate : candidates) {
      const Cell* const cells = neuron_cells + size_t{candidate.neuron} * kNeuronFieldCount;
      PrefetchLine(cells + kBiasField);
      PrefetchLine(cells + kOutputWeightField);
    }
    work_budget_ -= std::ssize(candidates) * kCandidateWork;
    if (reader_.is_current()) return;
    {
      Appender indices(scratch_.parameter_indices, candidates.size() + connections.size());
      for (const Candidate& candidate : candidates) {
        indices.Append(store_.GetNeuronCell(candidate.neuron));
      }
      for (const TracedConnection& connection : connections) indices.Append(connection.index);
    }
    reader_.PrefetchOldValues(scratch_.parameter_indices);
    work_budget_ -= std::ssize(scratch_.parameter_indices) *
                    static_cast<int64_t>(reader_.later_step_count()) * kOldValueWork;
  }

  // Replaces the newest weights and the upper bounds with the values at the pass's version.
  void ReadOldWeights(std::span<Candidate> candidates,
                      std::span<TracedConnection> connections) const {
    for (Candidate& candidate : candidates) candidate.sum = 0;
    for (TracedConnection& connection : connections) {
      connection.weight = reader_.ReadValue(connection.index);
      Fixed& sum = candidates[connection.target_position].sum;
      sum = AddFixed(sum, ComputeTerm(connection.weight, connection.source.activation));
    }
  }

  // Reads the candidates' parameters, and appends the row to trace_.
  void ActivateCandidates(uint32_t row, uint32_t row_in_group) {
    const std::span<Candidate> candidates = scratch_.candidates.GetRow(row_in_group);
    const auto connections = scratch_.candidate_connections.GetRow(row_in_group);
    if (!reader_.is_current()) ReadOldWeights(candidates, connections);
    const size_t first_neuron = trace_.neurons.items.size();
    RowTotals& totals = pass_.totals[row];
    totals.logit_sum = AddFixed(totals.logit_sum, AppendActiveNeurons(candidates));
    if (layer_index_ > 0) totals.active_hidden_count += trace_.neurons.items.size() - first_neuron;

    if (StopIfOverWorkLimit(row)) {
      trace_.neurons.items.resize(first_neuron);
    } else if (pass_.is_training()) {
      Appender traced(trace_.connections.items, connections.size());
      for (const TracedConnection& connection : connections) {
        const uint32_t position = scratch_.active_positions[connection.target_position];
        traced.AppendIf(position != kNoPosition, connection.index, connection.weight, position,
                        connection.source);
      }
    }
    trace_.neurons.FinishRow();
    if (pass_.is_training()) trace_.connections.FinishRow();
  }

  // Sets scratch_.active_positions for the candidates in the linear range, and returns the sum of
  // their terms of the logit.
  Fixed AppendActiveNeurons(std::span<const Candidate> candidates) {
    const float cap = pass_.settings.activation_cap;
    Appender neurons(trace_.neurons.items, candidates.size());
    scratch_.active_positions.resize(candidates.size());
    uint32_t* active_position = scratch_.active_positions.data();
    uint32_t active_count = 0;
    Fixed logit_sum = 0;
    for (const Candidate& candidate : candidates) {
      const ParameterIndex bias_cell = store_.GetNeuronCell(candidate.neuron);
      const float activation =
          layer_index_ == 0
              ? candidate.input_value
              : ComputeActivation(candidate.sum, reader_.ReadValue(bias_cell), threshold_, cap);
      const float output_weight = reader_.ReadValue(bias_cell + kOutputWeightField);
      logit_sum = AddFixed(logit_sum, ComputeTerm(output_weight, activation));
      *active_position++ = IsInLinearRange(activation, cap) ? active_count : kNoPosition;
      active_count += activation != 0 ? 1 : 0;
      neurons.AppendIf(activation != 0, store_.cells[bias_cell].key, candidate.neuron, activation,
                       output_weight);
    }
    return logit_sum;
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
  const Fixed sum_bound_;  // A neuron whose sum does not exceed this is inactive.
  const float max_weight_change_;
  int64_t work_budget_ = 0;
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
