#include "tests/support/explicit_network.h"

#include <functional>

#include "tests/model/network_checks.h"
#include "tests/support/random_network.h"

namespace neurocut::model {
namespace {

ExplicitNetworkData MakeValidData() {
  return {.settings = {.layers = {{.end = 2}, {.begin = 2, .end = 4, .target_active = 1}}},
          .neurons = std::vector<NeuronParameters>(4),
          .edges = {{1, 3, 0.5F}, {0, 2, 1}},
          .assignment = {5, 0, 0, 1}};
}

TEST(ExplicitNetworkTest, SlicesCoverRandomNetworks) {
  for (uint64_t seed = 0; seed < 100; ++seed) {
    SCOPED_TRACE(seed);
    const auto network = MakeRandomNetwork(seed);
    EXPECT_EQ(ListEdges(*network).size(), MakeRandomNetworkData(seed).edges.size());
    for (const uint32_t count : {1, 3, 30}) ExpectSlicesCoverNetwork(*network, count);
  }
}

TEST(ExplicitNetworkTest, FollowsTheAssignment) {
  const auto network = CreateExplicitNetwork(MakeValidData()).value();
  EXPECT_THAT(network->OpenSlice(PartitionId(1), MakeUniformAssignment(*network, 2))
                  .value()
                  ->GetNeuronIds(),
              testing::ElementsAre(0, 3));
}

TEST(ExplicitNetworkTest, FingerprintDependsOnWeightsAndNotOnEdgeOrder) {
  ExplicitNetworkData data = MakeValidData();
  const uint64_t fingerprint = CreateExplicitNetwork(data).value()->GetFingerprint();
  std::ranges::reverse(data.edges);
  EXPECT_EQ(CreateExplicitNetwork(data).value()->GetFingerprint(), fingerprint);
  data.edges[0].weight = 2;
  EXPECT_NE(CreateExplicitNetwork(data).value()->GetFingerprint(), fingerprint);
}

TEST(ExplicitNetworkTest, NamesTheCauseOfInvalidData) {
  const std::vector<std::pair<std::function<void(ExplicitNetworkData&)>, std::string>> cases = {
      {[](auto& data) { data.settings.layers.clear(); }, "number of layers"},
      {[](auto& data) { data.settings.layers[1].begin = 3; }, "layer 1: the id range"},
      {[](auto& data) { data.settings.activation_cap = 0; }, "activation_cap"},
      {[](auto& data) { data.neurons.pop_back(); }, "neurons has 3 entries"},
      {[](auto& data) { data.assignment.pop_back(); }, "assignment has 3 entries"},
      {[](auto& data) { data.neurons[0].bias = -1; }, "neuron 0: bias"},
      {[](auto& data) { data.neurons[2].bias = 1; }, "neuron 2: bias"},
      {[](auto& data) { data.edges[0].weight = NAN; }, "1 -> 3: weight"},
      {[](auto& data) { data.edges[0].target = 4; }, "1 -> 4: neuron id"},
      {[](auto& data) { data.edges[0].source = 2; }, "later layer"},
      {[](auto& data) { data.edges[0] = data.edges[1]; }, "listed twice"}};
  for (const auto& [modify, expected_message] : cases) {
    ExplicitNetworkData data = MakeValidData();
    modify(data);
    const Status status = CreateExplicitNetwork(data).status();
    EXPECT_EQ(status.code(), StatusCode::kInvalidArgument);
    EXPECT_THAT(status.ToString(), testing::HasSubstr(expected_message));
  }
}

}  // namespace
}  // namespace neurocut::model
