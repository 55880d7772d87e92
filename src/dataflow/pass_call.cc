#include "dataflow/pass_call.h"

#include "dataflow/exchange.h"
#include "dataflow/routing.h"

namespace neurocut::dataflow {

model::GlobalParameters GetGlobalParameters(const wire::Record& record) {
  return {{record.thresholds().begin(), record.thresholds().end()},
          {record.output_bias(), record.output_bias_square_sum()}};
}

void SetGlobalParameters(wire::Record& record, const model::GlobalParameters& parameters) {
  record.mutable_thresholds()->Assign(parameters.thresholds.begin(), parameters.thresholds.end());
  record.set_output_bias(parameters.output_bias.value);
  record.set_output_bias_square_sum(parameters.output_bias.square_sum);
}

void SetPassVersion(wire::PassStart& start, const wire::Record& record) {
  *start.mutable_state() = record.state();
  *start.mutable_thresholds() = record.thresholds();
  start.set_output_bias(record.output_bias());
}

PassCall::PassCall(runtime::Environment& environment, wire::Envelope message,
                   const wire::Record& record, Lineup lineup, uint32_t rotation)
    : id_(environment.DrawRandomBits()),
      lineup_(std::move(lineup)),
      start_time_(environment.GetTime()) {
  wire::PassStart& start = *message.mutable_pass_start();
  start.set_pass_id(id_);
  start.set_client(environment.self().value());
  SetPassVersion(start, record);
  for (const NodeId server : lineup_) start.add_lineup(server.value());
  *start.mutable_routing() = ChooseRouting(lineup_.size(), rotation);
  // All training rows leave one coordinator, so it sends them once. Gateways save the extra hop.
  start.set_has_single_entry(start.has_attempt());

  std::vector<NodeId> leaders;
  for (const PartitionId leader : MakeRoute(lineup_.size(), start.routing()).ListLeaders()) {
    leaders.push_back(lineup_[leader.value()]);
  }
  missing_result_count_ = leaders.size();
  if (start.has_single_entry()) leaders = {leaders[ScaleToRange(id_, leaders.size())]};
  environment.Multicast(leaders, message);
}

Status PassCall::AddResult(const wire::PassResult& result) {
  if (result.is_declined()) return absl::UnavailableError("the server declined the pass");
  RETURN_IF_ERROR(AddArray(sum_, result.sum()));
  --missing_result_count_;
  return OkStatus();
}

}  // namespace neurocut::dataflow
