#include "api/body_parser.h"

#include "api/grpc/grpc_codec.h"
#include "api/inference/rest_codec.h"

namespace neurocut::api {

ParsedBody BodyParser::Parse(BodyType type, std::string& body, std::string_view header_length) {
  ParsedBody parsed;
  const auto store_result = [&parsed](auto result) {
    if (result.ok()) {
      parsed.content = *std::move(result);
    } else {
      parsed.content = result.status();
    }
  };
  switch (type) {
    case BodyType::kScoreJson:
      store_result(json_parser_->ParseScoreRequest(body));
      break;
    case BodyType::kTrainJson:
      store_result(json_parser_->ParseTrainRequest(body));
      break;
    case BodyType::kRestInference:
      store_result(ParseRestInference(body, header_length, builder_, parsed.format));
      break;
    case BodyType::kGrpcInference:
      store_result(ParseGrpcInference(body, model_name_, builder_, parsed.format));
      break;
  }
  return parsed;
}

}  // namespace neurocut::api
