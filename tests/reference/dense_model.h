// A float64 evaluation of every neuron and connection, which uses none of model/arithmetic.h.
#pragma once

#include <algorithm>
#include <cmath>
#include <span>
#include <utility>
#include <vector>

#include "reference/reference.h"

namespace neurocut::reference {

struct DenseModel {
  struct Neuron {
    double bias = 0;
    double output_weight = 0;
    std::vector<std::pair<model::NeuronId, double>> connections;  // Target and weight.
  };

  // Copies the current version of `reference`.
  DenseModel(const model::ModelSettings& model_settings, Reference& reference)
      : settings(model_settings),
        thresholds(reference.global_parameters().thresholds),
        output_bias(reference.global_parameters().output_bias.value) {
    for (model::NeuronId id = 0; id < settings.neuron_count(); ++id) {
      const model::NeuronParameters parameters = reference.GetNeuron(id);
      neurons.push_back({parameters.bias, parameters.output_weight.value});
      for (const auto [target, weight] : reference.GetConnections(id)) {
        neurons.back().connections.emplace_back(target, weight);
      }
    }
  }

  double EvaluateLogit(std::span<const model::Input> row) const {
    std::vector<double> sums(neurons.size());
    for (const model::Input& input : row) sums[input.neuron] = input.value;
    double logit = output_bias;
    for (size_t layer = 0; layer < settings.layers.size(); ++layer) {
      std::vector<std::pair<model::NeuronId, double>> activations;
      for (model::NeuronId id = settings.layers[layer].begin; id < settings.layers[layer].end;
           ++id) {
        activations.emplace_back(
            id, layer == 0 ? sums[id]
                           : std::clamp<double>(sums[id] + neurons[id].bias - thresholds[layer], 0,
                                                settings.activation_cap));
      }
      if (const size_t limit = settings.layers[layer].max_active; limit > 0) {
        std::erase_if(activations, [](const auto& pair) { return pair.second == 0; });
        std::ranges::stable_sort(activations, {}, [](const auto& pair) { return -pair.second; });
        activations.resize(std::min(limit, activations.size()));
      }
      for (const auto& [id, activation] : activations) {
        logit += neurons[id].output_weight * activation;
        for (const auto& [target, weight] : neurons[id].connections) {
          sums[target] += weight * activation;
        }
      }
    }
    return logit;
  }

  double EvaluateScore(std::span<const model::Input> row) const {
    return 1 / (1 + std::exp(-EvaluateLogit(row)));
  }

  double SumLogLoss(const model::LabelledRows& batch) const {
    double loss = 0;
    for (uint32_t index = 0; index < batch.rows.row_count(); ++index) {
      const double logit = EvaluateLogit(batch.rows.GetRow(index));
      loss += std::log1p(std::exp(batch.labels[index] != 0 ? -logit : logit));
    }
    return loss;
  }

  // The largest absolute difference from the scores of `reference`.
  double MeasureScoreError(Reference& reference, const model::RowBatch& rows) const {
    const std::vector<ReferenceRowResult> results = reference.Score(rows);
    double error = 0;
    for (uint32_t index = 0; index < rows.row_count(); ++index) {
      error = std::max(error, std::abs(model::ComputeScore(results[index].logit) -
                                       EvaluateScore(rows.GetRow(index))));
    }
    return error;
  }

  model::ModelSettings settings;
  std::vector<float> thresholds;
  double output_bias = 0;
  std::vector<Neuron> neurons;
};

}  // namespace neurocut::reference
