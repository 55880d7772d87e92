// The main function that the engine's benchmarks share. Each program defines ConfigureBenchmark.
#pragma once

#include <CLI/CLI.hpp>
#include <functional>
#include <vector>

#include "model/network.h"

namespace neurocut {

inline constexpr uint32_t kBenchmarkBatchRowCount = 100;

// One number gives each partition a slice of every layer. Several are groups that divide the
// layers.
inline void AddPartitionsOption(CLI::App& app, std::vector<uint32_t>& group_sizes) {
  app.add_option("--partitions", group_sizes,
                 "A partition count, or one for each group of layers: 22,13,5")
      ->delimiter(',')
      ->allow_extra_args(false)
      ->check(CLI::PositiveNumber);
}

// Runs after the command line is parsed. The network has [features].
using BenchmarkFunction = std::function<void(const model::Network&)>;

// Adds the program's description and options to `app`.
BenchmarkFunction ConfigureBenchmark(CLI::App& app);

}  // namespace neurocut
