// Accounts for the elapsed time and the bytes of training steps, phase by phase. One copy of each
// partition stands for all its replicas, and the partitions take turns on the same threads.
#include <sys/resource.h>

#include <deque>

#include "base/time.h"
#include "bench/engine/benchmark_main.h"
#include "tests/engine/engine_cluster.h"
#include "tools/traffic/traffic_generator.h"

namespace neurocut {
namespace {

struct Options {
  std::vector<uint32_t> group_sizes = {22, 13, 5};
  uint32_t trainer_count = 4;
  uint32_t thread_count = 1;
  uint32_t load_thread_count = 8;
  uint32_t round_count = 3;
  uint32_t steps_per_round = 4;
  uint32_t passes_per_step = 20;
  uint32_t rows_per_pass = 2000;
  bool retains_passes = false;
};

struct PhaseCost {
  std::string_view name;
  std::vector<Duration> slice_times;
  uint64_t item_count = 0;
  uint64_t byte_count = 0;
  int64_t page_fault_count = 0;
};

int64_t GetPageFaultCount() {
  rusage usage{};
  getrusage(RUSAGE_THREAD, &usage);
  return usage.ru_minflt;
}

// Calls `compute_slice` until it returns true.
void TimeSlices(PhaseCost& cost, absl::FunctionRef<bool()> compute_slice) {
  cost.page_fault_count -= GetPageFaultCount();
  for (bool is_complete = false; !is_complete;) {
    const TimePoint start = BootClock::now();
    is_complete = compute_slice();
    cost.slice_times.push_back(BootClock::now() - start);
  }
  cost.page_fault_count += GetPageFaultCount();
}

void TimeCall(PhaseCost& cost, absl::FunctionRef<void()> call) {
  TimeSlices(cost, [&] {
    call();
    return true;
  });
}

class StepBenchmark {
 public:
  StepBenchmark(const model::Network& network, const Options& options)
      : settings_(network.settings()),
        options_(options),
        traffic_(*settings_.features, settings_.input_count(), 1),
        cluster_(network,
                 {.thread_count = options.thread_count,
                  .assignment =
                      engine::MakeGroupedAssignment(settings_.layers.size(), options.group_sizes)},
                 options.load_thread_count),
        version_(cluster_.version()),
        parameters_(cluster_.parameters()),
        table_sizes_(cluster_.partition_count()),
        pass_table_sizes_(cluster_.partition_count()) {
    for (uint32_t index = 0; index < cluster_.partition_count(); ++index) {
      cluster_.GetPartition(0, index).ReservePreparationMemory();
    }
  }

  // Runs some steps and one checkpoint increment.
  void RunRound() {
    costs_.clear();
    for (uint32_t step = 0; step < options_.steps_per_round; ++step) RunStep();
    for (uint32_t index = 0; index < cluster_.partition_count(); ++index) {
      WriteIncrement(cluster_.GetPartition(0, index));
    }
  }

  // A figure for a row is the sum over all partitions, with one replica of each.
  void PrintCosts() {
    const double row_count =
        1.0 * options_.steps_per_round * options_.passes_per_step * options_.rows_per_pass;
    fmt::print("\n{:18} {:>8} {:>9} {:>9} {:>8} {:>12} {:>11}\n", "phase", "us/row", "bytes/row",
               "items/row", "ns/item", "slice p99 ms", "page faults");
    for (PhaseCost& cost : costs_) {
      std::ranges::sort(cost.slice_times);
      const double seconds =
          ToSeconds(std::reduce(cost.slice_times.begin(), cost.slice_times.end()));
      fmt::print("{:18} {:8.2f} {:9.0f} {:9.1f} {:8.1f} {:12.2f} {:11}\n", cost.name,
                 seconds * 1e6 / row_count, cost.byte_count / row_count,
                 cost.item_count / row_count,
                 cost.item_count == 0 ? 0 : seconds * 1e9 / cost.item_count,
                 ToSeconds(cost.slice_times[cost.slice_times.size() * 99 / 100]) * 1e3,
                 cost.page_fault_count);
    }
    std::fflush(stdout);
  }

