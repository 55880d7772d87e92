// The Open Inference Protocol over REST.
#include "base/bytes.h"
#include "tests/api/fake_service.h"
#include "tests/api/socket_client.h"

namespace neurocut::api {
namespace {

using nlohmann::json;
using testing::HasSubstr;

constexpr std::string_view kInferPath = "/v2/models/fraud/infer";

class InferenceRestTest : public GatewayFixture {
 protected:
  SocketClient::Response Infer(const std::string& text, const std::string& binary_data = "") {
    const std::string field =
        binary_data.empty() ? ""
                            : fmt::format("inference-header-content-length: {}\r\n", text.size());
    return SocketClient(GetEndpoint()).Exchange(FormatPost(kInferPath, text + binary_data, field));
  }

  json ScoreRows(std::string_view body) {
    return SocketClient(GetEndpoint()).Exchange(FormatPost("/v1/score", body)).ParseBody();
  }

  SocketClient::Response Get(std::string_view path) {
    return SocketClient(GetEndpoint()).Exchange(FormatGet(path));
  }
};

TEST_F(InferenceRestTest, JsonTensorsScoreLikeTransactions) {
  const json expected = ScoreRows(
      R"({"transactions":[{"customer":"cé","terminal":-7,"amount":12.5},{"terminal":42}]})");
  const json response = Infer(R"({"id":"a\"b","parameters":{"content_type":"pd"},"inputs":[
      {"data":["c\u00e9",""],"name":"customer","datatype":"BYTES","shape":[2]},
      {"name":"terminal","datatype":"INT32","shape":[2,1],"data":[[-7],[42]]},
      {"name":"amount","datatype":"FP64","shape":[2],"data":[12.5,null]}]})")
                            .ParseBody();
  EXPECT_EQ(response["id"], "a\"b");
  EXPECT_EQ(response["model_version"], "1");
  EXPECT_EQ(
      response["outputs"][0],
      json(
          {{"name", "score"}, {"datatype", "FP32"}, {"shape", {2}}, {"data", expected["scores"]}}));
  EXPECT_EQ(response["outputs"][1]["data"], expected["logits"]);
}

TEST_F(InferenceRestTest, BinaryTensorsScoreLikeTransactions) {
  const json expected = ScoreRows(
      R"({"transactions":[{"customer":"c1","terminal":-7,"amount":12.5},{"terminal":42}]})");
  std::string data("\2\0\0\0c1\0\0\0\0", 10);
  data += ViewBytes(std::array<int16_t, 2>{-7, 42});
  data += ViewBytes(std::array{12.5F, NAN});
  const SocketClient::Response response = Infer(
      R"({"outputs":[{"name":"logit"},{"name":"score","parameters":{"binary_data":false}}],
      "inputs":[
      {"name":"customer","datatype":"BYTES","shape":[2],"parameters":{"binary_data_size":10}},
      {"name":"terminal","datatype":"INT16","shape":[2],"parameters":{"binary_data_size":4}},
      {"name":"amount","datatype":"FP32","shape":[2],"parameters":{"binary_data_size":8}}],
      "parameters":{"binary_data_output":true}})",
      data);
  const size_t json_size = response.body.size() - 8;
  EXPECT_THAT(response.header, HasSubstr(fmt::format("Header-Content-Length: {}\r", json_size)));
  EXPECT_EQ(json::parse(response.body.substr(0, json_size))["outputs"][1]["data"],
            expected["scores"]);
  EXPECT_EQ(CopyArray<float>(response.body.substr(json_size)),
            expected["logits"].get<std::vector<float>>());
}

