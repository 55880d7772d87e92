// Computing an assignment. docs/networks.md describes the method.
#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>
#include <span>
#include <string_view>

#include "base/files.h"
#include "base/thread_pool.h"
#include "model/network.h"
#include "plan/partitioner/assignment.h"

namespace neurocut::plan {

struct PartitionOptions {
  // How far a partition's connections into a layer may exceed the mean, as a share of it.
  double imbalance = 0.04;
  // For each neuron, the share of rows in which it is active. If it is not empty, stored and
  // visited connections count equally.
  std::span<const float> activity;
  // A network with at most this many connections is not coarsened. A larger one is sampled to this
  // many, or to a quarter of its neurons if that is more.
  uint64_t in_memory_connection_count = 4'000'000;
  std::filesystem::path temporary_directory = GetTemporaryDirectory();
  // Called with the name of each phase when it starts.
  std::function<void(std::string_view)> report_phase = [](std::string_view) {};
};

// Divides each layer by community among its partitions in `layers`.
//
// Memory is proportional to the neurons; the connections are streamed from temporary files of 10
// bytes for each. With several threads the result differs from run to run. One call at a time may
// run in a process.
StatusOr<Assignment> PartitionNetwork(const model::Network& network,
                                      const model::LayerAssignment& layers,
                                      const PartitionOptions& options, ThreadPool& threads);

}  // namespace neurocut::plan
