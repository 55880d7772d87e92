#include "engine/layer_kernel.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "engine/layer_scratch.h"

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

// With many partitions a row has only a few items in each phase, so each loop covers a tile or a
// group.
class GroupEvaluator {
 public:
  GroupEvaluator(const Partition& partition, Version version, uint32_t layer_index, float threshold,
                 std::span<const LocalIndex> bias_activated_neurons, const LayerInput& input,
                 LayerScratch& scratch, LayerOutput& output)
      : partition_(partition),
        reader_(partition.OpenLines(version)),
        store_(partition.store()),
        bias_activated_neurons_(bias_activated_neurons),
        input_(input),
        scratch_(scratch),
        output_(output),
        layer_index_(layer_index),
        target_begin_(store_.layer_offsets[layer_index]),
        target_end_(store_.layer_offsets[layer_index + 1]),
        threshold_(threshold),
        old_line_work_(static_cast<int64_t>(reader_.searched_step_count()) * kOldValueWork) {}

  int64_t ComputeRows(int64_t time_budget, bool is_training) {
    for (time_budget_ = time_budget; group_end_ < input_.rows.size() && time_budget_ > 0;) {
      SelectGroup();
      if (layer_index_ == 0) {
        FindOwnedInputs();
        AppendActiveNeurons<true>();
      } else {
        FindRanges();
        ListLines();
        SumTiles(is_training);
        AppendActiveNeurons<false>();
        TraceConnections();
      }
    }
    return time_budget - time_budget_;
  }

 private:
  // The position in scratch_.sources where the sources of `row` start.
  size_t GetPosition(uint32_t row) const {
    return input_.source_offsets[row] - input_.source_offsets[group_begin_];
  }

  std::span<const Activation> GetSources(uint32_t row) const {
    return {input_.sources + input_.source_offsets[row],
            input_.sources + input_.source_offsets[row + 1]};
  }

  void SelectGroup() {
    group_begin_ = group_end_++;
    while (group_end_ < input_.rows.size() &&
           group_end_ - group_begin_ + GetPosition(group_end_) < kGroupSourceCount) {
      ++group_end_;
    }
    scratch_.candidates.clear();
    scratch_.candidate_connections.clear();
  }

