#include "api/key_field_tracker.h"

#include <gtest/gtest.h>

#include <functional>

#include "api/json_request_parser.h"
#include "model/added_fields.h"
#include "tests/api/fake_service.h"

namespace neurocut::api {
namespace {

constexpr uint64_t kCustomerBit = 1;
constexpr uint64_t kTerminalBit = 2;

using TerminalSource = std::function<std::string(size_t)>;

std::string GetDistinctTerminal(size_t index) { return fmt::format("usual{}", index); }

// The first `fraud_count` rows are frauds. Each row has a customer of its own.
runtime::TrainRequest ParseRows(runtime::TrafficCounters& traffic, size_t row_count,
                                size_t fraud_count, const TerminalSource& get_terminal,
                                const model::ModelSettings& settings = MakeTestSettings()) {
  std::string rows;
  std::string labels;
  for (size_t index = 0; index < row_count; ++index) {
    const char* const separator = index == 0 ? "" : ",";
    rows += fmt::format(R"({}{{"customer":"c{}","terminal":"{}","amount":1}})", separator, index,
                        get_terminal(index));
    labels += fmt::format("{}{:d}", separator, index < fraud_count);
  }
  std::string body = fmt::format(
      R"({{"producer_id":"p","sequence":0,"transactions":[{}],"labels":[{}]}})", rows, labels);
  return JsonRequestParser::Create(settings, &traffic)->ParseTrainRequest(body).value();
}

// The same at a gateway that has seen an ordinary batch.
runtime::TrainRequest ParseRows(size_t row_count, size_t fraud_count,
                                const TerminalSource& get_terminal,
                                const model::ModelSettings& settings = MakeTestSettings()) {
  runtime::TrafficCounters traffic(settings);
  ParseRows(traffic, 48, 0, GetDistinctTerminal, settings);
  return ParseRows(traffic, row_count, fraud_count, get_terminal, settings);
}

TEST(KeyFieldTrackerTest, FieldIsDiverseWithManyValuesAndNoFrequentOne) {
  const auto cycle_values = [](size_t count) {
    return [count](size_t index) { return fmt::format("t{}", index % count); };
  };
  EXPECT_EQ(ParseRows(100, 1, cycle_values(40)).diverse_field_mask, kCustomerBit | kTerminalBit);
  EXPECT_EQ(ParseRows(100, 1, cycle_values(12)).diverse_field_mask, kCustomerBit);
  EXPECT_EQ(ParseRows(100, 60, cycle_values(40)).diverse_field_mask, 0);
  for (const std::string frequent_value : {"unknown", ""}) {
    const auto get_terminal = [&](size_t index) {
      return index % 3 == 0 ? frequent_value : fmt::format("t{}", index);
    };
    EXPECT_EQ(ParseRows(100, 1, get_terminal).diverse_field_mask, kCustomerBit);
  }
}

TEST(KeyFieldTrackerTest, FieldIsSharedIfNearlyAllFraudsHaveOneValue) {
  const auto share_value = [](size_t count, const std::string& value = "attacked") {
    return [=](size_t index) { return index < count ? value : fmt::format("t{}", index); };
  };
  EXPECT_EQ(ParseRows(120, 100, share_value(91)).shared_field_mask, kTerminalBit);
  EXPECT_EQ(ParseRows(10, 10, share_value(10)).shared_field_mask, kTerminalBit);
  EXPECT_EQ(ParseRows(120, 100, share_value(89)).shared_field_mask, 0);
  EXPECT_EQ(ParseRows(9, 9, share_value(9)).shared_field_mask, 0);
  EXPECT_EQ(ParseRows(100, 100, share_value(100, "")).shared_field_mask, 0);
}

TEST(KeyFieldTrackerTest, SharedValueMustBeRareAmongGoodRows) {
  runtime::TrafficCounters traffic(MakeTestSettings());
  const auto parse_frauds = [&](const std::string& terminal, size_t good_row_count = 0) {
    return ParseRows(traffic, 100 + good_row_count, 100, [&](size_t) { return terminal; })
        .shared_field_mask;
  };
  const auto parse_good_rows = [&](int batch_count, const TerminalSource& get_terminal) {
    for (int index = 0; index < batch_count; ++index) ParseRows(traffic, 48, 0, get_terminal);
  };
  EXPECT_EQ(parse_frauds("attacked"), 0);  // No good row has been seen.
  parse_good_rows(100, [](size_t) { return "frequent"; });
  parse_good_rows(200, GetDistinctTerminal);
  EXPECT_EQ(parse_frauds("frequent"), 0);
  EXPECT_EQ(parse_frauds("attacked"), kTerminalBit);
  EXPECT_EQ(parse_frauds("attacked", /*good_row_count=*/10), 0);
  parse_good_rows(5, [](size_t) { return "today"; });
  EXPECT_EQ(parse_frauds("today"), 0);
}

TEST(KeyFieldTrackerTest, NewGatewayJudgesAValueByTheGoodRowsOfItsOwnBatch) {
  for (const size_t row_count_with_value : {80, 90}) {
    runtime::TrafficCounters traffic(MakeTestSettings());
    const auto get_terminal = [&](size_t index) {
      return index < row_count_with_value ? "attacked" : GetDistinctTerminal(index);
    };
    EXPECT_EQ(ParseRows(traffic, 100, 80, get_terminal).shared_field_mask,
              row_count_with_value == 80 ? kTerminalBit : 0);
  }
}

TEST(KeyFieldTrackerTest, FraudsOfEarlierSmallBatchesCountButResendsDoNot) {
  runtime::TrafficCounters traffic(MakeTestSettings());
  ParseRows(traffic, 48, 0, GetDistinctTerminal);
  const auto parser = JsonRequestParser::Create(MakeTestSettings(), &traffic);
  const auto parse_row = [&](int sequence, std::string_view terminal, bool label = true) {
    std::string body = fmt::format(R"({{"producer_id":"p","sequence":{0},"labels":[{2:d}],)"
                                   R"("transactions":[{{"customer":"c{0}","terminal":"{1}"}}]}})",
                                   sequence, terminal, label);
    return parser->ParseTrainRequest(body).value().shared_field_mask;
  };
  for (const int sequence : {0, 0, 0, 0, 0, 1, 2, 0}) EXPECT_EQ(parse_row(sequence, "attacked"), 0);
  EXPECT_EQ(parse_row(3, "other", /*label=*/false), 0);
  for (const int sequence : {4, 4, 5}) EXPECT_EQ(parse_row(sequence, "attacked"), kTerminalBit);
  EXPECT_EQ(parse_row(6, "other"), 0);
}

TEST(KeyFieldTrackerTest, OnlyFewKeysAreSharedUntilOrdinaryRowsFollow) {
  runtime::TrafficCounters traffic(MakeTestSettings());
  ParseRows(traffic, 48, 0, GetDistinctTerminal);
  const auto parser = JsonRequestParser::Create(MakeTestSettings(), &traffic);
  int sequence = 0;
  const auto parse_batch = [&](int producer, int terminal, bool label = true) {
    std::string body =
        fmt::format(R"({{"producer_id":"p{0}","sequence":{1},"labels":[{2:d},{2:d},{2:d},{2:d}],)"
                    R"("transactions":[{3},{3},{3},{3}]}})",
                    producer, sequence++, label, fmt::format(R"({{"terminal":"t{}"}})", terminal));
    return parser->ParseTrainRequest(body).value().shared_field_mask;
  };
  // A batch of 4 frauds needs an earlier one with its terminal.
  for (const int terminal : {0, 1, 2}) EXPECT_EQ(parse_batch(0, terminal), 0);
  for (const int terminal : {0, 1, 0, 2, 2, 1}) {
    EXPECT_EQ(parse_batch(0, terminal), terminal < 2 ? kTerminalBit : 0);
  }
  for (int terminal = 3; terminal < 12; ++terminal) {
    EXPECT_EQ(parse_batch(/*producer=*/terminal, terminal), 0);
    EXPECT_EQ(parse_batch(/*producer=*/terminal, terminal), terminal < 9 ? kTerminalBit : 0);
  }
  for (int index = 0; index < 250; ++index) parse_batch(1, index, /*label=*/false);
  EXPECT_EQ(parse_batch(11, 11), kTerminalBit);
  for (int index = 0; index < 250; ++index) {
    EXPECT_EQ(parse_batch(0, 2), 0);
    parse_batch(0, index, /*label=*/false);
  }
  EXPECT_EQ(parse_batch(0, 2), kTerminalBit);
}

TEST(KeyFieldTrackerTest, AddedFieldChangesNoBit) {
  model::ModelSettings settings = MakeTestSettings();
  model::AddField("device", /*is_numeric=*/false, *settings.features);
  const auto get_terminal = [](size_t /*index*/) { return "attacked"; };
  EXPECT_EQ(ParseRows(10, 10, get_terminal, settings).shared_field_mask, kTerminalBit);
}

}  // namespace
}  // namespace neurocut::api
