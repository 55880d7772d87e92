// The JSON bodies of POST /v1/score and POST /v1/train.
#pragma once

#include <memory>
#include <string>

#include "api/parse_budget.h"
#include "base/status.h"
#include "model/settings.h"
#include "runtime/gateway_service.h"
#include "runtime/traffic_counters.h"

namespace neurocut::api {

// Accepts any bytes. Errors are kInvalidArgument or kOutOfRange, and name the row and the field but
// never a field's value. Not thread-safe.
class JsonRequestParser {
 public:
  // `traffic` and `budget` are as in RequestBuilder.
  static std::unique_ptr<JsonRequestParser> Create(const model::ModelSettings& settings,
                                                   runtime::TrafficCounters* traffic = nullptr,
                                                   ParseBudget* budget = nullptr);

  virtual ~JsonRequestParser() = default;

  // Only the capacity of `body` changes.
  virtual StatusOr<runtime::ScoreRequest> ParseScoreRequest(std::string& body) = 0;
  virtual StatusOr<runtime::TrainRequest> ParseTrainRequest(std::string& body) = 0;
};

}  // namespace neurocut::api
