#include "tests/engine/local_pass.h"

#include <algorithm>
#include <utility>

namespace neurocut::engine {

model::LayerAssignment MakeGroupedAssignment(size_t layer_count,
                                             const std::vector<uint32_t>& group_sizes) {
  model::LayerAssignment assignment = {.partition_count = 0};
  std::vector<std::vector<PartitionId>> groups;
  for (const uint32_t size : group_sizes) {
    for (groups.emplace_back(); groups.back().size() < size;) {
      groups.back().emplace_back(assignment.partition_count++);
    }
  }
  assignment.layer_partitions = {groups.front()};
  for (size_t layer = 1; layer < layer_count; ++layer) {
    assignment.layer_partitions.push_back(groups[(layer - 1) * groups.size() / (layer_count - 1)]);
  }
  return assignment;
}

model::LayerAssignment DrawLayerAssignment(size_t layer_count, uint32_t partition_count,
                                           Random& random) {
  model::LayerAssignment assignment = {.partition_count = partition_count};
  std::vector<PartitionId> partitions;
  while (assignment.layer_partitions.size() < layer_count) {
    if (const uint64_t kind = random.DrawBelow(3); kind != 0 || partitions.empty()) {
      partitions.clear();
      const uint32_t member = random.DrawBelow(partition_count);
      for (uint32_t index = 0; index < partition_count; ++index) {
        if (index == member || (kind == 2 && random.DrawBelow(2) == 0))
          partitions.emplace_back(index);
      }
    }
    assignment.layer_partitions.push_back(partitions);
  }
  return assignment;
}

LocalPass::LocalPass(const plan::StageGraph& graph, std::vector<const Partition*> partitions,
                     Version version, dataflow::PassInput input,
                     std::span<GradientAccumulator> gradients, uint64_t seed,
                     dataflow::InputDestinationCache* cache)
    : graph_(&graph),
      partitions_(std::move(partitions)),
      version_(version),
      gradients_(gradients),
      random_(seed),
      pass_(graph, std::move(input), cache),
      calls_(graph.stage_count()) {}

void LocalPass::StartHop() {
  const dataflow::Hop hop = pass_.hop();
  unanswered_count_ = hop.partitions.size();
  const auto encode_request = [&](PartitionId partition) -> const std::string& {
    exchanges_.push_back({hop.stage_index, hop.is_backward, partition});
    pass_.EncodeRequest(partition, exchanges_.back().request);
    return exchanges_.back().request;
  };
  if (hop.is_backward) {
    for (auto& [partition, evaluator, is_answered] : calls_[hop.stage_index]) {
      is_answered = false;
      NEUROCUT_CHECK(
          evaluator.StartBackward(encode_request(partition), gradients_[partition.value()]).ok());
    }
    return;
  }
  std::vector<PartitionId> order;
  for (const PartitionId partition : hop.partitions) {
    order.push_back(partition);
    std::swap(order.back(), order[random_.DrawBelow(order.size())]);
  }
  for (const PartitionId partition : order) {
    calls_[hop.stage_index].push_back(
        {partition, dataflow::StageEvaluator::Create(*graph_, *partitions_[partition.value()],
                                                     version_, encode_request(partition))
                        .value()});
  }
}

bool LocalPass::Advance(Workspace& workspace) {
  if (unanswered_count_ == 0) StartHop();
  std::vector<Call>& calls = calls_[pass_.hop().stage_index];
  for (size_t index = 0; index < calls.size(); ++index) {
    auto& [partition, evaluator, is_answered] = calls[index];
    if (is_answered) continue;
    ++slice_count_;
    is_answered = evaluator.ComputeSlice(workspace).value();
    if (!is_answered) continue;
    std::string& reply = exchanges_[exchanges_.size() - calls.size() + index].reply;
    reply = evaluator.TakeReply();
    NEUROCUT_CHECK(pass_.AddReply(partition, reply).ok());
    --unanswered_count_;
  }
  if (unanswered_count_ > 0) return false;
  if (gradients_.empty()) calls.clear();
  pass_.FinishHop();
  return pass_.is_finished();
}

const dataflow::PassResult& LocalPass::Finish(Workspace& workspace) {
  while (!pass_.is_finished()) Advance(workspace);
  return pass_.result();
}

uint64_t LocalPass::CountPayloadBytes() const {
  uint64_t count = 0;
  for (const LocalExchange& exchange : exchanges_)
    count += exchange.request.size() + exchange.reply.size();
  return count;
}

}  // namespace neurocut::engine
