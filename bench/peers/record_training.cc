// Times training steps of the engine, and writes to standard output what compare_training.py needs
// to repeat and check them: a JSON line, and then these little-endian arrays.
//
//   for each step:   int32 row lengths, (int32 neuron, float32 value) inputs, uint8 labels,
//                    float32 logits before the step
//   for each neuron: float32 bias, output weight and square sum
//   for each matrix: int32 offsets, int32 columns, float32 weights; see LayerMatrix
#include <CLI/CLI.hpp>
#include <iostream>
#include <nlohmann/json.hpp>

#include "base/bytes.h"
#include "base/time.h"
#include "bench/peers/matrix_network.h"
#include "model/load_network.h"
#include "tests/engine/engine_cluster.h"
#include "tools/traffic/traffic_generator.h"

namespace neurocut {
namespace {

constexpr uint32_t kRowsPerBatch = 100;
constexpr uint32_t kBatchesPerStep = 80;
constexpr uint32_t kBatchesPerPassAndThread = 5;

struct Options {
  std::string model_path;
  uint32_t thread_count = 1;
  uint32_t step_count = 1;
};

void AppendStep(std::span<const model::LabelledRows> batches, const engine::LocalStepResult& result,
                std::string& output) {
  std::string inputs;
  for (const model::LabelledRows& batch : batches) {
    for (uint32_t row = 0; row < batch.rows.row_count(); ++row) {
      AppendValue<int32_t>(output, batch.rows.GetRow(row).size());
      inputs += ViewBytes(batch.rows.GetRow(row));
    }
  }
  output += inputs;
  for (const model::LabelledRows& batch : batches) output += ViewBytes(batch.labels);
  for (const std::vector<engine::RowResult>& rows : result.batches) {
    for (const engine::RowResult& row : rows) AppendValue(output, row.logit);
  }
}

// Returns the elapsed seconds of each step.
std::vector<double> RunSteps(const model::Network& network, const Options& options,
                             std::string& output) {
  const tools::TrafficGenerator traffic(*network.settings().features,
                                        network.settings().input_count(), 1);
  engine::EngineCluster cluster(network, {.thread_count = options.thread_count},
                                CountAvailableCores());
  std::vector<double> step_seconds;
  uint64_t first_row = 0;
  for (uint32_t step = 0; step < options.step_count; ++step) {
    std::vector<model::LabelledRows> batches(kBatchesPerStep);
    for (model::LabelledRows& batch : batches) {
      traffic.AppendLabelledRows({}, first_row, kRowsPerBatch, batch);
      first_row += kRowsPerBatch;
    }
    const TimePoint start = BootClock::now();
    cluster.DropVersionsBefore(cluster.version());
    const engine::LocalStepResult result =
        cluster.ApplyStep(batches, kBatchesPerPassAndThread * options.thread_count);
    step_seconds.push_back(ToSeconds(BootClock::now() - start));
    AppendStep(batches, result, output);
  }
  return step_seconds;
}

nlohmann::json DescribeSettings(const model::ModelSettings& settings) {
  nlohmann::json layers;
  for (const model::LayerSettings& layer : settings.layers) {
    layers.push_back({{"begin", layer.begin},
                      {"end", layer.end},
                      {"threshold", layer.initial_threshold},
                      {"target_active", layer.target_active},
                      {"connection_rate", layer.connection_rate},
                      {"bias_rate", layer.bias_rate},
                      {"clip", layer.clip},
                      {"output_rate", layer.output_rate}});
  }
  const auto [output_bias, square_sum] = settings.initial_output_bias;
  return {{"layers", layers},
          {"activation_cap", settings.activation_cap},
          {"output_bias", {output_bias, square_sum}},
          {"output_bias_rate", settings.output_bias_rate}};
}

Status RecordTraining(const Options& options) {
  ASSIGN_OR_RETURN(const std::unique_ptr<model::Network> network,
                   model::LoadNetwork(options.model_path));
  ThreadPool load_threads(CountAvailableCores());
  ASSIGN_OR_RETURN(const MatrixNetwork initial, BuildMatrixNetwork(*network, load_threads));
  std::string steps;
  nlohmann::json header = DescribeSettings(network->settings());
  header["rows_per_step"] = kRowsPerBatch * kBatchesPerStep;
  header["step_seconds"] = RunSteps(*network, options, steps);
  std::cout << header << '\n' << steps << ViewBytes(initial.neurons.span());
  for (const LayerMatrix& matrix : initial.matrices) {
    std::cout << ViewBytes(matrix.offsets.span()) << ViewBytes(matrix.columns.span())
              << ViewBytes(matrix.weights.span());
  }
  return std::cout.flush() ? OkStatus() : absl::UnavailableError("cannot write to standard output");
}

}  // namespace
}  // namespace neurocut

int main(int argc, char** argv) try {
  neurocut::Options options;
  CLI::App app("Times training steps, and writes them and the network for compare_training.py.");
  app.add_option("model", options.model_path, "Model file")->required();
  app.add_option("--threads", options.thread_count)->check(CLI::PositiveNumber);
  app.add_option("--steps", options.step_count)->check(CLI::PositiveNumber);
  CLI11_PARSE(app, argc, argv);
  const neurocut::Status status = neurocut::RecordTraining(options);
  if (!status.ok()) fmt::print(stderr, "{}\n", neurocut::GetMessage(status));
  return status.ok() ? 0 : 1;
} catch (const std::exception& error) {
  std::fputs(error.what(), stderr);
  return 1;
}
