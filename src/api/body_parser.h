// The bodies of all requests that carry rows.
#pragma once

#include <functional>
#include <memory>
#include <optional>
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
        json_parser_(JsonRequestParser::Create(settings, traffic, &budget_)),
        builder_(settings, traffic, &budget_) {}
  BodyParser(const BodyParser&) = delete;
  BodyParser& operator=(const BodyParser&) = delete;

  // `header_length` is as in ParseRestInference. May overwrite `body`.
  ParsedBody Parse(BodyType type, std::string& body, std::string_view header_length);
  // Returns nullopt, and keeps `body`, if its size or the further work exceeds `budget`.
  std::optional<ParsedBody> ParseWithinBudget(BodyType type, std::string& body,
                                              std::string_view header_length, ParseBudget budget);

 private:
  const std::string model_name_;
  ParseBudget budget_;  // Unlimited outside ParseWithinBudget.
  const std::unique_ptr<JsonRequestParser> json_parser_;
  RequestBuilder builder_;
};

// Returns false if it needs more than `max_work`, and must then be called again with more.
using ParseJob = std::move_only_function<bool(BodyParser& parser, size_t max_work)>;

}  // namespace neurocut::api
