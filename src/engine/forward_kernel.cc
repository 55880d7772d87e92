#include "engine/forward_kernel.h"

#include <algorithm>
#include <bit>
#include <numeric>
#include <utility>

namespace neurocut::engine {
namespace {

// Estimated costs; see kSliceWork.
constexpr int64_t kRowWork = 20;
constexpr int64_t kSourceWork = 16;
constexpr int64_t kLineWork = 24;
constexpr int64_t kCandidateWork = 40;
constexpr int64_t kOldValueWork = 40;

// Rows are evaluated in groups of about this many sources. Each kind of dependent memory access
// (offset, cells, neuron) is prefetched for the whole group before any is used.
constexpr size_t kGroupSourceCount = 512;
// Bounds the work that a group does after its last check of the budget.
constexpr size_t kMaxGroupLineCount = 4096;
// A group is summed in tiles of whole rows, which end once they have this many cells.
constexpr size_t kTileCellCount = 600;

// Evaluates one layer for the rows of one range. With many partitions a row has only a few items in
// each phase, so each loop covers a tile or a group.
class RangeKernel {
 public:
  RangeKernel(PassState& pass, const CellLineReader& reader, RowRange& range, LayerScratch& scratch,
              uint32_t layer_index)
      : pass_(pass),
        reader_(reader),
        store_(reader.store()),
        range_(range),
        scratch_(scratch),
        trace_(range.traces[pass.GetTraceIndex(layer_index)]),
        layer_index_(layer_index),
        target_begin_(store_.layer_offsets[layer_index]),
        target_end_(store_.layer_offsets[layer_index + 1]),
        threshold_(pass.parameters.thresholds[layer_index]),
        old_line_work_(static_cast<int64_t>(reader.searched_step_count()) * kOldValueWork) {}

  // Advances range.next_row until the range ends or `work_budget` is spent, and returns the rest.
  int64_t ComputeRows(int64_t work_budget) {
    work_budget_ = work_budget;
    if (range_.next_row == range_.row_begin) StartLayer();
    while (range_.next_row < range_.row_end && work_budget_ > 0) {
      SelectGroup();
      if (layer_index_ == 0) {
        FindOwnedInputs();
        ActivateCandidates<true>();
      } else {
        FindRanges();
        ListLines();
        SumTiles();
        ActivateCandidates<false>();
      }
      if (pass_.is_training()) TraceConnections();
      range_.next_row = group_end_;
    }
    return work_budget_;
  }

 private:
  void StartLayer() {
    trace_.neurons.Clear();
    range_.skip_ranges.AssignRows(std::exchange(range_.later_skip_ranges[layer_index_], {}),
                                  range_.row_begin, range_.row_end);
  }

  // The neurons that became available to `row` just before this layer.
  size_t CountNewSources(uint32_t row) const {
    if (layer_index_ <= 1) return pass_.rows.GetRow(row).size();
    return layer_index_ == pass_.layer_begin ? pass_.sources.GetRow(row).size() : 0;
  }

  // Of the group's rows before `row`.
  std::span<const SkipRange> GetSkipRanges(uint32_t row) const {
    return range_.skip_ranges.GetRows(group_begin_ - range_.row_begin, row - range_.row_begin);
  }

  void SelectGroup() {
    group_begin_ = group_end_ = range_.next_row;
    std::vector<size_t>& offsets = scratch_.new_source_offsets;
    offsets.assign(1, 0);
    do {
      offsets.push_back(offsets.back() + CountNewSources(group_end_++));
    } while (group_end_ < range_.row_end &&
             offsets.size() + offsets.back() + GetSkipRanges(group_end_).size() <
                 kGroupSourceCount);
    scratch_.candidates.clear();
    scratch_.candidate_connections.clear();
  }

  // Makes the group's inputs that this partition owns the candidates.
  [[gnu::noinline]] void FindOwnedInputs() {
    work_budget_ -= static_cast<int64_t>(scratch_.new_source_offsets.back());
    const model::NeuronId first_id = store_.first_input;
    if (const size_t count = target_end_;
        count == 0 || store_.cells[store_.GetNeuronCell(count - 1)].key - first_id < count) {
      // The ids are consecutive.
      for (uint32_t row = group_begin_; row < group_end_; ++row) {
        Appender candidates(scratch_.candidates, pass_.rows.GetRow(row).size());
        for (const auto [id, value] : pass_.rows.GetRow(row)) {
          candidates.AppendIf(id - first_id < count, row, id - first_id, model::Fixed{0}, value);
        }
      }
      return;
    }
    const size_t id_count = store_.inputs.word_count() * RankBitmap::kIdsPerWord;
    ScratchArray<Source>& inputs = scratch_.sources;
    inputs.clear();
    for (uint32_t row = group_begin_; row < group_end_; ++row) {
      Appender appender(inputs, pass_.rows.GetRow(row).size());
      for (const auto [id, value] : pass_.rows.GetRow(row)) {
        appender.AppendIf(id - first_id < id_count, id, value, PartitionId(), row);
      }
    }
    for (const Source& input : inputs) store_.inputs.Prefetch(input.neuron - first_id);
    Appender candidates(scratch_.candidates, inputs.size());
    for (const Source& input : inputs) {
      const auto [is_member, rank] = store_.inputs.Find(input.neuron - first_id);
      candidates.AppendIf(is_member, input.row, rank, model::Fixed{0}, input.activation);
    }
  }

