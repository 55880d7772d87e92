#include "engine/layer_kernel.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "engine/layer_scratch.h"

namespace neurocut::engine {
namespace {

// Estimated costs; see kSliceWork.
constexpr int64_t kRowWork = 20;
constexpr int64_t kSourceWork = 8;
constexpr int64_t kSearchWork = 16;
constexpr int64_t kLineWork = 14;
constexpr int64_t kCandidateWork = 30;
constexpr int64_t kOldValueWork = 40;

// Rows are evaluated in groups of about this many sources. Their offsets, and later their neurons,
// are prefetched for the whole group before any is used.
constexpr size_t kGroupSourceCount = 4096;
// A group is summed in tiles of whole rows, which end once they have this many visits.
constexpr size_t kTileVisitCount = 2000;

// With many partitions a row has only a few items in each phase, so each loop covers a tile or a
// group.
class GroupEvaluator {
 public:
  GroupEvaluator(const Partition& partition, Version version, uint32_t layer_index, float threshold,
                 float max_bias, bool is_training,
                 std::span<const LocalIndex> bias_activated_neurons, const LayerInput& input,
                 LayerScratch& scratch, LayerOutput& output)
      : partition_(partition),
        reader_(partition.OpenLines(version)),
        store_(partition.store()),
        bias_activated_neurons_(bias_activated_neurons),
        input_(input),
        scratch_(scratch),
        output_(output),
        first_output_row_(output.neurons.row_count()),
        layer_index_(layer_index),
        target_begin_(store_.layer_offsets[layer_index]),
        target_end_(store_.layer_offsets[layer_index + 1]),
        threshold_(threshold),
        sum_bound_(model::ToFixed(threshold) - model::ToFixed(max_bias)),
        is_training_(is_training),
        old_line_work_(static_cast<int64_t>(reader_.searched_step_count()) * kOldValueWork) {}

  int64_t ComputeRows(int64_t time_budget) {
    while (group_end_ < input_.rows.size() && spent_time_ < time_budget && !store_.is_corrupt()) {
      SelectGroup();
      if (layer_index_ == 0) {
        AppendOwnedInputs();
      } else {
        FindRanges();
        if (store_.is_corrupt() || !SumTiles(time_budget)) break;
        if (!ActivateCandidates()) break;
        FinishRows();
        ResolveTargets();
      }
      spent_time_ += (group_end_ - group_begin_) * kRowWork;
    }
    return spent_time_;
  }

 private:
  // Where the sources of `row` start among those of the group.
  size_t GetPosition(uint32_t row) const {
    return input_.source_offsets[row] - input_.source_offsets[group_begin_];
  }

  std::span<const Activation> GetSources(uint32_t row_begin, uint32_t row_end) const {
    return {input_.sources + input_.source_offsets[row_begin],
            input_.sources + input_.source_offsets[row_end]};
  }

  void SelectGroup() {
    group_begin_ = group_end_++;
    while (group_end_ < input_.rows.size() &&
           group_end_ - group_begin_ + GetPosition(group_end_) < kGroupSourceCount) {
      ++group_end_;
    }
  }

  // Calls read(get_cell), which must call get_cell(neuron, field) for the consecutive kFields of
  // the neuron of each of `items`, in order. The cells have their stored keys. Returns false
  // instead if a line is corrupt.
  template <NeuronField kFirstField, NeuronField... kLaterFields, typename Item>
  bool ReadNeuronCells(std::span<Item> items, LocalIndex std::remove_const_t<Item>::* neuron,
                       auto read) {
    const auto get_index = [first_cell = store_.GetNeuronCell(0)](LocalIndex index,
                                                                  NeuronField field) {
      return first_cell + size_t{index} * kNeuronFieldCount + field;
    };
    const auto starts_line = [](size_t cell, NeuronField field) {
      return field == kFirstField || cell % kCellsPerLine == 0;
    };
    scratch_.buffer.clear();
    {
      Appender lines(scratch_.buffer, (1 + sizeof...(kLaterFields)) * items.size());
      for (const Item& item : items) {
#pragma GCC unroll 3
        for (const NeuronField field : {kFirstField, kLaterFields...}) {
          const size_t cell = get_index(item.*neuron, field);
          lines.AppendIf(starts_line(cell, field), static_cast<LineIndex>(cell / kCellsPerLine));
        }
      }
    }
    if (!reader_.ReadLines(scratch_.buffer, scratch_.neuron_lines, &scratch_.restored_lines))
      return false;
    spent_time_ += std::ssize(scratch_.buffer) * old_line_work_;
    read([=, next_line = scratch_.neuron_lines.addresses.data()](LocalIndex index,
                                                                 NeuronField field) mutable {
      const size_t cell = get_index(index, field);
      next_line += static_cast<size_t>(starts_line(cell, field));
      const CellLine& line = *next_line[-1];
      return Cell{line.GetKey(cell % kCellsPerLine), line.values[cell % kCellsPerLine]};
    });
    return true;
  }

