// What the targeted scenarios share.
#pragma once

#include <gtest/gtest.h>

#include "tests/simulation/seeds.h"
#include "tests/simulation/simulation.h"

namespace neurocut::simulation {

inline std::unique_ptr<model::Network> MakeScenarioModel(uint64_t seed) {
  return MakeModel(seed, true);
}

// A placement by layer. Each of `ranges` is a partition count, and the replica count of those.
inline ClusterOptions MakeLayerPlacement(
    std::initializer_list<std::pair<uint32_t, uint32_t>> ranges) {
  ClusterOptions options;
  for (const auto& [partition_count, replica_count] : ranges) {
    options.layer_partition_counts.push_back(partition_count);
    options.replica_counts.insert(options.replica_counts.end(), partition_count, replica_count);
  }
  options.partition_count = options.replica_counts.size();
  return options;
}

inline void PrintTo(const ClusterOptions& options, std::ostream* stream) {
  *stream << options.partition_count << " partitions"
          << (options.layer_partition_counts.empty() ? "" : " by layer");
}

// Runs `scenario` on a healthy cluster under load, once for each of ListSeeds, and then expects
// progress.
inline void RunScenario(
    const ClusterOptions& options, absl::FunctionRef<void(Simulation&)> scenario,
    uint64_t default_seed_count = 2,
    absl::FunctionRef<std::unique_ptr<model::Network>(uint64_t)> make_model = MakeScenarioModel,
    std::optional<uint64_t> only_seed = std::nullopt) {
  for (const uint64_t seed :
       only_seed ? testing::Range(*only_seed, *only_seed + 1) : ListSeeds(default_seed_count)) {
    SCOPED_TRACE(fmt::format("SCENARIO_TRACE_SEED={}", seed));
    Simulation simulation(seed, make_model(seed), options, GetTraceSeed() != 0 ? stdout : nullptr);
    const int scale = 1 + static_cast<int>(options.partition_count) / 8;
    simulation.clients.AddScorer(scale * 20ms);
    for (int index = 0; index < 2; ++index) {
      simulation.clients.AddProducer({.interval = scale * 60ms});
    }
    simulation.ExpectProgress();
    simulation.scheduler.RunFor(simulation.scheduler.DrawDuration(1s, 2s));
    simulation.clients.TakeCounters();
    simulation.history.TakeMaxCommitGap();
    simulation.scheduler.Trace("phase: the scenario starts");
    scenario(simulation);
    simulation.ExpectProgress();
    EXPECT_EQ(simulation.scheduler.failure(), "");
  }
}

}  // namespace neurocut::simulation
