#include "api/json_request_parser.h"

#include <absl/strings/str_join.h>
#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include <nlohmann/json.hpp>

#include "api/http/json_text.h"
#include "base/random.h"
#include "model/features.h"
#include "tests/api/fake_service.h"

namespace neurocut::api {
namespace {

using enum StatusCode;
using testing::ElementsAre;
using testing::UnorderedElementsAre;

class JsonRequestParserTest : public testing::Test {
 protected:
  StatusOr<runtime::ScoreRequest> ParseScore(std::string body) {
    return parser->ParseScoreRequest(body);
  }
  StatusOr<runtime::TrainRequest> ParseTrain(std::string body) {
    return parser->ParseTrainRequest(body);
  }
  std::string EncodeTransaction(const std::string& json) {
    return ParseScore(R"({"transactions":[)" + json + "]}").value().rows;
  }

  std::unique_ptr<JsonRequestParser> parser = JsonRequestParser::Create(MakeTestSettings());
};

TEST_F(JsonRequestParserTest, ExplainAppendsEachRowWithoutEachPresentField) {
  const runtime::ScoreRequest request =
      ParseScore(
          R"({"transactions":[{"amount":2,"terminal":"nan","customer":"c"},{}],"explain":9})")
          .value();
  EXPECT_EQ(request.row_count, 4);
  EXPECT_EQ(DecodeRows(request.rows),
            DecodeRows(EncodeTransaction(
                R"({"amount":2,"customer":"c"},{},{"customer":"c"},{"amount":2})")));
  const auto list_reasons = [&](const std::vector<float>& logits) {
    const model::Reasons reasons = request.explanation->SelectReasons(logits);
    EXPECT_EQ(reasons.max_count, 3);
    EXPECT_TRUE(reasons.rows.at(1).empty());
    std::string text;
    for (const auto& [field, value] : reasons.rows[0]) text += fmt::format("{} {};", field, value);
    return text;
  };
  EXPECT_EQ(list_reasons({1, 0, 0.5, 4}), "amount 0.5;customer -3;");
  EXPECT_EQ(list_reasons({1, 0, 1, 1}), "customer 0;amount 0;");
  EXPECT_EQ(list_reasons({1, 0, NAN, 4}), "customer -3;");
  EXPECT_EQ(ParseScore(R"({"transactions":[{"amount":2}],"explain":0})").value().row_count, 1);
}

TEST_F(JsonRequestParserTest, ExplainRefusesRawInputsAndTooManyVariants) {
  EXPECT_THAT(ParseScore(R"({"explain":1,"inputs":[{"indices":[1],"values":[1]}]})").status(),
              IsError(kInvalidArgument, "raw inputs"));
  EXPECT_THAT(ParseScore(R"({"explain":-1,"transactions":[{}]})").status(),
              IsError(kInvalidArgument, "explain"));
  for (const auto& [row, reason_count] :
       {std::pair(R"({"customer":1,"terminal":1,"amount":1})", 1), {"{}", 3}}) {
    const auto parse_rows = [&, row = row, reason_count = reason_count](size_t row_count) {
      return ParseScore(fmt::format(R"({{"explain":{},"transactions":[{}]}})", reason_count,
                                    absl::StrJoin(std::vector<std::string>(row_count, row), ",")))
          .status();
    };
    EXPECT_EQ(parse_rows(2500), OkStatus());
    EXPECT_THAT(parse_rows(2501), IsError(kOutOfRange, "once more for each field"));
  }
}

TEST_F(JsonRequestParserTest, EncodesEachFieldAsOneInput) {
  const model::FeatureEncoder encoder(*MakeTestSettings().features, kTestInputCount);
  const model::RowBatch rows =
      DecodeRows(EncodeTransaction(R"({"customer":"c1","terminal":"t\"9","amount":12.5})"));
  EXPECT_THAT(
      std::vector(rows.GetRow(0).begin(), rows.GetRow(0).end()),
      UnorderedElementsAre(model::Input{encoder.EncodeCategorical(encoder.fields()[0], "c1"), 1},
                           model::Input{encoder.EncodeCategorical(encoder.fields()[1], "t\"9"), 1},
                           model::Input{encoder.EncodeNumeric(encoder.fields()[2], 12.5), 1}));
}

TEST_F(JsonRequestParserTest, EquivalentSpellingsGiveEqualRows) {
  const std::string expected = EncodeTransaction(R"({"customer":"42","amount":12.5})");
  for (const char* json :
       {R"({"customer":42,"amount":"12.5"})", R"({ "amount" : 1.25e1 , "customer" : 42 })",
        R"({"\u0063ustomer":"\u00342","terminal":null,"amount":12.50})",
        R"({"terminal":"","customer":"42" ,"amount":12.5})"}) {
    EXPECT_EQ(EncodeTransaction(json), expected) << json;
  }
}

TEST_F(JsonRequestParserTest, FieldsOnTheSameNeuronAddUpAtEveryRowLength) {
  constexpr uint32_t kInputCount = 50;
  model::FeatureSettings features;
  nlohmann::json transaction;
  for (int field_index = 0; field_index < 140; ++field_index) {
    transaction[features.categorical.emplace_back(fmt::format("f{}", field_index))] = "x";
    const model::FeatureEncoder encoder(features, kInputCount);
    std::vector<model::Input> inputs;
    for (const model::Field& field : encoder.fields()) {
      inputs.push_back({encoder.EncodeCategorical(field, "x"), 1});
    }
    model::RowBatch expected;
    ASSERT_TRUE(expected.AppendRow(inputs, kInputCount).ok());
    parser = JsonRequestParser::Create({.features = features, .layers = {{.end = kInputCount}}});
    EXPECT_EQ(EncodeTransaction(transaction.dump()), expected.Encode());
  }
}

TEST_F(JsonRequestParserTest, ReadsInputsAndParameters) {
  const runtime::ScoreRequest score =
      ParseScore(R"({"min_version":7,"inputs":[{"values":[0.5,1,1e-60],"indices":[17,3,5]}],
                     "timeout_ms":50})")
          .value();
  const model::RowBatch rows = DecodeRows(score.rows);
  EXPECT_THAT(std::vector(rows.GetRow(0).begin(), rows.GetRow(0).end()),
              ElementsAre(model::Input{3, 1}, model::Input{17, 0.5}));
  EXPECT_EQ(score.min_version, Version(7));
  EXPECT_EQ(score.timeout, 50ms);

