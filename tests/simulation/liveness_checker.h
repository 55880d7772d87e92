#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <set>
#include <string_view>
#include <vector>

#include "runtime/identifiers.h"
#include "tests/simulation/simulation.h"

namespace neurocut::simulation {

// Probes every gateway with scores, batches and status requests, and checks that
//   1. enough gateways score and train from 5 s after each fault on, not counting the time to
//      load a checkpoint and to replay each logged row once, and
//   2. a gateway that serves no score says so in its status.
class LivenessChecker final : private Observer {
 public:
  // `simulation` must outlive this object.
  LivenessChecker(Simulation& simulation, uint32_t min_gateway_count);
  ~LivenessChecker() override { simulation_.cluster.RemoveObserver(*this); }

  // A fault starts or ends at `time`.
  void AddFaultTime(TimePoint time) { fault_times_.push_back(time); }
  // Runs the simulation until `end_time`, and records a failure if a check fails. Returns the
  // longest time from a fault to a probe with too few answers, without recoveries.
  Duration RunAndCheck(TimePoint end_time);

 private:
  struct Probe {
    TimePoint time;
    bool is_recovering = false;
    bool is_replaying = false;  // A recovery has replayed a new row since the previous probe.
    // For each gateway.
    std::vector<bool> is_served;
    std::vector<bool> can_score;   // By its status.
    std::vector<bool> is_trained;  // Empty if the probe has no batches.
  };

  void OnSend(NodeId sender, std::span<const NodeId> receivers,
              const wire::Envelope& message) override;
  void OnDecision(const wire::Decision& decision, bool is_late) override;
  void SendProbe();
  static void SendBatch(Simulation& simulation, const std::shared_ptr<Probe>& probe,
                        uint32_t gateway_index, const runtime::TrainRequest& batch);
  // Checks the probes' `results`, which were due after `timeout`. `verb` is for the message.
  Duration CheckService(std::vector<bool> Probe::* results, Duration timeout,
                        std::string_view verb);
  void CheckStatus(uint32_t gateway_index);

  Simulation& simulation_;
  const uint32_t min_gateway_count_;
  std::vector<TimePoint> fault_times_;
  std::vector<std::shared_ptr<Probe>> probes_;  // Replies may outlive this object.
  bool is_recovering_ = false;
  bool is_replaying_ = false;
  // The row indices since the last fault, by the segment and the position of their batch.
  std::map<std::pair<runtime::SegmentKey, uint32_t>, std::set<uint32_t>> replayed_rows_;
  size_t past_fault_count_ = 0;  // At the last replayed pass.
};

}  // namespace neurocut::simulation
