// The mapping between status codes and the errors of the HTTP interface.
#pragma once

#include <algorithm>
#include <array>
#include <string_view>

#include "base/error_name.h"
#include "base/status.h"

namespace neurocut::api {

struct HttpError {
  StatusCode code;
  int http_status;
  std::string_view reason;
  std::string_view name;  // The "code" of an error body.
};

// The last entry stands for every status code that is not listed.
inline constexpr auto kHttpErrors = std::to_array<HttpError>({
    {StatusCode::kInvalidArgument, 400, "Bad Request", "invalid_argument"},
    {StatusCode::kUnauthenticated, 401, "Unauthorized", "unauthenticated"},
    {StatusCode::kPermissionDenied, 403, "Forbidden", "permission_denied"},
    {StatusCode::kNotFound, 404, "Not Found", "not_found"},
    {StatusCode::kUnimplemented, 405, "Method Not Allowed", "method_not_allowed"},
    {StatusCode::kAborted, 408, "Request Timeout", "request_timeout"},
    {StatusCode::kAlreadyExists, 409, "Conflict", "batch_conflict"},
    {StatusCode::kOutOfRange, 413, "Content Too Large", "limit_exceeded"},
    {StatusCode::kResourceExhausted, 429, "Too Many Requests", "overloaded"},
    {StatusCode::kUnavailable, 503, "Service Unavailable", "unavailable"},
    {StatusCode::kFailedPrecondition, 503, "Service Unavailable", "stale_version"},
    {kTrainingPaused, 503, "Service Unavailable", "training_paused"},  // See AppendErrorReply.
    {StatusCode::kDeadlineExceeded, 504, "Gateway Timeout", "outcome_unknown"},
    {StatusCode::kInternal, 500, "Internal Server Error", "internal"},
});

// Returns the first entry whose `member` equals `value`, or else the last entry.
template <typename Value>
const HttpError& FindHttpError(Value HttpError::* member, const Value& value) {
  const auto found = std::ranges::find(kHttpErrors, value, member);
  return found == kHttpErrors.end() ? kHttpErrors.back() : *found;
}

// The `code` that clients see.
inline std::string GetPublicErrorName(const Status& error) {
  return GetErrorName(error, FindHttpError(&HttpError::code, error.code()).name);
}

}  // namespace neurocut::api
