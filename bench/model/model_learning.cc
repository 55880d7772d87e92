// Trains a model and its logistic-regression baseline on generated traffic with the reference, and
// prints their score-before-learn log loss and the model's activity.
//
//   model_learning examples/stand-in.toml --rows 12000000 --step-rows 20000
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <cmath>
#include <cstdio>
#include <vector>

#include "model/load_network.h"
#include "reference/reference.h"
#include "tools/traffic/traffic_generator.h"

namespace neurocut {
namespace {

constexpr uint32_t kRowsPerBatch = 100;

struct Options {
  std::string model_path;
  uint64_t row_count = 2'000'000;
  uint32_t step_row_count = 20'000;
  uint32_t interval_count = 8;
  uint32_t thread_count = 4;
  uint64_t cache_gibibytes = 4;
  uint64_t seed = 1;
};

struct IntervalTotals {
  double row_count = 0;
  double loss = 0;
  double visit_count = 0;
  double max_step_visit_mean = 0;  // The highest visits per row of any step.
  double gradient_count = 0;
  std::vector<double> active_counts;
};

void TrainStep(reference::Reference& reference, std::span<const model::LabelledRows> batches,
               IntervalTotals& totals) {
  const reference::ReferenceStepResult result = reference.ApplyStep(batches);
  for (size_t batch_index = 0; batch_index < batches.size(); ++batch_index) {
    for (uint32_t index = 0; index < kRowsPerBatch; ++index) {
      const reference::ReferenceRowResult& row = result.batches[batch_index].rows[index];
      const double margin = batches[batch_index].labels[index] != 0 ? row.logit : -row.logit;
      totals.loss += std::log1p(std::exp(-margin));
      totals.visit_count += row.visit_count;
      ++totals.row_count;
    }
  }
  totals.max_step_visit_mean = std::max(totals.max_step_visit_mean,
                                        1.0 * result.totals.visit_count / result.totals.row_count);
  totals.gradient_count += result.totals.gradient_connection_count;
  totals.active_counts.resize(result.totals.active_counts.size());
  for (size_t index = 0; index < totals.active_counts.size(); ++index) {
    totals.active_counts[index] += result.totals.active_counts[index];
  }
}

void RunTraining(const model::Network& network, const Options& options) {
  ThreadPool threads(options.thread_count);
  const model::ModelSettings& settings = network.settings();
  const std::unique_ptr<model::Network> baseline_network = model::CreateBaselineNetwork(settings);
  reference::Reference model(network, threads, options.cache_gibibytes << 30);
  reference::Reference baseline(*baseline_network, threads);
  const tools::TrafficGenerator traffic(*settings.features, settings.input_count(), options.seed);

  uint64_t next_row = 0;
  for (uint32_t interval = 1; interval <= options.interval_count; ++interval) {
    IntervalTotals totals;
    IntervalTotals baseline_totals;
    do {
      std::vector<model::LabelledRows> batches(options.step_row_count / kRowsPerBatch);
      threads.RunTasks(batches.size(), [&](size_t index, size_t) {
        traffic.AppendLabelledRows({}, next_row + index * kRowsPerBatch, kRowsPerBatch,
                                   batches[index]);
      });
      next_row += batches.size() * kRowsPerBatch;
      TrainStep(model, batches, totals);
      TrainStep(baseline, batches, baseline_totals);
    } while (next_row < options.row_count * interval / options.interval_count);

    for (double& count : totals.active_counts) count /= totals.row_count;
    fmt::print(
        "rows {} loss {:.5f} baseline {:.5f} visits {:.0f} max_step_visits {:.0f} gradients {:.0f} "
        "active {:.1f} "
        "thresholds {:.2f}\n",
        next_row, totals.loss / totals.row_count, baseline_totals.loss / totals.row_count,
        totals.visit_count / totals.row_count, totals.max_step_visit_mean,
        totals.gradient_count / totals.row_count,
        fmt::join(std::span(totals.active_counts).subspan(1), "/"),
        fmt::join(std::span(model.global_parameters().thresholds).subspan(1), "/"));
    std::fflush(stdout);
  }
}

}  // namespace
}  // namespace neurocut

int main(int argument_count, char** arguments) {  // NOLINT(bugprone-exception-escape)
  using namespace neurocut;
  CLI::App app("Compares a model with logistic regression on generated traffic");
  Options options;
  app.add_option("MODEL", options.model_path)->required();
  app.add_option("--rows", options.row_count);
  app.add_option("--step-rows", options.step_row_count)
      ->check(CLI::Range(kRowsPerBatch, model::kMaxRowsPerStep));
  app.add_option("--intervals", options.interval_count, "Number of lines to print");
  app.add_option("--threads", options.thread_count)->check(CLI::PositiveNumber);
  app.add_option("--cache-gib", options.cache_gibibytes, "Limit on cached connections");
  app.add_option("--seed", options.seed, "Seed of the traffic");
  CLI11_PARSE(app, argument_count, arguments);

  const auto network = model::LoadNetwork(options.model_path);
  if (!network.ok() || !(*network)->settings().features) {
    fmt::print(stderr, "{}\n",
               network.ok() ? "MODEL has no [features]" : GetMessage(network.status()));
    return 1;
  }
  RunTraining(**network, options);
  return 0;
}
