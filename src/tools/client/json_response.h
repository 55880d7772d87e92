#pragma once

#include <nlohmann/json.hpp>
#include <string>
#include <string_view>
#include <type_traits>

#include "base/status.h"

namespace neurocut::tools {

inline Status MakeResponseError(std::string_view cause) {
  return MakeError(StatusCode::kInternal, "the server's response is not a neurocut response: {}",
                   cause);
}

// Returns `convert(json)` for the JSON in `body`. Malformed JSON, a missing key and a value of
// another type are all errors.
template <typename Converter>
StatusOr<std::invoke_result_t<Converter, const nlohmann::json&>> ConvertResponse(
    const StatusOr<std::string>& body, Converter convert) {
  RETURN_IF_ERROR(body.status());
  try {
    return convert(nlohmann::json::parse(*body));
  } catch (const nlohmann::json::exception& error) {
    return MakeResponseError(error.what());
  }
}

}  // namespace neurocut::tools
