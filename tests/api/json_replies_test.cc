#include "api/json_replies.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <ctime>
#include <limits>
#include <nlohmann/json.hpp>

namespace neurocut::api {
namespace {

// The minimum CPU time of several calls, which other processes hardly affect.
std::clock_t MeasureCpuTime(const auto& function) {
  std::clock_t min_time = std::numeric_limits<std::clock_t>::max();
  for (int iteration = 0; iteration < 10; ++iteration) {
    const std::clock_t start_time = std::clock();
    function();
    min_time = std::min(min_time, std::clock() - start_time);
  }
  return min_time;
}

TEST(JsonRepliesTest, ProducerReplyCostsLessThanItsJsonValue) {
  runtime::ProducerReply reply{};
  for (uint64_t index = 0; index < 4096; ++index) {
    wire::SequenceRange& range = reply.ranges.emplace_back();
    range.set_first(3 * index);
    range.set_last(3 * index + 1);
  }
  std::string output;
  const std::clock_t format_time = MeasureCpuTime([&] {
    output.clear();
    AppendProducerReply(reply, output);
  });
  nlohmann::json document;
  const std::clock_t parse_time = MeasureCpuTime([&] { document = nlohmann::json::parse(output); });
  ASSERT_EQ(document["ranges"].size(), 4096);
  EXPECT_EQ(document["ranges"].back().dump(), R"({"first":12285,"last":12286})");
  EXPECT_LE(2 * format_time, parse_time);
}

}  // namespace
}  // namespace neurocut::api
