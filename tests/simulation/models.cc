#include "tests/simulation/models.h"

#include <algorithm>

#include "reference/reference.h"
#include "tests/support/random_network.h"

namespace neurocut::simulation {
namespace {

// Returns whether the heavy row exceeds the limit that it has set.
bool SetWorkLimit(ExplicitNetworkData& data, Random& random) {
  const std::unique_ptr<model::Network> unlimited = CreateExplicitNetwork(data).value();
  ThreadPool threads(1);
  reference::Reference reference(*unlimited, threads);
  std::vector<reference::ReferenceRowResult> rows =
      reference.Score(MakeRandomRows(data.settings, 100, random).rows);
  std::ranges::sort(rows, {}, &reference::ReferenceRowResult::visit_count);
  data.settings.max_visits_per_row = rows[90].visit_count + 1;
  return reference.Score(MakeHeavyRow(data.settings)).front().visit_count >
         data.settings.max_visits_per_row;
}

// The workloads draw labels without regard to the guards.
void LiftLabelLimits(model::GuardSettings& guards) {
  guards.lifts_run_limit = {true, true};
  guards.lifts_feed_limit = true;
}

}  // namespace

std::unique_ptr<model::Network> MakeModel(uint64_t seed, bool has_work_limit) {
  Random random(seed);
  while (true) {
    ExplicitNetworkData data = MakeRandomNetworkData(random.DrawBits(), {.max_layer_count = 4});
    LiftLabelLimits(data.settings.guards);
    if (random.DrawBool(0.2)) data.settings.initial_version = Version(1000);
    if (!has_work_limit || SetWorkLimit(data, random)) {
      return CreateExplicitNetwork(std::move(data)).value();
    }
  }
}

std::unique_ptr<model::Network> MakeDenseModel(uint32_t layer_count, uint32_t layer_size,
                                               std::optional<uint64_t> max_visits_per_row) {
  ExplicitNetworkData data;
  LiftLabelLimits(data.settings.guards);
  if (max_visits_per_row) data.settings.max_visits_per_row = *max_visits_per_row;
  for (uint32_t layer = 0; layer < layer_count; ++layer) {
    const model::NeuronId begin = layer * layer_size;
    data.settings.layers.push_back(
        {.begin = begin, .end = begin + layer_size, .output_rate = 0.01F});
    data.neurons.resize(begin + layer_size, {layer == 0 ? 0 : 0.1F, {0.01F}});
    if (layer == 0) continue;
    data.settings.layers.back().connection_rate = 0.001F;
    data.settings.layers.back().bias_rate = 0.001F;
    data.settings.layers.back().clip = 0.001F;
    for (model::NeuronId source = begin - layer_size; source < begin; ++source) {
      for (model::NeuronId target = begin; target < begin + layer_size; ++target) {
        data.edges.push_back({source, target, 0.5F / static_cast<float>(layer_size)});
      }
    }
  }
  return CreateExplicitNetwork(std::move(data)).value();
}

model::RowBatch MakeHeavyRow(const model::ModelSettings& settings) {
  std::vector<model::Input> inputs;
  inputs.reserve(settings.input_count());
  for (model::NeuronId neuron = 0; neuron < settings.input_count(); ++neuron)
    inputs.push_back({neuron, 1});
  model::RowBatch rows;
  NEUROCUT_CHECK(rows.AppendRow(inputs, settings.input_count()).ok());
  return rows;
}

}  // namespace neurocut::simulation
