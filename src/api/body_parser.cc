#include "api/body_parser.h"

#include "api/grpc/grpc_codec.h"
#include "api/inference/rest_codec.h"
#include "base/error_name.h"

namespace neurocut::api {

void BodyParser::CreateParsers(const model::ModelSettings& settings) {
  json_parser_ = JsonRequestParser::Create(settings, traffic_, &budget_);
  builder_ = std::make_unique<RequestBuilder>(settings, traffic_, &budget_);
}

void BodyParser::UpdateFields(const FieldRegistry& registry) {
  if (registry.added_count() == added_field_count_) return;
  const auto snapshot = registry.GetSnapshot();
  added_field_count_ = snapshot->added.fields_size();
  CreateParsers(snapshot->settings);
}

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
      store_result(ParseRestInference(body, header_length, *builder_, parsed.format));
      break;
    case BodyType::kGrpcInference:
      store_result(ParseGrpcInference(body, model_name_, *builder_, parsed.format));
      break;
  }
  return parsed;
}

std::optional<ParsedBody> BodyParser::ParseWithinBudget(BodyType type, std::string& body,
                                                        std::string_view header_length,
                                                        ParseBudget budget) {
  if (budget.cancellation.stop_requested()) return ParsedBody{absl::CancelledError()};
  if (body.size() > budget.remaining_work) return std::nullopt;
  // Parse removes binary data from the body that it gets.
  const bool needs_copy = !header_length.empty();
  std::string body_copy = needs_copy ? body : std::string();
  budget_ = std::move(budget);
  ParsedBody parsed = Parse(type, needs_copy ? body_copy : body, header_length);
  if (std::exchange(budget_, {}).is_exceeded) return std::nullopt;
  if (auto* error = std::get_if<Status>(&parsed.content);
      error != nullptr && GetErrorName(*error) == kUnknownField) {
    *error = Status(error->code(), error->message());
    parsed.retained = std::make_shared<RetainedBody>(RetainedBody{
        type, std::exchange(body, {}), std::string(header_length), added_field_count_});
  }
  return parsed;
}

}  // namespace neurocut::api
