#include <gtest/gtest.h>

#include "reference/reference.h"
#include "tests/reference/dense_model.h"
#include "tests/reference/generated_network_error.h"
#include "tests/support/random_network.h"

namespace neurocut::reference {
namespace {

TEST(ReferenceAccuracyTest, ScoresMatchFloat64OnRandomNetworksAtEveryVersion) {
  ThreadPool thread_pool(1);
  for (uint64_t seed = 0; seed < 300; ++seed) {
    const auto network = MakeRandomNetwork(seed, {.has_max_active = seed >= 200});
    Reference reference(*network, thread_pool);
    Random random(seed);
    for (int step = 0; step < 8; ++step) {
      const std::vector batches = {MakeRandomRows(network->settings(), 20, random)};
      const DenseModel dense(network->settings(), reference);
      ASSERT_LT(dense.MeasureScoreError(reference, batches[0].rows), 1e-5) << "seed " << seed;
      reference.ApplyStep(batches);
    }
  }
}

TEST(ReferenceAccuracyTest, ScoresMatchFloat64OnTrainedGeneratedNetworks) {
  for (const size_t hidden_layer_count : {1, 3, 6}) {
    EXPECT_LT(MeasureGeneratedNetworkError(hidden_layer_count, 4000, 2000), 1e-5);
  }
}

double DifferentiateLoss(const DenseModel& model, double& parameter,
                         const model::LabelledRows& batch) {
  constexpr double kStepSize = 1e-7;
  const double original = parameter;
  parameter = original + kStepSize;
  const double upper_loss = model.SumLogLoss(batch);
  parameter = original - kStepSize;
  const double lower_loss = model.SumLogLoss(batch);
  parameter = original;
  return (upper_loss - lower_loss) / (2 * kStepSize);
}

double ComputeAdagradValue(model::AdagradParameter parameter, double gradient, double rate) {
  return parameter.value -
         rate * gradient / std::sqrt(parameter.square_sum + gradient * gradient + 1);
}

TEST(ReferenceAccuracyTest, UpdatesMatchFiniteDifferencesOfTheLoss) {
  constexpr double kTolerance = 2e-6;
  ThreadPool thread_pool(2);
  int unclipped_weight_count = 0;
  for (uint64_t seed = 0; seed < 150; ++seed) {
    SCOPED_TRACE(seed);
    ExplicitNetworkData data =
        MakeRandomNetworkData(seed, {.max_layer_size = 10, .has_max_active = seed >= 100});
    // A neuron with no input and a bias equal to its threshold has no derivative.
    for (size_t index = 1; index < data.settings.layers.size(); ++index) {
      data.settings.layers[index].initial_threshold += 0.01F;
    }
    const auto network = CreateExplicitNetwork(data).value();
    const model::ModelSettings& settings = network->settings();
    Reference reference(*network, thread_pool);
    DenseModel dense(settings, reference);
    Random random(seed);
    const std::vector batches = {MakeRandomRows(settings, 5, random)};
    reference.ApplyStep(batches);

    const auto differentiate = [&](double& value) {
      return DifferentiateLoss(dense, value, batches[0]);
    };
    const auto compute_change = [&](double& value, double rate, double clip) {
      return -std::clamp(rate * differentiate(value), -clip, clip);
    };
    std::vector<const model::LayerSettings*> layers;  // One for each neuron.
    for (const model::LayerSettings& layer : settings.layers) layers.resize(layer.end, &layer);
    for (model::NeuronId id = 0; id < settings.neuron_count(); ++id) {
      const model::LayerSettings& layer = *layers[id];
      DenseModel::Neuron& neuron = dense.neurons[id];
      const double bias = neuron.bias + compute_change(neuron.bias, layer.bias_rate, layer.clip);
      EXPECT_NEAR(reference.GetNeuron(id).bias, layer.is_regulated() ? std::min(bias, 0.0) : bias,
                  kTolerance);
      EXPECT_NEAR(reference.GetNeuron(id).output_weight.value,
                  ComputeAdagradValue(network->GetNeuron(id).output_weight,
                                      differentiate(neuron.output_weight), layer.output_rate),
                  kTolerance);
      const std::vector<model::Connection> updated = reference.GetConnections(id);
      for (size_t index = 0; index < updated.size(); ++index) {
        auto& [target, weight] = neuron.connections[index];
        const double clip = layers[target]->clip;
        const double change = compute_change(weight, layers[target]->connection_rate, clip);
        EXPECT_NEAR(updated[index].weight, weight + change, kTolerance);
        if (std::abs(change) > 100 * kTolerance && std::abs(change) < clip) {
          ++unclipped_weight_count;
        }
      }
    }
    EXPECT_NEAR(reference.global_parameters().output_bias.value,
                ComputeAdagradValue(settings.initial_output_bias, differentiate(dense.output_bias),
                                    settings.output_bias_rate),
                kTolerance);
  }
  EXPECT_GT(unclipped_weight_count, 500);
}

}  // namespace
}  // namespace neurocut::reference
