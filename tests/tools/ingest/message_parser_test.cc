#include "tools/ingest/message_parser.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include "api/json_request_parser.h"

namespace neurocut::tools::ingest {
namespace {

constexpr int64_t kNow = 1'800'000'000;
const model::FeatureSettings kFeatures{{"customer", "terminal"}, {"amount"}};
const IngestOptions kJoinOptions{.table = {.label_column = "fraud"},
                                 .time_field = "time",
                                 .labels_topic = "labels",
                                 .id_field = "id"};

RC_GTEST_PROP(MessageParserTest, GatewayAcceptsEachRowOfADamagedMessage, ()) {
  const std::string original =
      R"({"id":17,"time":"2024-01-02T03:04:05Z","customer":"c\u00e9","x":[{}],"amount":1.5e1})";
  MessageParser parser(kJoinOptions, kFeatures);
  const auto gateway =
      api::JsonRequestParser::Create({.features = kFeatures, .layers = {{.end = 1000}}});
  for (int round = 0; round < 20; ++round) {
    std::string value = original;
    value[*rc::gen::resize(100, rc::gen::inRange<size_t>(0, value.size()))] =
        *rc::gen::oneOf(rc::gen::arbitrary<char>(), rc::gen::elementOf(original));
    if (const auto transaction = parser.ParseTransaction(value, 0, kNow); transaction.ok()) {
      std::string body = fmt::format(R"({{"transactions":[{}]}})", transaction->json);
      RC_ASSERT(gateway->ParseScoreRequest(body).ok());
    }
    RC_ASSERT(parser.ParseTransaction(original, 0, kNow)->json ==
              R"({"customer":"cé","amount":15})");
  }
}

TEST(MessageParserTest, NestedKeysOfADamagedLabelAreNotItsIdOrTime) {
  MessageParser parser(kJoinOptions, kFeatures);
  MalformedLabel label = parser.InspectMalformedLabel(
      R"({"note":"}\"}","card":{"id":5,"time":1700000000},"fr)", 0, kNow);
  EXPECT_TRUE(label.lacks_id);
  EXPECT_EQ(label.damaged_time, std::nullopt);
  label =
      parser.InspectMalformedLabel(R"({"note":"{","x":[{}],"id":5,"time":1700000000,"fr)", 0, kNow);
  EXPECT_FALSE(label.lacks_id);
  EXPECT_EQ(label.damaged_time, 1'700'000'000);
}

TEST(MessageParserTest, DateKeepsAWindowOpenForItsWholeDay) {
  MessageParser parser(kJoinOptions, kFeatures);
  const std::string value = R"({"id":1,"customer":"c","time":"2024-01-02","fraud":1})";
  const auto transaction = parser.ParseTransaction(value, 0, kNow);
  const auto label = parser.ParseLabelEvent(value, 0, kNow);
  EXPECT_EQ(transaction->time - label->time.first, 86'399);
  EXPECT_EQ(transaction->id, label->id);
}

TEST(MessageParserTest, TimeWithAnExponentIsExactOrRefusedIfItWouldBlockItsPartition) {
  for (const bool has_exact_times : {false, true}) {
    IngestOptions options = kJoinOptions;
    options.table.has_exact_times = has_exact_times;
    MessageParser parser(options, kFeatures);
    for (const std::string_view time : {"1.7E9", "1.7e+18", "1.7e+09"}) {
      const std::string value =
          fmt::format(R"({{"id":1,"customer":"c","time":{},"fraud":1}})", time);
      const auto transaction = parser.ParseTransaction(value, 0, kNow);
      if (time == "1.7e+09" && !has_exact_times) {
        EXPECT_TRUE(GetMessage(transaction.status()).contains("--exact-times"));
        continue;
      }
      EXPECT_EQ(transaction.value().time, 1'700'000'000) << time;
      EXPECT_EQ(parser.ParseLabelEvent(value, 0, kNow).value().time.first, 1'700'000'000) << time;
    }
  }
}

TEST(MessageParserTest, IdMayBeAFieldButMustBeUnambiguous) {
  IngestOptions options = kJoinOptions;
  options.id_field = "customer";
  MessageParser parser(options, kFeatures);
  const auto parse_label = [&](std::string_view id) {
    const auto value = fmt::format(R"({{"time":1700000000,"fraud":1,"customer":{}}})", id);
    return parser.ParseLabelEvent(value, 0, kNow);
  };
  EXPECT_EQ(parser.ParseTransaction(R"({"time":1700000000,"customer":"7"})", 0, kNow)->id,
            parse_label("7.0")->id);
  EXPECT_NE(parse_label(R"("1001.1")")->id, parse_label(R"("1001.10")")->id);
  EXPECT_EQ(parse_label("1001.10")->id, parse_label(R"("1001.10")")->id);
  for (const char* id : {"null", R"("")", "[7]", "4.53202E+15", R"(7,"customer":8)"}) {
    EXPECT_FALSE(parse_label(id).ok()) << id;
  }
}

}  // namespace
}  // namespace neurocut::tools::ingest
