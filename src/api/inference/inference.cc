#include "api/inference/inference.h"

#include <algorithm>

#include "api/http/json_text.h"
#include "api/inference/tensor.h"

namespace neurocut::api {
namespace {

// Below the 1 second after which Kubernetes abandons a probe by default.
constexpr Duration kProbeTimeout = 900ms;

void DescribeTensor(std::string_view name, const char* datatype, int rank,
                    inference::ModelMetadataResponse::TensorMetadata& tensor) {
  tensor.set_name(std::string(name));
  tensor.set_datatype(datatype);
  tensor.mutable_shape()->Resize(rank, -1);
}

}  // namespace

std::vector<float> RequestedOutput::ComputeValues(const runtime::ScoreReply& reply) const {
  std::vector<float> values = reply.logits;
  if (!is_logit) std::ranges::transform(values, values.begin(), model::ComputeScore);
  return values;
}

Status InferenceFormat::SetRequestId(std::string_view id) {
  if (id.size() > kMaxRequestIdBytes) {
    return MakeError(StatusCode::kInvalidArgument, "id must have at most {} bytes",
                     kMaxRequestIdBytes);
  }
  request_id = id;
  return OkStatus();
}

Status InferenceFormat::AddOutput(std::string_view name, bool is_binary) {
  const RequestedOutput output{name == "logit", is_binary};
  if (name != output.name() || std::ranges::count(outputs, name, &RequestedOutput::name) > 0) {
    return MakeError(StatusCode::kInvalidArgument,
                     R"(output {} is unknown or repeated; the outputs are "score" and "logit")",
                     QuoteExcerpt(name));
  }
  outputs.push_back(output);
  return OkStatus();
}

void InferenceFormat::AddDefaultOutputs(bool is_binary) {
  if (outputs.empty()) outputs = {{false, is_binary}, {true, is_binary}};
}

bool InferenceFormat::HasBinaryOutput() const {
  return std::ranges::any_of(outputs, &RequestedOutput::is_binary);
}

Status CheckModelName(std::string_view name, std::string_view version,
                      std::string_view model_name) {
  if (name != model_name) {
    return MakeError(StatusCode::kNotFound, "unknown model {}; this cluster serves {}",
                     QuoteExcerpt(name), QuoteExcerpt(model_name));
  }
  if (version.empty()) return OkStatus();
  return MakeError(StatusCode::kNotFound,
                   "only the newest model version is served; omit version {}, and set the "
                   "parameter min_version for a lower bound",
                   QuoteExcerpt(version));
}

runtime::ScoreRequest MakeReadinessProbe() {
  model::RowBatch rows;
  NEUROCUT_CHECK(rows.AppendRow({}, 0).ok());
  return {.rows = rows.Encode(),
          .row_count = 1,
          .timeout = kProbeTimeout,
          .connection_id = runtime::kProbeConnectionId,
          .max_input_magnitude = 0};
}

// A row over the model's work limit was evaluated too.
bool IsReady(const Status& probe_status) {
  return probe_status.ok() || absl::IsOutOfRange(probe_status);
}

inference::ServerMetadataResponse DescribeServer() {
  inference::ServerMetadataResponse server;
  server.set_name("neurocut");
  server.set_version(NEUROCUT_VERSION);
  server.add_extensions("binary_tensor_data");
  return server;
}

inference::ModelMetadataResponse DescribeModel(const model::ModelSettings& settings,
                                               const std::string& model_name) {
  inference::ModelMetadataResponse model;
  model.set_name(model_name);
  model.set_platform("neurocut");
  if (settings.features) {
    for (const std::string& name : settings.features->categorical) {
      DescribeTensor(name, "BYTES", 1, *model.add_inputs());
    }
    for (const std::string& name : settings.features->numeric) {
      DescribeTensor(name, "FP64", 1, *model.add_inputs());
    }
  } else {
    DescribeTensor(kIndicesTensorName, "INT64", 2, *model.add_inputs());
    DescribeTensor(kValuesTensorName, "FP32", 2, *model.add_inputs());
  }
  for (const bool is_logit : {false, true}) {
    DescribeTensor(RequestedOutput{is_logit}.name(), "FP32", 1, *model.add_outputs());
  }
  return model;
}

}  // namespace neurocut::api