  const runtime::TrainRequest train =
      ParseTrain(R"({"labels":[1,false],"producer_id":"p","sequence":9,
                                            "transactions":[{},{}],"return_scores":true})")
          .value();
  EXPECT_EQ(train.labels, std::string("\1\0", 2));
  EXPECT_EQ(train.producer_id, "p");
  EXPECT_EQ(train.sequence, 9);
  EXPECT_TRUE(train.return_logits);
  EXPECT_EQ(train.max_step_rows, 0);
}

TEST_F(JsonRequestParserTest, MaxStepRowsMustFitAStep) {
  const auto parse_limit = [this](uint64_t max_step_rows) {
    return ParseTrain(fmt::format(
        R"({{"labels":[1],"producer_id":"p","sequence":0,"transactions":[{{}}],"max_step_rows":{}}})",
        max_step_rows));
  };
  EXPECT_EQ(parse_limit(model::kMaxRowsPerStep).value().max_step_rows, model::kMaxRowsPerStep);
  for (const uint64_t max_step_rows : {uint64_t{0}, uint64_t{model::kMaxRowsPerStep} + 1}) {
    EXPECT_THAT(parse_limit(max_step_rows).status(), IsError(kInvalidArgument, "max_step_rows"));
  }
}

TEST_F(JsonRequestParserTest, ScoreErrorsNameTheCause) {
  const std::pair<std::string, std::string> cases[] = {
      {"", "malformed JSON"},
      {"[]", "expected a JSON object"},
      {"{}", "at least one row"},
      {R"({"transactions":[{}]}})", "text follows"},
      {R"({"transactions":[{})", "malformed JSON"},
      {R"({"transactions":[{"customer":"a":1}]})", "malformed JSON"},
      {R"({"transactions":[{"customer":"\ud800"}]})", "malformed JSON"},
      {"{\"transactions\":[{\"customer\":\"\xff\"}]}", "UTF-8"},
      {R"({"transactions":{}})", "transactions must be a JSON array"},
      {R"({"transactions":[{},{"custom":1}]})", R"(transactions[1]: unknown field "custom")"},
      {R"({"transactions":[{"amount":null,"amount":1}]})", R"(field "amount" is repeated)"},
      {R"({"transactions":[{"amount":1e999}]})", R"(field "amount" is numeric)"},
      {R"({"transactions":[{"amount":"inf"}]})", R"(field "amount" is numeric)"},
      {R"({"transactions":[{"amount":NaN}]})", R"(field "amount": malformed JSON)"},
      {R"({"transactions":[{"customer":01}]})", "malformed JSON"},
      {R"({"transactions":[{"customer":)" + std::string(100'000, '[') + "}", "object or an array"},
      {R"({"transactions":[{}],"transactions":[{}]})", "is repeated"},
      {R"({"transactions":[{}],"inputs":[]})", "both"},
      {R"({"transactions":[{}],"labels":[0]})", R"(unknown key "labels")"},
      {R"({"transactions":[{}],"min_version":-1})", "min_version must be an integer"},
      {R"({"transactions":[{}],"timeout_ms":60001})", "timeout_ms must be from 1 to 60000"},
      {R"({"inputs":[{"indices":[4294967297],"values":[1]}]})", "4294967297 is out of range"},
      {R"({"inputs":[{"indices":[1,2],"values":[1]}]})", "2 indices but 1 values"},
      {R"({"inputs":[{"indices":[1],"values":[1e39]}]})", "inputs[0]: values[0]: "},
  };
  const std::string valid_rows = EncodeTransaction(R"({"amount":1})");
  for (const auto& [body, message] : cases) {
    EXPECT_THAT(ParseScore(body).status(), IsError(kInvalidArgument, message))
        << body.substr(0, 80);
    EXPECT_EQ(EncodeTransaction(R"({"amount":1})"), valid_rows);
  }
}

TEST_F(JsonRequestParserTest, TrainErrorsNameTheCause) {
  const std::pair<std::string, std::string> cases[] = {
      {R"("sequence":1,"labels":[0])", R"(needs "producer_id")"},
      {R"("producer_id":"p","labels":[0])", R"(needs "sequence")"},
      {R"("producer_id":"p","sequence":1)", R"(needs "labels")"},
      {R"("producer_id":"","sequence":1,"labels":[0])", "1 to 128 bytes"},
      {R"("producer_id":"p","sequence":9223372036854775808,"labels":[0])", "at most"},
      {R"("producer_id":"p","sequence":1.5,"labels":[0])", "sequence must be an integer"},
      {R"("producer_id":"p","sequence":1,"labels":[0,2])", "labels[1]: a label must be 0 or 1"},
      {R"("producer_id":"p","sequence":1,"labels":[0,1])", "1 rows but 2 labels"},
  };
  for (const auto& [members, message] : cases) {
    EXPECT_THAT(ParseTrain(R"({"transactions":[{}],)" + members + "}").status(),
                IsError(kInvalidArgument, message));
  }
}

TEST_F(JsonRequestParserTest, EnforcesRowAndInputLimits) {
  const auto repeat = [](const char* text, size_t count) {
    return absl::StrJoin(std::vector<std::string>(count, text), ",");
  };
  EXPECT_EQ(DecodeRows(EncodeTransaction(repeat("{}", model::kMaxRowsPerRequest))).row_count(),
            model::kMaxRowsPerRequest);
  EXPECT_THAT(
      ParseScore(R"({"transactions":[)" + repeat("{}", model::kMaxRowsPerRequest + 1) + "]}")
          .status(),
      IsError(kOutOfRange, "10000 rows"));
  EXPECT_THAT(
      ParseScore(R"({"inputs":[{"indices":[)" + repeat("1", model::kMaxInputsPerRow + 1) + "]}]}")
          .status(),
      IsError(kOutOfRange, "65536 inputs"));
}

TEST_F(JsonRequestParserTest, MalformedProducerMetadataIsRefused) {
  for (const std::string& metadata :
       {std::string(30, '1'), std::string(33, '1'), std::string(130, '1'), std::string(32, 'g'),
        std::string(32, '0')}) {
    EXPECT_THAT(ParseTrain(fmt::format(R"({{"producer_metadata":"{}"}})", metadata)).status(),
                IsError(kInvalidArgument, "32 lower-case hexadecimal digits"));
  }
}

TEST_F(JsonRequestParserTest, NetworkWithoutFeaturesRefusesTransactions) {
  parser = JsonRequestParser::Create({.layers = {{.end = 10}}});
  EXPECT_THAT(ParseScore(R"({"transactions":[{}]})").status(),
              IsError(kInvalidArgument, "no [features]"));
  EXPECT_TRUE(ParseScore(R"({"inputs":[{"indices":[9],"values":[1]}]})").ok());
}

// On Demand validates only what is visited, so a second parser checks every accepted mutation.
TEST_F(JsonRequestParserTest, AcceptsOnlyWellFormedJson) {
  const std::string seeds[] = {
      R"({"transactions":[{"customer":"a\n","terminal":7,"amount":-1.5},{"amount":null}],)"
      R"("producer_id":"p","sequence":10,"labels":[0,true],"return_scores":false})",
      R"({"inputs":[{"indices":[1,20],"values":[0.5,2e1]}],"producer_id":"p","sequence":1,)"
      R"("labels":[1]})"};
  constexpr std::string_view kAlphabet = "{}[]\":,\\ \t\f\x1a\x01 019.-+etnu";
  Random random(1);
  int accepted_count = 0;
  for (int round = 0; round < 200'000; ++round) {
    std::string body = seeds[round % 2];
    for (uint64_t edit_count = 1 + random.DrawBelow(3); edit_count > 0; --edit_count) {
      const size_t position = random.DrawBelow(body.size() + 1);
      const size_t erased_count = random.DrawBelow(2);
      body.replace(position, erased_count, random.DrawBelow(2),
                   kAlphabet[random.DrawBelow(kAlphabet.size())]);
    }
    if (!ParseTrain(body).ok()) continue;
    ++accepted_count;
    ASSERT_TRUE(nlohmann::json::accept(body)) << body;
  }
  EXPECT_GT(accepted_count, 1000);
}

RC_GTEST_PROP(AppendFloatTest, TextParsesBackToTheSameFloat, (uint32_t bits)) {
  for (const float value :
       {std::bit_cast<float>(static_cast<uint32_t>(MixBits(bits))), 7.038531e-26F}) {
    if (!std::isfinite(value)) continue;
    std::string text;
    AppendFloat(value, text);
    RC_ASSERT(IsJsonNumber(text));
    RC_ASSERT(std::strtof(text.c_str(), nullptr) == value);
    RC_ASSERT(static_cast<float>(std::strtod(text.c_str(), nullptr)) == value);
  }
}

}  // namespace
}  // namespace neurocut::api