  // Fills scratch_.sources and scratch_.ranges.
  [[gnu::noinline]] void FindRanges() {
    const size_t new_count = scratch_.new_source_offsets.back();
    const std::span<const SkipRange> skip_ranges = GetSkipRanges(group_end_);
    const size_t count = new_count + skip_ranges.size();
    CellRanges& ranges = scratch_.ranges;
    scratch_.sources.resize(count);
    ranges.begins.resize(count + kMaxLaneCount);
    ranges.sizes.resize(count + kMaxLaneCount);
    ranges.size_sums.resize(count + 1);
    Source* const sources = scratch_.sources.data();
    if (layer_index_ == 1) {
      Source* source = sources;
      for (uint32_t row = group_begin_; row < group_end_; ++row) {
        for (const auto [id, value] : pass_.rows.GetRow(row)) {
          new (source++) Source{id, value, PartitionId(), row};
        }
      }
    } else if (new_count > 0) {
      std::copy_n(pass_.sources.GetRow(group_begin_).data(), new_count, sources);
    }
    std::transform(sources, sources + new_count, ranges.begins.data(),
                   [](const Source& source) { return source.neuron; });
    store_.sources.FindRanges({ranges.begins.data(), new_count}, ranges.sizes.data(),
                              scratch_.buffer);
    for (size_t position = new_count; const SkipRange& skip_range : skip_ranges) {
      sources[position] = skip_range.source;
      ranges.begins[position] = skip_range.begin;
      ranges.sizes[position++] = skip_range.size;
    }
    ranges.size_sums[0] = 0;
    std::inclusive_scan(ranges.sizes.begin(), ranges.sizes.begin() + count,
                        ranges.size_sums.begin() + 1, std::plus(), uint64_t{0});
    work_budget_ -= static_cast<int64_t>(count) * kSourceWork;
  }

  // The positions in scratch_.sources where the two kinds of sources of `row` start.
  size_t GetNewPosition(uint32_t row) const {
    return scratch_.new_source_offsets[row - group_begin_];
  }
  size_t GetSkipPosition(uint32_t row) const {
    return scratch_.new_source_offsets.back() + GetSkipRanges(row).size();
  }

  // Cuts the group into tiles and fills scratch_.lines. Shortens the group if it has too much work.
  [[gnu::noinline]] void ListLines() {
    LineList& lines = scratch_.lines;
    const CellRanges& ranges = scratch_.ranges;
    lines.Resize(0);
    scratch_.tiles.clear();
    const uint32_t max_row_count = TileSummer::kMaxKeyCount / (target_end_ - target_begin_ + 1);
    const auto row_cell_count = GetBiasActivatedNeurons().size();
    uint32_t row = group_begin_;
    do {
      uint32_t begin = row;
      const size_t first_line = lines.size();
      bool is_stopped = false;
      for (uint64_t cell_count = 0;
           row < group_end_ && row - begin < max_row_count && cell_count < kTileCellCount; ++row) {
        const uint64_t new_count = ranges.CountCells(GetNewPosition(row), GetNewPosition(row + 1));
        if (pass_.is_stopped[row] == 0) pass_.totals[row].visit_count += new_count;
        is_stopped = StopIfOverWorkLimit(row);
        if (is_stopped) break;
        cell_count += row_cell_count + new_count +
                      ranges.CountCells(GetSkipPosition(row), GetSkipPosition(row + 1));
        // Leading empty rows would add only targets, and so make a dense tile seem sparse.
        if (cell_count == 0) ++begin;
        work_budget_ -= std::ssize(GetBiasActivatedNeurons()) * kCandidateWork;
      }
      AppendLines(ranges, GetNewPosition(begin), GetNewPosition(row), lines, scratch_.buffer);
      AppendLines(ranges, GetSkipPosition(begin), GetSkipPosition(row), lines, scratch_.buffer);
      if (row > begin) scratch_.tiles.push_back({begin, row, first_line, lines.size()});
      work_budget_ -=
          static_cast<int64_t>(lines.size() - first_line) * (kLineWork + old_line_work_);
      if (is_stopped) ++row;  // A stopped row is in no tile.
    } while (row < group_end_ && work_budget_ > 0 && lines.size() < kMaxGroupLineCount);
    group_end_ = row;
  }

