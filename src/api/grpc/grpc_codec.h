// The methods of the gRPC interface, and their messages (docs/api.md).
#pragma once

#include <string>
#include <string_view>

#include "api/inference/inference.h"
#include "api/request_builder.h"
#include "api/routes.h"

namespace neurocut::api {

// The methods of grpc.health.v1.Health.
enum class HealthMethod { kNone, kCheck, kWatch };

struct GrpcMethod {
  std::string_view path;
  Operation operation = Operation::kNone;
  bool is_streaming = false;  // In both directions.
  HealthMethod health = HealthMethod::kNone;
};

// Fails with kUnimplemented.
StatusOr<GrpcMethod> FindGrpcMethod(std::string_view path);

// Parses the value of the grpc-timeout field. Fails with kInvalidArgument.
StatusOr<Duration> ParseGrpcTimeout(std::string_view text);

// These accept any bytes, and fail with kInvalidArgument, kOutOfRange or kNotFound.
StatusOr<runtime::ScoreRequest> ParseGrpcInference(std::string_view message,
                                                   std::string_view model_name,
                                                   RequestBuilder& builder,
                                                   InferenceFormat& format);
// For the request of ModelReady or ModelMetadata.
Status CheckGrpcModelName(std::string_view message, std::string_view model_name);
// Returns kLive or kReady, by the service that a HealthCheckRequest names.
StatusOr<Operation> ParseHealthRequest(std::string_view message);

// Returns the encoded response to any bytes that a client sends to server reflection.
std::string AnswerReflectionRequest(std::string_view message);

inference::ModelInferResponse BuildGrpcInference(const runtime::ScoreReply& reply,
                                                 const InferenceFormat& format,
                                                 const std::string& model_name, TimePoint now);

// The values of the grpc-status and grpc-message trailers.
int GetGrpcStatusCode(const Status& status);
std::string EncodeGrpcMessage(const Status& status);

}  // namespace neurocut::api
