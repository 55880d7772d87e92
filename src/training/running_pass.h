#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <vector>

#include "dataflow/exchange.h"
#include "dataflow/lineup.h"
#include "dataflow/routing.h"
#include "engine/pass_evaluator.h"
#include "runtime/environment.h"
#include "runtime/server_set.h"
#include "state/replica.h"
#include "training/delay_recorder.h"

namespace neurocut::training {

// What the training passes of one attempt share on one server.
struct AttemptWork {
  AttemptWork(const engine::Partition& partition, size_t expected_table_size)
      : gradients(partition, expected_table_size) {}

  engine::GradientAccumulator gradients;
  uint32_t completed_pass_count = 0;
  runtime::ServerSet contacted_peers;
  bool is_abandoned = false;
};

// One server's part of one pass. It alternates between computing a stage and exchanging its output.
// After any error the pass must be discarded.
class RunningPass {
 public:
  // `start` must have a valid lineup and routing. `work` is null for a scoring pass.
  static StatusOr<std::unique_ptr<RunningPass>> Create(runtime::Environment& environment,
                                                       const model::ModelSettings& settings,
                                                       const wire::PassStart& start,
                                                       const engine::Partition& partition,
                                                       state::StateHandle state,
                                                       std::shared_ptr<AttemptWork> work);

  RunningPass(runtime::Environment& environment, const wire::PassStart& start,
              state::StateHandle state, std::shared_ptr<AttemptWork> work);

  uint64_t id() const { return id_; }
  NodeId client() const { return client_; }
  uint32_t row_count() const { return row_count_; }
  uint32_t new_row_count() const { return new_row_count_; }
  TimePoint start_time() const { return start_time_; }
  const AttemptWork* work() const { return work_.get(); }
  bool is_runnable() const { return !exchange_.has_value() || has_inputs_; }
  bool is_finished() const { return is_finished_; }

  // Requires is_runnable().
  Status ComputeSlice(engine::Workspace& workspace);
  // Call it before AddFrame.
  void RecordDelay(NodeId sender, const wire::PassFrame& frame, DelayRecorder& recorder);
  Status AddFrame(wire::PassFrame frame);

 private:
  Status AdvanceExchange();
  Status AcceptInputs(engine::Workspace& workspace);
  void SendFrame(std::span<const PartitionId> receivers, uint32_t hop_index,
                 std::string_view content);

  runtime::Environment& environment_;
  uint64_t id_;
  NodeId client_;
  TimePoint start_time_;
  dataflow::Lineup lineup_;
  dataflow::Route route_;
  PartitionId partition_id_;
  state::StateHandle state_;
  std::shared_ptr<AttemptWork> work_;
  uint32_t row_count_ = 0;
  uint32_t new_row_count_ = 0;  // Without those that an earlier pass also has.
  std::optional<engine::PassEvaluator> evaluator_;

  uint32_t exchange_index_ = 0;                 // Of the exchange that is under way or comes next.
  std::optional<dataflow::Exchange> exchange_;  // Absent while a stage is being computed.
  std::vector<wire::PassFrame> early_frames_;
  uint32_t first_hop_sender_count_;
  TimePoint stage_start_time_;
  std::vector<MemberDelay> member_delays_;  // Of this stage.
  bool has_inputs_ = false;  // exchange_ is complete, and holds the inputs of the next stage.
  bool is_last_exchange_ = false;
  bool is_finished_ = false;
};

}  // namespace neurocut::training
