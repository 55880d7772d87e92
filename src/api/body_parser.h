// The bodies of all requests that carry rows.
#pragma once

#include <memory>
#include <string>
#include <string_view>
#include <variant>

#include "api/inference/inference.h"
#include "api/json_request_parser.h"
#include "api/request_builder.h"

namespace neurocut::api {

enum class BodyType { kScoreJson, kTrainJson, kRestInference, kGrpcInference };

struct ParsedBody {
  std::variant<Status, runtime::ScoreRequest, runtime::TrainRequest> content;
  InferenceFormat format;
};

// Accepts any bytes. Not thread-safe.
class BodyParser {
 public:
  // `traffic` is as in RequestBuilder.
  BodyParser(const model::ModelSettings& settings, std::string model_name,
             runtime::TrafficCounters* traffic = nullptr)
      : model_name_(std::move(model_name)),
        json_parser_(JsonRequestParser::Create(settings, traffic)),
        builder_(settings, traffic) {}

  // `header_length` is as in ParseRestInference. May overwrite `body`.
  ParsedBody Parse(BodyType type, std::string& body, std::string_view header_length);

 private:
  const std::string model_name_;
  const std::unique_ptr<JsonRequestParser> json_parser_;
  RequestBuilder builder_;
};

}  // namespace neurocut::api
