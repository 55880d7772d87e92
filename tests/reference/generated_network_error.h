#pragma once

#include <string>
#include <vector>

#include "model/load_network.h"
#include "tests/reference/dense_model.h"
#include "tools/traffic/traffic_generator.h"

namespace neurocut::reference {

// The largest score error over 500 rows, after training a generated network in steps of 1,000 rows.
inline double MeasureGeneratedNetworkError(size_t hidden_layer_count, uint32_t neuron_count,
                                           uint64_t training_row_count) {
  std::string layer_shares = "0.5";
  for (size_t index = 0; index < hidden_layer_count; ++index) {
    layer_shares += fmt::format(", {}", 0.5 / hidden_layer_count);
  }
  constexpr const char* kModel = R"(
    features.categorical = ["a", "b", "c", "d", "e", "f", "g", "h", "i", "j", "k", "l"]
    network = {{ neurons = {}, seed = 1, layer_shares = [{}] }}
  )";
  const auto network =
      model::ParseGeneratedNetwork(fmt::format(kModel, neuron_count, layer_shares)).value();
  const model::ModelSettings& settings = network->settings();
  const tools::TrafficGenerator traffic(*settings.features, settings.input_count(), 1);
  ThreadPool thread_pool(2);
  Reference reference(*network, thread_pool);
  for (uint64_t first_row = 0; first_row < training_row_count; first_row += 1000) {
    std::vector<model::LabelledRows> batches(1);
    traffic.AppendLabelledRows({.id = 0}, first_row, 1000, batches[0]);
    reference.ApplyStep(batches);
  }
  model::RowBatch rows;
  traffic.AppendRows({.id = 1}, 0, 500, rows);
  return DenseModel(settings, reference).MeasureScoreError(reference, rows);
}

}  // namespace neurocut::reference
