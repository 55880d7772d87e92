#pragma once

#include <cstdio>
#include <memory>

#include "tests/simulation/clients.h"
#include "tests/simulation/coverage.h"
#include "tests/simulation/history_checker.h"
#include "tests/simulation/ownership_checker.h"
#include "tests/simulation/simulated_cluster.h"

namespace neurocut::simulation {

// A small random network. If `has_work_limit`, MakeHeavyRow starts out over the limit.
std::unique_ptr<Network> MakeModel(uint64_t seed, bool has_work_limit);

// A cluster with its clients and checkers. The first violation stops the scheduler, and stays in
// scheduler.failure().
struct Simulation {
  // `trace_file` may be null.
  Simulation(uint64_t seed, std::unique_ptr<Network> network, const ClusterOptions& options,
             std::FILE* trace_file = nullptr);

  // Runs until every node is HEALTHY, every batch has its answer and every gateway serves scores,
  // which requires a scorer. Records a failure after `timeout`.
  void ExpectProgress(Duration timeout = 60s);
  // Cuts the power of every node.
  void LoseAllPower(Duration max_downtime);

  std::unique_ptr<Network> model;
  Scheduler scheduler;
  SimulatedCluster cluster;
  HistoryChecker history;
  OwnershipChecker ownership;
  CoverageObserver coverage;
  Clients clients;
};

}  // namespace neurocut::simulation
