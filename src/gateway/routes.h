// The paths of the HTTP interface.
#pragma once

#include <array>
#include <string>
#include <string_view>

#include "base/status.h"
#include "gateway/access.h"

namespace neurocut {

enum class Operation { kScore, kTrain, kStatus, kProducer, kModel, kMetrics, kNone };

struct HttpRoute {
  Operation operation;
  std::string_view name;  // The label in metrics.
  std::string_view method;
  std::string_view path;  // A path that ends in '/' is followed by a parameter.
  Right right;
};

// Indexed by Operation.
inline constexpr auto kRoutes = std::to_array<HttpRoute>({
    {Operation::kScore, "score", "POST", "/v1/score", Right::kScore},
    {Operation::kTrain, "train", "POST", "/v1/train", Right::kTrain},
    {Operation::kStatus, "status", "GET", "/v1/status", Right::kAny},
    {Operation::kProducer, "producers", "GET", "/v1/producers/", Right::kTrain},
    {Operation::kModel, "model", "GET", "/v1/model", Right::kAny},
    {Operation::kMetrics, "metrics", "GET", "/metrics", Right::kAny},
    {Operation::kNone, "none", "", "", Right::kAny},
});

inline const HttpRoute& GetRoute(Operation operation) {
  return kRoutes[static_cast<size_t>(operation)];
}

// Ignores a query. Returns kNone for an unknown path.
Operation FindOperation(std::string_view target);

// Returns the percent-decoded id in a `target` whose operation is kProducer.
StatusOr<std::string> ParseProducerId(std::string_view target);

}  // namespace neurocut