 private:
  using Accumulators = std::vector<engine::GradientAccumulator>;  // By partition.

  PhaseCost& GetCost(std::string_view name) {
    const auto found = std::ranges::find(costs_, name, &PhaseCost::name);
    return found != costs_.end() ? *found : costs_.emplace_back(PhaseCost{name});
  }

  void RunStep() {
    std::vector<Accumulators> trainers(options_.trainer_count);
    for (Accumulators& accumulators : trainers) {
      for (uint32_t index = 0; index < cluster_.partition_count(); ++index) {
        accumulators.emplace_back(cluster_.GetPartition(0, index), table_sizes_[index]);
      }
    }
    model::StepTotals totals;
    totals.active_counts.resize(settings_.layers.size());
    for (uint32_t pass = 0; pass < options_.passes_per_step; ++pass) {
      Accumulators& accumulators = trainers[pass % trainers.size()];
      options_.retains_passes ? RunRetainedPass(accumulators, totals)
                              : RunPass(accumulators, totals);
    }
    previous_version_ = std::exchange(version_, version_.GetNext());
    for (uint32_t index = 0; index < cluster_.partition_count(); ++index) {
      UpdatePartition(index, trainers);
    }
    parameters_ = model::UpdateGlobalParameters(settings_, parameters_, totals);
  }

  // As in StageRunner, each backward request has its own table.
  void RunRetainedPass(Accumulators& accumulators, model::StepTotals& totals) {
    Accumulators pass_sums;
    for (uint32_t index = 0; index < cluster_.partition_count(); ++index) {
      pass_sums.emplace_back(cluster_.GetPartition(0, index), pass_table_sizes_[index]);
    }
    RunPass(pass_sums, totals);
    PhaseCost& cost = GetCost("seal gradients");
    for (uint32_t index = 0; index < cluster_.partition_count(); ++index) {
      TimeSlices(cost, [&] { return pass_sums[index].SealTables(cluster_.threads()); });
      cost.item_count += pass_table_sizes_[index] = pass_sums[index].GetTableSize();
      accumulators[index].IncludeSums(
          std::make_shared<const engine::GradientAccumulator>(std::move(pass_sums[index])));
    }
  }

  void RunPass(Accumulators& accumulators, model::StepTotals& totals) {
    const uint32_t row_count = options_.rows_per_pass;
    model::LabelledRows batch;
    traffic_.AppendLabelledRows({}, std::exchange(next_row_, next_row_ + row_count), row_count,
                                batch);
    std::optional<engine::LocalPass> started;
    TimeCall(GetCost("start pass"), [&] {
      started = cluster_.StartPass({.rows = std::move(batch.rows),
                                    .parameters = parameters_,
                                    .labels = std::move(batch.labels),
                                    .slice_row_counts = {row_count}},
                                   version_, 0, accumulators);
    });
    NEUROCUT_CHECK(started.has_value());
    engine::LocalPass& pass = *started;

    // A slice of these two phases covers the router and every partition of a stage.
    TimeSlices(GetCost("forward"), [&] {
      pass.Advance(cluster_.workspace());
      return pass.pass().hop().is_backward;
    });
    const uint64_t forward_byte_count = pass.CountPayloadBytes();
    GetCost("forward").byte_count += forward_byte_count;
    TimeSlices(GetCost("backward"), [&] { return pass.Advance(cluster_.workspace()); });
    GetCost("backward").byte_count += pass.CountPayloadBytes() - forward_byte_count;
    engine::AddStepTotals(pass.pass().result().totals, totals);
  }

