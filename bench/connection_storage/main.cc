// Scores the same rows with connections stored at the target (the engine) and at the source, checks
// that the logits have the same bits, and reports CPU time and traffic. All partitions take turns
// on one thread, and their frames go through the product's Exchange.
#include <malloc.h>

#include <CLI/CLI.hpp>
#include <deque>
#include <numeric>

#include "base/time.h"
#include "bench/connection_storage/source_pass.h"
#include "exchange/exchange.h"
#include "model/load_network.h"
#include "protocol/routing.h"
#include "tests/engine/local_cluster.h"
#include "traffic/traffic_generator.h"

namespace neurocut {
namespace {

constexpr uint32_t kRoundCount = 5;
constexpr uint32_t kRowsPerRound = 5000;

struct Options {
  std::string model_path;
  uint32_t partition_count = 40;
  std::vector<uint32_t> pass_row_counts = {100, 1000};
};

// Sums over passes. Bytes and messages count once for each hop.
struct Costs {
  std::vector<double> partition_seconds;
  double exchange_seconds = 0;
  uint64_t input_bytes = 0;
  uint64_t exchange_bytes = 0;
  uint64_t message_count = 0;
};

// Adds the thread's CPU time during its lifetime to `seconds`.
class CpuTimer {
 public:
  explicit CpuTimer(double& seconds) : seconds_(seconds) { seconds_ -= ReadSeconds(); }
  ~CpuTimer() { seconds_ += ReadSeconds(); }

 private:
  static double ReadSeconds() {
    timespec time{};
    clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
    return time.tv_sec + time.tv_nsec * 1e-9;
  }