  // The result is unspecified if the store is corrupt afterward.
  model::NeuronId ReadNeuronId(LocalIndex neuron) {
    const Candidate item = {.neuron = neuron};
    model::NeuronId id = 0;
    ReadNeuronCells<kBiasField, kOutputWeightField>(
        std::span(&item, 1), &Candidate::neuron, [&](auto get_cell) {
          const uint32_t bias_key = get_cell(neuron, kBiasField).key;
          id = CellStore::JoinNeuronId(bias_key, get_cell(neuron, kOutputWeightField).key);
        });
    return id;
  }

  // Appends the group's inputs that this partition owns to output_.
  [[gnu::noinline]] void AppendOwnedInputs() {
    const model::NeuronId first_id = store_.first_input;
    const uint32_t id_count = target_end_ == 0 ? 0 : ReadNeuronId(target_end_ - 1) - first_id + 1;
    if (store_.is_corrupt()) return;
    uint32_t syndromes = 0;
    const size_t first_neuron = output_.neurons.items.size();
    for (uint32_t row = group_begin_; row < group_end_; ++row) {
      const std::span sources = GetSources(row, input_.rows[row].is_stopped ? row : row + 1);
      Appender neurons(output_.neurons.items, sources.size());
      const std::span positions = FindSourcesInRange(sources, first_id, id_count, scratch_.buffer);
      if (id_count == target_end_) {  // The ids are consecutive.
        for (const uint32_t position : positions) {
          const auto [id, value] = sources[position];
          neurons.AppendIf(IsNonZero(value), id, id - first_id, value);
        }
      } else {
        for (const uint32_t position : positions) {
          const auto [id, value] = sources[position];
          const RankBitmap::Word& word = store_.inputs[(id - first_id) / RankBitmap::kIdsPerWord];
          syndromes |= CheckedArray<RankBitmap::Word>::ComputeSyndrome(word);
          const auto [is_member, rank] = word.Find(id - first_id);
          neurons.AppendIf(IsNonZero(SelectValue(is_member, value, 0.0F)), id, rank, value);
        }
      }
      output_.neurons.offsets.push_back(neurons.size());
    }
    if (!store_.RecordCheck(syndromes == 0)) return;
    const std::span neurons = std::span(output_.neurons.items).subspan(first_neuron);
    ReadNeuronCells<kOutputWeightField>(neurons, &ActiveNeuron::index, [&](auto get_cell) {
      for (ActiveNeuron& neuron : neurons) {
        neuron.output_weight = get_cell(neuron.index, kOutputWeightField).value;
      }
    });
    spent_time_ +=
        static_cast<int64_t>(GetPosition(group_end_)) + std::ssize(neurons) * kCandidateWork / 2;
  }

  static bool IsNonZero(float value) { return std::bit_cast<uint32_t>(value) << 1 != 0; }

  // Sets scratch_.ranges to each source's connections into this layer.
  void FindRanges() {
    const std::span sources = GetSources(group_begin_, group_end_);
    scratch_.key_offsets.resize(sources.size() + kMaxLaneCount);
    const size_t search_count = FindCellRanges(partition_.settings(), store_, layer_index_, sources,
                                               scratch_.ranges, scratch_.buffer);
    spent_time_ +=
        std::ssize(sources) * kSourceWork + static_cast<int64_t>(search_count) * kSearchWork;
  }

  // Adds the visits of `row` to its count. Returns false if it is stopped.
  bool AdmitRow(uint32_t row) {
    RowProgress& progress = input_.rows[row];
    if (progress.is_stopped) return false;
    progress.visit_count += scratch_.ranges.CountCells(GetPosition(row), GetPosition(row + 1));
    progress.is_stopped = progress.visit_count > input_.max_visits_per_row;
    return !progress.is_stopped;
  }

