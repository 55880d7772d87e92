#include "dataflow/pass_payloads.h"

#include <algorithm>
#include <cmath>
#include <cstring>
#include <functional>

#include "base/integer_column.h"
#include "dataflow/payload_columns.h"

namespace neurocut::dataflow {
namespace {

void AppendSums(std::string& output, std::span<const model::Fixed> sums) {
  engine::ScratchArray<uint64_t> codes(sums.size());
  std::ranges::transform(sums, codes.begin(), EncodeZigzag);
  AppendOptionalColumn(output, codes);
}

bool ReadSums(ByteReader& reader, std::span<model::Fixed> sums) {
  engine::ScratchArray<uint64_t> codes(sums.size());
  if (!ReadOptionalColumn(reader, codes)) return false;
  std::ranges::transform(codes, sums.begin(), DecodeZigzag);
  return true;
}

bool ReadWeights(ByteReader& reader, std::span<float> weights) {
  const std::string_view bytes = reader.ReadBytes(weights.size_bytes());
  if (!reader.ok()) return false;
  std::memcpy(weights.data(), bytes.data(), bytes.size());
  uint32_t valid_count = 0;
  for (const float weight : weights)
    valid_count += std::abs(weight) <= model::kMaxParameter ? 1 : 0;
  return valid_count == weights.size();
}

// A neuron with several values has several activations, but one mask and one output weight. Keeps
// the element of `values` for each neuron's first activation.
template <typename T>
engine::ScratchArray<T> SelectByNeuron(std::span<const T> values,
                                       std::span<const model::NeuronId> neurons) {
  engine::ScratchArray<T> selection;
  {
    engine::Appender appender(selection, values.size());
    appender.Append(values[0]);
    for (size_t index = 1; index < values.size(); ++index) {
      appender.AppendIf(neurons[index] != neurons[index - 1], values[index]);
    }
  }
  return selection;
}

// The inverse of SelectByNeuron.
template <typename T>
void ExpandToActivations(engine::ScratchArray<T>& values,
                         std::span<const model::NeuronId> neurons) {
  size_t source = values.size() - 1;
  values.resize(neurons.size());
  for (size_t index = neurons.size() - 1; index > 0; --index) {
    values[index] = values[source];
    source -= neurons[index] != neurons[index - 1] ? 1 : 0;
  }
}

size_t CountDistinctNeurons(std::span<const model::NeuronId> neurons) {
  uint32_t count = 1;
  for (size_t index = 1; index < neurons.size(); ++index) {
    count += neurons[index] != neurons[index - 1] ? 1 : 0;
  }
  return count;
}

uint32_t GetWordWidth(const plan::LayerRoute& route, uint32_t word) {
  return std::min(32U, route.destination_width - 32 * word);
}

}  // namespace

void RequestHeader::AppendTo(std::string& output, const plan::StageGraph& graph) const {
  AppendVarint(output, stage_index + (omits_candidates ? graph.stage_count() : 0));
  AppendVarint(output, row_count);
  AppendVarint(output, work_budget + 1);
  output += ViewBytes(thresholds);
  AppendVarint(output, slice_offsets.size() - 1);
  for (size_t slice = 1; slice < slice_offsets.size(); ++slice) {
    AppendVarint(output, slice_offsets[slice] - slice_offsets[slice - 1]);
  }
  if (is_training()) AppendValue<uint8_t>(output, is_replay ? 1 : 0);
  AppendPositions(output, stopped_rows);
}

bool RequestHeader::ReadFrom(ByteReader& reader, const plan::StageGraph& graph,
                             PartitionId partition) {
  uint64_t encoded_stage_index = reader.ReadVarint();
  omits_candidates = encoded_stage_index >= graph.stage_count();
  if (omits_candidates) encoded_stage_index -= graph.stage_count();
  const uint64_t encoded_row_count = reader.ReadVarint();
  if (encoded_stage_index >= graph.stage_count() || encoded_row_count > model::kMaxRowsPerStep ||
      !graph.FindPartition(encoded_stage_index, partition)) {
    return false;
  }
  stage_index = encoded_stage_index;
  row_count = encoded_row_count;
  work_budget = reader.ReadVarint() - 1;
  thresholds.resize(graph.GetTask(stage_index, partition).layers.size());
  for (float& threshold : thresholds) {
    threshold = reader.ReadValue<float>();
    if (!(std::abs(threshold) <= model::kMaxParameter)) return false;
  }
  slice_offsets = {0};
  for (uint64_t count = reader.ReadVarint(); count > 0; --count) {
    const uint64_t size = reader.ReadVarint();
    if (!reader.ok() || size > row_count - slice_offsets.back()) return false;
    slice_offsets.push_back(slice_offsets.back() + size);
  }
  is_replay = is_training() && reader.ReadValue<uint8_t>() != 0;
  return ReadPositions(reader, row_count, stopped_rows) &&
         (!is_training() || (slice_offsets.back() == row_count && !omits_candidates));
}

void RowTotals::AddTotals(const RowTotals& other) {
  std::ranges::transform(visit_counts, other.visit_counts, visit_counts.begin(), std::plus());
  std::ranges::transform(logit_sums, other.logit_sums, logit_sums.begin(), model::AddFixed);
  std::ranges::transform(active_hidden_counts, other.active_hidden_counts,
                         active_hidden_counts.begin(), std::plus());
}

void RowTotals::AppendTo(std::string& output) const {
  AppendOptionalColumn(output, visit_counts);
  AppendSums(output, logit_sums);
  AppendOptionalColumn(output, active_hidden_counts);
}

bool RowTotals::ReadFrom(ByteReader& reader) {
  return ReadOptionalColumn(reader, visit_counts) && ReadSums(reader, logit_sums) &&
         ReadOptionalColumn(reader, active_hidden_counts);
}

void ReturnedList::AppendTo(std::string& output, const plan::StageGraph& graph,
                            uint32_t row_count) const {
  const plan::LayerRoute& route = graph.GetRoute(layer_index);
  list.AppendTo(output, graph.settings(), layer_index, row_count);
  const bool has_destinations = destinations[0].size() != 0;
  AppendValue<uint8_t>(output, has_destinations ? 1 : 0);
  for (uint32_t word = 0; has_destinations && word < CountDestinationWords(route); ++word) {
    AppendBits(output, SelectByNeuron<uint32_t>(destinations[word], list.neurons),
               GetWordWidth(route, word));
  }
  if (!route.is_limited_by_router || omits_candidates) return;
  const engine::ScratchArray<float> weights = SelectByNeuron<float>(output_weights, list.neurons);
  output += ViewBytes(weights);
}

bool ReturnedList::ReadFrom(ByteReader& reader, const plan::StageGraph& graph, uint32_t row_count) {
  const plan::LayerRoute& route = graph.GetRoute(layer_index);
  if (!route.is_returned() || !list.ReadFrom(reader, graph.settings(), layer_index, row_count)) {
    return false;
  }
  const size_t neuron_count = CountDistinctNeurons(list.neurons);
  const bool has_destinations = reader.ReadValue<uint8_t>() != 0;
  for (uint32_t word = 0; has_destinations && word < CountDestinationWords(route); ++word) {
    destinations[word].resize(neuron_count);
    if (!ReadBits(reader, destinations[word], GetWordWidth(route, word))) return false;
    ExpandToActivations(destinations[word], list.neurons);
  }
  if (!route.is_limited_by_router || omits_candidates) return reader.ok();
  output_weights.resize(neuron_count);
  if (!ReadWeights(reader, output_weights)) return false;
  ExpandToActivations(output_weights, list.neurons);
  return true;
}

void NeededLayers::AddLayers(uint32_t stage_index, std::span<const uint32_t> layers) {
  auto& needed = stage_layers_[stage_index];
  for (const uint32_t layer : layers) {
    const auto* const position = std::ranges::lower_bound(needed, layer);
    if (position == needed.end() || *position != layer) needed.insert(position, layer);
  }
}

void NeededLayers::AppendTo(std::string& output) const {
  for (const auto& layers : stage_layers_) {
    AppendVarint(output, layers.size());
    for (const uint32_t layer : layers) AppendVarint(output, layer);
  }
}

bool NeededLayers::ReadFrom(ByteReader& reader, const plan::StageGraph& graph) {
  for (uint32_t stage_index = 0; stage_index < stage_layers_.size(); ++stage_index) {
    for (uint64_t count = reader.ReadVarint(); count > 0; --count) {
      const uint64_t layer = reader.ReadVarint();
      if (!reader.ok() || layer >= graph.settings().layers.size()) return false;
      AddLayers(stage_index, std::array{static_cast<uint32_t>(layer)});
    }
  }
  return reader.ok();
}

}  // namespace neurocut::dataflow