  void UpdatePartition(uint32_t index, std::span<Accumulators> trainers) {
    engine::Partition& partition = cluster_.GetPartition(0, index);
    std::vector<engine::ShardUpdater> updaters;
    while (updaters.size() < trainers.size()) updaters.emplace_back(partition);
    for (Accumulators& accumulators : trainers) {
      std::vector<std::string> shards(trainers.size());
      PhaseCost& cost = GetCost("encode gradients");
      TimeSlices(cost,
                 [&] { return accumulators[index].EncodeShards(shards, cluster_.threads()); });
      table_sizes_[index] = accumulators[index].GetTableSize();
      for (size_t shard = 0; shard < shards.size(); ++shard) {
        cost.byte_count += shards[shard].size();
        updaters[shard].AddGradients(std::move(shards[shard]));
      }
    }

    std::vector<std::string> deltas;
    PhaseCost& updating = GetCost("update");
    for (engine::ShardUpdater& updater : updaters) {
      TimeSlices(updating, [&] { return updater.ComputeSlice(cluster_.threads()).value(); });
      updating.byte_count += deltas.emplace_back(updater.TakeDelta()).size();
    }
    PhaseCost& preparation = GetCost("prepare");
    TimeCall(preparation, [&] { partition.PrepareDeltas(version_, std::move(deltas)); });
    TimeSlices(preparation,
               [&] { return partition.ComputePreparationSlice(cluster_.threads()).value(); });
    NEUROCUT_CHECK(partition.PromotePreparedVersion().ok());
    const size_t change_count = partition.GetLastChangeCount();
    updating.item_count += change_count;
    preparation.item_count += change_count;
    TimeCall(GetCost("drop versions"), [&] { partition.DropVersionsBefore(previous_version_); });
  }

  // Reads one version behind, since a cluster goes on training during a checkpoint.
  void WriteIncrement(engine::Partition& partition) {
    TimeCall(GetCost("cut increment"), [&] { partition.CutIncrement(previous_version_); });
    TimeSlices(GetCost("cut increment"), [&] { return partition.ComputeCutSlice(); });
    PhaseCost& cost = GetCost("read increment");
    for (engine::StateChunk chunk; !chunk.is_last;) {
      TimeCall(cost, [&] {
        chunk = partition.ReadStateChunk(previous_version_, engine::ChunkScope::kSinceLastCut,
                                         chunk.next_cursor);
      });
      cost.byte_count += chunk.bytes.size();
      cost.item_count += engine::DecodeStateChunk(chunk.bytes)->size();
    }
  }

  const model::ModelSettings& settings_;
  Options options_;
  tools::TrafficGenerator traffic_;
  engine::EngineCluster cluster_;
  Version previous_version_;
  Version version_;
  model::GlobalParameters parameters_;
  std::vector<size_t> table_sizes_;       // Of the last gradients of each partition.
  std::vector<size_t> pass_table_sizes_;  // Likewise, of the last retained pass.
  uint64_t next_row_ = 0;
  std::deque<PhaseCost> costs_;
};

void RunBenchmark(const model::Network& network, const Options& options) {
  StepBenchmark benchmark(network, options);
  benchmark.RunRound();  // Warm-up.
  for (uint32_t round = 0; round < options.round_count; ++round) {
    benchmark.RunRound();
    benchmark.PrintCosts();
  }
}

}  // namespace

BenchmarkFunction ConfigureBenchmark(CLI::App& app) {
  const auto options = std::make_shared<Options>();
  app.description("Times each phase of a training step, and counts its bytes.");
  AddPartitionsOption(app, options->group_sizes);
  for (const auto& [name, value] : {std::pair{"--trainers", &options->trainer_count},
                                    {"--threads", &options->thread_count},
                                    {"--load-threads", &options->load_thread_count},
                                    {"--rounds", &options->round_count},
                                    {"--round-steps", &options->steps_per_round},
                                    {"--step-passes", &options->passes_per_step},
                                    {"--pass-rows", &options->rows_per_pass}}) {
    app.add_option(name, *value)->check(CLI::PositiveNumber);
  }
  app.add_flag("--retain-passes", options->retains_passes,
               "Keep each pass's gradient sums separate, as groups of three or more do");
  return [options](const model::Network& network) { RunBenchmark(network, *options); };
}

}  // namespace neurocut