  // Makes a tile of the next rows from `row` on, possibly of none, and returns the row after them.
  [[gnu::noinline]] uint32_t OpenTile(uint32_t row, Tile& tile) {
    const CellRanges& ranges = scratch_.ranges;
    const uint32_t target_count = target_end_ - target_begin_;
    const uint32_t max_row_count = TileSummer::kMaxKeyCount / (target_count + 1);
    uint32_t begin = row;
    uint64_t visit_count = 0;
    bool is_stopped = false;
    for (uint64_t size = 0;
         row < group_end_ && row - begin < max_row_count && size < kTileVisitCount; ++row) {
      is_stopped = !AdmitRow(row);
      if (is_stopped) break;
      const size_t end = GetPosition(row + 1);
      const uint32_t key_offset =
          (row - begin) * target_count - (target_begin_ - store_.first_hidden_neuron());
      for (size_t position = GetPosition(row); position < end; position += kMaxLaneCount) {
        std::fill_n(&scratch_.key_offsets[position], kMaxLaneCount, key_offset);
      }
      visit_count = ranges.CountCells(GetPosition(begin), end);
      size = visit_count + bias_activated_neurons_.size() * (row + 1 - begin);
      // Leading empty rows would add only keys, and so make a dense tile seem sparse.
      if (size == 0) ++begin;
    }
    LineList& lines = scratch_.lines;
    ListLines(ranges, GetPosition(begin), GetPosition(row), lines, scratch_.buffer);
    if (!reader_.FindLines(lines.indices, scratch_.fetched_lines, &scratch_.restored_lines))
      return row;
    tile = {.row_begin = begin,
            .row_end = row,
            .target_begin = target_begin_,
            .target_count = target_count,
            .sum_bound = sum_bound_,
            .visit_count = visit_count,
            .own_sources = GetSources(begin, row),
            .sources = GetSources(group_begin_, group_end_).data(),
            .key_offsets = scratch_.key_offsets.data(),
            .line_count = lines.size(),
            .lines = scratch_.fetched_lines.addresses.data(),
            .line_indices = lines.indices.data(),
            .write_counts = scratch_.fetched_lines.write_counts.data(),
            .cell_masks = lines.cell_masks.data(),
            .source_positions = lines.source_positions.data()};
    scratch_.visit_count += visit_count;
    output_.visit_count += visit_count;
    spent_time_ += static_cast<int64_t>(lines.size()) * (kLineWork + old_line_work_) +
                   std::ssize(bias_activated_neurons_) * (row - begin) * kCandidateWork;
    return is_stopped ? row + 1 : row;  // A stopped row is in no tile.
  }

  // Finds the group's candidates, and in training the connections to them. Shortens the group if it
  // takes twice `time_budget`; doing so earlier would often waste the lookups of its sources.
  // Returns false if the store is corrupt.
  bool SumTiles(int64_t time_budget) {
    scratch_.candidates.clear();
    scratch_.linear_positions.clear();
    output_.neurons.offsets.resize(first_output_row_ + 1 + group_end_);
    uint32_t row = group_begin_;
    do {
      Tile tile{};
      row = OpenTile(row, tile);
      if (store_.is_corrupt()) return false;
      const int64_t old_count = std::ssize(scratch_.candidates);
      if (!store_.RecordCheck(
              scratch_.summer.SumTile(tile, bias_activated_neurons_, scratch_.candidates)))
        return false;
      spent_time_ += (std::ssize(scratch_.candidates) - old_count) * kCandidateWork;
      if (is_training_) TraceTile(tile);
    } while (row < group_end_ && spent_time_ / 2 < time_budget);
    group_end_ = row;
    return !store_.is_corrupt();
  }

  void TraceTile(const Tile& tile) {
    const uint32_t first_source = input_.source_offsets[group_begin_];
    if (!tile.is_dense())
      return scratch_.summer.TraceSparseTile(tile, first_source, output_.connections);
    // Nearly every visit may go to a candidate, although few of those are in the linear range.
    if (!ActivateCandidates()) return;
    ResolveTargets();
    scratch_.summer.TraceDenseTile(tile, first_source, scratch_.linear_positions,
                                   output_.connections);
    resolved_count_ = output_.connections.size();
  }

