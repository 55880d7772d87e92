#include "api/grpc/grpc_codec.h"

#include <google/protobuf/descriptor.pb.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <utility>

#include "api/grpc/health.pb.h"
#include "api/grpc/reflection.pb.h"
#include "api/http/json_text.h"
#include "api/inference/tensor.h"
#include "api/json_replies.h"
#include "base/bytes.h"
#include "base/error_name.h"

namespace neurocut::api {
namespace {

namespace protobuf = google::protobuf;
using inference::ModelInferRequest;

constexpr StatusCode kInvalid = StatusCode::kInvalidArgument;

constexpr auto kMethods = std::to_array<GrpcMethod>({
    {"/inference.GRPCInferenceService/ModelInfer", Operation::kInfer},
    {"/inference.GRPCInferenceService/ModelStreamInfer", Operation::kInfer, true},
    {"/inference.GRPCInferenceService/ServerLive", Operation::kLive},
    {"/inference.GRPCInferenceService/ServerReady", Operation::kReady},
    {"/inference.GRPCInferenceService/ServerMetadata", Operation::kServerMetadata},
    {"/inference.GRPCInferenceService/ModelReady", Operation::kModelReady},
    {"/inference.GRPCInferenceService/ModelMetadata", Operation::kModelMetadata},
    {"/grpc.health.v1.Health/Check", Operation::kReady, false, HealthMethod::kCheck},
    {"/grpc.health.v1.Health/Watch", Operation::kReady, false, HealthMethod::kWatch},
    {"/grpc.reflection.v1.ServerReflection/ServerReflectionInfo", Operation::kReflection, true},
    {"/grpc.reflection.v1alpha.ServerReflection/ServerReflectionInfo", Operation::kReflection,
     true},
});

// Parsing turns a two-byte field into an object of up to 150 bytes, so the fields are counted
// first. Returns false if they exceed `budget`, or if the encoding is malformed.
bool ChargeFields(std::string_view message, const protobuf::Descriptor& type, int64_t& budget) {
  enum WireType { kVarint = 0, kFixed64 = 1, kDelimited = 2, kFixed32 = 5 };
  ByteReader reader(message);
  while (!reader.empty()) {
    const uint64_t tag = reader.ReadVarint();
    const uint64_t wire_type = tag & 7;
    if (--budget < 0) return false;
    if (wire_type == kVarint) {
      reader.ReadVarint();
    } else if (wire_type == kFixed64 || wire_type == kFixed32) {
      reader.ReadBytes(wire_type == kFixed64 ? 8 : 4);
    } else if (wire_type == kDelimited) {
      const std::string_view content = reader.ReadBytes(reader.ReadVarint());
      const auto* field = type.FindFieldByNumber(static_cast<int>(static_cast<uint32_t>(tag) >> 3));
      const protobuf::Descriptor* field_type = field == nullptr ? nullptr : field->message_type();
      if (field_type != nullptr && !ChargeFields(content, *field_type, budget)) return false;
    } else {
      return false;
    }
  }
  return reader.ok();
}

template <typename Message>
Status ParseMessage(std::string_view bytes, Message& message) {
  // Otherwise protobuf logs each string that is not UTF-8.
  const protobuf::LogSilencer silencer;
  if (message.ParseFromArray(bytes.data(), bytes.size())) return OkStatus();
  return MakeError(kInvalid, "the message is not a valid {}", message.GetTypeName());
}

int CountElements(const inference::InferTensorContents& contents) {
  return contents.bool_contents_size() + contents.int_contents_size() +
         contents.int64_contents_size() + contents.uint_contents_size() +
         contents.uint64_contents_size() + contents.fp32_contents_size() +
         contents.fp64_contents_size() + contents.bytes_contents_size();
}

Status CopyContents(const inference::InferTensorContents& contents, Tensor& tensor) {
  using enum DataType::Kind;
  const auto copy_array = [&]<typename Array>(const Array& elements) -> Status {
    using Element = Array::value_type;
    if (elements.size() != CountElements(contents)) {
      return MakeError(kInvalid, "input {} has contents of another datatype than {}",
                       QuoteExcerpt(tensor.name), tensor.datatype.name);
    }
    // The 8-bit and 16-bit datatypes share the fields of the 32-bit ones.
    if constexpr (std::is_same_v<Element, int32_t> || std::is_same_v<Element, uint32_t>) {
      for (int index = 0; index < elements.size(); ++index) {
        if (!tensor.datatype.IsInRange(elements[index])) return tensor.MakeElementError(index);
      }
    }
    if constexpr (std::is_same_v<Element, std::string>) {
      for (const std::string& element : elements) tensor.AppendText(element);
    } else {
      tensor.encoding = {.kind = tensor.datatype.kind, .element_bytes = sizeof(Element)};
      tensor.data = ViewBytes(std::span(elements.data(), elements.size()));
    }
    return OkStatus();
  };
  const bool is_wide = tensor.datatype.element_bytes == 8;
  switch (tensor.datatype.kind) {
    case kBool:
      return copy_array(contents.bool_contents());
    case kSigned:
      return is_wide ? copy_array(contents.int64_contents()) : copy_array(contents.int_contents());
    case kUnsigned:
      return is_wide ? copy_array(contents.uint64_contents())
                     : copy_array(contents.uint_contents());
    case kFloat:
      return is_wide ? copy_array(contents.fp64_contents()) : copy_array(contents.fp32_contents());
    case kBytes:
      return copy_array(contents.bytes_contents());
  }
  std::unreachable();
}

StatusOr<std::vector<Tensor>> TakeTensors(ModelInferRequest& request) {
  const bool is_raw = request.raw_input_contents_size() > 0;
  if (is_raw && request.raw_input_contents_size() != request.inputs_size()) {
    return MakeError(kInvalid, "the request has {} inputs but {} raw_input_contents",
                     request.inputs_size(), request.raw_input_contents_size());
  }
  std::vector<Tensor> tensors(request.inputs_size());
  for (int index = 0; index < request.inputs_size(); ++index) {
    const ModelInferRequest::InferInputTensor& input = request.inputs(index);
    Tensor& tensor = tensors[index];
    tensor.name = input.name();
    tensor.shape.assign(input.shape().begin(), input.shape().end());
    ASSIGN_OR_RETURN(tensor.datatype, FindDataType(input.datatype()));
    if (!is_raw) {
      RETURN_IF_ERROR(CopyContents(input.contents(), tensor));
    } else if (input.contents().ByteSizeLong() > 0) {
      return MakeError(kInvalid, "input {} has both contents and raw_input_contents",
                       QuoteExcerpt(tensor.name));
    } else {
      tensor.encoding = tensor.datatype;
      tensor.data = std::move(*request.mutable_raw_input_contents(index));
    }
  }
  return tensors;
}

StatusOr<std::optional<uint64_t>> GetIntegerParameter(const ModelInferRequest& request,
                                                      const std::string& name) {
  const auto found = request.parameters().find(name);
  if (found == request.parameters().end()) return std::nullopt;
  const inference::InferParameter& parameter = found->second;
  if (parameter.has_uint64_param()) return parameter.uint64_param();
  if (parameter.has_int64_param() && parameter.int64_param() >= 0) return parameter.int64_param();
  return MakeError(kInvalid, "{} must be an integer from 0 to 2^64 - 1", name);
}

}  // namespace

StatusOr<GrpcMethod> FindGrpcMethod(std::string_view path) {
  const auto found = std::ranges::find(kMethods, path, &GrpcMethod::path);
  if (found != kMethods.end()) return *found;
  return MakeError(StatusCode::kUnimplemented, "unknown method {}", QuoteExcerpt(path));
}

StatusOr<Duration> ParseGrpcTimeout(std::string_view text) {
  constexpr std::string_view kUnitNames = "HMSmun";
  constexpr std::array<Duration, kUnitNames.size()> kUnits = {1h, 1min, 1s, 1ms, 1us, 1ns};
  // 99999999H would overflow Duration.
  constexpr Duration kMaxTimeout = 24h * 365 * 100;
  const size_t unit_index = text.empty() ? std::string_view::npos : kUnitNames.find(text.back());
  uint32_t count = 0;
  if (unit_index != std::string_view::npos) {
    const auto [end, error] = std::from_chars(&text.front(), &text.back(), count);
    if (error == std::errc() && end == &text.back()) {
      return std::min<int64_t>(count, kMaxTimeout / kUnits[unit_index]) * kUnits[unit_index];
    }
  }
  return MakeError(kInvalid, "grpc-timeout must be an integer and one of the units {}, but is {}",
                   kUnitNames, QuoteExcerpt(text));
}

StatusOr<runtime::ScoreRequest> ParseGrpcInference(std::string_view message,
                                                   std::string_view model_name,
                                                   RequestBuilder& builder,
                                                   InferenceFormat& format) {
  constexpr int64_t kMaxFieldsPerTensor = model::kMaxRowsPerRequest + 64;
  int64_t budget = GetMaxTensorCount(builder) * kMaxFieldsPerTensor;
  if (std::ssize(message) > budget &&
      !ChargeFields(message, *ModelInferRequest::descriptor(), budget)) {
    if (budget >= 0) return MakeError(kInvalid, "the message is not valid protobuf");
    return AttachErrorName(
        MakeError(StatusCode::kOutOfRange,
                  "the request has more elements than the limit of {} rows allows",
                  model::kMaxRowsPerRequest),
        kUnknownField);
  }
  ModelInferRequest request;
  RETURN_IF_ERROR(ParseMessage(message, request));
  RETURN_IF_ERROR(format.SetRequestId(request.id()));
  RETURN_IF_ERROR(CheckModelName(request.model_name(), request.model_version(), model_name));
  // A client that sends raw arrays, as tritonclient does, may read no other kind.
  const bool is_raw = request.raw_input_contents_size() > 0;
  for (const auto& output : request.outputs()) {
    RETURN_IF_ERROR(format.AddOutput(output.name(), is_raw));
  }
  ASSIGN_OR_RETURN(const auto reason_count, GetIntegerParameter(request, "explain"));
  RETURN_IF_ERROR(format.AddDefaultOutputs(is_raw, reason_count.value_or(0) > 0));
  ASSIGN_OR_RETURN(const auto min_version, GetIntegerParameter(request, "min_version"));
  ASSIGN_OR_RETURN(const auto timeout_ms, GetIntegerParameter(request, "timeout_ms"));
  ASSIGN_OR_RETURN(const std::vector<Tensor> tensors, TakeTensors(request));
  RETURN_IF_ERROR(ConvertTensors(tensors, builder, reason_count.value_or(0)));
  return builder.BuildScoreRequest({min_version.value_or(0), timeout_ms});
}

Status CheckGrpcModelName(std::string_view message, std::string_view model_name) {
  inference::ModelMetadataRequest request;  // ModelReadyRequest has the same fields.
  RETURN_IF_ERROR(ParseMessage(message, request));
  return CheckModelName(request.name(), request.version(), model_name);
}

StatusOr<Operation> ParseHealthRequest(std::string_view message) {
  grpc::health::v1::HealthCheckRequest request;
  RETURN_IF_ERROR(ParseMessage(message, request));
  const std::string& service = request.service();
  if (service.empty() || service == "inference.GRPCInferenceService") return Operation::kReady;
  if (service == "liveness") return Operation::kLive;
  return MakeError(StatusCode::kNotFound, "unknown service {}", QuoteExcerpt(service));
}

std::string AnswerReflectionRequest(std::string_view message) {
  reflection::Request request;
  if (!ParseMessage(message, request).ok()) request.Clear();
  const std::array files = {ModelInferRequest::descriptor()->file(),
                            grpc::health::v1::HealthCheckRequest::descriptor()->file()};
  const auto found = std::ranges::find_if(files, [&](const protobuf::FileDescriptor* file) {
    return request.file_by_filename() == file->name() ||
           file->pool()->FindFileContainingSymbol(request.file_containing_symbol()) == file;
  });
  reflection::Response response;
  response.set_original_request(request.SerializeAsString());
  if (request.has_list_services()) {
    for (const protobuf::FileDescriptor* file : files) {
      response.mutable_list_services_response()->add_service()->set_name(
          file->service(0)->full_name());
    }
  } else if (found != files.end()) {
    const protobuf::FileDescriptor& file = **found;
    protobuf::FileDescriptorProto description;
    file.CopyTo(&description);
    file.CopyJsonNameTo(&description);
    response.mutable_file_descriptor_response()->add_file_descriptor_proto(
        description.SerializeAsString());
  } else {
    response.mutable_error_response()->set_error_code(static_cast<int>(StatusCode::kNotFound));
    response.mutable_error_response()->set_error_message("no such file, symbol or extension");
  }
  return response.SerializeAsString();
}

inference::ModelInferResponse BuildGrpcInference(const runtime::ScoreReply& reply,
                                                 const InferenceFormat& format,
                                                 const std::string& model_name, TimePoint now) {
  inference::ModelInferResponse response;
  response.set_model_name(model_name);
  response.set_model_version(std::to_string(reply.current.version.value()));
  response.set_id(format.request_id);
  (*response.mutable_parameters())["version_age_ms"].set_int64_param(GetAgeMs(reply.current, now));
  for (const RequestedOutput& requested : format.outputs) {
    const OutputTensor tensor = requested.BuildTensor(reply);
    auto& output = *response.add_outputs();
    output.set_name(std::string(requested.name()));
    output.set_datatype(tensor.datatype());
    output.mutable_shape()->Assign(tensor.shape.begin(), tensor.shape.end());
    if (requested.is_binary) {
      response.add_raw_output_contents(tensor.EncodeBinary());
    } else {
      inference::InferTensorContents& contents = *output.mutable_contents();
      contents.mutable_fp32_contents()->Assign(tensor.numbers.begin(), tensor.numbers.end());
      for (const std::string_view text : tensor.texts)
        contents.add_bytes_contents(std::string(text));
    }
  }
  return response;
}

// Abseil's codes have gRPC's numbers. Those that clients should retry become kUnavailable.
int GetGrpcStatusCode(const Status& status) {
  const bool is_transient = absl::IsFailedPrecondition(status) || absl::IsAborted(status);
  return static_cast<int>(is_transient ? StatusCode::kUnavailable : status.code());
}

std::string EncodeGrpcMessage(const Status& status) {
  std::string encoded;
  for (const unsigned char byte : GetMessage(status)) {
    const bool is_literal = byte >= ' ' && byte <= '~' && byte != '%';
    encoded += is_literal ? std::string(1, byte) : fmt::format("%{:02X}", byte);
  }
  return encoded;
}

}  // namespace neurocut::api
