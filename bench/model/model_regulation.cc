// Trains the reference on rows that have only some of their fields, and prints what complete rows
// then cost.
//
//   model_regulation examples/small.toml --fields 1 --rows 150000
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <vector>

#include "base/random.h"
#include "model/load_network.h"
#include "reference/reference.h"

namespace neurocut {
namespace {

constexpr uint32_t kStepRowCount = 2000;
constexpr uint32_t kProbeRowCount = 200;

// The rows have the first `field_count` fields. Field i has 2^(2 + i % 16) equally likely values.
model::LabelledRows GenerateRows(const model::ModelSettings& settings, uint32_t field_count,
                                 uint32_t row_count, Random& random) {
  model::LabelledRows batch;
  for (uint32_t row = 0; row < row_count; ++row) {
    std::vector<model::Input> inputs;
    for (uint64_t field = 0; field < field_count; ++field) {
      Random hash(field << 32 | random.DrawBelow(4 << field % 16));
      inputs.push_back({static_cast<model::NeuronId>(hash.DrawBelow(settings.input_count())), 1});
    }
    NEUROCUT_CHECK(batch.rows.AppendRow(inputs, settings.input_count()).ok());
    batch.labels.push_back(random.DrawBool(0.03) ? 1 : 0);
  }
  return batch;
}

void MeasureRegulation(const model::Network& network, uint32_t field_count, uint32_t row_count) {
  const model::ModelSettings& settings = network.settings();
  ThreadPool threads(4);
  reference::Reference model(network, threads);
  Random random(1);
  const model::RowBatch probe =
      GenerateRows(settings, settings.inputs_per_row, kProbeRowCount, random).rows;
  const auto print_cost = [&](std::string_view label) {
    uint64_t visit_count = 0;
    for (const reference::ReferenceRowResult& row : model.Score(probe))
      visit_count += row.visit_count;
    fmt::print("{}: visits {} thresholds {:.2f}\n", label, visit_count / kProbeRowCount,
               fmt::join(std::span(model.global_parameters().thresholds).subspan(1), "/"));
  };
  print_cost("before");
  for (uint32_t step = 0; step < row_count / kStepRowCount; ++step) {
    const model::LabelledRows batch = GenerateRows(settings, field_count, kStepRowCount, random);
    model.ApplyStep({&batch, 1});
  }
  print_cost("after");
}

}  // namespace
}  // namespace neurocut

int main(int argument_count, char** arguments) {  // NOLINT(bugprone-exception-escape)
  CLI::App app("Measures the cost of complete rows after training on partial rows");
  std::string model_path;
  uint32_t field_count = 1;
  uint32_t row_count = 150'000;
  app.add_option("MODEL", model_path)->required();
  app.add_option("--fields", field_count, "Fields in each training row");
  app.add_option("--rows", row_count);
  CLI11_PARSE(app, argument_count, arguments);

  const auto network = neurocut::model::LoadNetwork(model_path);
  if (!network.ok()) {
    fmt::print(stderr, "{}\n", neurocut::GetMessage(network.status()));
    return 1;
  }
  neurocut::MeasureRegulation(**network, field_count, row_count);
  return 0;
}
