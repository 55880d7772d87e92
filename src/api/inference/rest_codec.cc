#include "api/inference/rest_codec.h"

#include <fmt/ranges.h>

#include <charconv>
#include <nlohmann/json.hpp>

#include "api/http/error_codes.h"
#include "api/http/json_reader.h"
#include "api/inference/json_elements.h"
#include "api/inference/tensor.h"
#include "api/json_replies.h"
#include "base/bytes.h"
#include "base/error_name.h"

namespace neurocut::api {
namespace {

using Json = nlohmann::ordered_json;

constexpr StatusCode kInvalid = StatusCode::kInvalidArgument;

// Passes each member to `read_parameter(key, JsonValue&)`.
template <typename Reader>
Status ReadParameters(JsonValue& value, Reader read_parameter) {
  if (GetToken(value) == "null") return OkStatus();
  return ReadObject(value, [&](JsonMember& member) -> Status {
    std::string_view key;
    RETURN_IF_ERROR(ReadKey(member, key));
    return read_parameter(key, member.value());
  });
}

// Clients add parameters that are meant for other servers.
Status SkipParameter(JsonValue& value) {
  std::string_view ignored;
  return ReadScalarText(value, ignored);
}

Status ReadShape(JsonValue& value, std::vector<int64_t>& shape) {
  return ReadArray(value, "shape", [&](JsonValue& element) -> Status {
    if (shape.size() == kMaxTensorRank) {
      return MakeError(kInvalid, "a tensor has at most {} dimensions", kMaxTensorRank);
    }
    uint64_t size = 0;
    RETURN_IF_ERROR(ReadInteger(element, "a dimension", size));
    shape.push_back(std::min<uint64_t>(size, INT64_MAX));
    return OkStatus();
  });
}

// Takes the tensor's binary data, if it has any, from `binary_data`.
Status ReadTensor(JsonValue& object, ByteReader& binary_data, Tensor& tensor) {
  std::string_view name;
  std::string_view datatype;
  std::optional<uint64_t> binary_size;
  std::optional<JsonElements> elements;
  const auto read_parameter = [&](std::string_view key, JsonValue& value) {
    return key == "binary_data_size" ? ReadInteger(value, key, binary_size.emplace())
                                     : SkipParameter(value);
  };
  const auto read_value = [&](std::string_view key, JsonValue& value) {
    if (key == "name") return ReadScalarText(value, name);
    if (key == "datatype") return ReadScalarText(value, datatype);
    if (key == "shape") return ReadShape(value, tensor.shape);
    if (key == "parameters") return ReadParameters(value, read_parameter);
    if (key != "data") return MakeUnknownKeyError(key);
    return elements.emplace().ReadData(value, tensor);
  };
  RETURN_IF_ERROR(ReadObject(object, RequireDistinctKeys(read_value)));
  tensor.name = name;
  ASSIGN_OR_RETURN(tensor.datatype, FindDataType(datatype));
  if (elements.has_value() == binary_size.has_value()) {
    return MakeError(kInvalid, R"(a tensor needs either "data" or the parameter binary_data_size)");
  }
  if (elements) return elements->ValidateTensor(tensor);
  tensor.encoding = tensor.datatype;
  tensor.data = binary_data.ReadBytes(*binary_size);
  if (binary_data.ok()) return OkStatus();
  return MakeError(kInvalid, "binary_data_size is {}, which exceeds the rest of the body",
                   *binary_size);
}

// Adds the output, and sets `is_binary` if the output has that parameter.
Status ReadOutput(JsonValue& object, InferenceFormat& format, std::optional<bool>& is_binary) {
  std::string_view name;
  const auto read_parameter = [&](std::string_view key, JsonValue& value) {
    return key == "binary_data" ? ReadBoolean(value, key, is_binary.emplace())
                                : SkipParameter(value);
  };
  const auto read_value = [&](std::string_view key, JsonValue& value) {
    if (key == "name") return ReadScalarText(value, name);
    return key == "parameters" ? ReadParameters(value, read_parameter) : MakeUnknownKeyError(key);
  };
  RETURN_IF_ERROR(ReadObject(object, RequireDistinctKeys(read_value)));
  return format.AddOutput(name, false);
}

// Removes and returns the bytes that follow the JSON text.
StatusOr<std::string> SplitBinaryData(std::string& body, std::string_view header_length) {
  if (header_length.empty()) return std::string();
  size_t json_size = 0;
  const auto [end, error] = std::from_chars(header_length.begin(), header_length.end(), json_size);
  if (error != std::errc() || end != header_length.end() || json_size > body.size()) {
    return MakeError(kInvalid, "Inference-Header-Content-Length must be an integer from 0 to {}",
                     body.size());
  }
  std::string binary_data = body.substr(json_size);
  body.resize(json_size);
  return binary_data;
}

Json DescribeTensors(const auto& tensors) {
  Json list = Json::array();
  for (const auto& tensor : tensors) {
    list.push_back({{"name", tensor.name()},
                    {"datatype", tensor.datatype()},
                    {"shape", std::vector(tensor.shape().begin(), tensor.shape().end())}});
  }
  return list;
}

void AppendJson(const Json& json, std::string& output) {
  output += json.dump(-1, ' ', false, Json::error_handler_t::replace) + "\n";
}

}  // namespace

StatusOr<runtime::ScoreRequest> ParseRestInference(std::string& body,
                                                   std::string_view header_length,
                                                   RequestBuilder& builder,
                                                   InferenceFormat& format) {
  ASSIGN_OR_RETURN(const std::string binary_data, SplitBinaryData(body, header_length));
  ByteReader binary_reader(binary_data);
  std::vector<Tensor> tensors;
  ScoreParameters parameters;
  uint64_t reason_count = 0;
  bool are_outputs_binary = false;
  std::vector<std::optional<bool>> is_output_binary;
  const auto read_parameter = [&](std::string_view key, JsonValue& value) {
    if (key == "min_version") return ReadInteger(value, key, parameters.min_version);
    if (key == "timeout_ms") return ReadInteger(value, key, parameters.timeout_ms.emplace());
    if (key == "explain") return ReadInteger(value, key, reason_count);
    if (key == "binary_data_output") return ReadBoolean(value, key, are_outputs_binary);
    return SkipParameter(value);
  };
  const auto read_input = [&](JsonValue& value) {
    if (tensors.size() == GetMaxTensorCount(builder)) {
      return AttachErrorName(MakeError(kInvalid, "the request has more inputs than the model"),
                             kUnknownField);
    }
    return ReadTensor(value, binary_reader, tensors.emplace_back());
  };
  const auto read_output = [&](JsonValue& value) {
    return ReadOutput(value, format, is_output_binary.emplace_back());
  };
  const auto read_value = [&](std::string_view key, JsonValue& value) -> Status {
    if (key == "inputs") return ReadArray(value, key, read_input);
    if (key == "parameters") return ReadParameters(value, read_parameter);
    if (key == "outputs") {
      return GetToken(value) == "null" ? OkStatus() : ReadArray(value, key, read_output);
    }
    // KServe's client repeats the name that is in the path.
    if (key == "model_name") return SkipParameter(value);
    if (key != "id") return MakeUnknownKeyError(key);
    std::string_view id;
    RETURN_IF_ERROR(ReadScalarText(value, id));
    return format.SetRequestId(id);
  };
  simdjson::ondemand::parser parser;
  RETURN_IF_ERROR(ReadDocument(parser, body, RequireDistinctKeys(read_value)));
  if (!binary_reader.empty()) {
    return MakeError(kInvalid, "the last {} bytes of the body belong to no input",
                     binary_reader.remaining().size());
  }
  for (size_t index = 0; index < format.outputs.size(); ++index) {
    format.outputs[index].is_binary = is_output_binary[index].value_or(are_outputs_binary);
  }
  RETURN_IF_ERROR(format.AddDefaultOutputs(are_outputs_binary, reason_count > 0));
  RETURN_IF_ERROR(ConvertTensors(tensors, builder, reason_count));
  return builder.BuildScoreRequest(parameters);
}

std::optional<size_t> AppendRestInference(const runtime::ScoreReply& reply,
                                          const InferenceFormat& format,
                                          std::string_view model_name, std::string_view cluster_id,
                                          TimePoint now, std::string& output) {
  const size_t initial_size = output.size();
  output += R"({"model_name":)";
  AppendJsonString(model_name, output);
  if (!format.request_id.empty()) AppendJsonString(format.request_id, output += R"(,"id":)");
  output += fmt::format(
      R"(,"model_version":"{}","parameters":{{"version_age_ms":{},"cluster_id":"{}"}},"outputs":[)",
      reply.current.version.value(), GetAgeMs(reply.current, now), cluster_id);
  std::string binary_data;
  for (const RequestedOutput& requested : format.outputs) {
    const OutputTensor tensor = requested.BuildTensor(reply);
    output += fmt::format(R"({{"name":"{}","datatype":"{}","shape":[{}],)", requested.name(),
                          tensor.datatype(), fmt::join(tensor.shape, ","));
    if (requested.is_binary) {
      const std::string bytes = tensor.EncodeBinary();
      binary_data += bytes;
      output += fmt::format(R"("parameters":{{"binary_data_size":{}}})", bytes.size());
    } else {
      output += R"("data":[)";
      for (const float value : tensor.numbers) {
        AppendFloat(value, output);
        output += ',';
      }
      for (const std::string_view text : tensor.texts) {
        AppendJsonString(text, output);
        output += ',';
      }
      output.back() = ']';
    }
    output += "},";
  }
  output.back() = ']';
  output += "}\n";
  if (binary_data.empty()) return std::nullopt;
  const size_t json_size = output.size() - initial_size;
  output += binary_data;
  return json_size;
}

void AppendRestMetadata(const inference::ServerMetadataResponse& server, std::string& output) {
  AppendJson({{"name", server.name()},
              {"version", server.version()},
              {"extensions", std::vector(server.extensions().begin(), server.extensions().end())}},
             output);
}

void AppendRestMetadata(const inference::ModelMetadataResponse& model, std::string& output) {
  AppendJson({{"name", model.name()},
              {"platform", model.platform()},
              {"inputs", DescribeTensors(model.inputs())},
              {"outputs", DescribeTensors(model.outputs())}},
             output);
}

void AppendRestReadiness(std::string_view model_name, std::string& output) {
  AppendJson({{"name", model_name}, {"ready", true}}, output);
}

void AppendRestError(const Status& error, std::string& output) {
  AppendJson({{"error", GetMessage(error)}, {"code", GetPublicErrorName(error)}}, output);
}

}  // namespace neurocut::api
