#include "bench/peers/matrix_scorer.h"

#include <algorithm>

namespace neurocut {
namespace {

class MatrixScorer {
 public:
  MatrixScorer(const MatrixNetwork& network, int thread_count, MatrixProduct multiply)
      : network_(network), thread_count_(thread_count), multiply_(std::move(multiply)) {}

  void operator()(const model::RowBatch& rows, std::span<float> logits) {
    const uint32_t row_count = rows.row_count();
    activations_.resize(row_count);
    sums_.resize(row_count);
#pragma omp parallel for num_threads(thread_count_)
    for (uint32_t row = 0; row < row_count; ++row) {
      const std::span<const model::Input> inputs = rows.GetRow(row);
      activations_[row].assign(inputs.begin(), inputs.end());
      logits[row] = network_.settings.initial_output_bias.value + SumOutputTerms(inputs);
    }
    for (size_t index = 0; index < network_.matrices.size(); ++index) {
      multiply_(activations_, index, sums_);
#pragma omp parallel for num_threads(thread_count_)
      for (uint32_t row = 0; row < row_count; ++row) {
        const size_t first_active = activations_[row].size();
        AppendActivations(network_.settings.layers[index + 1], sums_[row], activations_[row]);
        logits[row] += SumOutputTerms(std::span(activations_[row]).subspan(first_active));
      }
    }
  }

 private:
  // Leaves `sums` empty.
  void AppendActivations(const model::LayerSettings& layer, SparseRow& sums,
                         SparseRow& activations) const {
    const model::NeuronParameters* const neurons = &network_.neurons[layer.begin];
    for (const model::Input& sum : sums) PrefetchLine(&neurons[sum.neuron]);
    std::ranges::sort(sums, {}, &model::Input::neuron);
    for (const auto [column, sum] : sums) {
      const float activation = std::min(sum + neurons[column].bias - layer.initial_threshold,
                                        network_.settings.activation_cap);
      if (activation > 0) activations.emplace_back(layer.begin + column, activation);
    }
    sums.clear();
  }

  float SumOutputTerms(std::span<const model::Input> activations) const {
    float sum = 0;
    for (const auto [neuron, activation] : activations) {
      sum += network_.neurons[neuron].output_weight.value * activation;
    }
    return sum;
  }

  const MatrixNetwork& network_;
  int thread_count_;
  MatrixProduct multiply_;
  std::vector<SparseRow> activations_;  // Of all layers so far, by ascending neuron.
  std::vector<SparseRow> sums_;
};

}  // namespace

Scorer CreateMatrixScorer(const MatrixNetwork& network, int thread_count, MatrixProduct multiply) {
  return MatrixScorer(network, thread_count, std::move(multiply));
}

}  // namespace neurocut
