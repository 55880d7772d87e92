// The bodies of all requests that carry rows.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <variant>

#include "api/field_registry.h"
#include "api/inference/inference.h"
#include "api/json_request_parser.h"
#include "api/request_builder.h"

namespace neurocut::api {

enum class BodyType { kScoreJson, kTrainJson, kRestInference, kGrpcInference };

// The arguments of a parse, kept to repeat it.
struct RetainedBody {
  BodyType type = BodyType::kScoreJson;
  std::string bytes;
  std::string header_length;
  int added_field_count = 0;  // That the parser knew.
};

struct ParsedBody {
  std::variant<Status, runtime::ScoreRequest, runtime::TrainRequest> content;
  InferenceFormat format;
  // Only from ParseWithinBudget, with an error that an added field could resolve.
  std::shared_ptr<RetainedBody> retained;
};

// Accepts any bytes. Not thread-safe.
class BodyParser {
 public:
  // `traffic` is as in RequestBuilder.
  BodyParser(const model::ModelSettings& settings, std::string model_name,
             runtime::TrafficCounters* traffic = nullptr)
      : model_name_(std::move(model_name)), traffic_(traffic) {
    CreateParsers(settings);
  }
  BodyParser(const BodyParser&) = delete;
  BodyParser& operator=(const BodyParser&) = delete;

  // Makes later calls accept the fields that `registry` has now.
  void UpdateFields(const FieldRegistry& registry);

  // `header_length` is as in ParseRestInference. May overwrite `body`.
  ParsedBody Parse(BodyType type, std::string& body, std::string_view header_length);
  // Returns nullopt, and keeps `body`, if its size or the further work exceeds `budget`.
  std::optional<ParsedBody> ParseWithinBudget(BodyType type, std::string& body,
                                              std::string_view header_length, ParseBudget budget);

 private:
  void CreateParsers(const model::ModelSettings& settings);

  const std::string model_name_;
  runtime::TrafficCounters* const traffic_;
  int added_field_count_ = 0;
  ParseBudget budget_;  // Unlimited outside ParseWithinBudget.
  std::unique_ptr<JsonRequestParser> json_parser_;
  std::unique_ptr<RequestBuilder> builder_;
};

// Returns false if it needs more than `max_work`, and must then be called again with more.
using ParseJob = std::move_only_function<bool(BodyParser& parser, size_t max_work)>;

}  // namespace neurocut::api
