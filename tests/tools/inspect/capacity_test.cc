#include "tools/inspect/capacity.h"

#include <gmock/gmock.h>

#include "model/load_network.h"
#include "plan/sizing.h"
#include "tests/plan/model_profiles.h"
#include "tests/tools/client/temporary_file.h"
#include "tools/inspect/sample_activity.h"

namespace neurocut::tools {
namespace {

using testing::ElementsAre;

const plan::ModelProfile kSmallModel = plan::MakeProfile(2e5, 2e7);
const plan::ModelProfile kLargeModel = plan::MakeProfile(2e9, 150e9);
constexpr RowWork kRowWork = {.visit_count = 10'000, .active_neuron_count = 200};

TEST(CapacityTest, AnIdleSmallModelNeedsOneReplicaGroup) {
  const CapacityRequest request{.scored_rows_per_second = 0, .trained_rows_per_second = 0};
  EXPECT_THAT(EstimateCapacity(kSmallModel, kRowWork, request).value().placement.replica_counts,
              ElementsAre(3));
}

TEST(CapacityTest, LayoutHasTheCoresAndTheMemory) {
  for (const plan::ModelProfile& model : {kSmallModel, kLargeModel}) {
    const CapacityRequest request{.scored_rows_per_second = 1e6, .trained_rows_per_second = 0};
    const auto [busy_core_count, placement] = EstimateCapacity(model, kRowWork, request).value();
    EXPECT_GT(placement.CountServers(), request.min_replica_count);
    EXPECT_GE(kTargetUtilization * placement.CountServers() * request.server_core_count,
              busy_core_count);
    EXPECT_GE(std::ranges::min(placement.replica_counts), request.min_replica_count);
    EXPECT_LT(plan::EstimateLargestServerBytes(model, placement.assignment), request.server_bytes);
  }
}

TEST(CapacityTest, ARowCostsMoreWithMorePartitions) {
  const auto estimate_load_cores = [](uint32_t partition_count) {
    CapacityRequest request{.server_core_count = 64, .partition_count = partition_count};
    const CapacityEstimate loaded = EstimateCapacity(kSmallModel, kRowWork, request).value();
    EXPECT_EQ(loaded.placement.replica_counts, std::vector(partition_count, 3U));
    request.scored_rows_per_second = request.trained_rows_per_second = 0;
    return loaded.busy_core_count -
           EstimateCapacity(kSmallModel, kRowWork, request).value().busy_core_count;
  };
  EXPECT_GT(estimate_load_cores(40), 1.5 * estimate_load_cores(1));
}

TEST(CapacityTest, RefusesServersThatCannotHoldTheModel) {
  EXPECT_FALSE(EstimateCapacity(kLargeModel, kRowWork, {.server_bytes = 1'000'000'000}).ok());
}

TEST(SampleActivityTest, CountsVisitsAndLeavesOutRowsOverTheWorkLimit) {
  // Each input has exactly one connection to each dense neuron.
  const auto network = model::ParseGeneratedNetwork(R"(
      features.categorical = ["a", "b", "c"]
      network = {neurons = 100_000, layer_shares = [1], dense_neurons = 4, max_visits_per_row = 8})")
                           .value();
  const TemporaryFile file("a,b,c,other\n1,,,x\n1,2,,x\n1,2,3,x\n1,,,x\n");
  std::vector<std::string> notes;
  const SampleActivity activity =
      MeasureActivity(*network,
                      {.path = file.path(),
                       .max_row_count = 3,
                       .on_note = [&](const std::string& note) { notes.push_back(note); }})
          .value();
  EXPECT_EQ(activity.row_count, 3);
  EXPECT_EQ(activity.over_limit_row_count, 1);
  EXPECT_THAT(activity.visit_counts, ElementsAre(4, 8));
  EXPECT_EQ(activity.mean_visit_count, 6);
  EXPECT_EQ(activity.mean_active_neurons.front(), 1.5);
  EXPECT_THAT(notes, ElementsAre(testing::HasSubstr("\"other\"")));
}

}  // namespace
}  // namespace neurocut::tools
