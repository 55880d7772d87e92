// The main function that the engine's benchmarks share. Each program defines ConfigureBenchmark.
#pragma once

#include <CLI/CLI.hpp>
#include <functional>

#include "model/network.h"

namespace neurocut {

inline constexpr uint32_t kBenchmarkBatchRowCount = 100;

// Runs after the command line is parsed. The network has [features].
using BenchmarkFunction = std::function<void(const model::Network&)>;

// Adds the program's description and options to `app`.
BenchmarkFunction ConfigureBenchmark(CLI::App& app);

}  // namespace neurocut
