#include "model/generator.h"

#include <algorithm>
#include <numeric>
#include <utility>

namespace neurocut {
namespace {

constexpr float kDenseWeightDeviation = 0.05F;
constexpr float kDenseOutputWeight = 0.3F;
// A hub's probability is proportional to (rank + kHubRankOffset)^-2.
constexpr double kHubRankOffset = 200;

// The hashes of one stream are numbered; each use has its own range of counters.
constexpr uint64_t kLocalCounter = 1ULL << 32;
constexpr uint64_t kUniformCounter = 2ULL << 32;
constexpr uint64_t kHubCounter = 3ULL << 32;
constexpr uint64_t kWeightCounter = 4ULL << 32;

uint64_t HashCounter(uint64_t stream, uint64_t counter) {
  return MixBits(stream + counter * kGoldenRatio64);
}

// Uniform in [0, 1), from the low 32 bits.
double ToFraction(uint64_t bits) { return static_cast<uint32_t>(bits) * 0x1p-32; }

// Rounds `count * share` up or down so that the mean is exact.
uint32_t DrawShare(uint32_t count, double share, uint64_t bits) {
  return static_cast<uint32_t>(count * share + ToFraction(bits));
}

// The sum of four uniform variables, with mean 0 and standard deviation `deviation`.
float DrawWeight(uint64_t source_hash, NeuronId target, float deviation) {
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

// Draws one target from each of `draw_count` equal strata of `range`, and writes those that are in
// `selected`. They ascend without sorting, and only the strata that overlap `selected` are drawn.
NeuronId* DrawStratified(NeuronRange range, NeuronRange selected, uint32_t draw_count,
                         uint64_t stream, uint64_t first_counter, NeuronId* output) {
  const NeuronId begin = std::max(range.begin, selected.begin);
  const NeuronId end = std::min(range.end, selected.end);
  if (begin >= end || draw_count == 0) return output;
  const double stratum_size = static_cast<double>(range.size()) / draw_count;
  // The margin of one id on each side exceeds any rounding error.
  const double first = std::max(0.0, (begin - range.begin - 1.0) / stratum_size);
  const double last = std::min(draw_count - 1.0, (end - range.begin + 1.0) / stratum_size);
  for (auto index = static_cast<uint32_t>(first); index <= last; ++index) {
    const double fraction = ToFraction(HashCounter(stream, first_counter + index));
    *output = range.begin + static_cast<NeuronId>((index + fraction) * stratum_size);
    output += selected.Contains(*output) ? 1 : 0;
  }
  return output;
}

// Draws ranks by the inverse of their distribution function, and writes the hubs that are in
// `selected`. Multiples of the golden ratio spread consecutive ranks evenly over the layer.
NeuronId* DrawHubs(NeuronRange layer, NeuronRange selected, uint32_t draw_count, uint64_t stream,
                   NeuronId* output) {
  const double probability_scale = layer.size() / (layer.size() + kHubRankOffset);
  const uint64_t first_position = MixBits(layer.begin);
  for (uint32_t index = 0; index < draw_count; ++index) {
    const double probability =
        probability_scale * ToFraction(HashCounter(stream, kHubCounter + index));
    const auto rank = static_cast<uint32_t>(kHubRankOffset * probability / (1 - probability));
    *output = layer.begin + ScaleToRange(first_position + rank * kGoldenRatio64, layer.size());
    output += selected.Contains(*output) ? 1 : 0;
  }
  return output;
}

// The Draw functions store each candidate before they test it, hence one spare element.
using TargetBuffer = std::array<NeuronId, kMaxFanOut + 1>;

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

Generator::SourceGroup Generator::FindSourceGroup(NeuronId source, Part part) const {
  const uint32_t layer_index = FindLayerIndex(model_, source);
  const LayerSettings& layer = model_.layers[layer_index];
  const uint32_t community = FindLayerPart(layer, source, settings_.community_count);
  SourceGroup group{
      .sources = GetLayerPart(layer, community, settings_.community_count),
      .weight_deviation = static_cast<float>(layer_index == 0 ? settings_.input_weight_deviation
                                                              : settings_.hidden_weight_deviation)};
  for (uint32_t index = layer_index + 1; index < std::min(layer_index + 3, sparse_layer_count_);
       ++index) {
    const LayerSettings& targets = model_.layers[index];
    group.target_layers[group.target_layer_count++] = {
        .layer = {targets.begin, targets.end},
        .community = GetLayerPart(targets, community, settings_.community_count),
        .selected = GetLayerPart(targets, part.index, part.count)};
  }
  if (layer_index == 0 && settings_.dense_neuron_count > 0) {
    group.dense_targets = GetLayerPart(model_.layers.back(), part.index, part.count);
  }
  return group;
}

// Writes the distinct selected targets in ascending order, and returns the end of the output.
NeuronId* Generator::DrawTargets(const TargetLayer& targets, uint32_t draw_count, uint64_t stream,
                                 NeuronId* output) const {
  const uint32_t local_count = DrawShare(draw_count, settings_.local_share, stream);
  const uint32_t remote_count = draw_count - local_count;
  const uint32_t hub_count = DrawShare(remote_count, settings_.hub_share, stream >> 32);

  TargetBuffer draws;
  NeuronId* const hub_end =
      DrawHubs(targets.layer, targets.selected, hub_count, stream, draws.data());
  NeuronId* const uniform_end = DrawStratified(
      targets.layer, targets.selected, remote_count - hub_count, stream, kUniformCounter, hub_end);
  NeuronId* const local_end = DrawStratified(targets.community, targets.selected, local_count,
                                             stream, kLocalCounter, uniform_end);
  if (local_end - draws.data() <= 1) {  // The usual case for a source of another partition.
    *output = draws[0];
    return output + (local_end - draws.data());
  }
  std::sort(draws.data(), hub_end);
  TargetBuffer remote;
  NeuronId* const remote_end =
      std::merge(draws.data(), hub_end, hub_end, uniform_end, remote.data());
  return std::unique(output, std::merge(remote.data(), remote_end, uniform_end, local_end, output));
}

void Generator::AppendRow(const SourceGroup& group, NeuronId source,
                          std::vector<Connection>& connections) const {
  const uint64_t source_hash = HashSource(source);
  const uint32_t fan_out = GetFanOut(source_hash);
  const uint32_t skip_count =
      group.target_layer_count == 2 ? DrawShare(fan_out, settings_.skip_share, source_hash) : 0;
  TargetBuffer targets;
  NeuronId* end = targets.data();
  for (uint32_t index = 0; index < group.target_layer_count; ++index) {
    end = DrawTargets(group.target_layers[index], index == 0 ? fan_out - skip_count : skip_count,
                      HashCounter(source_hash, index), end);
  }
  const std::span sparse_targets(targets.data(), end);
  const size_t row_offset = connections.size();
  connections.resize(row_offset + sparse_targets.size() + group.dense_targets.size());
  Connection* output = connections.data() + row_offset;
  for (const NeuronId target : sparse_targets) {
    *output++ = {target, DrawWeight(source_hash, target, group.weight_deviation)};
  }
  for (NeuronId target = group.dense_targets.begin; target < group.dense_targets.end; ++target) {
    *output++ = {target, DrawWeight(source_hash, target, kDenseWeightDeviation)};
  }
}

uint64_t Generator::EstimateConnectionCount() const {
  const uint64_t dense_count = uint64_t{model_.input_count()} * settings_.dense_neuron_count;
  const uint64_t source_count = sparse_source_count();
  const uint64_t sample_count = std::min<uint64_t>(source_count, 1 << 15);
  uint64_t draw_count = 0;
  uint64_t distinct_count = 0;
  std::vector<Connection> connections;
  for (uint64_t index = 0; index < sample_count; ++index) {
    const NeuronId source = index * source_count / sample_count;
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

}  // namespace neurocut
