// Error handling. Functions that can fail return absl::Status or absl::StatusOr.
//
// Status codes map one to one onto the public error codes:
//   kInvalidArgument     invalid_argument     kResourceExhausted   overloaded
//   kOutOfRange          limit_exceeded       kFailedPrecondition  stale_version
//   kUnauthenticated     unauthenticated      kUnavailable         unavailable
//   kPermissionDenied    permission_denied    kDeadlineExceeded    outcome_unknown
//   kAlreadyExists       batch_conflict       kTrainingPaused      training_paused
#pragma once

#include <absl/status/status.h>
#include <absl/status/statusor.h>
#include <fmt/core.h>

#include <string>
#include <string_view>
#include <utility>

namespace neurocut {

using absl::OkStatus;
using absl::Status;
using absl::StatusCode;
using absl::StatusOr;

// Abseil's codes are a closed set, and no other refusal uses this one.
inline constexpr StatusCode kTrainingPaused = StatusCode::kUnknown;

template <typename... Arguments>
Status MakeError(StatusCode code, fmt::format_string<Arguments...> format,
                 Arguments&&... arguments) {
  return Status(code, fmt::format(format, std::forward<Arguments>(arguments)...));
}

// Debian's Abseil has a string_view type of its own, which fmt cannot print.
inline std::string_view GetMessage(const Status& status) {
  return {status.message().data(), status.message().size()};
}

// Returns `status` with "<context>: " before its message.
Status AddContext(const Status& status, std::string_view context);

[[noreturn]] void AbortOnFailedCheck(const char* condition, const char* file, int line);

}  // namespace neurocut

// Aborts if an internal invariant is false, in every build type. Never use it on outside input.
#define NEUROCUT_CHECK(condition) \
  ((condition) ? void() : ::neurocut::AbortOnFailedCheck(#condition, __FILE__, __LINE__))

#define RETURN_IF_ERROR(expression)                                 \
  do {                                                              \
    if (::absl::Status returned_ = (expression); !returned_.ok()) { \
      return returned_;                                             \
    }                                                               \
  } while (false)

#define NEUROCUT_JOIN_TOKENS(left, right) left##right
#define NEUROCUT_JOIN(left, right) NEUROCUT_JOIN_TOKENS(left, right)

// NOLINTBEGIN(bugprone-macro-parentheses): `target` may be a declaration.
#define ASSIGN_OR_RETURN(target, expression)            \
  auto NEUROCUT_JOIN(result_, __LINE__) = (expression); \
  if (!NEUROCUT_JOIN(result_, __LINE__).ok()) {         \
    return NEUROCUT_JOIN(result_, __LINE__).status();   \
  }                                                     \
  target = *std::move(NEUROCUT_JOIN(result_, __LINE__))
// NOLINTEND(bugprone-macro-parentheses)
