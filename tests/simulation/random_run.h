// One whole simulation, in which a seed decides the model, the topology, the load and the faults.
#pragma once

#include <cstdint>
#include <cstdio>
#include <functional>
#include <optional>
#include <set>
#include <string>

#include "tests/simulation/simulation.h"

namespace neurocut::simulation {

// The part of a run in which hosts and links stall; see NoisyHosts.
enum class NoiseExtent {
  kNone,
  kFaults,  // Beside the random faults.
  kAlways,  // Also while progress is expected, which the protocol does not guarantee.
};

struct RunOptions {
  std::FILE* trace_file = nullptr;
  bool traces_messages = false;
  // Replaces the topology that the seed would draw, as (partition_count, replica_count).
  std::optional<std::pair<uint32_t, uint32_t>> shape;
  bool has_partial_faults = true;
  // Adds random admin actions during the random and the partial faults, and a rollback to the
  // oldest snapshot between those.
  bool has_admin_actions = false;
  bool has_ranges = false;  // Adds a producer with ProducerOptions::has_ranges.
  // Adds random changes of the nodes during the random faults, and often a short repair delay.
  bool has_node_changes = false;
  NoiseExtent noise = NoiseExtent::kNone;
  // Called before the first event.
  std::function<void(Simulation&)> plant_bug;
};

struct RunResult {
  std::string failure;  // Empty if every check passed.
  std::string description;
  uint64_t run_hash = 0;
  uint64_t event_count = 0;
  Duration simulated_time{};
  Duration recovery_time{};  // From the start of the last fault at the latest, to full health.
  BranchCounts branch_counts = {};
  std::optional<Duration> partial_fault_outage;  // Absent if the run had no partial faults.
  std::set<std::string_view> admin_branches;     // See AdminClient. Also the reached node states.
};

// Runs clients under random faults, and expects progress once the faults stop. Then it may keep
// some nodes down, and it cuts all power and expects progress and bounded disk use again. Last, it
// expects service under partial faults, unless a disk has damage that no node has noticed.
RunResult RunSeed(uint64_t seed, const RunOptions& options = {});

}  // namespace neurocut::simulation
