#include "protocol/pass_call.h"

#include "exchange/exchange.h"
#include "protocol/routing.h"

namespace neurocut {

GlobalParameters GetGlobalParameters(const wire::Record& record) {
  return {{record.thresholds().begin(), record.thresholds().end()},
          {record.output_bias(), record.output_bias_square_sum()}};
}

void SetGlobalParameters(wire::Record& record, const GlobalParameters& parameters) {
  record.mutable_thresholds()->Assign(parameters.thresholds.begin(), parameters.thresholds.end());
  record.set_output_bias(parameters.output_bias.value);
  record.set_output_bias_square_sum(parameters.output_bias.square_sum);
}

PassCall::PassCall(Environment& environment, wire::Envelope message, const wire::Record& record,
                   Lineup lineup, uint32_t rotation, const Lineup& twin_lineup)
    : id_(environment.DrawRandomBits() << 1),
      lineup_(std::move(lineup)),
      start_time_(environment.GetTime()) {
  wire::PassStart& start = *message.mutable_pass_start();
  start.set_pass_id(id_);
  start.set_client(environment.self().value());
  *start.mutable_state() = record.state();
  *start.mutable_thresholds() = record.thresholds();
  start.set_output_bias(record.output_bias());
  for (const NodeId server : lineup_) start.add_lineup(server.value());
  *start.mutable_routing() = ChooseRouting(lineup_.size(), rotation);
  // All training rows leave one coordinator, so it sends them once. Gateways save the extra hop.
  start.set_has_single_entry(start.has_attempt());

  awaited_leaders_ = MakeRoute(lineup_.size(), start.routing()).ListLeaders();
  SendStart(environment, message);
  if (twin_lineup.empty()) return;
  start.set_pass_id(id_ ^ 1);
  start.clear_lineup();
  for (const NodeId server : twin_lineup) start.add_lineup(server.value());
  SendStart(environment, message);
}

void PassCall::SendStart(Environment& environment, const wire::Envelope& message) const {
  const wire::PassStart& start = message.pass_start();
  std::vector<NodeId> leaders;
  leaders.reserve(awaited_leaders_.size());
  for (const PartitionId leader : awaited_leaders_) {
    leaders.emplace_back(start.lineup(leader.value()));
  }
  if (start.has_single_entry()) leaders = {leaders[ScaleToRange(id_, leaders.size())]};
  environment.Multicast(leaders, message);
}

Status PassCall::AddResult(PartitionId leader, const wire::PassResult& result) {
  if (result.is_declined()) return absl::UnavailableError("the server declined the pass");
  return std::erase(awaited_leaders_, leader) == 0 ? OkStatus() : AddArray(sum_, result.sum());
}

}  // namespace neurocut
