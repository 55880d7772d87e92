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

// The elements of one output. It refers to its reply.
struct OutputTensor {
  const char* datatype() const { return texts.empty() ? "FP32" : "BYTES"; }
  std::string EncodeBinary() const;

  std::vector<int64_t> shape;
  // Exactly one of them is empty.
  std::vector<float> numbers;
  std::vector<std::string_view> texts;
};

struct RequestedOutput {
  enum Kind : uint8_t { kScore, kLogit, kReasonField, kReasonContribution };

  std::string_view name() const;
  OutputTensor BuildTensor(const runtime::ScoreReply& reply) const;

  Kind kind = kScore;
  bool is_binary = false;  // A little-endian array, and not a list of elements.
};

// What an inference request asks of its response.
struct InferenceFormat {
  Status SetRequestId(std::string_view id);
  // Fails for an unknown or repeated name.
  Status AddOutput(std::string_view name, bool is_binary);
  // Selects score and logit if no output was added, and the reasons if `is_explained`. Fails if
  // reasons were added without it.
  Status AddDefaultOutputs(bool is_binary, bool is_explained);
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
