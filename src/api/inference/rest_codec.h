// The bodies of the Open Inference Protocol over REST, with Triton's binary tensor extension.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "api/inference/inference.h"
#include "api/request_builder.h"

namespace neurocut::api {

// `header_length` is the value of the Inference-Header-Content-Length field, or empty. Accepts any
// bytes, and fails with kInvalidArgument or kOutOfRange. Overwrites `body`.
StatusOr<runtime::ScoreRequest> ParseRestInference(std::string& body,
                                                   std::string_view header_length,
                                                   RequestBuilder& builder,
                                                   InferenceFormat& format);

// Returns the size of the JSON text if binary outputs follow it.
std::optional<size_t> AppendRestInference(const runtime::ScoreReply& reply,
                                          const InferenceFormat& format,
                                          std::string_view model_name, std::string_view cluster_id,
                                          TimePoint now, std::string& output);

void AppendRestMetadata(const inference::ServerMetadataResponse& server, std::string& output);
void AppendRestMetadata(const inference::ModelMetadataResponse& model, std::string& output);
void AppendRestReadiness(std::string_view model_name, std::string& output);
void AppendRestError(const Status& error, std::string& output);

}  // namespace neurocut::api
