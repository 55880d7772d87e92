#include "dataflow/range_evaluator.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <functional>

#include "engine/layer_gradients.h"

namespace neurocut::dataflow {
namespace {

using engine::ActiveNeuron;
using engine::Appender;
using engine::ScratchArray;

// A source or an active neuron takes about as long as this many visits.
constexpr uint64_t kWorkPerActivation = 8;

// Estimated costs; see engine::kSliceWork.
constexpr int64_t kRowTime = 20;
constexpr int64_t kGatheredSourceTime = 2;
constexpr int64_t kReturnedNeuronTime = 16;

// Both sizes keep temporary arrays in the cache.
constexpr size_t kGatheredSourceCount = 8192;
constexpr size_t kGradientGroupSize = 400;

// Typical sizes, so that few arrays are copied as they grow.
constexpr size_t kReservedItemsPerRow = 16;
constexpr size_t kReservedBytesPerRecord = 16;

uint64_t GetNeuronLimitKey(const ActiveNeuron& neuron) {
  return GetLimitKey(neuron.id, std::bit_cast<uint32_t>(neuron.activation));
}

// Sets all but `max_active` of the activations to 0.
void LimitActiveNeurons(std::span<ActiveNeuron> neurons, uint32_t max_active) {
  ScratchArray<uint64_t> keys(neurons.size());
  std::ranges::transform(neurons, keys.begin(), GetNeuronLimitKey);
  std::ranges::nth_element(keys, keys.begin() + max_active - 1, std::greater());
  for (ActiveNeuron& neuron : neurons) {
    if (GetNeuronLimitKey(neuron) < keys[max_active - 1]) neuron.activation = 0;
  }
}

}  // namespace

RangeEvaluator::RangeEvaluator(StageData& stage, uint32_t row_begin, uint32_t row_end)
    : stage_(&stage), row_begin_(row_begin), row_end_(row_end), layers_(stage.task.layers.size()) {
  StartForwardLayer();
}

void RangeEvaluator::ComputeForwardSlice(int64_t time_budget, engine::LayerScratch& scratch) {
  while (!is_complete() && !stage_->partition.is_corrupt()) {
    const bool has_rows = next_row_ < row_end_;
    const bool has_unreturned_neurons =
        stage_->header.IsReturned(
            stage_->graph.GetRoute(stage_->task.layers[finished_layer_count_])) &&
        next_position_ < layers_[finished_layer_count_].output.neurons.items.size();
    if (!has_rows && !has_unreturned_neurons) {
      FinishForwardLayer();
    } else if (time_budget > 0) {
      time_budget -= has_rows ? ComputeRows(time_budget, scratch) : ReturnList();
    } else {
      return;
    }
  }
}

void RangeEvaluator::StartForwardLayer() {
  const std::vector<uint32_t>& task_layers = stage_->task.layers;
  next_row_ = gathered_row_end_ = row_begin_;
  next_position_ = 0;
  layers_[finished_layer_count_].first_error_sum = neuron_count_;
  engine::LayerOutput& output = layers_[finished_layer_count_].output;
  const size_t row_count = row_end_ - row_begin_;
  output.neurons.offsets.reserve(row_count + 1);
  output.neurons.items.reserve(kReservedItemsPerRow * row_count);
  if (stage_->header.is_training() && task_layers[finished_layer_count_] > 0) {
    output.connections.reserve(kReservedItemsPerRow * row_count);
  }
  local_source_layers_.clear();
  received_source_ids_ = {};
  for (const uint32_t source : stage_->GetSourceLayers(task_layers[finished_layer_count_])) {
    if (const auto found = std::ranges::lower_bound(task_layers, source);
        source > 0 && *found == source) {
      local_source_layers_.push_back(found - task_layers.begin());
      continue;
    }
    const model::LayerSettings& layer = stage_->graph.settings().layers[source];
    if (received_source_ids_.size() == 0) received_source_ids_.begin = layer.begin;
    received_source_ids_.end = layer.end;
  }
}

void RangeEvaluator::FinishForwardLayer() {
  neuron_count_ += layers_[finished_layer_count_].output.neurons.items.size();
  if (!stage_->header.is_training()) {
    const auto free_if_last_read = [&](size_t layer) {
      const std::vector<uint32_t>& task_layers = stage_->task.layers;
      if (stage_->graph.GetRoute(task_layers[layer]).last_local_reader ==
          task_layers[finished_layer_count_]) {
        layers_[layer].output.neurons.items = {};
      }
    };
    std::ranges::for_each(local_source_layers_, free_if_last_read);
    free_if_last_read(finished_layer_count_);
  }
  ++finished_layer_count_;
  if (!is_complete()) StartForwardLayer();
}

int64_t RangeEvaluator::GatherSources() {
  const engine::RowLists<engine::Activation>& received = stage_->sources;
  NEUROCUT_CHECK(!stage_->header.is_training() ||
                 received.items.size() + neuron_count_ <= UINT32_MAX);
  gathered_.Clear();
  gathered_origins_.clear();
  size_t read_count = 0;
  const auto append_sources = [&](auto items, uint32_t origin, auto get_source, auto is_needed) {
    Appender sources(gathered_.items, items.size());
    Appender origins(gathered_origins_, items.size());
    for (const auto& item : items) {
      const engine::Activation source = get_source(item);
      sources.AppendIf(is_needed(source), source.neuron, source.value);
      origins.AppendIf(is_needed(source), origin++);
    }
    read_count += items.size() + 1;
  };
  for (uint32_t& row = gathered_row_end_; row < row_end_ && read_count < kGatheredSourceCount;
       ++row) {
    if (const model::NeuronRange ids = received_source_ids_; ids.size() > 0) {
      append_sources(received.GetRow(row), received.offsets[row], std::identity(),
                     [ids](engine::Activation source) { return ids.Contains(source.neuron); });
    }
    for (const size_t layer : local_source_layers_) {
      const engine::RowLists<ActiveNeuron>& neurons = layers_[layer].output.neurons;
      append_sources(
          neurons.GetRow(row - row_begin_),
          received.items.size() + layers_[layer].first_error_sum +
              neurons.offsets[row - row_begin_],
          [](const ActiveNeuron& neuron) {
            return engine::Activation{neuron.id, neuron.activation};
          },
          [](engine::Activation source) { return source.value > 0; });
    }
    gathered_.FinishRow();
  }
  return static_cast<int64_t>(read_count) * kGatheredSourceTime;
}

int64_t RangeEvaluator::ComputeRows(int64_t time_budget, engine::LayerScratch& scratch) {
  engine::LayerInput input = {stage_->sources.items.data(), &stage_->sources.offsets[next_row_],
                              std::span(stage_->progress).subspan(next_row_, row_end_ - next_row_),
                              stage_->header.GetMaxVisitsPerRow(stage_->graph.settings())};
  int64_t time = 0;
  const bool is_gathered = !local_source_layers_.empty();
  if (is_gathered) {
    if (next_row_ == gathered_row_end_) time = GatherSources();
    const uint32_t row_count = gathered_row_end_ - next_row_;
    input = {gathered_.items.data(), &gathered_.offsets[gathered_.row_count() - row_count],
             input.rows.first(row_count), input.max_visits_per_row};
  }
  engine::LayerOutput& output = layers_[finished_layer_count_].output;
  const size_t first_neuron = output.neurons.items.size();
  const size_t first_connection = output.connections.size();
  const uint64_t previous_visit_count = output.visit_count;
  time += stage_->kernels[finished_layer_count_].ComputeRows(input, time_budget, scratch, output);
  if (stage_->partition.is_corrupt()) return time;
  if (is_gathered) {
    for (auto& connection : std::span(output.connections).subspan(first_connection)) {
      connection.source_position = gathered_origins_[connection.source_position];
    }
  }
  const size_t row_count = row_begin_ + output.neurons.row_count() - next_row_;
  // The input layer only compares the ids of its sources.
  const size_t source_count = stage_->task.layers[finished_layer_count_] == 0
                                  ? 0
                                  : input.source_offsets[row_count] - input.source_offsets[0];
  work_ +=
      output.visit_count - previous_visit_count +
      kWorkPerActivation * (row_count + source_count + output.neurons.items.size() - first_neuron);
  for (size_t index = 0; index < row_count; ++index) FinishRow(next_row_++);
  return time;
}

void RangeEvaluator::FinishRow(uint32_t row) {
  if (stage_->progress[row].is_stopped) {
    // This stops the range's remaining rows of a training slice.
    if (!stage_->header.is_training()) return;
    const uint32_t end =
        std::min(row_end_, *std::ranges::upper_bound(stage_->header.slice_offsets, row));
    for (uint32_t next = row + 1; next < end && !stage_->progress[next].is_stopped; ++next) {
      stage_->progress[next].is_stopped = true;
    }
    return;
  }
  const uint32_t layer_index = stage_->task.layers[finished_layer_count_];
  const std::span neurons = layers_[finished_layer_count_].output.neurons.GetRow(row - row_begin_);
  size_t active_count = neurons.size();
  if (const uint32_t limit = stage_->graph.settings().layers[layer_index].max_active;
      limit > 0 && active_count > limit) {
    LimitActiveNeurons(neurons, limit);
    active_count = limit;
  }
  if (stage_->header.IsLimitedByRouter(stage_->graph.GetRoute(layer_index))) return;
  model::Fixed sum = stage_->totals.logit_sums[row];
  for (const ActiveNeuron& neuron : neurons) {
    sum = model::AddFixed(sum, model::ComputeTerm(neuron.output_weight, neuron.activation));
  }
  stage_->totals.logit_sums[row] = sum;
  if (layer_index > 0) stage_->totals.active_hidden_counts[row] += active_count;
}

int64_t RangeEvaluator::ReturnList() {
  Layer& layer = layers_[finished_layer_count_];
  const engine::RowLists<ActiveNeuron>& neurons = layer.output.neurons;
  const uint32_t layer_index = stage_->task.layers[finished_layer_count_];
  const plan::LayerRoute& route = stage_->graph.GetRoute(layer_index);
  const engine::CellStore& store = stage_->partition.store();
  const engine::CheckedArray<uint64_t>& destinations =
      layer_index == 0 ? store.input_destinations : store.destinations;
  const engine::LocalIndex first_index = layer_index == 0 ? 0 : store.layer_offsets[1];
  const uint32_t word_count = destinations.size() == 0 ? 0 : CountDestinationWords(route);

  uint32_t position = next_position_;
  const size_t count = std::min(kMaxListSize, neurons.items.size() - position);
  next_position_ += count;
  ScratchArray<ActivationRecord> records;
  {
    Appender appender(records, count);
    uint32_t row =
        std::ranges::upper_bound(neurons.offsets, position) - neurons.offsets.begin() - 1;
    for (; position < next_position_; ++row) {
      const bool is_stopped = stage_->progress[row_begin_ + row].is_stopped;
      for (const size_t end = std::min(next_position_, neurons.offsets[row + 1]); position < end;
           ++position) {
        const ActiveNeuron& neuron = neurons.items[position];
        // The line arrives during the sort.
        if (word_count > 0) PrefetchLine(&destinations[neuron.index - first_index]);
        appender.AppendIf(!is_stopped && std::islessgreater(neuron.activation, 0.0F), neuron.id,
                          std::bit_cast<uint32_t>(neuron.activation), row_begin_ + row, position);
      }
    }
  }
  const int64_t time = static_cast<int64_t>(count) * kReturnedNeuronTime;
  if (records.size() == 0) return time;

  SortRecords(records);
  ReturnedList returned = {.layer_index = layer_index,
                           .omits_candidates = stage_->header.omits_candidates,
                           .list = ActivationList::FromRecords(records)};
  ScratchArray<const ActiveNeuron*> distinct_neurons(returned.list.neurons.size());
  returned.list.VisitOccurrences([&, record = records.data()](uint32_t, size_t index) mutable {
    distinct_neurons[index] = &neurons.items[record++->tag];
  });
  uint32_t syndromes = 0;
  for (uint32_t word = 0; word < word_count; ++word) {
    Appender masks(returned.destinations[word], distinct_neurons.size());
    for (const ActiveNeuron* neuron : distinct_neurons) {
      const uint64_t& mask = destinations[neuron->index - first_index];
      if (word == 0) syndromes |= engine::CheckedArray<uint64_t>::ComputeSyndrome(mask);
      masks.Append(static_cast<uint32_t>(
          std::rotr(mask & route.destinations, route.destination_shift) >> 32 * word));
    }
  }
  if (!store.RecordCheck(syndromes == 0)) return time;
  if (stage_->header.IsLimitedByRouter(route)) {
    Appender weights(returned.output_weights, distinct_neurons.size());
    for (const ActiveNeuron* neuron : distinct_neurons) weights.Append(neuron->output_weight);
  }
  returned_lists_.reserve(returned_lists_.size() +
                          kReservedBytesPerRecord * (records.size() + stage_->header.row_count));
  AppendVarint(returned_lists_, layer_index + 1);
  returned.AppendTo(returned_lists_, stage_->graph, stage_->header.row_count);
  if (stage_->header.is_training()) {
    Appender positions(layer.returned_positions, records.size());
    for (const ActivationRecord& record : records) positions.Append(record.tag);
  }
  return time;
}

void RangeEvaluator::StartBackward() {
  NEUROCUT_CHECK(is_complete());
  finished_layer_count_ = 0;
  next_row_ = row_begin_;
  next_position_ = 0;
  error_sums_.resize(neuron_count_);
}

void RangeEvaluator::SetReturnedError(size_t layer, size_t occurrence, model::Fixed error_sum) {
  error_sums_[layers_[layer].first_error_sum + layers_[layer].returned_positions[occurrence]] =
      error_sum;
}

void RangeEvaluator::RemoveReturned(size_t layer, size_t occurrence) {
  layers_[layer].output.neurons.items[layers_[layer].returned_positions[occurrence]].activation = 0;
}

void RangeEvaluator::ComputeBackwardSlice(int64_t time_budget, engine::GradientTable& table) {
  while (!is_complete()) {
    const size_t layer = layers_.size() - 1 - finished_layer_count_;
    if (gradients_.size() != 0) {
      if (table.TryAddGradients(gradients_)) {
        gradients_.clear();
        continue;
      }
      time_budget -= engine::GradientTable::kGrowthSliceTime;
      if (time_budget <= 0) return;
    } else if (next_row_ == row_end_ &&
               next_position_ == layers_[layer].output.connections.size()) {
      ++finished_layer_count_;
      next_row_ = row_begin_;
      next_position_ = 0;
    } else if (time_budget > 0) {
      time_budget -=
          next_row_ < row_end_ ? BackpropagateNeurons(layer) : BackpropagateConnections(layer);
    } else {
      return;
    }
  }
}

uint64_t RangeEvaluator::CountActive(size_t layer) const {
  uint64_t count = 0;
  for (uint32_t row = row_begin_; row < row_end_; ++row) {
    if (stage_->progress[row].is_stopped) continue;
    count += layers_[layer].output.neurons.GetRow(row - row_begin_).size();
  }
  return count;
}

int64_t RangeEvaluator::BackpropagateNeurons(size_t layer) {
  const engine::RowLists<ActiveNeuron>& neurons = layers_[layer].output.neurons;
  errors_.resize(neurons.items.size());
  const uint32_t first_row = next_row_;
  for (; next_row_ < row_end_ && next_row_ - first_row + gradients_.size() < kGradientGroupSize;
       ++next_row_) {
    const size_t offset = neurons.offsets[next_row_ - row_begin_];
    const std::span row_neurons = neurons.GetRow(next_row_ - row_begin_);
    if (stage_->progress[next_row_].is_stopped) {
      std::fill_n(errors_.data() + offset, row_neurons.size(), 0.0F);
      continue;
    }
    engine::AppendNeuronGradients(stage_->partition, stage_->task.layers[layer],
                                  stage_->output_errors[next_row_], row_neurons,
                                  error_sums_.data() + layers_[layer].first_error_sum + offset,
                                  errors_.data() + offset, gradients_);
  }
  return (next_row_ - first_row) * kRowTime + std::ssize(gradients_) * engine::kGradientTime;
}

int64_t RangeEvaluator::BackpropagateConnections(size_t layer) {
  std::span connections = std::span(layers_[layer].output.connections).subspan(next_position_);
  connections = connections.first(std::min(kGradientGroupSize, connections.size()));
  next_position_ += connections.size();
  engine::AppendConnectionGradients(connections, errors_.data(), gradients_);

  const model::NeuronId input_count = stage_->graph.settings().input_count();
  const float cap = stage_->graph.settings().activation_cap;
  const size_t received_count = stage_->source_count;
  for (const auto& [index, weight, source, source_position, target_position] : connections) {
    if (source.neuron < input_count || source.value >= cap) continue;
    model::Fixed& sum = source_position < received_count
                            ? stage_->source_error_sums[source_position]
                            : error_sums_[source_position - received_count];
    sum = model::AddFixed(sum, model::ComputeErrorTerm(errors_[target_position], weight));
  }
  return std::ssize(connections) * engine::kGradientTime;
}

}  // namespace neurocut::dataflow
