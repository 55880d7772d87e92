#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "bench/simulation/client_path.h"
#include "bench/simulation/run_summary.h"
#include "cluster/cluster_config.h"
#include "tests/simulation/simulated_cluster.h"

namespace neurocut::simulation {

struct BenchmarkOptions {
  uint64_t seed = 1;
  std::string noise_name = "quiet";  // See ListNoiseProfiles.
  double scoring_load = 1;
  double training_load = 1;
  uint32_t row_scale = 0;
  double shard_byte_share = 1;                    // See ScaleCosts.
  uint32_t max_pending_batch_count = UINT32_MAX;  // See LoadOptions.
  ClientPathOptions path;
  uint32_t warmup_seconds = 1;
  uint32_t measured_seconds = 2;
  std::vector<std::string> fault_names;
  uint32_t fault_seconds = 2;
  bool is_tracing = false;
  bool prints_details = false;
  bool prints_servers = false;
  // One element each for a cut by community, or one for each hidden layer.
  std::vector<uint32_t> partition_counts = {22, 13, 5};
  std::vector<uint32_t> replica_counts = {9, 10, 14};
  ClusterOptions cluster{.controller_count = 5,
                         .gateway_count = 16,
                         .checkpoint_interval = cluster::kDefaultCheckpointIntervalMs * 1ms,
                         .slice_duration = 10us,
                         .links = {.min_delay = 700us, .max_delay = 1400us}};
};

// Runs the benchmark's load on one simulated cluster. Several threads may call it at once.
StatusOr<RunSummary> RunBenchmark(const std::string& model_path, BenchmarkOptions options);

}  // namespace neurocut::simulation
