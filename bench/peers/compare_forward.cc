// Times the forward pass of the engine, GraphBLAS and MKL on the same rows, each in its fastest
// configuration, and checks that their logits agree. docs/benchmark.md describes the method.
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <atomic>
#include <cmath>
#include <set>
#include <thread>

#include "base/time.h"
#include "bench/peers/matrix_scorer.h"
#include "model/load_network.h"
#include "tests/engine/engine_cluster.h"
#include "tools/traffic/traffic_generator.h"

namespace neurocut {
namespace {

constexpr std::array kBatchRowsPerThread = {1U, 8U, 64U, 512U, 4096U};
constexpr Duration kTrialDuration = 400ms;
// Longer than the time for which idle OpenMP threads keep polling.
constexpr Duration kIdleDuration = 250ms;
constexpr float kLogitTolerance = 1e-4F;

struct Options {
  std::string model_path;
  std::vector<uint32_t> thread_counts = {1};
  uint32_t round_count = 15;
  uint32_t rows_per_thread = 8192;
};

struct System {
  std::string name;
  std::vector<ScoringMethod> methods;
};

struct Configuration {
  std::string description;
  std::vector<Scorer> scorers;  // Each runs on a thread of its own.
  uint32_t batch_row_count = 0;
};

Scorer CreateEngineScorer(const engine::Partition& partition, int thread_count) {
  const auto threads = std::make_shared<ThreadPool>(thread_count);
  const auto workspace = std::make_shared<engine::Workspace>(*threads);
  const model::GlobalParameters parameters =
      model::GetInitialGlobalParameters(partition.settings());
  const auto graph = std::make_shared<plan::StageGraph>(
      partition.settings(),
      model::LayerAssignment::MakeUniform(partition.settings().layers.size(), 1));
  return [&partition, threads, workspace, parameters, graph](const model::RowBatch& rows,
                                                             std::span<float> logits) {
    engine::LocalPass pass(*graph, {&partition}, partition.newest_version(), {rows, parameters});
    std::ranges::transform(pass.Finish(*workspace).rows, logits.begin(), &engine::RowResult::logit);
  };
}

// The comparison at one thread count. The first system is the engine.
class Comparison {
 public:
  Comparison(const model::ModelSettings& settings, uint32_t thread_count, uint32_t rows_per_thread)
      : traffic_(*settings.features, settings.input_count(), 1),
        threads_(thread_count),
        logits_(size_t{thread_count} * rows_per_thread) {}

  Status CompareSystems(std::span<const System> systems, uint32_t round_count) {
    fmt::print("\nTrials on {} threads, in rows/s, for {} rows a batch and thread\n",
               threads_.thread_count(), fmt::join(kBatchRowsPerThread, ", "));
    std::vector<Configuration> configurations;
    for (const System& system : systems) configurations.push_back(FindBestConfiguration(system));

    std::vector<std::vector<double>> rates(systems.size());
    std::vector<float> max_differences(systems.size());
    std::vector<float> expected_logits;
    for (uint32_t round = 1; round <= round_count; ++round) {
      for (size_t index = 0; index < systems.size(); ++index) {
        std::ranges::fill(logits_, NAN);
        rates[index].push_back(MeasureRate(configurations[index], {.id = round}, 1h));
        if (index == 0) expected_logits = logits_;
        RETURN_IF_ERROR(CheckLogits(systems[index], expected_logits, max_differences[index]));
      }
    }

    fmt::print("Results on {} threads: median (range) of {} rounds of {} rows\n",
               threads_.thread_count(), round_count, logits_.size());
    for (size_t index = 0; index < systems.size(); ++index) {
      std::ranges::sort(rates[index]);
      const double median = rates[index][round_count / 2];
      fmt::print(
          "  {:11} {:7.0f} rows/s ({:.0f} to {:.0f}), {:.2f}x the engine's time, logits "
          "within {:.1e}; {}\n",
          systems[index].name, median, rates[index].front(), rates[index].back(),
          rates[0][round_count / 2] / median, max_differences[index],
          configurations[index].description);
    }
    return OkStatus();
  }

 private:
  Configuration FindBestConfiguration(const System& system) {
    Configuration best;
    double best_rate = 0;
    for (const ScoringMethod& method : system.methods) {
      // Independent single-threaded callers, or one caller of a multi-threaded library.
      for (const size_t threads_per_call : std::set<size_t>{1, threads_.thread_count()}) {
        Configuration trial;
        for (size_t index = 0; index < threads_.thread_count() / threads_per_call; ++index) {
          trial.scorers.push_back(method.create_scorer(threads_per_call));
        }
        fmt::print("  {:11} {:18} {:2} threads a call:", system.name, method.name,
                   threads_per_call);
        for (const uint32_t row_count : kBatchRowsPerThread) {
          trial.batch_row_count = row_count * threads_per_call;
          trial.description = fmt::format("{}, {} rows and {} threads a call", method.name,
                                          trial.batch_row_count, threads_per_call);
          const double rate = MeasureRate(trial, {}, kTrialDuration);
          fmt::print(" {:7.0f}", rate);
          if (rate <= best_rate) continue;
          best_rate = rate;
          best = trial;
        }
        fmt::print("\n");
        std::fflush(stdout);
      }
    }
    return best;
  }

