#include "tools/file_training/batch_plan.h"

#include <numeric>

#include "base/random.h"
#include "tests/tools/file_training/train_fixture.h"

namespace neurocut::tools {
namespace {

std::vector<bool> DrawLabels(uint64_t seed, size_t row_count, double positive_share) {
  Random random(seed);
  std::vector<bool> labels;
  while (labels.size() < row_count) labels.push_back(random.DrawBool(positive_share));
  return labels;
}

TEST(ChooseStreamStepRowsTest, GrowsToHalfTheSquareRoot) {
  EXPECT_EQ(ChooseStreamStepRows(15'000, 15'000), 100);
  EXPECT_EQ(ChooseStreamStepRows(2'000'000, 2'000'000), 700);
  EXPECT_EQ(ChooseStreamStepRows(200'000'000, 200'000'000), 7000);
}

class BatchPlanTest : public TrainFixture {
 protected:
  // Returns the plan for a file with `labels`, whose rows have a value of `value_size` bytes.
  StatusOr<BatchPlan> PlanFile(const std::vector<bool>& labels, const BatchOptions& options,
                               size_t field_count = 1, size_t value_size = 1) {
    ModelDescription model = {
        .features = model::FeatureSettings{.categorical = std::vector<std::string>(field_count)}};
    std::string text = "y";
    std::string cells;
    for (size_t slot = 0; slot < field_count; ++slot) {
      text += ',';
      text += model.features->categorical[slot] = fmt::format("f{}", slot);
      cells.append(1, ',').append(value_size, 'v');
    }
    for (const bool label : labels) text += fmt::format("\n{:d}{}", label, cells);
    RowSpool spool = RowSpool::Create("", "", /*now=*/0, /*has_several_inputs=*/false).value();
    RETURN_IF_ERROR(spool.AddFile(WriteText("a.csv", text + "\n"), model, {.label_column = "y"},
                                  [](const std::string&) {}));
    std::vector<uint64_t> rows(labels.size());
    std::iota(rows.begin(), rows.end(), 0);
    return PlanBatches(spool, rows, options);
  }
};

// Independent labels are no evidence that the fields' meaning does not drift.
TEST_F(BatchPlanTest, DefaultStepsAreSingleBatchesThatGrowOnlyToTheBaseSize) {
  const BatchPlan plan = PlanFile(DrawLabels(1, 160'000, 0.1), {}).value();
  EXPECT_EQ(plan.max_step_rows, 1);
  EXPECT_EQ(plan.offsets.back(), 160'000);
  for (size_t index = 0; index + 1 < plan.batch_count(); ++index) {
    EXPECT_EQ(plan.offsets[index + 1] - plan.offsets[index],
              std::clamp<size_t>(plan.offsets[index] / 16, 100, 200));
  }
}

TEST_F(BatchPlanTest, OptionsFixTheSizes) {
  const std::vector<bool> labels = DrawLabels(1, 700, 0.5);
  const BatchPlan single = PlanFile(labels, {.max_rows_in_flight = 300}).value();
  EXPECT_THAT(single.offsets, testing::ElementsAre(0, 300, 600, 700));
  EXPECT_EQ(single.max_batches_in_flight, 1);
  const BatchPlan divided = PlanFile(labels, {.batch_rows = 250, .step_rows = 500}).value();
  EXPECT_THAT(divided.offsets, testing::ElementsAre(0, 250, 500, 700));
  EXPECT_EQ(divided.max_step_rows, 500);
  EXPECT_EQ(divided.max_batches_in_flight, 4);
  EXPECT_EQ(PlanFile(labels, {.step_rows = 20'000}).value().batch_count(), 7);
}

TEST_F(BatchPlanTest, StepEndsAtTheSizeLimitOfARequest) {
  const std::vector<bool> labels = DrawLabels(1, 4000, 0.5);
  EXPECT_EQ(PlanFile(labels, {.step_rows = 4000}, 10, 900).value().batch_count(), 2);
  EXPECT_THAT(PlanFile(labels, {.batch_rows = 4000}, 10, 900).status(),
              api::IsError(StatusCode::kOutOfRange, "pass --batch-rows"));
}

}  // namespace
}  // namespace neurocut::tools
