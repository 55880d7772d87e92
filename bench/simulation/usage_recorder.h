#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <vector>

#include "bench/simulation/run_summary.h"
#include "runtime/node_table.h"
#include "tests/simulation/simulated_cluster.h"

namespace neurocut::simulation {

// Measures commits, messages and CPU time from its construction until StopRecording.
class UsageRecorder final : private Observer {
 public:
  // The reference arguments must outlive this object. `cluster` must have the cost model `costs`.
  UsageRecorder(Scheduler& scheduler, SimulatedCluster& cluster, const CostModel& costs);

  // Call it once, before PrintReport and before the destructor.
  void StopRecording();
  // Each simulated row stands for `row_scale` rows.
  void PrintReport(uint32_t row_scale) const;
  void PrintServers(uint32_t row_scale) const;
  void FillSummary(uint32_t row_scale, RunSummary& summary) const;

 private:
  struct Traffic {
    double message_count = 0;
    double byte_count = 0;
  };
  struct ControllerTraffic {
    double sent_count = 0;
    double received_count = 0;
  };
  struct TypeUsage {
    Traffic cluster;
    ControllerTraffic coordinator;
    ControllerTraffic followers;  // Their sum.
  };
  struct NodeUsage {
    Traffic sent;
    double received_byte_count = 0;
    CpuUsage cpu;
  };

  void OnSend(NodeId sender, std::span<const NodeId> receivers,
              const wire::Envelope& message) override;
  void OnDecision(const wire::Decision& decision, bool is_late) override;
  void PrintRole(runtime::Role role) const;
  void PrintMessageTypes() const;

  Scheduler& scheduler_;
  SimulatedCluster& cluster_;
  const CostModel& costs_;
  const TimePoint start_time_;
  double recorded_seconds_ = 0;
  runtime::NodeTable<NodeUsage> nodes_;
  std::map<wire::Envelope::BodyCase, TypeUsage> usage_by_type_;
  const wire::Record first_record_;
  wire::Record last_record_;
  TimePoint last_commit_time_;
  Duration max_commit_gap_{};
  uint64_t eviction_count_ = 0;  // Exits from the committed view.
  runtime::ServerSet evicted_servers_;
  std::optional<TimePoint> prepare_time_;  // Of the first Prepare since the last commit.
  Duration total_prepare_duration_{};
};

}  // namespace neurocut::simulation
