// The paths of the HTTP interface.
#pragma once

#include <array>
#include <optional>
#include <string>
#include <string_view>

#include "api/access.h"
#include "base/status.h"

namespace neurocut::api {

enum class Operation {
  kScore,
  kTrain,
  kStatus,
  kProducer,
  kLearnedRows,
  kModel,
  kGuards,
  kMetrics,
  kPage,
  kExport,
  kAdminAction,
  kAdminState,
  kInfer,
  kLive,
  kReady,
  kModelReady,
  kServerMetadata,
  kModelMetadata,
  kReflection,
  kNone
};

struct HttpRoute {
  Operation operation;
  std::string_view name;  // The label in metrics.
  std::string_view method;
  std::string_view path;  // A final '/' is followed by a parameter, except in "/".
  Right right;
};

// Indexed by Operation.
inline constexpr auto kRoutes = std::to_array<HttpRoute>({
    {Operation::kScore, "score", "POST", "/v1/score", Right::kScore},
    {Operation::kTrain, "train", "POST", "/v1/train", Right::kTrain},
    {Operation::kStatus, "status", "GET", "/v1/status", Right::kMonitor},
    {Operation::kProducer, "producers", "GET", "/v1/producers/", Right::kTrain},
    {Operation::kLearnedRows, "learned_rows", "POST", "/v1/learned-rows", Right::kTrain},
    {Operation::kModel, "model", "GET", "/v1/model", Right::kAny},
    {Operation::kGuards, "guards", "GET", "/v1/guards", Right::kAny},
    {Operation::kMetrics, "metrics", "GET", "/metrics", Right::kMonitor},
    {Operation::kPage, "page", "GET", "/", Right::kNone},
    {Operation::kExport, "export", "POST", "/v1/export", Right::kAdmin},
    {Operation::kAdminAction, "admin_action", "POST", "/v1/admin/actions", Right::kAdmin},
    {Operation::kAdminState, "admin_state", "GET", "/v1/admin/state", Right::kAdmin},
    {Operation::kInfer, "infer", "POST", "/v2/models/{name}/infer", Right::kScore},
    {Operation::kLive, "live", "GET", "/v2/health/live", Right::kNone},
    {Operation::kReady, "ready", "GET", "/v2/health/ready", Right::kNone},
    {Operation::kModelReady, "model_ready", "GET", "/v2/models/{name}/ready", Right::kAny},
    {Operation::kServerMetadata, "server_metadata", "GET", "/v2", Right::kAny},
    {Operation::kModelMetadata, "model_metadata", "GET", "/v2/models/{name}", Right::kAny},
    {Operation::kReflection, "reflection", "", "", Right::kAny},
    {Operation::kNone, "none", "", "", Right::kAny},
});

inline const HttpRoute& GetRoute(Operation operation) {
  return kRoutes[static_cast<size_t>(operation)];
}

// Ignores a query. Returns kNone for an unknown path.
Operation FindOperation(std::string_view target);

// The parts of "/v2/models/NAME[/versions/VERSION][/infer or /ready]".
struct ModelPath {
  Operation operation = Operation::kModelMetadata;
  std::string_view name;
  std::string_view version;
};

// Returns nullopt for any other path. The result points into `target`.
std::optional<ModelPath> ParseModelPath(std::string_view target);

// Returns the percent-decoded id in a `target` whose operation is kProducer.
StatusOr<std::string> ParseProducerId(std::string_view target);

}  // namespace neurocut::api