  // Handles the candidates since the previous call. Appends the active ones to output_, and sets
  // the end offsets of their rows. Returns false if a line is corrupt.
  [[gnu::noinline]] bool ActivateCandidates() {
    const auto candidates =
        std::span<const Candidate>(scratch_.candidates).subspan(scratch_.linear_positions.size());
    return ReadNeuronCells<kBiasField, kOutputWeightField>(
        candidates, &Candidate::neuron, [&](auto get_cell) {
          // These copies cannot be aliased by the loop's stores.
          const auto cap_bits = std::bit_cast<uint32_t>(partition_.settings().activation_cap);
          const float threshold = threshold_;
          size_t* const row_ends = &output_.neurons.offsets[first_output_row_ + 1];
          size_t count = output_.neurons.items.size();
          output_.neurons.items.resize(count + candidates.size());
          ActiveNeuron* const neurons = output_.neurons.items.data();
          Appender positions(scratch_.linear_positions, candidates.size());
          for (const auto [row, neuron, sum] : candidates) {
            const auto [bias_key, bias] = get_cell(neuron, kBiasField);
            const auto [weight_key, output_weight] = get_cell(neuron, kOutputWeightField);
            const model::NeuronId id = CellStore::JoinNeuronId(bias_key, weight_key);
            // Floats of at least +0 have the order of their bits. A comparison of floats with the
            // cap would be an unpredictable branch.
            const auto uncapped_bits = std::bit_cast<uint32_t>(
                model::ComputeActivation(sum, bias, threshold, model::kMaxActivationCap));
            const uint32_t bits = SelectValue(uncapped_bits < cap_bits, uncapped_bits, cap_bits);
            new (neurons + count)
                ActiveNeuron{id, neuron, std::bit_cast<float>(bits), output_weight};
            const bool is_linear = bits - 1 < cap_bits - 1;
            positions.Append(SelectValue<uint32_t>(is_linear, count, kNoPosition));
            count += static_cast<size_t>(bits != 0);
            row_ends[row] = count;
          }
          output_.neurons.items.resize(count);
        });
  }

  // Sets the end offsets of the group's rows without candidates.
  void FinishRows() {
    auto& offsets = output_.neurons.offsets;
    offsets.resize(first_output_row_ + 1 + group_end_);
    for (size_t end = 0;
         size_t& offset : std::span(offsets).subspan(first_output_row_ + group_begin_)) {
      offset = end = std::max(end, offset);
    }
  }

  // Of the connections from resolved_count_ on, keeps those whose target is in the linear range.
  // Replaces their candidate's position with that of the active neuron.
  [[gnu::noinline]] void ResolveTargets() {
    const std::span connections = std::span(output_.connections).subspan(resolved_count_);
    const uint32_t* const linear_positions = scratch_.linear_positions.data();
    TracedConnection* end = connections.data();
    for (const TracedConnection& connection : connections) {
      const uint32_t position = linear_positions[connection.target_position];
      *end = connection;
      end->target_position = position;
      end += static_cast<size_t>(position != kNoPosition);
    }
    resolved_count_ = end - output_.connections.data();
    output_.connections.resize(resolved_count_);
  }

  const Partition& partition_;
  const CellLineReader reader_;
  const CellStore& store_;
  const std::span<const LocalIndex> bias_activated_neurons_;
  const LayerInput input_;
  LayerScratch& scratch_;
  LayerOutput& output_;
  const size_t first_output_row_;
  const uint32_t layer_index_;
  const LocalIndex target_begin_;
  const LocalIndex target_end_;
  const float threshold_;
  const model::Fixed sum_bound_;
  const bool is_training_;
  const int64_t old_line_work_;
  size_t resolved_count_ = output_.connections.size();
  int64_t spent_time_ = 0;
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
      max_bias_(partition.bias_bounds().GetMaxBias(layer_index)),
      is_training_(is_training) {
  if (layer_index == 0) return;
  bias_activated_neurons_ = partition.bias_bounds().FindBiasActivatedNeurons(
      partition.OpenLines(version), layer_index, threshold);
}

int64_t LayerKernel::ComputeRows(const LayerInput& input, int64_t time_budget,
                                 LayerScratch& scratch, LayerOutput& output) const {
  NEUROCUT_CHECK(time_budget > 0 && !input.rows.empty());
  return GroupEvaluator(*partition_, version_, layer_index_, threshold_, max_bias_, is_training_,
                        bias_activated_neurons_, input, scratch, output)
      .ComputeRows(time_budget);
}

}  // namespace neurocut::engine
