// What the REST and gRPC forms of the Open Inference Protocol share (docs/api.md).
#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "api/inference/open_inference.pb.h"
#include "base/status.h"
#include "model/settings.h"
#include "runtime/gateway_service.h"

namespace neurocut::api {

inline constexpr size_t kMaxRequestIdBytes = 256;

struct RequestedOutput {
  bool is_logit = false;
  bool is_binary = false;  // A little-endian array, and not a list of numbers.

  std::string_view name() const { return is_logit ? "logit" : "score"; }
  std::vector<float> ComputeValues(const runtime::ScoreReply& reply) const;
};

// What an inference request asks of its response.
struct InferenceFormat {
  Status SetRequestId(std::string_view id);
  // Fails for an unknown or repeated name.
  Status AddOutput(std::string_view name, bool is_binary);
  // Selects all outputs if none was added.
  void AddDefaultOutputs(bool is_binary);
  bool HasBinaryOutput() const;

  std::string request_id;
  std::vector<RequestedOutput> outputs;
};

// Fails with kNotFound unless `name` is `model_name` and `version` is empty.
Status CheckModelName(std::string_view name, std::string_view version, std::string_view model_name);

// A gateway is ready if it can score this request now.
runtime::ScoreRequest MakeReadinessProbe();
bool IsReady(const Status& probe_status);

inference::ServerMetadataResponse DescribeServer();
inference::ModelMetadataResponse DescribeModel(const model::ModelSettings& settings,
                                               const std::string& model_name);

}  // namespace neurocut::api
