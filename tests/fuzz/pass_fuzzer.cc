// The payloads of a pass. Each input changes one request or reply of a valid training pass.
#include <map>

#include "dataflow/pass.h"
#include "dataflow/stage_evaluator.h"
#include "tests/engine/engine_cluster.h"
#include "tests/fuzz/fuzzer.h"
#include "tests/support/random_network.h"

namespace neurocut {
namespace {

// With this many partitions, replies have destination masks.
constexpr uint32_t kPartitionCount = 16;

// The first byte of an input selects the payload to change, and the others are XORed onto it.
class PayloadMutator {
 public:
  PayloadMutator(std::string_view input, uint32_t payload_count)
      : skip_count_(static_cast<uint8_t>(input.front()) % payload_count), mask_(input.substr(1)) {}

  std::string MutatePayload(std::string payload) {
    if (skip_count_-- != 0) return payload;
    payload.resize(std::max(payload.size(), mask_.size()));
    std::ranges::transform(mask_, payload, payload.begin(), std::bit_xor<char>());
    return payload;
  }

 private:
  int64_t skip_count_;
  std::string_view mask_;
};

Status RunPass(engine::EngineCluster& cluster, PayloadMutator mutator) {
  Random random(1);
  const model::LabelledRows batch = MakeRandomRows(cluster.graph().settings(), 5, random);
  dataflow::Pass pass(cluster.graph(), {.rows = batch.rows,
                                        .parameters = cluster.parameters(),
                                        .work_budget = 100'000,
                                        .labels = batch.labels,
                                        .slice_row_counts = {2, 3}});
  std::map<std::pair<uint32_t, PartitionId>, dataflow::StageEvaluator> evaluators;
  for (std::string request; !pass.is_finished(); pass.FinishHop()) {
    const dataflow::Hop hop = pass.hop();
    for (const PartitionId id : hop.partitions) {
      const engine::Partition& partition = cluster.GetPartition(0, id.value());
      engine::GradientAccumulator gradients(partition);
      pass.EncodeRequest(id, request);
      request = mutator.MutatePayload(request);
      if (!hop.is_backward) {
        ASSIGN_OR_RETURN(auto created, dataflow::StageEvaluator::Create(
                                           cluster.graph(), partition, cluster.version(), request));
        evaluators.emplace(std::pair(hop.stage_index, id), std::move(created));
      }
      dataflow::StageEvaluator& evaluator = evaluators.at({hop.stage_index, id});
      if (hop.is_backward) RETURN_IF_ERROR(evaluator.StartBackward(request, gradients));
      for (bool is_complete = false; !is_complete;) {
        ASSIGN_OR_RETURN(is_complete, evaluator.ComputeSlice(cluster.workspace()));
      }
      RETURN_IF_ERROR(pass.AddReply(id, mutator.MutatePayload(evaluator.TakeReply())));
    }
  }
  return OkStatus();
}

// Two layers share a request, and the others are on two partitions each.
model::LayerAssignment MakeAssignment() {
  const PartitionId first(0);
  const PartitionId second(1);
  return {kPartitionCount, {{first}, {first, second}, {second}, {second}, {first, second}}};
}

}  // namespace

void TestInput(std::string_view input) {
  if (input.empty()) return;
  static const auto kNetwork = MakeRandomNetwork(3, {.min_layer_count = 5, .has_max_active = true});
  static engine::EngineCluster cluster(*kNetwork, {.assignment = MakeAssignment()});
  const Status status = RunPass(cluster, {input, 4 * cluster.graph().request_count()});
  // An empty mask changes no payload.
  NEUROCUT_CHECK(input.size() > 1 || status.ok());
}

}  // namespace neurocut