  // Scores the first rows of `stream` into logits_, and returns rows a second of elapsed time. No
  // batch starts after `timeout`.
  double MeasureRate(Configuration& configuration, tools::TrafficStream stream, Duration timeout) {
    const size_t batch_row_count = configuration.batch_row_count;
    std::vector<model::RowBatch> batches((logits_.size() + batch_row_count - 1) / batch_row_count);
    threads_.RunTasks(batches.size(), [&](size_t index, size_t) {
      const size_t first_row = index * batch_row_count;
      traffic_.AppendRows(stream, first_row, std::min(batch_row_count, logits_.size() - first_row),
                          batches[index]);
    });
    std::vector<Scorer>& scorers = configuration.scorers;
    // Allocating scratch memory and starting threads are not timed.
    threads_.RunTasks(scorers.size(), [&](size_t index, size_t) {
      std::vector<float> logits(batches.back().row_count());
      scorers[index](batches.back(), logits);
    });

    std::atomic<size_t> next_batch = 0;
    std::atomic<size_t> scored_row_count = 0;
    const TimePoint start = BootClock::now();
    threads_.RunTasks(scorers.size(), [&](size_t scorer_index, size_t) {
      size_t row_count = 0;
      for (size_t index = next_batch++; index < batches.size(); index = next_batch++) {
        const model::RowBatch& rows = batches[index];
        scorers[scorer_index](rows, {&logits_[index * batch_row_count], rows.row_count()});
        row_count += rows.row_count();
        if (BootClock::now() - start > timeout) break;
      }
      scored_row_count += row_count;
    });
    const double rate = scored_row_count / ToSeconds(BootClock::now() - start);
    if (scorers.size() < threads_.thread_count()) std::this_thread::sleep_for(kIdleDuration);
    return rate;
  }

  Status CheckLogits(const System& system, std::span<const float> expected,
                     float& max_difference) const {
    for (size_t row = 0; row < expected.size(); ++row) {
      const float difference = std::abs(logits_[row] - expected[row]);
      if (!(difference <= kLogitTolerance)) {
        return MakeError(StatusCode::kInternal, "{} gives row {} the logit {}, expected {}",
                         system.name, row, logits_[row], expected[row]);
      }
      max_difference = std::max(max_difference, difference);
    }
    return OkStatus();
  }

  tools::TrafficGenerator traffic_;
  ThreadPool threads_;
  std::vector<float> logits_;
};

uint64_t CountVisitsPerRow(const model::ModelSettings& settings, engine::EngineCluster& cluster) {
  constexpr uint32_t kRowCount = 4096;
  model::RowBatch rows;
  tools::TrafficGenerator(*settings.features, settings.input_count(), 1)
      .AppendRows({}, 0, kRowCount, rows);
  cluster.ScoreRows(rows);
  return cluster.workspace().visit_count() / kRowCount;
}

Status RunComparisons(const Options& options) {
  ASSIGN_OR_RETURN(const std::unique_ptr<model::Network> network,
                   model::LoadNetwork(options.model_path));
  ThreadPool load_threads(CountAvailableCores());
  ASSIGN_OR_RETURN(MatrixNetwork matrices, BuildMatrixNetwork(*network, load_threads));
  engine::EngineCluster cluster(*network, {}, load_threads.thread_count());
  const engine::Partition& partition = cluster.GetPartition(0, 0);
  fmt::print("{} connections, {} visits a row\n", partition.connection_count(),
             CountVisitsPerRow(network->settings(), cluster));
  const std::vector<System> systems = {
      {"neurocut", {{"one partition", std::bind_front(CreateEngineScorer, std::cref(partition))}}},
      {"GraphBLAS", CreateGraphBlasMethods(matrices)},
      {"MKL level 3", CreateMklProductMethods(matrices)},
      {"MKL level 1", CreateMklScatterMethods(matrices)}};
  for (const uint32_t thread_count : options.thread_counts) {
    Comparison comparison(network->settings(), thread_count, options.rows_per_thread);
    RETURN_IF_ERROR(comparison.CompareSystems(systems, options.round_count));
  }
  return OkStatus();
}

}  // namespace
}  // namespace neurocut

int main(int argc, char** argv) try {
  neurocut::Options options;
  CLI::App app("Times the forward pass beside GraphBLAS and MKL.");
  app.option_defaults()->always_capture_default();
  app.add_option("model", options.model_path, "Model file")->required();
  app.add_option("--threads", options.thread_counts)->check(CLI::PositiveNumber);
  app.add_option("--rounds", options.round_count)->check(CLI::PositiveNumber);
  app.add_option("--rows-per-thread", options.rows_per_thread)->check(CLI::PositiveNumber);
  CLI11_PARSE(app, argc, argv);
  const neurocut::Status status = neurocut::RunComparisons(options);
  if (!status.ok()) fmt::print(stderr, "{}\n", neurocut::GetMessage(status));
  return status.ok() ? 0 : 1;
} catch (const std::exception& error) {
  std::fputs(error.what(), stderr);
  return 1;
}