  // Makes the group's inputs that this partition owns the candidates.
  [[gnu::noinline]] void FindOwnedInputs() {
    time_budget_ -= static_cast<int64_t>(GetPosition(group_end_));
    const model::NeuronId first_id = store_.first_input;
    const size_t id_count = store_.inputs.word_count() * RankBitmap::kIdsPerWord;
    ScratchArray<Source>& inputs = scratch_.sources;
    inputs.clear();
    for (uint32_t row = group_begin_; row < group_end_; ++row) {
      if (input_.rows[row].is_stopped) continue;
      Appender appender(inputs, GetSources(row).size());
      for (const auto [id, value] : GetSources(row)) {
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

  // Fills scratch_.sources and scratch_.ranges. Source::owner holds the position in input_.sources.
  [[gnu::noinline]] void FindRanges() {
    const size_t count = GetPosition(group_end_);
    CellRanges& ranges = scratch_.ranges;
    scratch_.sources.resize(count);
    ranges.begins.resize(count + kMaxLaneCount);
    ranges.sizes.resize(count + kMaxLaneCount);
    ranges.size_sums.resize(count + 1);
    Source* source = scratch_.sources.data();
    model::NeuronId* id = ranges.begins.data();
    for (uint32_t row = group_begin_; row < group_end_; ++row) {
      for (const Activation& activation : GetSources(row)) {
        *id++ = activation.neuron;
        new (source++) Source{activation.neuron, activation.value,
                              PartitionId(&activation - input_.sources), row};
      }
    }
    store_.sources.FindRanges({ranges.begins.data(), count}, ranges.sizes.data(), scratch_.buffer);
    if (target_end_ - target_begin_ < store_.layer_offsets.back() - store_.layer_offsets[1]) {
      TrimRanges(count);
    }
    ranges.size_sums[0] = 0;
    std::inclusive_scan(ranges.sizes.begin(), ranges.sizes.begin() + count,
                        ranges.size_sums.begin() + 1, std::plus(), uint64_t{0});
    time_budget_ -= static_cast<int64_t>(count) * kSourceWork;
  }

  // Removes the connections into the partition's other layers from the ranges.
  void TrimRanges(size_t count) {
    CellRanges& ranges = scratch_.ranges;
    const Cell* const cells = store_.cells.data();
    for (size_t index = 0; index < count; ++index) {
      PrefetchLine(cells + ranges.begins[index] + ranges.sizes[index] / 2);
    }
    for (size_t index = 0; index < count; ++index) {
      const Cell* begin = cells + ranges.begins[index];
      const Cell* const end =
          std::ranges::lower_bound(begin, begin + ranges.sizes[index], target_end_, {}, &Cell::key);
      begin = std::ranges::lower_bound(begin, end, target_begin_, {}, &Cell::key);
      ranges.begins[index] = begin - cells;
      ranges.sizes[index] = end - begin;
    }
    time_budget_ -= static_cast<int64_t>(count) * kSourceWork;
  }

  // Cuts the group into tiles and fills scratch_.lines. Shortens the group if it has too much work.
  [[gnu::noinline]] void ListLines() {
    LineList& lines = scratch_.lines;
    const CellRanges& ranges = scratch_.ranges;
    lines.Resize(0);
    scratch_.tiles.clear();
    const uint32_t max_row_count = TileSummer::kMaxKeyCount / (target_end_ - target_begin_ + 1);
    uint32_t row = group_begin_;
    do {
      uint32_t begin = row;
      const size_t first_line = lines.size();
      bool is_stopped = false;
      for (uint64_t cell_count = 0;
           row < group_end_ && row - begin < max_row_count && cell_count < kTileCellCount; ++row) {
        const uint64_t visit_count = ranges.CountCells(GetPosition(row), GetPosition(row + 1));
        RowProgress& progress = input_.rows[row];
        if (!progress.is_stopped) progress.visit_count += visit_count;
        progress.is_stopped |= progress.visit_count > partition_.settings().max_visits_per_row;
        is_stopped = progress.is_stopped;
        if (is_stopped) break;
        cell_count += bias_activated_neurons_.size() + visit_count;
        // Leading empty rows would add only targets, and so make a dense tile seem sparse.
        if (cell_count == 0) ++begin;
        time_budget_ -= std::ssize(bias_activated_neurons_) * kCandidateWork;
      }
      AppendLines(ranges, GetPosition(begin), GetPosition(row), lines, scratch_.buffer);
      if (row > begin) scratch_.tiles.push_back({begin, row, first_line, lines.size()});
      time_budget_ -=
          static_cast<int64_t>(lines.size() - first_line) * (kLineWork + old_line_work_);
      if (is_stopped) ++row;  // A stopped row is in no tile.
    } while (row < group_end_ && time_budget_ > 0 && lines.size() < kMaxGroupLineCount);
    group_end_ = row;
  }

  // Finds the group's candidates.
  void SumTiles(bool is_training) {
    const LineList& lines = scratch_.lines;
    reader_.OpenRuns(lines.indices, scratch_.fetched_lines);
    const model::Fixed sum_bound =
        model::ToFixed(threshold_) -
        model::ToFixed(partition_.bias_bounds().GetMaxBias(layer_index_));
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
      scratch_.summer.SumTile(tile, bias_activated_neurons_, scratch_.candidates,
                              is_training ? &scratch_.candidate_connections : nullptr);
      scratch_.visit_count += scratch_.summer.filter().visit_count;
      output_.visit_count += scratch_.summer.filter().visit_count;
    }
  }

  // Fetches two lines for each candidate: that of its bias and that of its output weight.
  const CellLine* const* FetchNeuronLines() {
    scratch_.buffer.resize(2 * scratch_.candidates.size());
    for (LineIndex* index = scratch_.buffer.data();
         const Candidate& candidate : scratch_.candidates) {
      const ParameterIndex bias_cell = store_.GetNeuronCell(candidate.neuron);
      *index++ = bias_cell / kCellsPerLine;
      *index++ = (bias_cell + kOutputWeightField) / kCellsPerLine;
    }
    reader_.FetchLines(scratch_.buffer, scratch_.fetched_lines);
    return scratch_.fetched_lines.addresses.data();
  }

  // Appends the group's active neurons to output_, and sets scratch_.active_positions for those in
  // the linear range.
  template <bool kIsInputLayer>
  [[gnu::noinline]] void AppendActiveNeurons() {
    const std::span<const Candidate> candidates = scratch_.candidates;
    const CellLine* const* line = FetchNeuronLines();
    // These copies cannot be aliased by the loop's stores.
    const float cap = partition_.settings().activation_cap;
    const float threshold = threshold_;
    const size_t first_row = group_begin_;
    std::vector<size_t>& offsets = output_.neurons.offsets;
    const uint32_t row_count = group_end_ - group_begin_;
    offsets.resize(offsets.size() + row_count);
    size_t* const active_counts = &offsets[offsets.size() - row_count];
    scratch_.active_positions.resize(candidates.size());
    uint32_t* active_position = scratch_.active_positions.data();
    Appender neurons(output_.neurons.items, candidates.size());
    for (const auto& [row, neuron, sum, input_value] : candidates) {
      const ParameterIndex cell = store_.GetNeuronCell(neuron);
      const auto [id, bias] = (**line++)[cell % kCellsPerLine];
      const float output_weight = (**line++)[(cell + kOutputWeightField) % kCellsPerLine].value;
      const float activation =
          kIsInputLayer ? input_value : model::ComputeActivation(sum, bias, threshold, cap);
      *active_position++ = model::IsInLinearRange(activation, cap) ? neurons.size() : kNoPosition;
      const bool is_active = std::islessgreater(activation, 0.0F);
      active_counts[row - first_row] += is_active ? 1 : 0;
      neurons.AppendIf(is_active, id, neuron, activation, output_weight);
    }
    std::partial_sum(active_counts - 1, active_counts + row_count, active_counts - 1);
    time_budget_ -=
        row_count * kRowWork + std::ssize(candidates) * (kCandidateWork + 2 * old_line_work_);
  }

  [[gnu::noinline]] void TraceConnections() {
    Appender connections(output_.connections, scratch_.candidate_connections.size());
    for (const auto& [index, weight, candidate_position, source] : scratch_.candidate_connections) {
      const uint32_t position = scratch_.active_positions[candidate_position];
      connections.AppendIf(position != kNoPosition, index, weight,
                           Activation{source.neuron, source.activation}, source.owner.value(),
                           position);
    }
  }

  const Partition& partition_;
  const CellLineReader reader_;
  const CellStore& store_;
  const std::span<const LocalIndex> bias_activated_neurons_;
  const LayerInput input_;
  LayerScratch& scratch_;
  LayerOutput& output_;
  const uint32_t layer_index_;
  const LocalIndex target_begin_;
  const LocalIndex target_end_;
  const float threshold_;
  const int64_t old_line_work_;
  int64_t time_budget_ = 0;
  uint32_t group_begin_ = 0;
  uint32_t group_end_ = 0;
};

}  // namespace

LayerKernel::LayerKernel(const Partition& partition, Version version, uint32_t layer_index,
                         float threshold, bool is_training)
    : partition_(&partition),
      version_(version),
      layer_index_(layer_index),
      threshold_(threshold),
      is_training_(is_training) {
  if (layer_index == 0) return;
  bias_activated_neurons_ = partition.bias_bounds().FindBiasActivatedNeurons(
      partition.OpenVersion(version), layer_index, threshold);
}

int64_t LayerKernel::ComputeRows(const LayerInput& input, int64_t time_budget,
                                 LayerScratch& scratch, LayerOutput& output) const {
  NEUROCUT_CHECK(time_budget > 0 && !input.rows.empty());
  return GroupEvaluator(*partition_, version_, layer_index_, threshold_, bias_activated_neurons_,
                        input, scratch, output)
      .ComputeRows(time_budget, is_training_);
}

}  // namespace neurocut::engine
