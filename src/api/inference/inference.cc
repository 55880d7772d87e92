#include "api/inference/inference.h"

#include <algorithm>
#include <array>

#include "api/http/json_text.h"
#include "api/inference/tensor.h"
#include "base/bytes.h"

namespace neurocut::api {
namespace {

// Below the 1 second after which Kubernetes abandons a probe by default.
constexpr Duration kProbeTimeout = 900ms;
// By RequestedOutput::Kind.
constexpr std::array<std::string_view, 4> kOutputNames = {"score", "logit", "reason_field",
                                                          "reason_contribution"};

void DescribeTensor(std::string_view name, const char* datatype, int rank,
                    inference::ModelMetadataResponse::TensorMetadata& tensor) {
  tensor.set_name(std::string(name));
  tensor.set_datatype(datatype);
  tensor.mutable_shape()->Resize(rank, -1);
}

}  // namespace

std::string OutputTensor::EncodeBinary() const {
  Tensor tensor;
  tensor.data = ViewBytes(numbers);
  for (const std::string_view text : texts) tensor.AppendText(text);
  return std::move(tensor.data);
}

std::string_view RequestedOutput::name() const { return kOutputNames[kind]; }

OutputTensor RequestedOutput::BuildTensor(const runtime::ScoreReply& reply) const {
  OutputTensor tensor{.shape = {std::ssize(reply.logits)}};
  if (kind == kScore || kind == kLogit) {
    tensor.numbers = reply.logits;
    if (kind == kScore)
      std::ranges::transform(reply.logits, tensor.numbers.begin(), model::ComputeScore);
    return tensor;
  }
  tensor.shape.push_back(reply.reasons.max_count);
  for (const std::vector<model::Reason>& row : reply.reasons.rows) {
    for (size_t index = 0; index < reply.reasons.max_count; ++index) {
      if (kind == kReasonField) {
        tensor.texts.push_back(index < row.size() ? row[index].field : std::string_view());
      } else {
        tensor.numbers.push_back(index < row.size() ? row[index].contribution : 0);
      }
    }
  }
  return tensor;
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
  const auto found = std::ranges::find(kOutputNames, name);
  if (found == kOutputNames.end() ||
      std::ranges::count(outputs, name, &RequestedOutput::name) > 0) {
    return MakeError(StatusCode::kInvalidArgument,
                     R"(output {} is unknown or repeated; the outputs are "score" and "logit", )"
                     R"(and with explain "reason_field" and "reason_contribution")",
                     QuoteExcerpt(name));
  }
  outputs.push_back({static_cast<RequestedOutput::Kind>(found - kOutputNames.begin()), is_binary});
  return OkStatus();
}

Status InferenceFormat::AddDefaultOutputs(bool is_binary, bool is_explained) {
  using enum RequestedOutput::Kind;
  if (outputs.empty()) outputs = {{kScore, is_binary}, {kLogit, is_binary}};
  for (const RequestedOutput::Kind kind : {kReasonField, kReasonContribution}) {
    const bool is_named = std::ranges::count(outputs, kind, &RequestedOutput::kind) > 0;
    if (is_named && !is_explained) {
      return MakeError(StatusCode::kInvalidArgument, R"(output "{}" needs the parameter explain)",
                       kOutputNames[kind]);
    }
    if (is_explained && !is_named) outputs.push_back({kind, is_binary});
  }
  return OkStatus();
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
  for (const auto kind : {RequestedOutput::kScore, RequestedOutput::kLogit}) {
    DescribeTensor(kOutputNames[kind], "FP32", 1, *model.add_outputs());
  }
  return model;
}

}  // namespace neurocut::api