  std::span<const LocalIndex> GetBiasActivatedNeurons() const {
    return pass_.bias_activated_neurons[layer_index_ - pass_.layer_begin];
  }

  // Returns whether `row` is stopped. In training, a row over the limit stops the rows of its batch
  // that are in this range.
  bool StopIfOverWorkLimit(uint32_t row) {
    if (pass_.is_stopped[row] != 0) return true;
    const RowTotals& totals = pass_.totals[row];
    if (!model::IsOverWorkLimit(totals.visit_count, totals.active_hidden_count,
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

  // Finds the group's candidates.
  void SumTiles() {
    const LineList& lines = scratch_.lines;

    reader_.OpenRuns(lines.indices, scratch_.fetched_lines);
    const model::Fixed sum_bound =
        model::ToFixed(threshold_) -
        model::ToFixed(pass_.partition.bias_bounds().GetMaxBias(layer_index_));
    for (const auto [row_begin, row_end, line_begin, line_end] : scratch_.tiles) {
      const Tile tile = {row_begin,
                         row_end,
                         target_begin_,
                         target_end_,
                         sum_bound,
                         scratch_.sources.data(),
                         line_end - line_begin,
                         scratch_.fetched_lines.addresses.data() + line_begin,
                         lines.indices.data() + line_begin,
                         lines.cell_masks.data() + line_begin,
                         lines.source_positions.data() + line_begin};
      scratch_.summer.SumTile(tile, GetBiasActivatedNeurons(), scratch_.candidates,
                              pass_.is_training() ? &scratch_.candidate_connections : nullptr);
      scratch_.visit_count += scratch_.summer.filter().visit_count;
      DeferSkipRanges(tile, scratch_.summer.filter());
    }
  }

  // Passes the rest of each unfinished line on to the layer of its next target.
  [[gnu::noinline]] void DeferSkipRanges(const Tile tile, const VisitFilter& filter) {
    if (filter.unfinished_lines.size() == 0) return;
    const LocalIndex next_target_end = store_.layer_offsets[layer_index_ + 2];
    const bool has_farther_targets = next_target_end < store_.layer_offsets.back();
    const uint8_t* const visit_masks = filter.visit_masks.data();
    Appender next_ranges(range_.later_skip_ranges[layer_index_ + 1],
                         filter.unfinished_lines.size());
    for (const uint32_t line : filter.unfinished_lines) {
      const uint32_t cell_mask = tile.cell_masks[line] - visit_masks[line];
      const uint32_t offset = __builtin_ctz(cell_mask);
      const ParameterIndex begin = tile.line_indices[line] * kCellsPerLine + offset;
      const uint32_t size = std::popcount(cell_mask);
      const LocalIndex& target = (*tile.lines[line])[offset].key;
      if (has_farther_targets && target >= next_target_end) [[unlikely]] {
        Appender(range_.later_skip_ranges[store_.FindLayer(target)], 1)
            .Append(begin, size, tile.GetLineSource(line));
      } else {
        next_ranges.Append(begin, size, tile.GetLineSource(line));
      }
    }
  }

  // Fetches two lines for each candidate: that of its bias and that of its output weight.
  const CellLine* const* FetchNeuronLines() {
    scratch_.buffer.resize(2 * scratch_.candidates.size());
    const ParameterIndex first_cell = store_.GetNeuronCell(0);
    for (LineIndex* index = scratch_.buffer.data();
         const Candidate& candidate : scratch_.candidates) {
      const ParameterIndex bias_cell = first_cell + candidate.neuron * kNeuronFieldCount;
      *index++ = bias_cell / kCellsPerLine;
      *index++ = (bias_cell + kOutputWeightField) / kCellsPerLine;
    }
    reader_.FetchLines(scratch_.buffer, scratch_.fetched_lines);
    return scratch_.fetched_lines.addresses.data();
  }

  template <bool kIsInputLayer>
  [[gnu::noinline]] void ActivateCandidates() {
    if (!reader_.is_newest()) {
      return AppendActiveNeurons<kIsInputLayer>(
          [line = FetchNeuronLines(), first_cell = store_.GetNeuronCell(0)](
              LocalIndex neuron, NeuronField field) mutable -> const Cell& {
            return (**line++)[(first_cell + neuron * kNeuronFieldCount + field) % kCellsPerLine];
          });
    }
    const auto get_cell = [cells = store_.cells.data() + store_.GetNeuronCell(0)](
                              size_t neuron, NeuronField field) -> const Cell& {
      return cells[neuron * kNeuronFieldCount + field];
    };
#pragma GCC unroll 2
    for (const Candidate& candidate : scratch_.candidates) {
      PrefetchLine(&get_cell(candidate.neuron, kBiasField));
      PrefetchLine(&get_cell(candidate.neuron, kOutputWeightField));
    }
    AppendActiveNeurons<kIsInputLayer>(get_cell);
  }

  // Appends the group's active neurons to trace_ and adds them to their rows' totals. In training,
  // sets scratch_.active_positions for those in the linear range. Calls `get_cell` for each
  // candidate's bias, and then for its output weight.
  template <bool kIsInputLayer>
  [[gnu::noinline]] void AppendActiveNeurons(auto get_cell) {
    const std::span<const Candidate> candidates = scratch_.candidates;
    // These copies cannot be aliased by the loop's stores.
    const float cap = pass_.settings.activation_cap;
    const float threshold = threshold_;
    const bool is_training = pass_.is_training();
    const size_t first_row = group_begin_;
    RowTotals* const totals = pass_.totals.data();
    std::vector<size_t>& offsets = trace_.neurons.offsets;
    offsets.resize(offsets.size() + group_end_ - group_begin_);
    size_t* const active_counts = &offsets[group_begin_ - range_.row_begin + 1];
    scratch_.active_positions.resize(candidates.size());
    uint32_t* active_position = scratch_.active_positions.data();
    Appender neurons(trace_.neurons.items, candidates.size());
    for (const auto& [row, neuron, sum, input_value] : candidates) {
      const auto& [id, bias] = get_cell(neuron, kBiasField);
      const float output_weight = get_cell(neuron, kOutputWeightField).value;
      const float activation =
          kIsInputLayer ? input_value : model::ComputeActivation(sum, bias, threshold, cap);
      totals[row].logit_sum =
          model::AddFixed(totals[row].logit_sum, model::ComputeTerm(output_weight, activation));
      size_t& active_count = active_counts[row - first_row];
      if (is_training)
        *active_position++ = model::IsInLinearRange(activation, cap) ? active_count : kNoPosition;
      const bool is_active = std::islessgreater(activation, 0.0F);
      active_count += is_active ? 1 : 0;
      neurons.AppendIf(is_active, id, neuron, activation, output_weight);
    }
    for (uint32_t row = group_begin_; row < group_end_; ++row) {
      size_t* const offset = active_counts + (row - group_begin_);
      if (layer_index_ > 0) pass_.totals[row].active_hidden_count += *offset;
      *offset += offset[-1];
      StopIfOverWorkLimit(row);
    }
    work_budget_ -= (group_end_ - group_begin_) * kRowWork +
                    std::ssize(candidates) * (kCandidateWork + 2 * old_line_work_);
  }

  // Appends to trace_ the group's connections whose target is in the linear range.
  [[gnu::noinline]] void TraceConnections() {
    const std::span<TileConnection> connections = scratch_.candidate_connections;
    size_t count = 0;
    for (const TileConnection& connection : connections) {
      const uint32_t position = scratch_.active_positions[connection.target_position];
      connections[count] = connection;
      connections[count].target_position = position;
      count += position != kNoPosition ? 1 : 0;
    }
    trace_.connections.AppendRows(connections.first(count), group_begin_, group_end_);
  }

  PassState& pass_;
  const CellLineReader& reader_;
  const CellStore& store_;
  RowRange& range_;
  LayerScratch& scratch_;
  LayerTrace& trace_;
  const uint32_t layer_index_;
  const LocalIndex target_begin_;
  const LocalIndex target_end_;
  const float threshold_;
  const int64_t old_line_work_;
  int64_t work_budget_ = 0;
  uint32_t group_begin_ = 0;
  uint32_t group_end_ = 0;
};

}  // namespace

void ComputeForwardSlice(PassState& pass, const CellLineReader& reader, RowRange& range,
                         LayerScratch& scratch) {
  for (int64_t work_budget = kSliceWork; work_budget > 0 && !pass.IsStageComplete(range);) {
    const uint32_t layer_index = pass.layer_begin + range.finished_layer_count;
    work_budget = RangeKernel(pass, reader, range, scratch, layer_index).ComputeRows(work_budget);
    if (range.next_row == range.row_end) range.FinishLayer();
  }
}

}  // namespace neurocut::engine
