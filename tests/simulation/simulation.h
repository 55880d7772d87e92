#pragma once

#include <cstdio>
#include <memory>

#include "tests/simulation/clients.h"
#include "tests/simulation/coverage.h"
#include "tests/simulation/cut_checker.h"
#include "tests/simulation/durability_checker.h"
#include "tests/simulation/history_checker.h"
#include "tests/simulation/models.h"
#include "tests/simulation/ownership_checker.h"
#include "tests/simulation/simulated_cluster.h"

namespace neurocut::simulation {

// A cluster with its clients and checkers. The first violation stops the scheduler, and stays in
// scheduler.failure().
struct Simulation {
  // `trace_file` may be null.
  Simulation(uint64_t seed, std::unique_ptr<model::Network> network, const ClusterOptions& options,
             std::FILE* trace_file = nullptr);

  // Runs until every gateway serves scores, which requires a scorer, and every batch has its
  // answer. Records a failure if either takes a minute.
  void ExpectService();
  // Returns as soon as an operator who polls the status would find every node HEALTHY.
  void ExpectHealth();
  // Both of the above.
  void ExpectProgress();
  // Cuts the power of every node.
  void LoseAllPower(Duration max_downtime);

  std::unique_ptr<model::Network> model;
  Scheduler scheduler;
  SimulatedCluster cluster;
  HistoryChecker history;
  OwnershipChecker ownership;
  CutChecker cuts{scheduler};
  DurabilityChecker durability;
  CoverageObserver coverage;
  Clients clients;
  // Whether a pause of all producers is committed, or a rollback is unanswered. AdminClient sets
  // it.
  bool is_training_paused = false;
};

}  // namespace neurocut::simulation
