// A body is parsed where its cost delays no cheaper one.
#include <fmt/ranges.h>

#include "api/background_parser.h"
#include "api/request_pipeline.h"
#include "tests/api/fake_service.h"

namespace neurocut::api {
namespace {

class InertSession final : public Session {
 public:
  size_t HandleInput(std::string_view) override { return 0; }
  void HandleInputEnd() override {}
  void WriteResponses() override {}
  bool HasExpired(TimePoint) override { return false; }
};

HttpServerOptions MakeOptionsWithCrosses() {
  HttpServerOptions options{.settings = MakeTestSettings()};
  options.settings.features->crosses.assign(1000, {{"customer", "terminal"}});
  return options;
}

std::string FormatTransactions(int row_count, std::string_view customer) {
  const std::vector rows(row_count, fmt::format(R"({{"customer":"{}","terminal":1}})", customer));
  return fmt::format(R"({{"timeout_ms":60000,"transactions":[{}]}})", fmt::join(rows, ","));
}

std::string RepeatText(std::string_view text, int count) {
  return fmt::to_string(fmt::join(std::vector(count, text), ""));
}

// The test runs the background jobs itself.
class CostlyBodyTest : public testing::Test {
 protected:
  CostlyBodyTest() {
    service_.HoldScores();
    thread_.run_in_background = [this](ParseJob job) { jobs_.push_back(std::move(job)); };
  }

  void StartScore(std::string body, BodyType type = BodyType::kScoreJson,
                  std::string_view header_length = {}) {
    pipeline_->AddRequest(Operation::kScore);
    pipeline_->StartRows(type, body, header_length);
  }

  // Returns whether the job is finished.
  bool RunOnlyJob(size_t max_work = ParseBudget::kUnlimitedWork) {
    EXPECT_EQ(jobs_.size(), 1);
    if (jobs_.empty() || !jobs_.back()(thread_.parser, max_work)) return false;
    jobs_.pop_back();
    DeliverReplies(thread_);
    return true;
  }

  FakeService service_;
  ServerContext server_{MakeOptionsWithCrosses(), service_};
  ThreadContext thread_{server_, std::make_shared<ReplyInbox>([] {})};
  InertSession session_;
  std::optional<RequestPipeline> pipeline_{std::in_place, thread_, session_};
  std::vector<ParseJob> jobs_;
};

TEST_F(CostlyBodyTest, OrdinaryBodyIsParsedInline) {
  StartScore(FormatTransactions(10, "Z\u00fcrich"));
  EXPECT_EQ(service_.CountHeldScores(), 1);
}

TEST_F(CostlyBodyTest, LongNonAsciiCategoriesLeaveTheServingThread) {
  StartScore(FormatTransactions(10, RepeatText("\ufdfa", 1000)));
  ASSERT_TRUE(RunOnlyJob());
  EXPECT_EQ(service_.TakeScoreCall().request.row_count, 10);
}

TEST_F(CostlyBodyTest, ManyCrossesLeaveTheServingThread) {
  const auto format_tensor = [](std::string_view name) {
    return fmt::format(
        R"({{"name":"{}","datatype":"INT8","shape":[500],"parameters":{{"binary_data_size":500}}}})",
        name);
  };
  const std::string header =
      fmt::format(R"({{"parameters":{{"timeout_ms":60000}},"inputs":[{},{}]}})",
                  format_tensor("customer"), format_tensor("terminal"));
  StartScore(header + std::string(1000, '\1'), BodyType::kRestInference,
             std::to_string(header.size()));
  EXPECT_FALSE(RunOnlyJob(/*max_work=*/1 << 20));
  ASSERT_TRUE(RunOnlyJob());
  ASSERT_EQ(service_.CountHeldScores(), 1);
  EXPECT_EQ(service_.TakeScoreCall().request.row_count, 500);
  EXPECT_EQ(server_.traffic->scored_fields().ReadCounts().transaction_count(), 500);
}

TEST_F(CostlyBodyTest, DisconnectCancelsTheParse) {
  StartScore(FormatTransactions(10'000, "c1"));
  pipeline_.reset();
  EXPECT_TRUE(RunOnlyJob());
  EXPECT_EQ(server_.traffic->scored_fields().ReadCounts().transaction_count(), 0);
  EXPECT_EQ(server_.buffered_bytes, 0);
}

TEST_F(CostlyBodyTest, TimeoutBeforeTheParseNamesThatCause) {
  pipeline_->AddRequest(Operation::kScore).received_at -= 61s;
  std::string body = FormatTransactions(1, "c1") + std::string(300'000, ' ');
  pipeline_->StartRows(BodyType::kScoreJson, body);
  ASSERT_TRUE(RunOnlyJob());
  const PendingRequest* request = pipeline_->GetWritableRequest(BootClock::now());
  ASSERT_NE(request, nullptr);
  EXPECT_THAT(request->GetStatus(), IsError(StatusCode::kUnavailable, "body was parsed"));
}

TEST(BackgroundParserTest, JobOvertakesAFarCostlierOne) {
  constexpr size_t kUnlimited = ParseBudget::kUnlimitedWork;
  for (const auto& [cheap_work, costly_work] : std::vector<std::pair<size_t, size_t>>{
           {1, kUnlimited}, {1, 9 << 20}, {9 << 20, kUnlimited}, {32 << 20, kUnlimited}}) {
    std::promise<void> cheap_job_done;
    const std::future<void> cheap_job = cheap_job_done.get_future();
    std::promise<bool> was_overtaken;
    std::future<bool> result = was_overtaken.get_future();
    BackgroundParser parser(MakeOptionsWithCrosses(), nullptr);
    parser.SubmitJob([&](BodyParser&, size_t max_work) {
      if (max_work < costly_work) return false;
      was_overtaken.set_value(cheap_job.wait_for(60s) == std::future_status::ready);
      return true;
    });
    parser.SubmitJob([&](BodyParser&, size_t max_work) {
      if (max_work < cheap_work) return false;
      cheap_job_done.set_value();
      return true;
    });
    EXPECT_TRUE(result.get()) << cheap_work;
  }
}

// An open bug, so this asserts the violation. Each job stands for another connection's body.
TEST(BackgroundParserTest, KnownIssueJobWaitsForOneOfTheSameCost) {
  std::promise<void> second_job_done;
  const std::future<void> second_job = second_job_done.get_future();
  std::promise<bool> was_overtaken;
  BackgroundParser parser(MakeOptionsWithCrosses(), nullptr);
  std::future<bool> result = was_overtaken.get_future();
  parser.SubmitJob([&](BodyParser&, size_t /*max_work*/) {
    was_overtaken.set_value(second_job.wait_for(200ms) == std::future_status::ready);
    return true;
  });
  parser.SubmitJob([&](BodyParser&, size_t /*max_work*/) {
    second_job_done.set_value();
    return true;
  });
  EXPECT_FALSE(result.get());
}

}  // namespace
}  // namespace neurocut::api
