#include "api/resend_limiter.h"

#include "tests/api/fake_service.h"
#include "tests/api/socket_client.h"

namespace neurocut::api {
namespace {

TEST(ResendLimiterTest, DelaysBodiesOnlyBesideScoresAndForAtMostASecond) {
  const TimePoint now{1000s};
  ResendLimiter limiter;
  for (int count = 0; count < 2; ++count) EXPECT_EQ(limiter.ScheduleBody(now, 1'000'000), now);
  limiter.ObserveScore(now);
  EXPECT_EQ(limiter.ScheduleBody(now, 1'000'000), now);
  EXPECT_EQ(limiter.ScheduleBody(now, 30'000'000), now + 50ms);
  EXPECT_EQ(limiter.ScheduleBody(now, 1'000'000), now + 1s);
  EXPECT_EQ(limiter.ScheduleBody(now + 1001ms, 1'000'000), now + 1001ms);
}

using ResentBatchTest = GatewayFixture;

TEST_F(ResentBatchTest, BatchesAfterRefusedOnesAreSpacedAndApplied) {
  const auto format_batch = [](int sequence, size_t padding_bytes) {
    return FormatPost("/v1/train", fmt::format(R"({{"producer_id":"p","sequence":{},"labels":[1],)"
                                               R"("transactions":[{{"amount":1}}]{}}})",
                                               sequence, std::string(padding_bytes, ' ')));
  };
  SocketClient client(GetEndpoint());
  service.SetOutcomes({StatusCode::kResourceExhausted, StatusCode::kResourceExhausted});
  client.Send(format_batch(0, 0) + format_batch(1, 0));
  for (int count = 0; count < 2; ++count) ASSERT_EQ(client.Receive().status_code, 429);
  const TimePoint start_time = BootClock::now();
  client.Send(FormatScore(1) + format_batch(0, 4'000'000) + FormatScore(2) + format_batch(1, 0) +
              FormatScore(3));
  for (int count = 0; count < 5; ++count) EXPECT_EQ(client.Receive().status_code, 200);
  EXPECT_GE(BootClock::now() - start_time, 200ms);
  EXPECT_EQ(service.GetAppliedLogits().size(), 2);
}

}  // namespace
}  // namespace neurocut::api