TEST_F(InferenceRestTest, AModelWithoutFeaturesTakesPaddedRawInputs) {
  options.settings.features.reset();
  EXPECT_EQ(Get("/v2/models/fraud").ParseBody()["inputs"][0],
            R"({"name":"indices","datatype":"INT64","shape":[-1,-1]})"_json);
  EXPECT_EQ(Infer(R"({"inputs":[
      {"name":"values","datatype":"FP32","shape":[2,2],"data":[2,4,8,0]},
      {"name":"indices","datatype":"INT64","shape":[2,2],"data":[524288,262144,524288,0]}]})")
                .ParseBody()["outputs"][1]["data"],
            json({2, 4}));
  EXPECT_THAT(
      Infer(R"({"inputs":[{"name":"a","datatype":"BYTES","shape":[1],"data":["x"]}]})").body,
      HasSubstr("raw inputs need"));
}

TEST_F(InferenceRestTest, ErrorsNameTheirCause) {
  options.settings.features.value().has_canonical_categories = false;
  const std::tuple<std::string, int, std::string> cases[] = {
      {R"("amont","datatype":"FP32","shape":[1],"data":[1])", 400, "unknown field \"amont\""},
      {R"("amount","datatype":"FP16","shape":[1],"data":[1])", 400, "datatype \"FP16\""},
      {R"("amount","datatype":"FP32","shape":[2],"data":[1])", 400, "fewer than the 2 elements"},
      {R"("amount","datatype":"FP32","shape":[1],"data":[1,2])", 400, "more than the 1 elements"},
      {R"("amount","datatype":"FP32","shape":[1,2],"data":[1,2])", 400, "[rows, 1]"},
      {R"("amount","datatype":"FP32","shape":[],"data":[1])", 400, "[rows, 1]"},
      {R"("amount","datatype":"FP32","shape":[0],"data":[])", 400, "at least one row"},
      {R"("amount","datatype":"FP32","shape":[10001],"data":[1])", 413, "10000 rows"},
      {R"("amount","datatype":"BYTES","shape":[2],"data":["1","x"])", 400, "row 1: field"},
      {R"("amount","datatype":"FP32","shape":[1])", 400, "needs either"},
      {R"("amount","datatype":"FP32","shape":[1],"parameters":{"binary_data_size":4})", 400,
       "exceeds the rest"},
      {R"("customer","datatype":"FP32","shape":[1],"data":[42])", 400, "categorical"},
  };
  for (const auto& [members, status_code, message] : cases) {
    const SocketClient::Response response = Infer(R"({"inputs":[{"name":)" + members + "}]}");
    EXPECT_EQ(response.status_code, status_code) << members;
    EXPECT_THAT(response.ParseBody()["error"].get<std::string>(), HasSubstr(message));
  }
  EXPECT_THAT(Infer(R"({"outputs":[{"name":"label"}]})").body, HasSubstr("label"));
  EXPECT_THAT(Infer("{}", "x").body, HasSubstr("belong to no input"));
  for (const char* path : {"/v2/models/other", "/v2/models/fraud/versions/3/ready",
                           "/v2/models/fraud/config", "/v2/models/"}) {
    EXPECT_EQ(Get(path).status_code, 404) << path;
    // tritonclient cannot print an error that is not a string.
    EXPECT_THAT(Get(path).body, testing::StartsWith(R"({"error":")")) << path;
  }
}

TEST_F(InferenceRestTest, ReadinessIsFalseWhileScoresAreRefused) {
  for (const char* path : {"/v2/health/ready", "/v2/models/fraud/ready"}) {
    service.SetOutcomes({StatusCode::kFailedPrecondition});
    EXPECT_EQ(Get("/v2/health/live").status_code, 200);
    EXPECT_EQ(Get(path).status_code, 503);
    EXPECT_EQ(Get(path).ParseBody()["ready"], true);
  }
}

TEST_F(InferenceRestTest, HealthBodiesHaveTheMembersOfTheProtocol) {
  EXPECT_EQ(Get("/v2/health/live").ParseBody()["live"], true);
  EXPECT_EQ(Get("/v2/health/ready").ParseBody()["live"], true);
  EXPECT_EQ(Get("/v2/models/fraud/ready").ParseBody(),
            nlohmann::json({{"name", "fraud"}, {"ready", true}}));
}

}  // namespace
}  // namespace neurocut::api