  double& seconds_;
};

void CompleteExchanges(std::deque<Exchange>& exchanges, Costs& costs) {
  const auto send_frame = [&](std::span<const PartitionId> receivers, uint32_t hop_index,
                              std::string_view content) {
    for (const PartitionId receiver : receivers) {
      NEUROCUT_CHECK(exchanges[receiver.value()].AddFrame(hop_index, std::string(content)).ok());
      costs.exchange_bytes += content.size();
      ++costs.message_count;
    }
  };
  for (bool is_complete = false; !std::exchange(is_complete, true);) {
    for (Exchange& exchange : exchanges) is_complete &= exchange.Advance(send_frame).value();
  }
}

struct PassCallbacks {
  std::function<StageOutput(uint32_t partition)> compute_stage;
  std::function<void(uint32_t partition, std::span<const StageInput> inputs)> accept_inputs;
  RecordFilter::Splitter split_records;
};

// Returns the sum of the partitions' results.
std::string RunStages(const Route& route, const PassCallbacks& pass, Costs& costs) {
  std::string result;
  for (bool is_last = false; !is_last;) {
    std::deque<Exchange> exchanges;
    for (uint32_t index = 0; index < route.partition_count(); ++index) {
      std::optional<CpuTimer> timer(costs.partition_seconds[index]);
      StageOutput output = pass.compute_stage(index);
      timer.emplace(costs.exchange_seconds);
      is_last = output.kind == StageOutputKind::kResult;
      ExchangeKind kind = is_last ? ExchangeKind::kGroupSum : ExchangeKind::kScatter;
      RecordFilter filter;
      if (output.kind == StageOutputKind::kBroadcast) {
        kind = ExchangeKind::kBroadcast;
        filter = {pass.split_records, std::move(output.destinations)};
      }
      exchanges.emplace_back(route, PartitionId(index), kind, std::move(output.payloads), filter);
    }
    std::optional<CpuTimer> timer(costs.exchange_seconds);
    CompleteExchanges(exchanges, costs);
    for (uint32_t index = 0; index < route.partition_count(); ++index) {
      timer.emplace(costs.partition_seconds[index]);
      const std::vector<Parcel> parcels = exchanges[index].GetParcels().value();
      if (!is_last) {
        std::vector<StageInput> inputs;
        inputs.reserve(parcels.size());
        for (const Parcel& parcel : parcels) inputs.push_back({parcel.origin, parcel.payload});
        pass.accept_inputs(index, inputs);
      } else if (route.GetLeader(PartitionId(index)) == PartitionId(index)) {
        NEUROCUT_CHECK(AddArray(result, parcels.front().payload).ok());
        costs.exchange_bytes += parcels.front().payload.size();
        ++costs.message_count;
      }
    }
  }
  costs.message_count += route.partition_count();  // The messages that carry the inputs.
  return result;
}

std::vector<float> ScoreAtTarget(LocalCluster& cluster, const Route& route, const RowBatch& rows,
                                 Costs& costs) {
  const ModelSettings& settings = cluster.GetPartition(0, 0).settings();
  const std::string encoded = rows.Encode();
  std::deque<PassEvaluator> passes;
  for (uint32_t index = 0; index < route.partition_count(); ++index) {
    costs.input_bytes += encoded.size();
    const CpuTimer timer(costs.partition_seconds[index]);
    RowBatch inputs;
    NEUROCUT_CHECK(inputs.AppendEncoded(encoded, settings.input_count()).ok());
    passes.emplace_back(cluster.GetPartition(0, index), cluster.version(), cluster.parameters(),
                        std::move(inputs));
  }
  const PassCallbacks callbacks = {
      [&](uint32_t index) {
        while (!passes[index].ComputeSlice(cluster.workspace())) {
        }
        return passes[index].TakeOutput();
      },
      [&](uint32_t index, auto inputs) { NEUROCUT_CHECK(passes[index].AcceptInputs(inputs).ok()); },
      std::bind_front(&PassEvaluator::SplitBroadcast, &passes.front())};
  const auto results = DecodeScoringResult(settings, settings.initial_output_bias.value,
                                           rows.row_count(), RunStages(route, callbacks, costs));
  std::vector<float> logits(rows.row_count());
  std::ranges::transform(results.value(), logits.begin(), &RowResult::logit);
  return logits;
}

std::string EncodeOwnInputs(const RowBatch& rows, NeuronRange ids) {
  RowBatch result;
  std::vector<Input> inputs;
  for (uint32_t row = 0; row < rows.row_count(); ++row) {
    inputs.clear();
    for (const auto [neuron, value] : rows.GetRow(row)) {
      if (ids.Contains(neuron)) inputs.emplace_back(neuron - ids.begin, value);
    }
    NEUROCUT_CHECK(result.AppendRow(inputs, ids.size()).ok());
  }
  return result.Encode();
}

std::vector<float> ScoreAtSource(const ModelSettings& settings, std::deque<SourcePass>& passes,
                                 const Route& route, const RowBatch& rows, Costs& costs) {
  for (uint32_t index = 0; index < passes.size(); ++index) {
    const NeuronRange ids = GetLayerPart(settings.layers.front(), index, passes.size());
    const std::string encoded = EncodeOwnInputs(rows, ids);
    const bool is_leader = route.GetLeader(PartitionId(index)) == PartitionId(index);
    costs.input_bytes += encoded.size() * (is_leader ? 1 : 2);
    const CpuTimer timer(costs.partition_seconds[index]);
    RowBatch inputs;
    NEUROCUT_CHECK(inputs.AppendEncoded(encoded, ids.size()).ok());
    passes[index].StartPass(inputs);
  }
  const PassCallbacks callbacks = {
      [&](uint32_t index) { return passes[index].ComputeStage(); },
      [&](uint32_t index, auto inputs) { passes[index].AcceptInputs(inputs); }};
  const std::vector<Fixed> sums = CopyArray<Fixed>(RunStages(route, callbacks, costs)).value();
  std::vector<float> logits(sums.size());
  std::ranges::transform(sums, logits.begin(), [&](Fixed sum) {
    return ComputeLogit(sum, settings.initial_output_bias.value);
  });
  return logits;
}

struct Design {
  std::string name;
  std::function<std::vector<float>(const Route&, const RowBatch&, Costs&)> score_rows;
};

void PrintCosts(const Design& design, std::span<Costs> rounds, uint32_t pass_count) {
  const auto get_microseconds = [](const Costs& costs) {
    return std::reduce(costs.partition_seconds.begin(), costs.partition_seconds.end()) * 1e6 /
           kRowsPerRound;
  };
  std::ranges::sort(rounds, {}, get_microseconds);
  const Costs& median = rounds[rounds.size() / 2];
  fmt::print(
      "  {:17} us/row: {:4.0f} computing ({:.0f} to {:.0f}), {:4.1f} busiest partition, {:3.0f} "
      "exchange; bytes/row: {:5} inputs, {:6} exchange; {} messages/pass\n",
      design.name, get_microseconds(median), get_microseconds(rounds.front()),
      get_microseconds(rounds.back()),
      std::ranges::max(median.partition_seconds) * 1e6 / kRowsPerRound,
      median.exchange_seconds * 1e6 / kRowsPerRound, median.input_bytes / kRowsPerRound,
      median.exchange_bytes / kRowsPerRound, median.message_count / pass_count);
}

Status CompareDesigns(std::span<const Design> designs, const TrafficGenerator& traffic,
                      const Route& route, uint32_t pass_row_count) {
  std::vector<std::vector<Costs>> costs(designs.size());
  std::vector<RowBatch> passes;
  for (uint32_t round = 0; round < kRoundCount; ++round) {
    passes.clear();
    for (uint32_t row = 0; row < kRowsPerRound; row += pass_row_count) {
      traffic.AppendRows({.id = round}, row, std::min(pass_row_count, kRowsPerRound - row),
                         passes.emplace_back());
    }
    std::vector<std::string> logit_bytes(designs.size());
    for (size_t index = 0; index < designs.size(); ++index) {
      costs[index].push_back({std::vector<double>(route.partition_count())});
      for (const RowBatch& rows : passes) {
        logit_bytes[index] +=
            ViewBytes(designs[index].score_rows(route, rows, costs[index].back()));
      }
      if (logit_bytes[index] != logit_bytes.front()) {
        return MakeError(StatusCode::kInternal, "the logits of \"{}\" differ from the engine's",
                         designs[index].name);
      }
    }
  }
  fmt::print("{} partitions in {} groups, {} rows a pass; all logits are bit-identical\n",
             route.partition_count(), route.group_count(), pass_row_count);
  for (size_t index = 0; index < designs.size(); ++index) {
    PrintCosts(designs[index], costs[index], passes.size());
  }
  return OkStatus();
}

Status RunComparisons(const Options& options) {
  ASSIGN_OR_RETURN(const std::unique_ptr<Network> network, LoadNetwork(options.model_path));
  const ModelSettings& settings = network->settings();
  if (!settings.features) return absl::InvalidArgumentError("the model has no [features]");
  const uint32_t count = options.partition_count;
  LocalCluster cluster(*network, {.partition_count = count}, CountAvailableCores());
  std::vector<std::optional<SourcePartition>> partitions(count);
  ThreadPool(CountAvailableCores()).RunTasks(count, [&](size_t index, size_t) {
    partitions[index].emplace(LoadSourcePartition(*network, index, count));
  });
  SourceScratch scratch;
  std::deque<SourcePass> plain_passes;
  std::deque<SourcePass> combining_passes;
  for (const auto& partition : partitions) {
    plain_passes.emplace_back(*partition, scratch, false);
    combining_passes.emplace_back(*partition, scratch, true);
  }
  const std::vector<Design> designs = {
      {"target", std::bind_front(ScoreAtTarget, std::ref(cluster))},
      {"source", std::bind_front(ScoreAtSource, settings, std::ref(plain_passes))},
      {"source, combined", std::bind_front(ScoreAtSource, settings, std::ref(combining_passes))}};

  const TrafficGenerator traffic(*settings.features, settings.input_count(), 1);
  const Route direct_route(count, count, false, 0);
  for (const Route& route : {ChooseRoute(count, 0), direct_route}) {
    for (const uint32_t row_count : options.pass_row_counts) {
      RETURN_IF_ERROR(CompareDesigns(designs, traffic, route, row_count));
    }
  }
  return OkStatus();
}

}  // namespace
}  // namespace neurocut

int main(int argc, char** argv) try {
  // As in a node process: freed buffers are reused rather than returned to the system.
  mallopt(M_MMAP_THRESHOLD, 32 << 20);
  mallopt(M_TRIM_THRESHOLD, 1 << 30);
  neurocut::Options options;
  CLI::App app("Compares connections stored at the target with connections stored at the source.");
  app.option_defaults()->always_capture_default();
  app.add_option("model", options.model_path, "Generated model without dense neurons")->required();
  app.add_option("--partitions", options.partition_count)->check(CLI::Range(8, 128));
  app.add_option("--pass-rows", options.pass_row_counts)->check(CLI::PositiveNumber);
  CLI11_PARSE(app, argc, argv);
  const neurocut::Status status = neurocut::RunComparisons(options);
  if (!status.ok()) fmt::print(stderr, "{}\n", neurocut::GetMessage(status));
  return status.ok() ? 0 : 1;
} catch (const std::exception& error) {
  std::fputs(error.what(), stderr);
  return 1;
}
