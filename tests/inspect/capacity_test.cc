#include "inspect/capacity.h"

#include <gmock/gmock.h>

#include "inspect/sample_activity.h"
#include "model/load_network.h"
#include "tests/client/temporary_file.h"

namespace neurocut {
namespace {

using testing::ElementsAre;

constexpr ModelSize kSmallModel = {200'000, 20'000'000};
constexpr ModelSize kLargeModel = {2'000'000'000, 150'000'000'000};

TEST(CapacityTest, AnIdleSmallModelNeedsOneReplicaGroup) {
  const CapacityRequest request{.scored_rows_per_second = 0, .trained_rows_per_second = 0};
  EXPECT_EQ(EstimateCapacity(kSmallModel, 10'000, request).value().layout, (ServerLayout{1, 3}));
}

TEST(CapacityTest, LayoutHasTheCoresAndTheMemory) {
  for (const ModelSize model : {kSmallModel, kLargeModel}) {
    const CapacityRequest request{.scored_rows_per_second = 1e6, .trained_rows_per_second = 0};
    const auto [busy_core_count, layout] = EstimateCapacity(model, 10'000, request).value();
    EXPECT_DOUBLE_EQ(busy_core_count, 1e6 * (kScoringCost.seconds_per_row +
                                             10'000 * kScoringCost.seconds_per_visit));
    EXPECT_GE(kTargetUtilization * layout.server_count() * request.server_core_count,
              busy_core_count);
    EXPECT_GE(layout.replica_count, request.min_replica_count);
    EXPECT_LT(EstimateServerBytes(model, layout.partition_count), request.server_bytes);
  }
}

TEST(CapacityTest, RefusesServersThatCannotHoldTheModel) {
  EXPECT_FALSE(EstimateCapacity(kLargeModel, 1, {.server_bytes = 1'000'000'000}).ok());
}

TEST(SampleActivityTest, CountsVisitsAndLeavesOutRowsOverTheWorkLimit) {
  // Each input has exactly one connection to each dense neuron.
  const auto network = ParseGeneratedNetwork(R"(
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
}  // namespace neurocut
