// A tensor's elements must match its datatype and shape, in every encoding.
#include <google/protobuf/text_format.h>

#include "api/grpc/grpc_codec.h"
#include "api/inference/rest_codec.h"
#include "base/bytes.h"
#include "tests/api/fake_service.h"

namespace neurocut::api {
namespace {

constexpr StatusCode kInvalid = StatusCode::kInvalidArgument;

StatusOr<runtime::ScoreRequest> ParseRestInputs(const std::string& inputs,
                                                std::string_view binary_data = "") {
  std::string body = R"({"inputs":[)" + inputs + "]}";
  const std::string header_length = std::to_string(body.size());
  body += binary_data;
  RequestBuilder builder(MakeTestSettings());
  InferenceFormat format;
  return ParseRestInference(body, header_length, builder, format);
}

std::string FormatTensor(std::string_view datatype, std::string_view data,
                         std::string_view shape = "[1]", std::string_view name = "customer") {
  return fmt::format(R"({{"data":{},"name":"{}","datatype":"{}","shape":{}}})", data, name,
                     datatype, shape);
}

StatusOr<runtime::ScoreRequest> ParseBinaryElement(std::string_view datatype, auto value) {
  return ParseRestInputs(fmt::format(R"({{"name":"customer","datatype":"{}","shape":[1],)"
                                     R"("parameters":{{"binary_data_size":{}}}}})",
                                     datatype, sizeof(value)),
                         ViewBytes(std::array{value}));
}

TEST(TensorValidationTest, JsonElementMustHaveTheDatatype) {
  const std::pair<const char*, const char*> cases[] = {
      {"INT64", "[42.0]"},  {"INT64", R"(["abc"])"}, {"INT64", R"(["42"])"},
      {"INT64", R"([""])"}, {"INT64", "[true]"},     {"INT64", "[9223372036854775808]"},
      {"INT8", "[128]"},    {"INT8", "[-129]"},      {"UINT16", "[65536]"},
      {"UINT64", "[-1]"},   {"BOOL", "[1]"},         {"BOOL", R"(["true"])"},
      {"FP32", "[1e39]"},   {"FP64", "[1e999]"},     {"FP64", R"(["1"])"},
      {"BYTES", "[42]"}};
  for (const auto& [datatype, data] : cases) {
    EXPECT_THAT(ParseRestInputs(FormatTensor(datatype, data)).status(),
                IsError(kInvalid, R"(input "customer": element 0 is not a value of datatype)"))
        << datatype << data;
  }
}

TEST(TensorValidationTest, LimitsOfEachDatatypeEqualTheirText) {
  const std::pair<const char*, const char*> cases[] = {{"INT8", "-128"},
                                                       {"INT8", "127"},
                                                       {"UINT16", "65535"},
                                                       {"INT64", "-9223372036854775808"},
                                                       {"UINT64", "18446744073709551615"},
                                                       {"BOOL", "true"},
                                                       {"FP32", "16777215"},
                                                       {"FP64", "9007199254740991"}};
  for (const auto& [datatype, text] : cases) {
    EXPECT_EQ(ParseRestInputs(FormatTensor(datatype, fmt::format("[{}]", text))).value().rows,
              ParseRestInputs(FormatTensor("BYTES", fmt::format(R"(["{}"])", text))).value().rows);
  }
}

TEST(TensorValidationTest, NestingMustMatchTheShape) {
  const auto parse_indices = [](std::string_view data) {
    return ParseRestInputs(FormatTensor("INT64", data, "[2,2]", "indices") + "," +
                           FormatTensor("FP32", "[1,1,1,1]", "[2,2]", "values"));
  };
  EXPECT_EQ(parse_indices("[[1,2],[3,4]]").value().rows, parse_indices("[1,2,3,4]").value().rows);
  for (const char* data :
       {"[[1,2,3],[4]]", "[[1,2],3,4]", "[1,[2,3],4]", "[[1,2,3,4]]", "[[1],[2],[3],[4]]",
        "[[1,2],[3,4],[]]", "[[1,2],[3,4],5]", "[[[1,2]],[[3,4]]]"}) {
    EXPECT_EQ(parse_indices(data).status().code(), kInvalid) << data;
  }
  EXPECT_THAT(ParseRestInputs(FormatTensor("INT64", "[[1,2]]", "[2]")).status(),
              IsError(kInvalid, "shape"));
}

TEST(TensorValidationTest, BinaryBooleanMustBeZeroOrOne) {
  EXPECT_TRUE(ParseBinaryElement("BOOL", uint8_t{1}).ok());
  EXPECT_THAT(ParseBinaryElement("BOOL", uint8_t{2}).status(), IsError(kInvalid, "datatype BOOL"));
}

TEST(TensorValidationTest, JsonElementOfFp32IsRoundedToFloat32) {
  const auto encode_amount = [](std::string_view datatype, std::string_view data) {
    return ParseRestInputs(FormatTensor(datatype, data, "[1]", "amount")).value().rows;
  };
  EXPECT_EQ(encode_amount("FP32", "[19.9999999]"), encode_amount("FP32", "[20]"));
  EXPECT_NE(encode_amount("FP64", "[19.9999999]"), encode_amount("FP64", "[20]"));
}

TEST(TensorValidationTest, FloatCategoryMustBeExactInItsDatatype) {
  EXPECT_EQ(ParseBinaryElement("FP32", 0.1F).value().rows,
            ParseBinaryElement("FP64", 0.1).value().rows);
  EXPECT_EQ(ParseBinaryElement("FP64", -0.0).value().rows,
            ParseBinaryElement("INT32", 0).value().rows);
  for (const auto& request :
       {ParseBinaryElement("FP32", 0x1p24F), ParseBinaryElement("FP64", -0x1p53),
        ParseBinaryElement("FP32", INFINITY), ParseRestInputs(FormatTensor("FP32", "[16777217]")),
        ParseRestInputs(FormatTensor("FP64", "[9007199254740993]"))}) {
    EXPECT_THAT(request.status(),
                IsError(kInvalid, R"(field "customer": the category is a float)"));
  }
}

TEST(TensorValidationTest, GrpcContentsMustHaveTheDatatype) {
  const auto parse_contents = [](std::string_view datatype, std::string_view contents) {
    inference::ModelInferRequest request;
    EXPECT_TRUE(google::protobuf::TextFormat::ParseFromString(
        fmt::format("model_name: 'fraud' inputs {{ name: 'customer' shape: 1 datatype: '{}' "
                    "contents {{ {} }} }}",
                    datatype, contents),
        &request));
    RequestBuilder builder(MakeTestSettings());
    InferenceFormat format;
    return ParseGrpcInference(request.SerializeAsString(), "fraud", builder, format).status();
  };
  EXPECT_TRUE(parse_contents("INT8", "int_contents: -128").ok());
  EXPECT_TRUE(parse_contents("UINT32", "uint_contents: 4294967295").ok());
  const std::pair<const char*, const char*> cases[] = {
      {"INT8", "int_contents: 128"},
      {"INT16", "int_contents: -32769"},
      {"UINT8", "uint_contents: 256"},
      {"INT64", "fp64_contents: 42"},
      {"BYTES", "bytes_contents: 'a' int_contents: 1"}};
  for (const auto& [datatype, contents] : cases) {
    EXPECT_THAT(parse_contents(datatype, contents), IsError(kInvalid, datatype)) << contents;
  }
}

}  // namespace
}  // namespace neurocut::api
