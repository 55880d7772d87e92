#include "model/generator.h"

#include <algorithm>
#include <numeric>
#include <utility>

#include "model/update_rules.h"

namespace neurocut::model {
namespace {

constexpr float kDenseWeightDeviation = 0.05F;
constexpr float kAdagradWeightDeviation = 0.03F;
constexpr float kDenseOutputWeight = 0.3F;

// The sum of four uniform variables, with mean 0 and standard deviation `deviation`.
inline float DrawWeight(uint64_t source_hash, NeuronId target, float deviation) {
  constexpr uint64_t kEvenWords = 0x0000ffff0000ffff;
  constexpr float kInverseSumDeviation = 1.7320508F / 65536;
  const uint64_t bits = HashCounter(source_hash, kWeightCounter + target);
  const uint64_t pair_sums = (bits & kEvenWords) + ((bits >> 16) & kEvenWords);
  const auto sum = static_cast<int32_t>(pair_sums + (pair_sums >> 32));
  return static_cast<float>(sum - 2 * 65535) * (kInverseSumDeviation * deviation);
}

// The 65,536 quantiles of a log-normal distribution with sigma 1, limited to [1, kMaxFanOut].
std::vector<uint16_t> ComputeFanOutQuantiles(double mean) {
  constexpr size_t kQuantileCount = 1 << 16;
  constexpr double kStep = 1.0 / 256;
  constexpr double kInverseSqrtTwoPi = 0.3989422804014327;
  std::vector<uint16_t> quantiles;
  double probability = 0;
  for (int index = -6 * 256; quantiles.size() < kQuantileCount; ++index) {
    const double normal = index * kStep;
    probability += kInverseSqrtTwoPi * ComputeExponential(-normal * normal / 2) * kStep;
    const double fan_out =
        std::clamp<double>(mean * ComputeExponential(normal - 0.5), 1, kMaxFanOut);
    quantiles.resize(__builtin_llrint(probability * kQuantileCount), __builtin_llrint(fan_out));
  }
  return quantiles;
}

}  // namespace

Generator::Generator(const GeneratorSettings& settings, ModelSettings model)
    : settings_(settings),
      model_(std::move(model)),
      seed_(CombineHashes(settings.seed, 0)),
      sparse_layer_count_(model_.layers.size() - (settings.dense_neuron_count > 0 ? 1 : 0)),
      fan_out_quantiles_(ComputeFanOutQuantiles(settings.fan_out)) {}

NeuronParameters Generator::GetNeuron(NeuronId neuron) const {
  const uint32_t layer_index = FindLayerIndex(model_, neuron);
  float magnitude = 0;
  if (layer_index >= sparse_layer_count_) {
    magnitude = kDenseOutputWeight;
  } else if (layer_index > 0 && !settings_.hidden_output_weights.empty()) {
    magnitude = static_cast<float>(settings_.hidden_output_weights[layer_index - 1]);
  }
  if (magnitude == 0) return {};  // A negative zero would have another hash.
  return {.output_weight = {.value = neuron % 2 == 0 ? magnitude : -magnitude}};
}

Generator::SourceGroup Generator::FindSourceGroup(NeuronId source,
                                                  std::span<const NeuronRange> selected) const {
  const auto get_selected = [&](size_t index) {
    return selected.empty() ? GetLayerPart(model_.layers[index], 0, 1) : selected[index];
  };
  const NeuronRange linear_inputs = {model_.connected_input_count(), model_.input_count()};
  if (linear_inputs.Contains(source)) return {.sources = linear_inputs};
  const uint32_t layer_index = FindLayerIndex(model_, source);
  const LayerSettings& layer = model_.layers[layer_index];
  const uint32_t community = FindLayerPart(layer, source, settings_.community_count);
  SourceGroup group{
      .sources = GetLayerPart(layer, community, settings_.community_count),
      .weight_deviation = static_cast<float>(layer_index == 0 ? settings_.input_weight_deviation
                                                              : settings_.hidden_weight_deviation)};
  if (layer_index == 0) group.sources.end = std::min(group.sources.end, linear_inputs.begin);
  for (uint32_t index = layer_index + 1; index < std::min(layer_index + 3, sparse_layer_count_);
       ++index) {
    const LayerSettings& targets = model_.layers[index];
    group.target_layers[group.target_layer_count++] = {
        .layer = {targets.begin, targets.end},
        .community = GetLayerPart(targets, community, settings_.community_count),
        .selected = get_selected(index),
        .local_share = settings_.local_share,
        .hub_share = settings_.hub_share};
  }
  if (layer_index == 0 && settings_.dense_neuron_count > 0) {
    group.dense_targets = get_selected(model_.layers.size() - 1);
  }
  return group;
}

void Generator::AppendBlock(const SourceGroup& group, NeuronId first_source,
                            std::span<uint32_t> connection_counts,
                            std::vector<Connection>& connections) const {
  const size_t source_count = connection_counts.size();
  std::array<uint64_t, kMaxSourcesPerBlock> hashes;
  std::array<std::array<uint32_t, kMaxSourcesPerBlock>, 2> draw_counts;
  std::array<std::array<uint64_t, kMaxSourcesPerBlock>, 2> streams;
  for (size_t index = 0; index < source_count; ++index) {
    hashes[index] = HashSource(first_source + index);
    draw_counts[0][index] = GetFanOut(hashes[index]);
  }
  const double skip_share = group.target_layer_count == 2 ? settings_.skip_share : 0;
  for (size_t index = 0; index < source_count; ++index) {
    draw_counts[1][index] = DrawShare(draw_counts[0][index], skip_share, hashes[index]);
    draw_counts[0][index] -= draw_counts[1][index];
    streams[0][index] = HashCounter(hashes[index], 0);
    streams[1][index] = HashCounter(hashes[index], 1);
  }
  thread_local std::vector<uint64_t> key_buffer;
  std::vector<uint64_t>& keys = key_buffer;
  keys.clear();
  // The layer with fewer targets is merged first.
  for (uint32_t index = group.target_layer_count; index-- > 0;) {
    if (group.target_layers[index].selected.size() == 0) continue;
    DrawTargets(group.target_layers[index], std::span(streams[index]).first(source_count),
                std::span(draw_counts[index]).first(source_count), keys);
  }
  keys.erase(std::ranges::unique(keys).begin(), keys.end());
  const auto sparse_count = std::ssize(keys);
  const NeuronRange dense_targets = group.dense_targets;
  for (uint64_t index = 0; index < source_count && dense_targets.size() > 0; ++index) {
    for (NeuronId id = dense_targets.begin; id < dense_targets.end; ++id)
      keys.push_back(index << 32 | id);
  }
  std::inplace_merge(keys.begin(), keys.begin() + sparse_count, keys.end());

  std::ranges::fill(connection_counts, 0);
  connections.resize(connections.size() + keys.size());
  Connection* output = connections.data() + connections.size() - keys.size();
  const bool has_packed_adagrad = model_.layers.back().has_packed_adagrad;
  const auto draw_weight = [&](uint64_t hash, NeuronId target) {
    if (!dense_targets.Contains(target)) return DrawWeight(hash, target, group.weight_deviation);
    return has_packed_adagrad
               ? ClearPackedSquareSum(DrawWeight(hash, target, kAdagradWeightDeviation))
               : DrawWeight(hash, target, kDenseWeightDeviation);
  };
  for (const uint64_t key : keys) {
    const auto target = static_cast<NeuronId>(key);
    *output++ = {target, draw_weight(hashes[key >> 32], target)};
    ++connection_counts[key >> 32];
  }
}

void Generator::AppendRow(const SourceGroup& group, NeuronId source,
                          std::vector<Connection>& connections) const {
  uint32_t connection_count = 0;
  AppendBlock(group, source, {&connection_count, 1}, connections);
}

void Generator::AppendRows(const SourceGroup& group, NeuronRange sources, SourceRows& rows) const {
  const auto has_targets = [](const TargetLayer& layer) { return layer.selected.size() > 0; };
  if (group.dense_targets.size() == 0 && std::ranges::none_of(group.target_layers, has_targets)) {
    return;
  }
  std::array<uint32_t, kMaxSourcesPerBlock> count_buffer;
  while (sources.size() > 0) {
    const auto counts =
        std::span(count_buffer).first(std::min(kMaxSourcesPerBlock, sources.size()));
    AppendBlock(group, sources.begin, counts, rows.connections);
    // Whether a row is empty is unpredictable, so the loop does not branch on that.
    size_t row_count = rows.sources.size();
    rows.sources.resize(row_count + counts.size());
    rows.connection_counts.resize(row_count + counts.size());
    for (const uint32_t count : counts) {
      rows.sources[row_count] = sources.begin++;
      rows.connection_counts[row_count] = count;
      row_count += count > 0 ? 1 : 0;
    }
    rows.sources.resize(row_count);
    rows.connection_counts.resize(row_count);
  }
}

uint64_t Generator::EstimateConnectionCount() const {
  const uint64_t dense_count =
      uint64_t{model_.connected_input_count()} * settings_.dense_neuron_count;
  if (sparse_source_count() == 0) return dense_count;
  const uint32_t linear_input_count = model_.input_count() - model_.connected_input_count();
  const uint64_t source_count = sparse_source_count() - linear_input_count;
  const uint64_t sample_count = std::min<uint64_t>(source_count, 1 << 15);
  uint64_t draw_count = 0;
  uint64_t distinct_count = 0;
  std::vector<Connection> connections;
  for (uint64_t index = 0; index < sample_count; ++index) {
    NeuronId source = index * source_count / sample_count;
    if (source >= model_.connected_input_count()) source += linear_input_count;
    SourceGroup group = FindSourceGroup(source, {});
    group.dense_targets = {};
    connections.clear();
    AppendRow(group, source, connections);
    draw_count += GetFanOut(HashSource(source));
    distinct_count += connections.size();
  }
  if (sample_count == source_count) return dense_count + distinct_count;
  // The mean fan-out is known, so only the share of distinct draws has a sampling error.
  const double mean_fan_out =
      std::accumulate(fan_out_quantiles_.begin(), fan_out_quantiles_.end(), 0.0) /
      fan_out_quantiles_.size();
  return dense_count +
         static_cast<uint64_t>(mean_fan_out * source_count * distinct_count / draw_count);
}

}  // namespace neurocut::model
